package postgres_test

import (
	"maps"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

func TestRowAPIRefusesAValueThatTheColumnWouldRound(t *testing.T) {
	s := newSplit(t, "parcels", "id", `CREATE TABLE parcels (id int PRIMARY KEY, fine timestamptz, coarse timestamp(3),
		price numeric(9, 2), hundreds numeric(9, -2), exact numeric); INSERT INTO parcels VALUES (1)`)
	for _, test := range []struct {
		values    map[string]any
		isRefused bool
	}{
		{map[string]any{"fine": time.Unix(1, 123456000), "coarse": time.Unix(-1, 123000000), "price": "-1.2500", "hundreds": "-300", "exact": "0.123456789"}, false},
		{map[string]any{"fine": time.Unix(1, 123456789)}, true},
		{map[string]any{"coarse": time.Unix(1, 123400000)}, true},
		{map[string]any{"price": "1.255"}, true},
		{map[string]any{"hundreds": "350"}, true},
	} {
		row := map[string]any{"id": 1}
		maps.Copy(row, test.values)
		builder := s.schema.NewRowBuilder()
		requireNoError(t, builder.SetValues(row))
		key, value := s.encodeRow(row)
		for operation, value := range map[change.Operation][]byte{change.OperationPut: value, change.OperationUpdate: builder.AppendPatch(nil)} {
			_, err := s.total.Write(s.ctx, &change.Write{Operation: operation, Key: key, Value: value})
			if test.isRefused && !failure.Is(err, failure.Invalid) || !test.isRefused && err != nil {
				t.Errorf(
					"operation %d with %v returned error %v, expected a refusal = %t",
					operation,
					test.values,
					err,
					test.isRefused,
				)
			}
		}
	}
}

func TestUpdateSeesTheDefaultsOfAConcurrentPut(t *testing.T) {
	s := newSplit(
		t,
		"parcels",
		"id",
		"CREATE TABLE parcels (id int PRIMARY KEY, number int DEFAULT 3 + 4, note text)",
	).start()
	key, value := s.encodeRow(map[string]any{"id": 1})
	builder := s.schema.NewRowBuilder()
	requireNoError(t, builder.SetValues(map[string]any{"note": "patched"}))
	// The first write occupies the lane, so that the others are queued together.
	writes := []*change.Write{
		{Operation: change.OperationDelete, Key: key},
		{Operation: change.OperationPut, Key: key, Value: value, OmittedColumns: []int{1, 2}},
		{Operation: change.OperationUpdate, Key: key, Value: builder.AppendPatch(nil)},
	}
	errs := make(chan error, len(writes))
	for _, write := range writes {
		s.total.WriteAsync(write, func(_ change.WriteResult, err error) { errs <- err })
	}
	for range writes {
		requireNoError(t, <-errs)
	}
	s.assertQuery(s.source, "SELECT parcels FROM parcels", "(1,7,patched)")
	s.assertConverged()
}
