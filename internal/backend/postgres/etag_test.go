package postgres_test

import (
	"slices"
	"testing"

	"github.com/tablesplit/tablesplit/internal/backend/postgres"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// A position also depends on the size of the WAL, so logs that start again show as positions close to each other.
func TestVersionsDoNotStartAgainAfterAnAbort(t *testing.T) {
	const splitCount, minSpread = 4, 1 << 23
	s := newSplit(t, "orders", "account_id", "CREATE TABLE orders (id bigint PRIMARY KEY, account_id int NOT NULL)")
	positions := map[uint32][]uint64{}
	writeRow := func(store *postgres.Store) {
		key, value := s.encodeRow(map[string]any{"id": 1, "account_id": findShardKey(0, 0)})
		result, err := store.Write(s.ctx, &change.Write{Operation: change.OperationPut, Key: key, Value: value})
		requireNoError(t, err)
		positions[result.Version.Epoch] = append(positions[result.Version.Epoch], result.Version.Position)
	}
	for range splitCount {
		writeRow(s.start().total)
		s.handOff(true)
		writeRow(s.stores[1])
		s.handOff(false)
		s.abort()
	}
	for epoch, issued := range positions {
		if slices.Max(issued)-slices.Min(issued) < minSpread {
			t.Errorf("the first writes of epoch %d got positions %v, expected a spread of %d", epoch, issued, minSpread)
		}
	}
}
