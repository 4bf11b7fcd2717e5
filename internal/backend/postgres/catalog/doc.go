// Package catalog reads what the system catalog says about a table, and the problems that follow from it. It needs no
// metadata schema. pgtable converts rows, and pgddl copies definitions.
package catalog
