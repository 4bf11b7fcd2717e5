// Package rowapi serves the row API's reads and writes from a table.
package rowapi
