package meta

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// InitialHead is where a shard's log starts.
const InitialHead = 2

const (
	// A fence whose record was displaced counts as expired, because a sink knows it by another position.
	isExpiredCondition = `fence <> 0 AND is_owner AND (fence_expires_at <= clock_timestamp()
		OR overrun_count <> (SELECT last_value FROM {meta}.overrun_count) OR fence <= (SELECT displaced_position FROM {meta}.log_progress))`
	// isUnconfirmedColumn is for a row of the state table.
	isUnconfirmedColumn = "(SELECT " + IsUnconfirmedCondition + " FROM {meta}.ownership WHERE shard = state.shard)"
	// writePeriod is the value of the state table's column write_period.
	writePeriod = "date_part('epoch', now())::int8 / 4"
)

// buildStateLookup returns a FROM item named state with the row of shard, which is an SQL expression. Its cost does not
// depend on the number of old versions that an open snapshot keeps. lockClause may be empty.
func buildStateLookup(shard, lockClause string) string {
	return "LATERAL (SELECT ctid AS tuple, * FROM {meta}.state WHERE shard = " + shard +
		" ORDER BY write_period DESC LIMIT 1 " + lockClause + ") state"
}

// CurrentStates is a FROM item with every row of the state table, for a query that runs often.
var CurrentStates = "{meta}.ownership listed, " + buildStateLookup("listed.shard", "")

// metadataStatements is the frequent SQL that does not depend on the table's columns.
type metadataStatements struct {
	ReadState, lockState, writeState string
	// lockEncodedState omits a row that has a shown version, and lockConfirmedState also one that is unconfirmed.
	lockEncodedState, lockConfirmedState string
	ReadOwners, writeOwnership           string
	AppendMarker, CloseShards            string
}

func (b *binder) buildMetadataStatements() metadataStatements {
	s := b.store
	// The rows are read, and locked, in the order of the argument.
	const shards, lock = " FROM unnest($1::int[]) listed(number), ", "FOR NO KEY UPDATE"
	readState := `SELECT shard, encoded, (SELECT position FROM {meta}.log_head), shown_epoch, shown_position, ` +
		isUnconfirmedColumn + `, (SELECT hashtextextended({meta}.get_incarnation(), 0))` + shards
	lockEncodedState := "SELECT encoded" + shards + buildStateLookup("number", lock) + " WHERE shown_epoch = 0"
	return metadataStatements{
		ReadState:          s.Expand(readState + buildStateLookup("number", "")),
		lockState:          s.Expand(readState + buildStateLookup("number", lock)),
		lockEncodedState:   s.Expand(lockEncodedState),
		lockConfirmedState: s.Expand(lockEncodedState + " AND NOT " + isUnconfirmedColumn),
		writeState: s.Expand(`UPDATE {meta}.state SET encoded = $2, shown_epoch = $3, shown_position = $4,
			replicated_row_count = replicated_row_count + $5, write_period = greatest(write_period, ` + writePeriod + `)
			WHERE ctid = (SELECT tuple FROM ` + buildStateLookup("$1", "") + ")"),
		ReadOwners: s.Expand(`SELECT shard, epoch, fence, ` + isExpiredCondition + `, ` + IsUnconfirmedCondition + `,
			` + FlagLacksMigration.BuildCondition() + `, EXISTS (SELECT FROM {meta}.write_pause WHERE expires_at > clock_timestamp())
			FROM {meta}.ownership WHERE shard = ANY($1) ORDER BY shard`),
		writeOwnership: s.Expand(`UPDATE {meta}.ownership SET epoch = $2, is_owner = $3, fence = $4,
			fence_expires_at = clock_timestamp() + $5, released_fence = CASE WHEN epoch = $2 THEN released_fence ELSE fence END,
			overrun_count = (SELECT last_value FROM {meta}.overrun_count) WHERE shard = $1`),
		CloseShards:  s.Expand("SELECT {meta}.install_fence(), {meta}.drain_writers($1)"),
		AppendMarker: s.Expand(`SELECT set_config('tablesplit.base', {meta}.append_marker($1, $2)::text, true)::int8`),
	}
}

// StateRow is a row of the state table as it was read.
type StateRow struct {
	encoded     []byte
	Ownership   change.Ownership
	echoedCount uint64
	// Shown, unless zero, bounds the versions that the store showed as a sink before its server started.
	Shown change.Version
}

// StoredState is a change.State of some of the store's shards, with the rows that it was merged from.
type StoredState struct {
	*change.State
	Rows []StateRow
	// UnconfirmedShards are those whose ownership predates the server's start. Reading one that
	// RequiresConfirmation is an error, unless allowsUnconfirmed is set.
	UnconfirmedShards []int
	allowsUnconfirmed bool
	// replicatedRowCount is what the transaction adds to the column of that name, in any one row.
	replicatedRowCount int
}

// EncodeShardState returns the row for state.Shards[index]. A shard's row has the cursor in that shard's log.
// The cursor in the total table's log is in the first row, so state must have every shard if it has that cursor.
func EncodeShardState(state *change.State, index int, echoedCount uint64) []byte {
	part := change.State{Self: state.Self, Shards: []change.ShardState{state.Shards[index]}, EchoedChangeCount: echoedCount}
	part.Shards[0].Recovery.Revision = 0 // QueueStateRead derives it from the incarnation.
	for _, cursor := range state.Cursors {
		if cursor.Log == change.LogID(part.Shards[0].Shard) || cursor.Log == change.TotalLog && index == 0 {
			part.Cursors = append(part.Cursors, cursor)
		}
	}
	return wire.Marshal(&part)
}

// stateTable reads and updates a store's change.State. Other processes write it too.
type stateTable struct {
	store *Store
	cache stateCache
}

// DecodeShardState returns the state in a shard's row of the state table. It has that one shard.
func (st *stateTable) DecodeShardState(shard int, encoded []byte) (*change.State, error) {
	state := &change.State{}
	if err := wire.Unmarshal(encoded, state); err != nil || len(state.Shards) != 1 {
		return nil, failure.New(failure.Corrupt, "the state of shard %d in %s is malformed", shard, st.store.Name)
	}
	return state, nil
}

// QueueStateRead queues ReadState or lockState. The result is filled in when the batch has run.
func (st *stateTable) QueueStateRead(batch *pgx.Batch, statement string, shards []int) *StoredState {
	s := st.store
	stored := &StoredState{State: &change.State{Self: s.Options.Log}}
	batch.Queue(statement, slices.Compact(slices.Sorted(slices.Values(shards)))).Query(func(rows pgx.Rows) error {
		var shard int
		var encoded []byte
		var shown change.Version
		var isUnconfirmed bool
		var incarnationHash int64
		_, err := pgx.ForEachRow(rows, []any{&shard, &encoded, &stored.Head, &shown.Epoch, &shown.Position, &isUnconfirmed, &incarnationHash}, func() error {
			part, err := st.DecodeShardState(shard, encoded)
			if err != nil {
				return err
			}
			// A failover can lose a repair's earlier patches, and the last one must then not complete the range.
			part.Shards[0].Recovery.Revision = uint64(incarnationHash) % change.MinJump
			if isUnconfirmed {
				if !stored.allowsUnconfirmed && RequiresConfirmation(s.Options.Log, part.Shards[0].Ownership) {
					return s.Confirmation.NewUnconfirmedError(shard)
				}
				stored.UnconfirmedShards = append(stored.UnconfirmedShards, shard)
			}
			stored.addRow(part, encoded, shown)
			return nil
		})
		stored.sortCursors()
		return err
	})
	return stored
}

// addRow merges part, which is the decoded row of the next higher shard.
func (s *StoredState) addRow(part *change.State, encoded []byte, shown change.Version) {
	s.Shards, s.Cursors = append(s.Shards, part.Shards[0]), append(s.Cursors, part.Cursors...)
	s.EchoedChangeCount += part.EchoedChangeCount
	s.Rows = append(s.Rows, StateRow{encoded, part.Shards[0].Ownership, part.EchoedChangeCount, shown})
}

func (s *StoredState) sortCursors() {
	slices.SortFunc(s.Cursors, func(a, b change.Cursor) int { return cmp.Compare(a.Log, b.Log) })
}

// queueStateWrite queues the changed rows, and reports whether the store has become a shard's owner.
func (b *Binding) queueStateWrite(batch *pgx.Batch, stored *StoredState) (hasGainedShard bool) {
	addedEchoes := stored.EchoedChangeCount
	for _, row := range stored.Rows {
		addedEchoes -= row.echoedCount
	}
	for i, row := range stored.Rows {
		shard := &stored.Shards[i]
		hasLostShard := change.OwnerLog(shard.Shard, row.Ownership.Epoch) == stored.Self && !stored.Owns(shard)
		// Plain SQL left no versions while the store was the owner, so only the floor can stop a patch from before that.
		if first := (change.Version{Epoch: shard.Epoch}); hasLostShard && shard.Floor.Less(first) {
			shard.Floor = first
		}
		// A table that was restored from before its fence can learn of a handoff by joining the new owner's log.
		if hasLostShard && row.Ownership.Fence == 0 {
			batch.Queue(b.CloseShards, []int{shard.Shard})
		}
		shown := row.Shown
		if !shard.Stale && !stored.GetCheckpoint(shard).Less(shown) {
			shown = change.Version{}
		}
		if encoded := EncodeShardState(stored.State, i, row.echoedCount+addedEchoes); !bytes.Equal(encoded, row.encoded) || row.Shown.Epoch != 0 {
			batch.Queue(b.writeState, shard.Shard, encoded, shown.Epoch, shown.Position, stored.replicatedRowCount)
			stored.replicatedRowCount, stored.Rows[i].encoded, stored.Rows[i].Shown = 0, encoded, shown
		}
		if addedEchoes = 0; shard.Ownership != row.Ownership {
			batch.Queue(b.writeOwnership, shard.Shard, shard.Epoch, stored.Owns(shard), shard.Fence, change.FenceTimeout)
			hasGainedShard = hasGainedShard || stored.Owns(shard) && shard.Epoch != row.Ownership.Epoch
		}
	}
	return hasGainedShard
}

func (st *stateTable) NewState() *change.State {
	s := st.store
	state := change.NewState(s.Options.Log, s.Shards)
	state.Head = InitialHead
	if s.Options.Log == change.TotalLog {
		state.Head = FirstTotalPosition
	}
	return state
}

// ReadState returns the state of shards, with the last marker as its Head. It does not install the store.
func (st *stateTable) ReadState(ctx context.Context, shards []int) (state *change.State, err error) {
	err = st.store.Binder.ConnectMetadata(ctx, st.store.Pools.Sink, func(connection *pgx.Conn, bound *Binding) error {
		batch := &pgx.Batch{}
		state = st.QueueStateRead(batch, bound.ReadState, shards).State
		return connection.SendBatch(ctx, batch).Close()
	})
	if errors.Is(err, ErrNotInstalled) {
		return st.NewState(), nil
	}
	return state, err
}

// WaitUntilPassed polls, because another process applies the streams.
func (st *stateTable) WaitUntilPassed(ctx context.Context, targets []change.ShardVersion) error {
	const minPollInterval, maxPollInterval = 2 * time.Millisecond, 50 * time.Millisecond
	shards := []int{st.store.Shards[0]} // Its row has the cursor in the total table's log.
	for _, target := range targets {
		shards = append(shards, target.Shard)
	}
	for start := time.Now(); len(targets) > 0; {
		state, err := st.ReadState(ctx, shards)
		if err != nil || state.HasPassed(targets...) {
			return err
		}
		if err := wait.SleepOrFail(ctx, min(max(time.Since(start)/3, minPollInterval), maxPollInterval)); err != nil {
			return err
		}
	}
	return nil
}
