// Package migrate runs a schema change on the source, and makes the other tables follow it.
package migrate
