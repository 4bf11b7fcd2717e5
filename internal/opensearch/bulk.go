package opensearch

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/tablesplit/tablesplit/internal/change"
	"github.com/tablesplit/tablesplit/internal/failure"
	"github.com/tablesplit/tablesplit/internal/wait"
)

const (
	maxBulkBytes = 4 << 20
	// Rejected items are sent again after minBackoff, which doubles up to maxBackoff.
	minBackoff, maxBackoff = 20 * time.Millisecond, 2 * time.Second
)

// bulk is the items of a bulk request, each as its two lines.
type bulk struct{ items [][]byte }

// add appends a row or its tombstone, which replaces the stored document unless that has a higher rank.
// An equal rank replaces it too: that makes a retry durable and visible even if the first attempt is still in flight.
func (b *bulk) add(codec *documentCodec, row *change.Row, rank change.Version) error {
	if rank.Epoch > maxEpoch || rank.Position >= maxPosition {
		return failure.New(failure.Halted, "opensearch: version %s does not fit in an external version", rank)
	}
	item := fmt.Appendf(nil, `{"index":{"_id":"%s","version":%d,"version_type":"external_gte"}}`+"\n", formatID(row.Key), computeRank(rank))
	item, err := codec.appendDocument(item, row, computeRank(rank))
	b.items = append(b.items, append(item, '\n'))
	return err
}

// writeBulk makes items durable and searchable. It fails if alias does not exist.
func (c *Client) writeBulk(ctx context.Context, alias string, items [][]byte) error {
	for backoff := minBackoff; len(items) > 0; {
		var body []byte
		count := 0
		for ; count < len(items) && len(body) < maxBulkBytes; count++ {
			body = append(body, items[count]...)
		}
		rejected, err := c.sendBulk(ctx, alias, body, items[:count])
		if err == nil {
			items, backoff = items[count:], minBackoff
			continue
		}
		if !failure.IsTransient(err) || wait.SleepOrFail(ctx, backoff) != nil {
			return err
		}
		items, backoff = append(rejected, items[count:]...), min(2*backoff, maxBackoff)
	}
	return nil
}

// sendBulk sends one request. A transient error comes with the items to send again, in a new slice.
func (c *Client) sendBulk(ctx context.Context, alias string, body []byte, items [][]byte) (rejected [][]byte, err error) {
	var response struct {
		Items []struct {
			Index struct {
				ID     string `json:"_id"`
				Status int
				Error  errorBody
			}
		}
	}
	path := "/" + alias + "/_bulk?require_alias=true&refresh=true&filter_path=items.*._id,items.*.status,items.*.error"
	if err := c.call(ctx, http.MethodPost, path, body, &response); err != nil {
		return append(rejected, items...), err
	}
	if len(response.Items) != len(items) {
		return nil, failure.New(failure.Internal, "opensearch: got %d results for %d bulk items", len(response.Items), len(items))
	}
	for i, item := range response.Items {
		// A conflict means that the stored document is newer.
		if result := item.Index; result.Status >= http.StatusMultipleChoices && result.Status != http.StatusConflict {
			if err = newResponseError("write document "+result.ID, result.Status, result.Error); !failure.IsTransient(err) {
				return nil, err
			}
			rejected = append(rejected, items[i])
		}
	}
	return rejected, err
}
