package postgres

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// saveLostWrites takes pgtable.Mapping.BuildKeyArguments. A lost delete leaves only its key.
const saveLostWrites = `INSERT INTO {meta}.lost_write (is_delete, content)
	SELECT found.content IS NULL, coalesce(found.content, to_json(given.*)) FROM {keys}
	LEFT JOIN LATERAL (SELECT to_json(stored.*) AS content FROM {table} stored WHERE {match} OFFSET 0) found ON true`

// lostWriteTable saves the acknowledged writes that only a sink still has, before a repair or the stream replaces them.
// A write side that has lost commits jumps over their positions (R13), so the version of such a row is within a jump.
type lostWriteTable struct {
	store *Store
	// knownJumps has an ownerJumps by shard.
	knownJumps sync.Map
}

// ownerJumps is the jumps of a shard's write side. A sink has to join the log again after a loss, which raises floor.
type ownerJumps struct {
	epoch uint32
	floor change.Version
	jumps []jump
}

// queueSave saves each stored row or tombstone that the write side has lost, and that one of rows is about to change.
func (l *lostWriteTable) queueSave(ctx context.Context, t *transaction, rows []change.Row) error {
	rows, err := l.selectLostRows(ctx, t, rows)
	if len(rows) == 0 {
		return err
	}
	values, err := t.queueRowRead(t.batch, t.selectRows, listKeys(rows))
	if err == nil {
		err = t.flush(ctx)
	}
	if err != nil {
		return err
	}
	rows = slices.DeleteFunc(rows, func(row change.Row) bool {
		value, isLive := values[string(row.Key)]
		return isLive != row.Deleted && bytes.Equal(value, row.Value)
	})
	return t.queueKeys(t.batch, t.expandFragments(saveLostWrites), listKeys(rows))
}

// selectLostRows returns those of rows whose stored version is within a jump.
func (l *lostWriteTable) selectLostRows(ctx context.Context, t *transaction, rows []change.Row) (lost []change.Row, err error) {
	if len(rows) == 0 {
		return nil, nil
	}
	versions, _ := queueVersionRead(t.batch, t.selectVersions, listKeys(rows))
	if err := t.flush(ctx); err != nil {
		return nil, err
	}
	for _, row := range rows {
		shard, stored := t.state.FindShard(row.Shard), versions.get(row.Key, false)
		if stored.Epoch != shard.Epoch {
			continue
		}
		jumps, err := l.getJumps(ctx, shard)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(jumps, func(j jump) bool { return j.start < stored.Position && stored.Position < j.end }) {
			lost = append(lost, row)
		}
	}
	return lost, nil
}

// getJumps returns none if the write side is not in PostgreSQL.
func (l *lostWriteTable) getJumps(ctx context.Context, shard *change.ShardState) (jumps []jump, err error) {
	cached, _ := l.knownJumps.Load(shard.Shard)
	if known, isKnown := cached.(ownerJumps); isKnown && known.epoch == shard.Epoch && known.floor == shard.Floor {
		return known.jumps, nil
	}
	owner := l.findOwner(shard)
	if owner == nil {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	err = owner.pools.connect(ctx, owner.pools.application, func(connection *pgx.Conn) error {
		rows, _ := connection.Query(ctx, owner.expand("SELECT lower(jump), upper(jump) FROM {meta}.log_progress, unnest(jumps) jump"))
		jumps, err = pgx.CollectRows(rows, func(row pgx.CollectableRow) (next jump, err error) {
			err = row.Scan(&next.start, &next.end)
			return next, err
		})
		return err
	})
	if err == nil {
		l.knownJumps.Store(shard.Shard, ownerJumps{shard.Epoch, shard.Floor, jumps})
	}
	return jumps, err
}

func (l *lostWriteTable) findOwner(shard *change.ShardState) *Store {
	total := l.store
	if total.options.Log != change.TotalLog {
		total = total.options.Source
	}
	if total == nil || change.OwnerLog(shard.Shard, shard.Epoch) == change.TotalLog {
		return total
	}
	return total.peers.getPeer(shard.Shard)
}

// queueProblemRead sets problem if the table has a row.
func (l *lostWriteTable) queueProblemRead(batch *pgx.Batch, problem *string) {
	batch.Queue(l.store.expand("SELECT FROM {meta}.lost_write LIMIT 1")).Query(func(rows pgx.Rows) error {
		if rows.Next() {
			*problem = l.store.expand("has saved writes that the write side has lost in {meta}.lost_write: " +
				"write again those that you need, and empty that table")
		}
		return rows.Err()
	})
}
