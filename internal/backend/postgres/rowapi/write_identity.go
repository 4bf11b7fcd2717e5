package rowapi

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// An omitted column gets the table's default, so a write that omits it differs from one that sets it to NULL. Both have
// the same request id, which clients of every release must compute alike. So a receipt's sequence is that of the request,
// XORed with a hash of the omissions within omissionMask.
const omissionMask = 1<<24 - 1

// hashOmissions returns that hash, which no migration changes. It is 0 unless write has an idempotency key and is known to
// list its omissions.
func hashOmissions(table *schema.Schema, write *change.Write) uint64 {
	var columns wire.Writer
	omitted := write.OmittedColumns
	switch {
	case !write.Request.IsKeyed():
		return 0
	case write.Operation == change.OperationUpdate:
		// The id of a schema.FormReplacement already depends on which added columns it sets.
		for _, index := range omitted {
			if !table.IsAdded(index) {
				columns.Int(index)
			}
		}
	case len(omitted) > 0 && omitted[len(omitted)-1] >= change.LaterColumnsOffset:
		// An added column lengthens the list of omissions, but not its complement.
		for index := range min(omitted[len(omitted)-1]-change.LaterColumnsOffset, schema.MaxColumnCount) {
			if !slices.Contains(omitted, index) {
				columns.Int(index)
			}
		}
	default:
		return 0
	}
	return 1 + xxh3.Hash(columns.Buffer)%omissionMask
}

// getReceiptID returns the id under which the request's receipt is stored.
func (r *request) getReceiptID() change.RequestID {
	return change.RequestID{Session: r.Request.Session, Sequence: r.Request.Sequence ^ r.omissionHash}
}

// checkRetry is receipt.CheckRetry. It compares the omissions only if both the request and the receipt have their hash.
func (r *request) checkRetry(receipt change.Receipt) (bool, error) {
	storedHash := receipt.Request.Sequence ^ r.Request.Sequence
	if storedHash == 0 || r.Request.IsKeyed() && r.omissionHash == 0 && storedHash <= omissionMask {
		return true, nil
	}
	return receipt.CheckRetry(r.getReceiptID())
}
