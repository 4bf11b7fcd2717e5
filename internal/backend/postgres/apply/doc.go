// Package apply stores the batches, chunks and repairs that a sink receives, and holds back the rows that conflict.
package apply
