// Package seqrange divides the values of a table's sequences between the source and the shards.
package seqrange
