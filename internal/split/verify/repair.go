package verify

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/split/rangejob"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	// maxRepairCount is how often a key is patched. A patch does not replace a row that claims a version between
	// the patch's snapshot and the sink's checkpoint, but the next patch has a newer snapshot.
	maxRepairCount = 3
	// maxRepairRetryCount delays of retryDelay cover a leader election.
	maxRepairRetryCount = 8
	// A patch has about patchBytes of rows. The first one, whose rows are of unknown size, has firstPatchKeyCount.
	patchBytes         = 2 << 20
	firstPatchKeyCount = 32
	maxPatchKeyCount   = 8192
	// maxPatchBytes keeps a patch within one replicated command, if its rows are larger than the earlier ones.
	maxPatchBytes = 2 * patchBytes
)

// repairWithRetries repeats repair after a transient error. Repeating the task would read the whole range again.
func (c *comparer) repairWithRetries(ctx context.Context, confirmed []suspect, saved *savedRows) ([]suspect, error) {
	for retryCount := 0; ; retryCount++ {
		unrepaired, err := c.repair(ctx, confirmed, saved)
		if !failure.IsTransient(err) || retryCount == maxRepairRetryCount || !wait.Sleep(ctx, retryDelay) {
			return unrepaired, err
		}
	}
}

// repair patches the confirmed suspects, and returns those that still differ when they are read back.
// It skips keys on which the owner's replicas disagree, because the patch might come from the wrong one.
func (c *comparer) repair(ctx context.Context, confirmed []suspect, saved *savedRows) ([]suspect, error) {
	var skipped, pending []suspect
	for _, same := range rangejob.GroupBy(confirmed, getKeyString) {
		if slices.ContainsFunc(same, func(s suspect) bool { return c.isWriteSide(&s) }) {
			skipped = append(skipped, same...)
		} else {
			pending = append(pending, same...)
		}
	}
	for attempt := 0; attempt < maxRepairCount && len(pending) > 0; attempt++ {
		patcher := &patcher{comparer: c, timeout: rangejob.CallTimeout, saved: saved}
		if err := patcher.patchSuspects(ctx, pending); err != nil {
			return nil, err
		}
		for i := range pending {
			if err := patcher.failures[pending[i].view.target]; err != nil {
				return nil, err
			}
		}
		var err error
		if pending, err = c.recheck(ctx, pending); err != nil {
			return nil, err
		}
	}
	return append(skipped, pending...), nil
}

// patcher copies rows by key from their owners to targets. A target that fails is skipped from then on.
type patcher struct {
	*comparer
	// timeout bounds each patch.
	timeout time.Duration
	// staleStates has the state of each target that has missed changes. It is nil in the repair of a verify.
	staleStates map[*change.Target]*change.State

	mutex    sync.Mutex
	failures map[*change.Target]error
	saved    *savedRows
	// rowCount and byteCount are what was read from the owners.
	rowCount, byteCount int64
}

func (p *patcher) recordFailure(target *change.Target, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.failures == nil {
		p.failures = map[*change.Target]error{}
	}
	p.failures[target] = err
}

func (p *patcher) hasFailed(target *change.Target) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.failures[target] != nil
}

// patchSuspects reads each key once and patches the targets that have it wrong. It returns only the owners' errors.
func (p *patcher) patchSuspects(ctx context.Context, suspects []suspect) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentReads)
	for owner, owned := range rangejob.GroupBy(suspects, p.getOwner) {
		group.Go(func() error { return p.patchFromOwner(ctx, owner, owned) })
	}
	return group.Wait()
}

func (p *patcher) patchFromOwner(ctx context.Context, owner change.LogID, suspects []suspect) error {
	targetsByKey, suspectsByKey := map[string][]*change.Target{}, map[string][]suspect{}
	for i := range suspects {
		key, target := string(suspects[i].key), suspects[i].view.target
		suspectsByKey[key] = append(suspectsByKey[key], suspects[i])
		if !slices.Contains(targetsByKey[key], target) {
			targetsByKey[key] = append(targetsByKey[key], target)
		}
	}
	keys, _ := listKeys(suspects)
	for keyCount := firstPatchKeyCount; len(keys) > 0; {
		keyCount = min(keyCount, len(keys))
		byteCount, err := p.patchKeys(ctx, owner, keys[:keyCount], targetsByKey, suspectsByKey)
		if failure.Is(err, failure.TooLarge) && keyCount > 1 {
			keyCount = max(1, keyCount/8)
			continue
		} else if err != nil {
			return err
		}
		keys = keys[keyCount:]
		keyCount = max(1, min(patchBytes*keyCount/max(1, byteCount), 8*keyCount, maxPatchKeyCount))
	}
	return nil
}

// patchKeys reads and distributes the rows of keys, and returns their size.
func (p *patcher) patchKeys(
	ctx context.Context, owner change.LogID, keys [][]byte, targetsByKey map[string][]*change.Target, suspectsByKey map[string][]suspect,
) (byteCount int, err error) {
	for round := 0; len(keys) > 0; round++ {
		if round == maxRoundCount {
			return 0, newDisagreementError(owner, keys)
		}
		// The store spreads its reads over its replicas, so another round reaches an intact one.
		patch, err := p.topology.GetStore(owner).ReadRows(ctx, keys)
		if err != nil {
			return 0, fmt.Errorf("read rows from %s: %w", owner, err)
		}
		if keys, err = p.corroborate(ctx, owner, patch, min(round, maxRereadCount)); err != nil {
			return 0, err
		}
		p.saveDiscardedWrites(ctx, patch, suspectsByKey)
		byteCount += p.distributePatch(ctx, patch, targetsByKey)
	}
	return byteCount, nil
}

// distributePatch gives each target its rows of patch, and returns the size of all rows.
func (p *patcher) distributePatch(
	ctx context.Context, patch *change.Patch, targetsByKey map[string][]*change.Target,
) (byteCount int) {
	rowsByTarget := map[*change.Target][]change.Row{}
	for _, row := range patch.Rows {
		byteCount += len(row.Key) + len(row.Value)
		for _, target := range targetsByKey[string(row.Key)] {
			rowsByTarget[target] = append(rowsByTarget[target], row)
		}
	}
	p.mutex.Lock()
	p.rowCount, p.byteCount = p.rowCount+int64(len(patch.Rows)), p.byteCount+int64(byteCount)
	p.mutex.Unlock()
	var patches sync.WaitGroup
	for i := range p.topology.Targets {
		if target := &p.topology.Targets[i]; len(rowsByTarget[target]) > 0 {
			patches.Go(func() {
				for _, rows := range splitRowsByBytes(rowsByTarget[target]) {
					p.applyPatch(ctx, target, &change.Patch{Snapshots: rangejob.FilterSnapshots(patch.Snapshots, target.Shards), Rows: rows})
				}
			})
		}
	}
	patches.Wait()
	return byteCount
}

// splitRowsByBytes returns parts of at most maxPatchBytes, or of one row.
func splitRowsByBytes(rows []change.Row) (parts [][]change.Row) {
	start, byteCount := 0, 0
	for i := range rows {
		rowBytes := len(rows[i].Key) + len(rows[i].Value)
		if byteCount += rowBytes; byteCount > maxPatchBytes && i > start {
			parts, start, byteCount = append(parts, rows[start:i]), i, rowBytes
		}
	}
	return append(parts, rows[start:])
}

func (p *patcher) applyPatch(ctx context.Context, target *change.Target, patch *change.Patch) {
	if p.onlySaves || p.hasFailed(target) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, p.timeout)
	defer cancel()
	patch.Generation = p.topology.Generation
	if err := target.Sink.Repair(ctx, patch); err != nil {
		p.recordFailure(target, fmt.Errorf("patch %s: %w", target.Name, err))
	}
}
