package recovery

import (
	"context"
	"errors"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/seqrange"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/split/lifecycle"
)

// sequencePlanner chooses where a store's sequences continue after a confirmation. A server can lose values without
// any trace in a peer, so a large sequence takes an unused block each time. A small one would run out, and skips values
// only if a peer proves a loss. See journal/sequence-blocks.md.
type sequencePlanner struct {
	confirmer     *OwnershipConfirmer
	confirmations []confirmation
	// hasRecord is false if the controller did not answer.
	record    lifecycle.StoreRecord
	hasRecord bool
}

// takenBlocks lets the attempts to confirm one incarnation share a block. Otherwise each retry would use one up.
type takenBlocks struct {
	incarnation string
	// firstValues is by the sequence's name.
	firstValues map[string]int64
}

// planSkips returns the statements that advance the sequences. A rollback does not undo them, so they belong at the
// end of their transaction.
func (p *sequencePlanner) planSkips(ctx context.Context) ([]*pgx.QueuedQuery, error) {
	takesBlocks := slices.ContainsFunc(p.confirmations, func(c confirmation) bool {
		hasIssuedValues := p.confirmer.Store.Options.Log == change.TotalLog || max(c.own.Epoch, c.peer.Epoch) > change.InitialEpoch
		return c.own.hasFence && hasIssuedValues
	})
	provingPeers := p.listPeers(func(c *confirmation) bool { return c.hasLostCommits })
	if !takesBlocks && len(provingPeers) == 0 {
		return nil, nil
	}
	firstShards := p.listPeers(func(c *confirmation) bool { return c.hasLostCommits && c.own.Shard == 0 })
	if s := p.confirmer.Store; s.Options.Log == change.TotalLog && len(firstShards) > 0 {
		if err := seqrange.LowerLimitsToShard(ctx, s, firstShards[0]); err != nil {
			return nil, err
		}
	}
	sequences, err := seqrange.ReadSequences(ctx, p.confirmer.Store)
	if err != nil {
		return nil, err
	}
	batch := &pgx.Batch{}
	for _, sequence := range sequences {
		if !sequence.IsOwned || sequence.Increment < 0 {
			continue
		}
		next, err := p.chooseNextValue(ctx, sequence, takesBlocks, provingPeers)
		if err != nil {
			return nil, err
		}
		if next > sequence.LastValue {
			batch.Queue("SELECT setval($1::text::regclass, greatest($2, pg_sequence_last_value($1::text::regclass)))",
				sequence.Column.Sequence, min(next, sequence.Maximum))
		}
	}
	return batch.QueuedQueries, nil
}

func (p *sequencePlanner) listPeers(isListed func(*confirmation) bool) (peers []*meta.Store) {
	for _, c := range p.confirmations {
		if peer := p.confirmer.Store.Peers.GetPeer(c.own.Shard); peer != nil && isListed(&c) {
			peers = append(peers, peer)
		}
	}
	return peers
}

func (p *sequencePlanner) chooseNextValue(
	ctx context.Context, sequence pgddl.Sequence, takesBlocks bool, provingPeers []*meta.Store,
) (int64, error) {
	if takesBlocks {
		hasBlocks, err := seqrange.HasBlocks(ctx, p.confirmer.Store, sequence)
		if err != nil {
			return 0, err
		} else if hasBlocks {
			return p.takeBlock(ctx, sequence)
		}
	}
	if len(provingPeers) == 0 {
		return 0, nil
	}
	skipValues := seqrange.SkipFailoverValues
	if slices.ContainsFunc(p.confirmations, func(c confirmation) bool { return c.adoptedEpoch != 0 }) {
		skipValues = seqrange.SkipLostValues
	}
	remaining, err := skipValues(ctx, sequence, seqrange.GetRemainingValues(sequence), provingPeers...)
	return remaining.First, err
}

// takeBlock returns the first value of a block above every record of the sequence, and records that value.
func (p *sequencePlanner) takeBlock(ctx context.Context, sequence pgddl.Sequence) (int64, error) {
	s, blocks := p.confirmer.Store, &p.confirmer.blocks
	if incarnation := p.confirmations[0].own.incarnation; blocks.incarnation != incarnation {
		*blocks = takenBlocks{incarnation: incarnation, firstValues: map[string]int64{}}
	}
	peers := p.listPeers(func(c *confirmation) bool { return !c.isUncompared })
	first, isTaken := blocks.firstValues[sequence.Column.Sequence]
	if !isTaken {
		hasBothRecords := p.hasRecord && len(peers) > 0
		found, err := seqrange.FindUnusedBlock(ctx, sequence, p.record.Sequences[sequence.Label], hasBothRecords, peers)
		if err != nil {
			return 0, err
		}
		first, blocks.firstValues[sequence.Column.Sequence] = found, found
	}
	sequence.LastValue = first
	if err := seqrange.SaveCheckpoints(ctx, s, []pgddl.Sequence{sequence}, peers); err != nil || !p.hasRecord {
		return first, err
	}
	record := lifecycle.StoreRecord{Sequences: map[string]int64{sequence.Label: first}}
	return first, p.confirmer.Witness.raiseStore(ctx, s, record)
}

// SaveSequenceValues saves the last value of each of the store's sequences in its peers and in the controller, where
// it outlasts a restore of the store.
func (o *OwnershipConfirmer) SaveSequenceValues(ctx context.Context) error {
	s := o.Store
	sequences, err := seqrange.ReadSequences(ctx, s)
	if len(sequences) == 0 {
		return err
	}
	var peers []*meta.Store
	for _, shard := range s.Shards {
		if peer := s.Peers.GetPeer(shard); peer != nil {
			peers = append(peers, peer)
		}
	}
	return errors.Join(o.recordSequenceValues(ctx, sequences), seqrange.SaveCheckpoints(ctx, s, sequences, peers))
}

// recordSequenceValues sends the controller only the values that threaten to leave their recorded block, because every
// node gets each new state.
func (o *OwnershipConfirmer) recordSequenceValues(ctx context.Context, sequences []pgddl.Sequence) error {
	records, err := o.Witness.readStores(ctx)
	if err != nil {
		return err
	}
	values := map[string]int64{}
	for _, sequence := range sequences {
		if seqrange.IsRecordOutdated(sequence, records[o.Store.Name].Sequences[sequence.Label]) {
			values[sequence.Label] = sequence.LastValue
		}
	}
	if len(values) == 0 {
		return nil
	}
	return o.Witness.raiseStore(ctx, o.Store, lifecycle.StoreRecord{Sequences: values})
}
