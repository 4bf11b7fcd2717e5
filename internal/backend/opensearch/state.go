package opensearch

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// A wait for the state polls at minPollInterval, which doubles up to maxPollInterval.
const minPollInterval, maxPollInterval = 2 * time.Millisecond, 100 * time.Millisecond

func (c *Client) getStateIndex() string { return c.options.IndexPrefix + "-state" }

// getStateAlias is for the requests that would otherwise create a missing index, with the wrong settings.
func (c *Client) getStateAlias() string { return c.getStateIndex() + "-alias" }

// fetchRecord returns the stored record, or nil. A GET could reach a primary that has been replaced without its knowledge,
// so this is an update that changes nothing. In a bulk request, the primary answers only after its replicas have accepted its term (R11).
func (p *Partition) fetchRecord(ctx context.Context) (*record, error) {
	var response struct {
		Items [1]struct {
			Update struct {
				itemResult
				Get struct {
					Source record `json:"_source"`
				}
			}
		}
	}
	request := fmt.Appendf(nil, `{"update":{"_id":"%d","_source":true}}`+"\n"+`{"doc":{}}`+"\n", p.number)
	err := p.client.call(ctx, http.MethodPost, "/"+p.client.getStateAlias()+"/_bulk?require_alias=true", request, &response)
	result := &response.Items[0].Update
	if err == nil && result.Status != http.StatusOK {
		err = newResponseError("read the state of partition "+strconv.Itoa(p.number), result.Status, result.Error)
	}
	switch {
	case hasErrorType(err, "index_not_found_exception"), hasErrorType(err, "document_missing_exception"):
		return nil, nil
	case err != nil:
		return nil, err
	}
	result.Get.Source.lastWrite = result.writeID
	return &result.Get.Source, nil
}

// loadRecord returns the current record, and creates the partition if there is none.
func (p *Partition) loadRecord(ctx context.Context) (*record, error) {
	for {
		loaded, err := p.fetchRecord(ctx)
		if err != nil {
			return nil, err
		}
		if loaded == nil {
			if err := p.create(ctx); err != nil {
				return nil, err
			}
			continue
		}
		if loaded.FormatVersion != formatVersion {
			return nil, failure.New(failure.Corrupt, "opensearch: %s has format version %d, but this release reads %d", p.client.getStateIndex(), loaded.FormatVersion, formatVersion)
		}
		if loaded.Layout != p.layout {
			return nil, failure.New(failure.Halted, "opensearch: the indexes with prefix %q belong to another schema, shard count or partition count; choose another index_prefix", p.client.options.IndexPrefix)
		}
		if loaded.codec, err = p.codec.derive(loaded.Migrations); err != nil {
			return nil, err
		}
		loaded.state = &change.State{}
		return loaded, wire.Unmarshal(loaded.EncodedState, loaded.state)
	}
}

func (p *Partition) create(ctx context.Context) error {
	options := &p.client.options
	created := &record{
		FormatVersion: formatVersion, Layout: p.layout, Generation: 1, IndexGeneration: 1, Seal: seal{Generation: 1},
		Family: p.getFamilyPrefix() + strings.ToLower(rand.Text()[:familyIDLength]),
		codec:  p.codec,
		state:  change.NewState(change.NoLog, change.ListShards(options.ShardCount, p.number, options.PartitionCount)),
	}
	for _, shard := range created.state.Shards {
		created.Ceilings = append(created.Ceilings, change.ShardVersion{Shard: shard.Shard})
	}
	if err := p.creating.Acquire(ctx, 1); err != nil {
		return err
	}
	defer p.creating.Release(1)
	// A creation that is cancelled halfway would leave an index that no record names.
	ctx = context.WithoutCancel(ctx)
	if err := p.client.createIndex(ctx, p.client.getStateIndex(), object{"enabled": false}); err != nil {
		return err
	}
	if err := p.client.call(ctx, http.MethodPut, "/"+p.client.getStateIndex()+"/_alias/"+p.client.getStateAlias(), nil, nil); err != nil {
		return err
	}
	if existing, err := p.fetchRecord(ctx); existing != nil || err != nil {
		return err
	}
	if err := p.createGeneration(ctx, created); err != nil {
		return err
	}
	isStored, err := p.storeRecord(ctx, created, "op_type=create")
	if err != nil || isStored {
		return err
	}
	// The client's own retry of a creation that succeeded also conflicts, so the stored family decides.
	stored, err := p.fetchRecord(ctx)
	if err != nil || stored == nil || stored.Family == created.Family {
		return err
	}
	return p.client.call(ctx, http.MethodDelete, "/"+created.getIndex(), nil, nil)
}

// storeRecord writes next under condition, and returns false if that does not hold.
func (p *Partition) storeRecord(ctx context.Context, next *record, condition string) (bool, error) {
	next.EncodedState = wire.Marshal(next.state)
	err := p.client.call(ctx, http.MethodPut, fmt.Sprintf("/%s/_doc/%d?%s", p.client.getStateIndex(), p.number, condition), next, nil)
	if hasStatus(err, http.StatusConflict) {
		return false, nil
	}
	return err == nil, err
}

// updateRecord applies modify to the current record and stores it, again if another writer intervenes.
// It stores an unchanged record too: a primary returns a record before its replicas have it, so only the result
// of updateRecord is sure to survive a failover. Whatever removes or writes rows must act on such a result.
// An error for which isDamage holds comes with the damaged record.
func (p *Partition) updateRecord(ctx context.Context, modify func(*record) error) (*record, error) {
	if err := p.updating.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer p.updating.Release(1)
	for {
		current, err := p.loadRecord(ctx)
		if err != nil {
			return nil, err
		}
		next := current.clone()
		if err := modify(next); err != nil {
			return next, err
		}
		// A write in flight must not land below a new floor.
		hasEqualFloor := func(a, b change.ShardState) bool { return a.Floor == b.Floor }
		if !slices.EqualFunc(current.state.Shards, next.state.Shards, hasEqualFloor) {
			next.Generation = max(next.Generation, current.Generation+1)
		}
		if next.raiseCeilings(next.state); next.Generation != current.Generation {
			if err := p.advanceGeneration(ctx, current, next); err != nil {
				// Another writer's generation removes current's alias on purpose.
				if latest, loadErr := p.loadRecord(ctx); loadErr == nil && latest.Generation != current.Generation {
					continue
				}
				return current, err
			}
		}
		if next.state.HasPassed(next.Ceilings...) {
			next.OverlapTerm = 0
		}
		isStored, err := p.storeRecord(ctx, next, fmt.Sprintf("if_seq_no=%d&if_primary_term=%d", current.lastWrite.SequenceNumber, current.lastWrite.PrimaryTerm))
		if err != nil || isStored {
			return next, err
		}
	}
}

// waitForRecord returns the record once its state has passed targets.
func (p *Partition) waitForRecord(ctx context.Context, targets []change.ShardVersion) (*record, error) {
	backoff := wait.Backoff{MinDelay: minPollInterval, MaxDelay: maxPollInterval}
	for {
		current, err := p.loadRecord(ctx)
		if err != nil || current.state.HasPassed(targets...) {
			return current, err
		}
		if !backoff.Sleep(ctx) {
			return nil, failure.New(failure.Unavailable, "opensearch: partition %d has not caught up: %v", p.number, ctx.Err())
		}
	}
}
