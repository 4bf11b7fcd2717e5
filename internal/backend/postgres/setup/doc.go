// Package setup checks, installs, upgrades and removes the objects that a split adds to a database.
package setup
