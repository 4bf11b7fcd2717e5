package query

import (
	"encoding/base64"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// MaxResultBytes limits the hits of a page, and also its facet values. The largest row fits, with its sort value.
const MaxResultBytes = 64 << 20

// GetMaxBodyBytes returns the size of the largest request. The cursor holds a key and a sort value of any size that a
// row can have, so it does not count toward MaxRequestBytes.
func GetMaxBodyBytes(table *schema.Schema) int {
	return MaxRequestBytes + base64.RawURLEncoding.EncodedLen(table.Definition().MaxRowBytes+2*schema.MaxKeyBytes)
}

// GetByteCount returns what the hit counts toward MaxResultBytes.
func (h *Hit) GetByteCount() int { return len(h.Term) + len(h.Key) + len(h.Value) }

// CheckHitBytes returns TooLarge if byteCount, the size of a page's first hits, exceeds MaxResultBytes.
func CheckHitBytes(byteCount int) error {
	if byteCount > MaxResultBytes {
		return failure.New(failure.TooLarge, `the hits have more than %d bytes; ask for fewer rows with "limit"`, MaxResultBytes)
	}
	return nil
}
