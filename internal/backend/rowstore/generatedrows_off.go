//go:build !generatedrows

package rowstore

import "github.com/cockroachdb/pebble/v2"

// rowIterator reads the stored rows of a layer. Only a benchmark build has another kind: see generatedrows.go.
type rowIterator = *pebble.Iterator

func openBaseIterator(base pebble.Reader, _, _ uint32, options *pebble.IterOptions) (rowIterator, error) {
	return base.NewIter(options)
}

func hasGeneratedRows(_, _ uint32) bool { return false }

func addGeneratedRows(*table, *progress) error { return nil }
