package fence

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/split/handoff"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	// slotTimeout lets a reader create the slot of a shard whose copy has just completed.
	slotTimeout      = 8 * time.Second
	slotPollInterval = 100 * time.Millisecond
)

// An unreserved slot is lost at the server's next checkpoint.
const selectSlotIsSafe = "SELECT " + meta.HasUsableSlot + ` AND NOT EXISTS (
	SELECT FROM pg_replication_slots WHERE slot_name = {slot_name} AND wal_status = 'unreserved')`

// requireSlots refuses a new write side whose changes could not reach the old one. Its reader may not know that yet.
func (g *HandoffGuard) requireSlots(ctx context.Context, request handoff.Request) error {
	newOwners := g.listPeers(request)
	if !request.ToShards && len(request.Shards) > 0 {
		newOwners = []*meta.Store{g.Store}
	}
	deadline := time.Now().Add(slotTimeout)
	return meta.ForEachStore(newOwners, func(_ int, newOwner *meta.Store) error {
		for {
			err := requireSlot(ctx, newOwner)
			isFinal := request.DryRun || !failure.Is(err, failure.Refused) || time.Now().After(deadline)
			if isFinal || !wait.Sleep(ctx, slotPollInterval) {
				return err
			}
		}
	})
}

func requireSlot(ctx context.Context, s *meta.Store) error {
	var isSafe bool
	err := s.Pools.Connect(ctx, s.Pools.Sink, func(connection *pgx.Conn) error {
		return connection.QueryRow(ctx, s.Expand(selectSlotIsSafe)).Scan(&isSafe)
	})
	if err != nil || isSafe {
		return err
	}
	return failure.New(failure.Refused, "%s has no usable replication slot, so its writes would reach no other copy. "+
		"A new slot waits for every open transaction of its server: see pg_stat_activity", s.Name)
}
