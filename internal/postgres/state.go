package postgres

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/change"
	"github.com/tablesplit/tablesplit/internal/failure"
	"github.com/tablesplit/tablesplit/internal/wait"
	"github.com/tablesplit/tablesplit/internal/wire"
)

// initialHead is the first value of the position sequence.
const initialHead = 2

// stateRow is a row of the state table as it was read.
type stateRow struct {
	encoded     []byte
	ownership   change.Ownership
	echoedCount uint64
	// shown, unless zero, bounds the versions that the store showed as a sink before its server started.
	shown change.Version
}

// storedState is a change.State of some of the store's shards, with the rows that it was merged from.
type storedState struct {
	*change.State
	rows []stateRow
	// unconfirmedShards are those whose ownership predates the server's start. Reading one that
	// requiresConfirmation is an error, unless allowsUnconfirmed is set.
	unconfirmedShards []int
	allowsUnconfirmed bool
}

// encodeShardState returns the row for state.Shards[index]. A shard's row has the cursor in that shard's log.
// The cursor in the total table's log is in the first row, so state must have every shard if it has that cursor.
func encodeShardState(state *change.State, index int, echoedCount uint64) []byte {
	part := change.State{Self: state.Self, Shards: state.Shards[index : index+1], EchoedChangeCount: echoedCount}
	for _, cursor := range state.Cursors {
		if cursor.Log == change.LogID(part.Shards[0].Shard) || cursor.Log == change.TotalLog && index == 0 {
			part.Cursors = append(part.Cursors, cursor)
		}
	}
	return wire.Marshal(&part)
}

// decodeShardState returns the state in a shard's row of the state table. It has that one shard.
func (s *Store) decodeShardState(shard int, encoded []byte) (*change.State, error) {
	state := &change.State{}
	if err := wire.Unmarshal(encoded, state); err != nil || len(state.Shards) != 1 {
		return nil, failure.New(failure.Corrupt, "the state of shard %d in %s is malformed", shard, s.name)
	}
	return state, nil
}

// queueStateRead queues readState or lockState. The result is filled in when the batch has run.
func (s *Store) queueStateRead(batch *pgx.Batch, statement string, shards []int) *storedState {
	stored := &storedState{State: &change.State{Self: s.options.Log}}
	batch.Queue(statement, shards).Query(func(rows pgx.Rows) error {
		var shard int
		var encoded []byte
		var shown change.Version
		var isUnconfirmed bool
		_, err := pgx.ForEachRow(rows, []any{&shard, &encoded, &stored.Head, &shown.Epoch, &shown.Position, &isUnconfirmed}, func() error {
			part, err := s.decodeShardState(shard, encoded)
			if err != nil {
				return err
			}
			if isUnconfirmed {
				if !stored.allowsUnconfirmed && requiresConfirmation(s.options.Log, part.Shards[0].Ownership) {
					return s.newUnconfirmedError(shard)
				}
				stored.unconfirmedShards = append(stored.unconfirmedShards, shard)
			}
			stored.Shards, stored.Cursors = append(stored.Shards, part.Shards[0]), append(stored.Cursors, part.Cursors...)
			stored.EchoedChangeCount += part.EchoedChangeCount
			stored.rows = append(stored.rows, stateRow{encoded, part.Shards[0].Ownership, part.EchoedChangeCount, shown})
			return nil
		})
		slices.SortFunc(stored.Cursors, func(a, b change.Cursor) int { return cmp.Compare(a.Log, b.Log) })
		return err
	})
	return stored
}

// queueStateWrite queues the changed rows, and reports whether the store has become a shard's owner.
func (b *binding) queueStateWrite(batch *pgx.Batch, stored *storedState) (hasGainedShard bool) {
	addedEchoes := stored.EchoedChangeCount
	for _, row := range stored.rows {
		addedEchoes -= row.echoedCount
	}
	for i, row := range stored.rows {
		shard := &stored.Shards[i]
		shown := row.shown
		if !shard.Stale && !stored.GetCheckpoint(shard).Less(shown) {
			shown = change.Version{}
		}
		if encoded := encodeShardState(stored.State, i, row.echoedCount+addedEchoes); !bytes.Equal(encoded, row.encoded) || row.shown.Epoch != 0 {
			batch.Queue(b.writeState, shard.Shard, encoded, shown.Epoch, shown.Position)
		}
		if addedEchoes = 0; shard.Ownership != row.ownership {
			batch.Queue(b.writeOwnership, shard.Shard, shard.Epoch, stored.Owns(shard), shard.Fence, change.FenceTimeout)
			hasGainedShard = hasGainedShard || stored.Owns(shard) && shard.Epoch != row.ownership.Epoch
		}
	}
	return hasGainedShard
}

func (s *Store) newState() *change.State {
	state := change.NewState(s.options.Log, s.shards)
	state.Head = initialHead
	return state
}

// readState returns the state of shards, with the last marker as its Head. It does not install the store.
func (s *Store) readState(ctx context.Context, shards []int) (state *change.State, err error) {
	if _, err = s.bind(ctx, s.sinkPool, false); errors.Is(err, errNotInstalled) {
		return s.newState(), nil
	} else if err != nil {
		return nil, err
	}
	err = s.connectBound(ctx, s.sinkPool, func(connection *pgx.Conn, bound *binding) error {
		batch := &pgx.Batch{}
		state = s.queueStateRead(batch, bound.readState, shards).State
		return connection.SendBatch(ctx, batch).Close()
	})
	return state, err
}

// GetState implements change.Sink.
func (s *Store) GetState(ctx context.Context) (*change.State, error) {
	state, err := s.readState(ctx, s.shards)
	if err != nil || s.binding.Load() == nil || !slices.ContainsFunc(state.Shards, func(shard change.ShardState) bool { return state.Owns(&shard) }) {
		return state, err
	}
	for {
		var owners *[]ownerRow
		err = s.connectBound(ctx, s.sinkPool, func(connection *pgx.Conn, bound *binding) error {
			if _, err := bound.markHead(ctx, connection); err != nil {
				return err
			}
			batch := &pgx.Batch{}
			state = s.queueStateRead(batch, bound.readState, s.shards).State
			owners = queueOwnerRead(batch, bound.readOwners, s.shards)
			return connection.SendBatch(ctx, batch).Close()
		})
		// A fence in the state promises that no write passed it up to Head, so it must still stand after the read.
		if err != nil || !slices.ContainsFunc(*owners, func(owner ownerRow) bool {
			shard := state.FindShard(owner.Shard)
			return state.Owns(shard) && shard.Fence != 0 && (owner.isExpired || owner.Ownership != shard.Ownership)
		}) {
			return state, err
		}
		if err := s.abortExpiredFences(ctx); err != nil {
			return nil, err
		}
	}
}

// WaitState implements change.Sink.
func (s *Store) WaitState(ctx context.Context, targets []change.ShardVersion) (*change.State, error) {
	if err := s.waitUntilPassed(ctx, targets); err != nil {
		return nil, err
	}
	return s.GetState(ctx)
}

// waitUntilPassed polls, because another process applies the streams.
func (s *Store) waitUntilPassed(ctx context.Context, targets []change.ShardVersion) error {
	const minPollInterval, maxPollInterval = 2 * time.Millisecond, 50 * time.Millisecond
	shards := []int{s.shards[0]} // Its row has the cursor in the total table's log.
	for _, target := range targets {
		shards = append(shards, target.Shard)
	}
	for start := time.Now(); len(targets) > 0; {
		state, err := s.readState(ctx, shards)
		if err != nil || state.HasPassed(targets...) {
			return err
		}
		if err := wait.SleepOrFail(ctx, min(max(time.Since(start)/3, minPollInterval), maxPollInterval)); err != nil {
			return err
		}
	}
	return nil
}

// markHead returns the position of a marker that follows every change committed before the call. It adds one if necessary.
func (b *binding) markHead(ctx context.Context, connection *pgx.Conn) (position uint64, err error) {
	for {
		var isMarked bool
		if err := connection.QueryRow(ctx, b.readHead).Scan(&position, &isMarked); isMarked || err != nil {
			return position, err
		}
		if position, err = b.appendEmptyMarker(ctx, connection); !hasSQLState(err, lockNotAvailable) {
			return position, err
		}
		if err := wait.SleepOrFail(ctx, 4*markerLockTimeout); err != nil {
			return 0, err
		}
	}
}

// markerLockTimeout bounds how long commits queue behind a marker that waits for a large transaction to commit.
const markerLockTimeout = 50 * time.Millisecond

func (b *binding) appendEmptyMarker(ctx context.Context, connection *pgx.Conn) (position uint64, err error) {
	batch := &pgx.Batch{}
	batch.Queue("SELECT set_config('lock_timeout', $1, true)", markerLockTimeout.String())
	batch.Queue(b.appendMarker, 0, []byte{}).QueryRow(func(row pgx.Row) error { return row.Scan(&position) })
	err = connection.SendBatch(ctx, batch).Close()
	return position, err
}
