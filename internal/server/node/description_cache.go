package node

import (
	"context"
	"encoding/json"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/fsutil"
)

const (
	descriptionTimeout = 2 * time.Second
	// preloadInterval bounds the age of the types below cluster version 4, in which a Join has none.
	preloadInterval = 5 * time.Second
)

// descriptionCache provides the column types for a search of a PostgreSQL table, without depending on the tables.
//
// Values of a new type reach the index only after a Join, which stores that type in the index's state. So that
// description is exact, and the one that the node fetches matters only for the columns which the state lacks: those
// that were added after the last Join, or all if an earlier release sent it. Such a column has not changed its type.
type descriptionCache struct {
	// path is the file that keeps fetched across a restart.
	path   string
	logger *slog.Logger
	// fetch returns a description as JSON, or nil if no table answers.
	fetch   func() []byte
	fetches singleflight.Group
	// fetched is the last answer of a table, and joined the last change.State.Description that was decoded.
	fetched, joined atomic.Pointer[decodedDescription]
	// preloadedAt belongs to preloadColumns.
	preloadedAt time.Time
}

// decodedDescription is immutable.
type decodedDescription struct {
	change.TableDescription
	encoded string
}

// decodeDescription returns a description of no column if encoded is empty or malformed.
func decodeDescription(encoded string) *decodedDescription {
	decoded := &decodedDescription{encoded: encoded}
	if json.Unmarshal([]byte(encoded), &decoded.TableDescription) != nil {
		decoded.ColumnCount = 0
	}
	return decoded
}

func openDescriptionCache(path string, logger *slog.Logger, fetch func() []byte) *descriptionCache {
	c := &descriptionCache{path: path, logger: logger, fetch: fetch}
	stored, _ := os.ReadFile(path) // The tables can replace a missing file.
	c.fetched.Store(decodeDescription(string(stored)))
	c.joined.Store(decodeDescription(""))
	return c
}

// getDescription returns the types of the first columnCount columns in the index with state, or Unavailable.
func (c *descriptionCache) getDescription(state *change.State, columnCount int) (*change.TableDescription, error) {
	description := c.joined.Load()
	if description.encoded != state.Description {
		description = decodeDescription(state.Description)
		c.joined.Store(description)
	}
	if description.ColumnCount >= columnCount {
		return &description.TableDescription, nil
	}
	if c.fetched.Load().ColumnCount < columnCount {
		c.refreshDescription()
	}
	if description = c.fetched.Load(); description.ColumnCount < columnCount {
		return nil, failure.New(failure.Unavailable, "neither the total table nor shard 0 has sent its column types yet")
	}
	return &description.TableDescription, nil
}

// preloadColumns fetches the types of columnCount columns now, because the tables may be down at the next search.
func (c *descriptionCache) preloadColumns(columnCount int) {
	if c.fetched.Load().ColumnCount < columnCount || time.Since(c.preloadedAt) > preloadInterval {
		c.refreshDescription()
		c.preloadedAt = time.Now()
	}
}

// refreshDescription ignores the answer of a table that a migration has not reached yet.
func (c *descriptionCache) refreshDescription() {
	<-c.fetches.DoChan("", func() (any, error) {
		previous, next := c.fetched.Load(), decodeDescription(string(c.fetch()))
		if next.encoded == previous.encoded || next.ColumnCount < max(previous.ColumnCount, 1) {
			return previous, nil
		}
		c.fetched.Store(next)
		if err := fsutil.ReplaceFile(c.path, []byte(next.encoded), 0o600); err != nil {
			c.logger.Warn("cannot store the table's description", "path", c.path, "error", err)
		}
		return next, nil
	})
}

// fetchDescription returns the first answer of the total table and shard 0, or nil.
func (n *node) fetchDescription() []byte {
	ctx, cancel := context.WithTimeout(n.ctx, descriptionTimeout)
	// Cancelling the slower call at once would close its connection to PostgreSQL.
	time.AfterFunc(descriptionTimeout, cancel)
	groups := []uint32{routing.TotalGroup, routing.ShardGroup(0)}
	bodies := make(chan []byte, len(groups))
	for _, group := range groups {
		go func() {
			body, _ := n.controller.Router().Call(ctx, group, change.MethodDescribeTable, nil)
			bodies <- body
		}()
	}
	for range groups {
		if body := <-bodies; len(body) > 0 {
			return body
		}
	}
	return nil
}
