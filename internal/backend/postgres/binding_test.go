package postgres_test

import (
	"bytes"
	"testing"

	"github.com/tablesplit/tablesplit/internal/backend/postgres"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// openOtherProcess returns the split with the stores of another process, such as a gateway.
func (s *split) openOtherProcess() *split {
	other := *s
	return other.replaceStores()
}

func (s *split) exportValues(store postgres.Store) (values [][]byte, err error) {
	_, err = store.Export(s.ctx, &change.Scan{}, func(rows []change.Row) error {
		for _, row := range rows {
			values = append(values, bytes.Clone(row.Value))
		}
		return nil
	})
	return values, err
}

func TestReadsRefuseAColumnOfAnotherType(t *testing.T) {
	s := newSplit(t, "parcels", "id", "CREATE TABLE parcels (id int PRIMARY KEY, grams bigint); INSERT INTO parcels VALUES (1, 1500)")
	key, _ := s.encodeRow(map[string]any{"id": 1})
	reader, exporter := s.total, s.openOtherProcess().total
	for _, store := range []postgres.Store{reader, exporter} {
		_, err := store.Read(s.ctx, &change.Read{Key: key})
		requireNoError(t, err)
	}
	s.exec(s.source, "ALTER TABLE parcels ALTER grams TYPE double precision")
	if result, err := reader.Read(s.ctx, &change.Read{Key: key}); !failure.Is(err, failure.Halted) {
		t.Errorf("Read returned value %x and error %v, expected Halted", result.Value, err)
	}
	if values, err := s.exportValues(exporter); !failure.Is(err, failure.Halted) {
		t.Errorf("Export returned values %x and error %v, expected Halted", values, err)
	}
}

func TestOtherProcessesFollowAnAcceptedTypeChange(t *testing.T) {
	t.Parallel()
	for column, newType := range map[string]string{"details": "jsonb", "piece_count": "bigint", "address": "inet"} {
		t.Run(newType, func(t *testing.T) {
			s := newSplit(t, "parcels", "id", `CREATE TABLE parcels (id int PRIMARY KEY, details json, piece_count int, address text);
				INSERT INTO parcels VALUES (1, '[4]', 3, '10.0.0.1')`).start()
			key, _ := s.encodeRow(map[string]any{"id": 1})
			reader, exporter := s.openOtherProcess().total, s.openOtherProcess().total
			expected, err := reader.Read(s.ctx, &change.Read{Key: key})
			requireNoError(t, err)
			_, err = s.exportValues(exporter)
			requireNoError(t, err)
			s.stopStreams()
			for _, pool := range append(s.shards, s.source) {
				s.exec(pool, "ALTER TABLE parcels ALTER "+column+" TYPE "+newType+" USING "+column+"::"+newType)
				s.exec(pool, "SELECT "+s.getMetadata()+".resume_stream()")
			}
			if result, err := reader.Read(s.ctx, &change.Read{Key: key}); err != nil || !bytes.Equal(result.Value, expected.Value) {
				t.Fatalf("Read returned value %q and error %v, expected %q", result.Value, err, expected.Value)
			}
			if values, err := s.exportValues(exporter); err != nil || len(values) != 1 || !bytes.Equal(values[0], expected.Value) {
				t.Fatalf("Export returned values %q and error %v, expected %q", values, err, expected.Value)
			}
			s.start().exec(s.source, "INSERT INTO parcels VALUES (2, '[5]', 4, '10.0.0.2')")
			s.assertConverged()
		})
	}
}

func TestOtherProcessesFollowASecondSplit(t *testing.T) {
	s := newShipmentsSplit(t)
	gateway := s.openOtherProcess().stores
	key, value := s.encodeRow(map[string]any{"shipment_id": 1000, "account_id": findShardKey(0, 0)})
	writeRow := func(store postgres.Store, expected change.Version) change.Version {
		t.Helper()
		result, err := store.Write(s.ctx, &change.Write{Operation: change.OperationPut, Key: key, Value: value, IfVersion: expected})
		if err != nil || !result.Outcome.IsApplied() {
			t.Fatalf("the write with version %s returned %+v and error %v, expected it to be applied", expected, result, err)
		}
		return result.Version
	}
	for range 2 {
		s.start()
		version := writeRow(gateway[0], change.Version{})
		s.handOff(true)
		writeRow(gateway[1], version)
		s.assertConverged()
		s.handOff(false)
		// The streams' stores do not run the abort either.
		s.openOtherProcess().abort()
	}
}

// An abort drops the shards' types, so the second split's have other OIDs.
func TestOtherProcessesFollowTheTypesOfASecondSplit(t *testing.T) {
	s := newSplit(t, "parcels", "id", `CREATE TYPE state AS ENUM ('new', 'sent');
		CREATE TABLE parcels (id int, kind state, status state, PRIMARY KEY (id, kind))`)
	gateway := s.openOtherProcess().stores[1]
	typeOIDs := map[string]bool{}
	for _, status := range []string{"new", "sent"} {
		s.start().handOff(true)
		typeOIDs[s.queryText(s.shards[0], "SELECT atttypid FROM pg_attribute WHERE attrelid = to_regclass('parcels') AND attname = 'kind'")] = true
		key, value := s.encodeRow(map[string]any{"id": findShardKey(0, 0), "kind": "new", "status": status})
		_, err := s.sendWrite(gateway, &change.Write{Operation: change.OperationPut, Key: key, Value: value})
		requireNoError(t, err)
		if result, err := gateway.Read(s.ctx, &change.Read{Key: key}); err != nil || !bytes.Equal(result.Value, value) {
			t.Fatalf("Read returned value %q and error %v, expected %q", result.Value, err, value)
		}
		s.handOff(false)
		s.abort()
	}
	if len(typeOIDs) != 2 {
		t.Fatalf("the shard's type had OIDs %v, expected two", typeOIDs)
	}
}
