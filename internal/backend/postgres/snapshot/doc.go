// Package snapshot reads a table in consistent snapshots, for the copy, verify and export.
package snapshot
