package node

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"sync"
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
	// preloadAge starts a refresh without a search, because the tables may be down at the next one.
	preloadAge = 5 * time.Second
)

// descriptionCache keeps the last description of a PostgreSQL table, also in the file at path, because a search must not
// depend on the tables.
//
// Values of a new type reach the index only in a repair, which begins by raising their shard's floor. So a description
// is not used for a floor that was first seen after it was fetched.
type descriptionCache struct {
	path   string
	logger *slog.Logger
	// fetch returns a description as JSON, or nil if no table answers.
	fetch     func() []byte
	cached    atomic.Pointer[cachedDescription]
	refreshes singleflight.Group
	// floors has the last change.Version that observeState has seen for each shard, and floorGeneration counts its
	// changes.
	floors          sync.Map
	floorGeneration atomic.Uint64
}

// cachedDescription is the last description, with the time and the schema revision of the last attempt to refresh it.
type cachedDescription struct {
	change.TableDescription
	refreshedAt     time.Time
	schemaRevision  int
	floorGeneration uint64
	maxAge          time.Duration
}

// observeState expires the description if the index may have been repaired since.
func (c *descriptionCache) observeState(state *change.State) {
	for i := range state.Shards {
		shard := &state.Shards[i]
		if floor, _ := c.floors.Load(shard.Shard); floor != shard.Floor {
			c.floorGeneration.Add(1)
			c.floors.Store(shard.Shard, shard.Floor)
		}
	}
}

// getDescription returns Unavailable if no table has ever answered this node.
func (c *descriptionCache) getDescription(schemaRevision int) (change.TableDescription, error) {
	cached, floorGeneration := c.cached.Load(), c.floorGeneration.Load()
	isExpired := cached == nil || cached.schemaRevision != schemaRevision ||
		cached.floorGeneration != floorGeneration ||
		time.Since(cached.refreshedAt) > cached.maxAge
	if isExpired || time.Since(cached.refreshedAt) > descriptionRefreshAge {
		refreshed := c.refreshes.DoChan(fmt.Sprint(schemaRevision, floorGeneration), func() (any, error) {
			fetched, maxAge := c.fetch(), maxDescriptionAge
			if len(fetched) == 0 {
				maxAge = maxFallbackAge
			}
			description, isKnown := c.refreshDescription(fetched)
			if previous := c.cached.Load(); isKnown &&
				(previous == nil || previous.floorGeneration <= floorGeneration) {
				c.cached.Store(&cachedDescription{description, time.Now(), schemaRevision, floorGeneration, maxAge})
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

// preloadRevision refreshes the description unless a table has recently answered for schemaRevision.
func (c *descriptionCache) preloadRevision(schemaRevision int) {
	cached := c.cached.Load()
	if cached == nil || cached.schemaRevision != schemaRevision || cached.maxAge == maxFallbackAge ||
		time.Since(cached.refreshedAt) > preloadAge {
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
