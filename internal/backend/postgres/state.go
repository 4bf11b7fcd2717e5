package postgres

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/clusterversion"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// initialHead is where a shard's log starts.
const initialHead = 2

const (
	// A fence whose record was displaced counts as expired, because a sink knows it by another position.
	isExpiredCondition = `fence <> 0 AND is_owner AND (fence_expires_at <= clock_timestamp()
		OR overrun_count <> (SELECT last_value FROM {meta}.overrun_count) OR fence <= (SELECT displaced_position FROM {meta}.log_progress))`
	// isUnconfirmedColumn is for a row of the state table.
	isUnconfirmedColumn = "(SELECT " + isUnconfirmedCondition + " FROM {meta}.ownership WHERE shard = state.shard)"
)

// metadataStatements is the frequent SQL that does not depend on the table's columns.
type metadataStatements struct {
	readState, lockState, writeState string
	readOwners, writeOwnership       string
	appendMarker, closeShards        string
}

func (b *binder) buildMetadataStatements() metadataStatements {
	s := b.store
	readState := s.expand(`SELECT shard, encoded, (SELECT position FROM {meta}.log_head), shown_epoch, shown_position, ` +
		isUnconfirmedColumn + `, (SELECT hashtextextended({meta}.get_incarnation(), 0)) FROM {meta}.state WHERE shard = ANY($1) ORDER BY shard`)
	return metadataStatements{
		readState: readState,
		lockState: readState + " FOR NO KEY UPDATE",
		writeState: s.expand(`UPDATE {meta}.state SET encoded = $2, shown_epoch = $3, shown_position = $4,
			replicated_row_count = replicated_row_count + $5 WHERE shard = $1`),
		readOwners: s.expand(`SELECT shard, epoch, fence, ` + isExpiredCondition + `, ` + isUnconfirmedCondition + `,
			` + flagLacksMigration.buildCondition() + ` FROM {meta}.ownership WHERE shard = ANY($1) ORDER BY shard`),
		writeOwnership: s.expand(`UPDATE {meta}.ownership SET epoch = $2, is_owner = $3, fence = $4,
			fence_expires_at = clock_timestamp() + $5, released_fence = CASE WHEN epoch = $2 THEN released_fence ELSE fence END,
			overrun_count = (SELECT last_value FROM {meta}.overrun_count) WHERE shard = $1`),
		closeShards:  s.expand("SELECT {meta}.install_fence(), {meta}.drain_writers($1)"),
		appendMarker: s.expand(`SELECT set_config('tablesplit.base', {meta}.append_marker($1, $2)::text, true)::int8`),
	}
}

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
	// replicatedRowCount is what the transaction adds to the column of that name, in any one row.
	replicatedRowCount int
}

// encodeShardState returns the row for state.Shards[index]. A shard's row has the cursor in that shard's log.
// The cursor in the total table's log is in the first row, so state must have every shard if it has that cursor.
func encodeShardState(state *change.State, index int, echoedCount uint64) []byte {
	part := change.State{Self: state.Self, Shards: []change.ShardState{state.Shards[index]}, EchoedChangeCount: echoedCount}
	part.Shards[0].Recovery.Revision = 0 // queueStateRead derives it from the incarnation.
	for _, cursor := range state.Cursors {
		if cursor.Log == change.LogID(part.Shards[0].Shard) || cursor.Log == change.TotalLog && index == 0 {
			part.Cursors = append(part.Cursors, cursor)
		}
	}
	return wire.Marshal(&part)
}

// stateTable reads and updates a store's change.State. It caches nothing, because other processes write it too.
type stateTable struct{ store *Store }

// decodeShardState returns the state in a shard's row of the state table. It has that one shard.
func (st *stateTable) decodeShardState(shard int, encoded []byte) (*change.State, error) {
	state := &change.State{}
	if err := wire.Unmarshal(encoded, state); err != nil || len(state.Shards) != 1 {
		return nil, failure.New(failure.Corrupt, "the state of shard %d in %s is malformed", shard, st.store.name)
	}
	return state, nil
}

// queueStateRead queues readState or lockState. The result is filled in when the batch has run.
func (st *stateTable) queueStateRead(batch *pgx.Batch, statement string, shards []int) *storedState {
	s := st.store
	stored := &storedState{State: &change.State{Self: s.options.Log}}
	batch.Queue(statement, shards).Query(func(rows pgx.Rows) error {
		var shard int
		var encoded []byte
		var shown change.Version
		var isUnconfirmed bool
		var incarnationHash int64
		_, err := pgx.ForEachRow(rows, []any{&shard, &encoded, &stored.Head, &shown.Epoch, &shown.Position, &isUnconfirmed, &incarnationHash}, func() error {
			part, err := st.decodeShardState(shard, encoded)
			if err != nil {
				return err
			}
			// A failover can lose a repair's earlier patches, and the last one must then not complete the range.
			if s.options.Version.IsActive(clusterversion.V3) {
				part.Shards[0].Recovery.Revision = uint64(incarnationHash) % change.MinJump
			}
			if isUnconfirmed {
				if !stored.allowsUnconfirmed && requiresConfirmation(s.options.Log, part.Shards[0].Ownership) {
					return s.confirmer.newUnconfirmedError(shard)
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
		hasLostShard := change.OwnerLog(shard.Shard, row.ownership.Epoch) == stored.Self && !stored.Owns(shard)
		// Plain SQL left no versions while the store was the owner, so only the floor can stop a patch from before that.
		if first := (change.Version{Epoch: shard.Epoch}); hasLostShard && shard.Floor.Less(first) {
			shard.Floor = first
		}
		// A table that was restored from before its fence can learn of a handoff by joining the new owner's log.
		if hasLostShard && row.ownership.Fence == 0 {
			batch.Queue(b.closeShards, []int{shard.Shard})
		}
		shown := row.shown
		if !shard.Stale && !stored.GetCheckpoint(shard).Less(shown) {
			shown = change.Version{}
		}
		if encoded := encodeShardState(stored.State, i, row.echoedCount+addedEchoes); !bytes.Equal(encoded, row.encoded) || row.shown.Epoch != 0 {
			batch.Queue(b.writeState, shard.Shard, encoded, shown.Epoch, shown.Position, stored.replicatedRowCount)
			stored.replicatedRowCount = 0
		}
		if addedEchoes = 0; shard.Ownership != row.ownership {
			batch.Queue(b.writeOwnership, shard.Shard, shard.Epoch, stored.Owns(shard), shard.Fence, change.FenceTimeout)
			hasGainedShard = hasGainedShard || stored.Owns(shard) && shard.Epoch != row.ownership.Epoch
		}
	}
	return hasGainedShard
}

func (st *stateTable) newState() *change.State {
	s := st.store
	state := change.NewState(s.options.Log, s.shards)
	state.Head = initialHead
	if s.options.Log == change.TotalLog {
		state.Head = firstTotalPosition
	}
	return state
}

// readState returns the state of shards, with the last marker as its Head. It does not install the store.
func (st *stateTable) readState(ctx context.Context, shards []int) (state *change.State, err error) {
	err = st.store.binder.connectMetadata(ctx, st.store.pools.sink, func(connection *pgx.Conn, bound *binding) error {
		batch := &pgx.Batch{}
		state = st.queueStateRead(batch, bound.readState, shards).State
		return connection.SendBatch(ctx, batch).Close()
	})
	if errors.Is(err, errNotInstalled) {
		return st.newState(), nil
	}
	return state, err
}

// GetState implements change.Sink.
func (s *Store) GetState(ctx context.Context) (*change.State, error) {
	noticeSinkPartitions(ctx, s)
	return s.states.readMarkedState(ctx, probeTimeout)
}

// PollState implements change.PolledSink.
func (s *Store) PollState(ctx context.Context) (*change.State, error) {
	return s.states.readState(ctx, s.shards)
}

// readMarkedState returns the state with a Head from logHead.markEnd, to which it passes timeout.
func (st *stateTable) readMarkedState(ctx context.Context, timeout time.Duration) (*change.State, error) {
	s := st.store
	state, err := st.readState(ctx, s.shards)
	isOwned := func(shard change.ShardState) bool { return state.Owns(&shard) }
	if err != nil || !slices.ContainsFunc(state.Shards, isOwned) {
		return state, err
	}
	if err := s.binder.connectMetadata(ctx, s.pools.sink, func(*pgx.Conn, *binding) error { return nil }); err != nil {
		return state, ignoreNotInstalled(err)
	}
	// A sink that has passed Head must know of each earlier change of the partitions. The reader reports a fault.
	if bound, err := s.binder.bind(ctx, s.pools.sink, false); err == nil {
		if err := followPartitions(ctx, s, bound); err != nil && !failure.Is(err, failure.Halted) {
			return nil, err
		}
	}
	for {
		if _, err := (logHead{s, s.pools.sink}).markEnd(ctx, timeout); err != nil {
			return nil, err
		}
		var owners *[]ownerRow
		err = s.binder.connectMetadata(ctx, s.pools.sink, func(connection *pgx.Conn, bound *binding) error {
			batch := &pgx.Batch{}
			state = st.queueStateRead(batch, bound.readState, s.shards).State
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
		if err := s.fence.abortExpiredFences(ctx); err != nil {
			return nil, err
		}
	}
}

// WaitState implements change.Sink.
func (s *Store) WaitState(ctx context.Context, targets []change.ShardVersion) (*change.State, error) {
	if err := s.states.waitUntilPassed(ctx, targets); err != nil {
		return nil, err
	}
	// A handoff to this store waits here, and must not depend on the reader of this store's own log.
	return s.states.readMarkedState(ctx, probeTimeout/20)
}

// waitUntilPassed polls, because another process applies the streams.
func (st *stateTable) waitUntilPassed(ctx context.Context, targets []change.ShardVersion) error {
	const minPollInterval, maxPollInterval = 2 * time.Millisecond, 50 * time.Millisecond
	shards := []int{st.store.shards[0]} // Its row has the cursor in the total table's log.
	for _, target := range targets {
		shards = append(shards, target.Shard)
	}
	for start := time.Now(); len(targets) > 0; {
		state, err := st.readState(ctx, shards)
		if err != nil || state.HasPassed(targets...) {
			return err
		}
		if err := wait.SleepOrFail(ctx, min(max(time.Since(start)/3, minPollInterval), maxPollInterval)); err != nil {
			return err
		}
	}
	return nil
}
