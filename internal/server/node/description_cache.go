package node

import (
	"bytes"
	"context"
	"encoding/json"
	"log/slog"
	"os"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/fsutil"
)

const (
	// A call starts a refresh of a description that has descriptionRefreshAge, and from maxDescriptionAge waits for it.
	// That is less than the lag which a search reports as 0.
	descriptionRefreshAge, maxDescriptionAge = time.Second / 2, time.Second
	// maxFallbackAge replaces maxDescriptionAge after a refresh that no table answered, so that an outage delays few searches.
	maxFallbackAge     = 30 * time.Second
	descriptionTimeout = 2 * time.Second
)

// descriptionCache keeps the last description of a PostgreSQL table, also in the file at path, because a search must not
// depend on the tables.
type descriptionCache struct {
	path   string
	logger *slog.Logger
	// fetch returns a description as JSON, or nil if no table answers.
	fetch     func() []byte
	cached    atomic.Pointer[cachedDescription]
	refreshes singleflight.Group
}

// cachedDescription is the last description, with the time and the schema revision of the last attempt to refresh it.
type cachedDescription struct {
	change.TableDescription
	refreshedAt    time.Time
	schemaRevision int
	maxAge         time.Duration
}

// getDescription returns Unavailable if no table has ever answered this node.
func (c *descriptionCache) getDescription(schemaRevision int) (change.TableDescription, error) {
	cached := c.cached.Load()
	isExpired := cached == nil || cached.schemaRevision != schemaRevision || time.Since(cached.refreshedAt) > cached.maxAge
	if isExpired || time.Since(cached.refreshedAt) > descriptionRefreshAge {
		refreshed := c.refreshes.DoChan(strconv.Itoa(schemaRevision), func() (any, error) {
			fetched, maxAge := c.fetch(), maxDescriptionAge
			if len(fetched) == 0 {
				maxAge = maxFallbackAge
			}
			description, isKnown := c.refreshDescription(fetched)
			if isKnown {
				c.cached.Store(&cachedDescription{description, time.Now(), schemaRevision, maxAge})
			}
			return description, nil
		})
		if isExpired {
			<-refreshed
		}
	}
	if cached = c.cached.Load(); cached == nil {
		return change.TableDescription{}, failure.New(failure.Unavailable, "neither the total table nor shard 0 has sent its column types yet")
	}
	return cached.TableDescription, nil
}

// preloadRevision refreshes the description unless the last refresh was for schemaRevision, and a table answered it.
func (c *descriptionCache) preloadRevision(schemaRevision int) {
	if cached := c.cached.Load(); cached == nil || cached.schemaRevision != schemaRevision || cached.maxAge == maxFallbackAge {
		_, _ = c.getDescription(schemaRevision) // The next call repeats a failed refresh.
	}
}

// refreshDescription returns the description in fetched, or else from memory, or else from the file.
func (c *descriptionCache) refreshDescription(fetched []byte) (description change.TableDescription, isKnown bool) {
	stored, _ := os.ReadFile(c.path)
	if json.Unmarshal(fetched, &description) != nil {
		if cached := c.cached.Load(); cached != nil {
			return cached.TableDescription, true
		}
		isKnown = json.Unmarshal(stored, &description) == nil
		return description, isKnown
	}
	if !bytes.Equal(fetched, stored) {
		if err := fsutil.ReplaceFile(c.path, fetched, 0o600); err != nil {
			c.logger.Warn("cannot store the table's description", "path", c.path, "error", err)
		}
	}
	return description, true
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
