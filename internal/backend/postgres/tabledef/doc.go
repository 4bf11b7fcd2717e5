// Package tabledef keeps the table of a shard or a combined copy defined like the source's, and notices DDL that a
// migration did not make.
package tabledef
