package opensearch

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	maxBulkBytes = 4 << 20
	// Rejected items are sent again after minBackoff, which doubles up to maxBackoff.
	minBackoff, maxBackoff = 20 * time.Millisecond, 2 * time.Second
	// maxRejectionDuration limits the retries in which no item is accepted, so that the caller can report the error.
	maxRejectionDuration = 10 * time.Second
)

// markerID is the document that every bulk request writes last. It has no field, so no query for rows matches it.
const markerID = ".marker"

// writeID is a write's position in the history of an index. The primary's term rises at each failover.
type writeID struct {
	PrimaryTerm    int64 `json:"_primary_term"`
	SequenceNumber int64 `json:"_seq_no"`
}

// isBefore reports whether a copy whose marker is w lacks the acknowledged write other. A replaced primary has a lower term.
// A restored index has a higher term, but a lower sequence number.
func (w writeID) isBefore(other writeID) bool {
	return w.PrimaryTerm < other.PrimaryTerm || w.SequenceNumber < other.SequenceNumber
}

// bulk is the items of a bulk request.
type bulk struct{ items []bulkItem }

type bulkItem struct {
	// lines are the action and the document, without its closing brace.
	lines []byte
	shard int
	// basis is the rank of the version as of which the document is the row's state.
	basis int64
}

// add appends a row or its tombstone, which replaces the stored document unless that has a higher rank.
// An equal rank replaces it too: that makes a retry durable and visible even if the first attempt is still in flight.
func (b *bulk) add(codec *documentCodec, row *change.Row, rank change.Version) error {
	if rank.Epoch > maxEpoch || rank.Position >= maxPosition {
		return failure.New(failure.Halted, "opensearch: version %s does not fit in an external version", rank)
	}
	item := fmt.Appendf(nil, `{"index":{"_id":"%s","version":%d,"version_type":"external_gte"}}`+"\n", formatID(row.Key), computeRank(rank))
	item, err := codec.appendDocument(item, row, computeRank(rank))
	b.items = append(b.items, bulkItem{item[:len(item)-1], row.Shard, computeRank(rank)})
	return err
}

// writeBulk makes items durable and searchable on every copy, and returns the marker's last write. It fails if target's alias does not exist,
// and with errLostWrites if the index lacks writes that target has committed.
func (c *Client) writeBulk(ctx context.Context, target *record, items []bulkItem) (writeID, error) {
	backoff := wait.Backoff{MinDelay: minBackoff, MaxDelay: maxBackoff}
	lastProgress := time.Now()
	for hasAddedMapping := false; ; {
		var body []byte
		count := 0
		for ; count < len(items) && len(body) < maxBulkBytes; count++ {
			body = append(body, items[count].lines...)
			if byteCount := len(items[count].lines); byteCount > largeDocumentBytes {
				body = fmt.Appendf(body, `,"%s":%d`, byteCountField, byteCount)
			}
			body = fmt.Appendf(body, `,"%s":%d,"%s":%d}`+"\n", generationField, target.Generation, basisField, items[count].basis)
		}
		body = append(body, `{"index":{"_id":"`+markerID+`"}}`+"\n{}\n"...)
		marker, rejected, err := c.sendBulk(ctx, target, body, items[:count])
		if len(rejected) < count {
			lastProgress = time.Now()
		}
		if err == nil {
			backoff.Reset()
			if items = items[count:]; len(items) == 0 {
				return marker, nil
			}
			continue
		}
		if hasErrorType(err, "strict_dynamic_mapping_exception") && !hasAddedMapping {
			if err = c.addByteCountMapping(ctx, target); err == nil {
				hasAddedMapping = true
				continue
			}
			rejected = slices.Clone(items[:count])
		}
		if !failure.IsTransient(err) || time.Since(lastProgress) > maxRejectionDuration || !backoff.Sleep(ctx) {
			return marker, err
		}
		items = append(rejected, items[count:]...)
	}
}

// itemResult is the result of one item of a bulk request.
type itemResult struct {
	writeID
	ID     string `json:"_id"`
	Status int
	Error  errorBody
}

// sendBulk sends one request of items and the marker. A transient error comes with the items to send again, in a new slice.
func (c *Client) sendBulk(ctx context.Context, target *record, body []byte, items []bulkItem) (marker writeID, rejected []bulkItem, err error) {
	var response struct{ Items []struct{ Index itemResult } }
	path := "/" + target.getAlias() + "/_bulk?require_alias=true&refresh=true&filter_path=items.*._id,items.*.status,items.*.error,items.*._seq_no,items.*._primary_term"
	if err := c.call(ctx, http.MethodPost, path, body, &response); err != nil {
		return marker, append(rejected, items...), err
	}
	if len(response.Items) != len(items)+1 {
		return marker, nil, failure.New(failure.Internal, "opensearch: got %d results for %d bulk items", len(response.Items), len(items)+1)
	}
	for i, item := range response.Items {
		switch result := item.Index; {
		case result.Status < http.StatusMultipleChoices:
			if target.Marker != (writeID{}) && result.SequenceNumber <= target.Marker.SequenceNumber {
				return marker, nil, errLostWrites
			}
		case result.Status == http.StatusConflict: // The stored document is newer.
		default:
			if err = newResponseError("write document "+result.ID, result.Status, result.Error); !failure.IsTransient(err) {
				return marker, nil, err
			}
			if i < len(items) {
				rejected = append(rejected, items[i])
			}
		}
	}
	return response.Items[len(items)].Index.writeID, rejected, err
}
