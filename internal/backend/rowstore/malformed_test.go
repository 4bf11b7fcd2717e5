package rowstore

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

func (r *testReplica) listMalformedKeys() keyList {
	found, err := r.findMalformedKey(r.t.Context(), change.KeyRange{})
	requireNoError(r.t, err)
	return found
}

func TestUnrelatedBytesInTheLiveLayerAreFound(t *testing.T) {
	t.Parallel()
	const rowCount = 10
	version, text := change.Version{Epoch: 1, Position: 1}, bytes.Repeat([]byte("0123456789abcdef"), 4)
	present, absent := newKey(0, 3), newKey(0, rowCount+1)
	delta := appendDelta(nil, version, newPatch("status", "lost"))
	storeRow := func(row change.Row) []byte { return appendStoredRow(nil, &row) }
	for name, test := range map[string]struct {
		space keySpace
		key   []byte
		// values are stored one after the other.
		values       [][]byte
		isWellFormed bool
	}{
		"row":                    {rowSpace, absent, [][]byte{storeRow(change.Row{Version: version, Value: newValue("a")})}, true},
		"delta of a copied row":  {deltaSpace, present, [][]byte{delta, delta}, true},
		"key of another length":  {rowSpace, text[:5], [][]byte{storeRow(change.Row{Version: version, Value: newValue("a")})}, false},
		"row without a header":   {rowSpace, present, [][]byte{bytes.Repeat([]byte{0xff}, 20)}, false},
		"row of another shard":   {rowSpace, present, [][]byte{storeRow(change.Row{Shard: 1, Version: version, Value: newValue("a")})}, false},
		"row of other columns":   {rowSpace, present, [][]byte{storeRow(change.Row{Version: version, Value: text})}, false},
		"tombstone with a value": {rowSpace, present, [][]byte{storeRow(change.Row{Version: version, Deleted: true, Value: text})}, false},
		"delta without a row":    {deltaSpace, absent, [][]byte{delta}, false},
		"delta that is no patch": {deltaSpace, present, [][]byte{text}, false},
		"deltas that conflict":   {deltaSpace, present, [][]byte{delta, text}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := newTestOptions(t)
			options.FS = vfs.NewMem()
			replica := startCopiedShard(t, options, rowCount)
			defer replica.stop()
			replica.engine.stopWorkers()
			live, key := replica.engine.live, appendLiveKey(nil, test.space, replica.id, test.key)
			store := live.Set
			if test.space == deltaSpace {
				store = live.Merge
			}
			for _, value := range test.values {
				requireNoError(t, store(key, value, pebble.NoSync))
			}
			if found := replica.listMalformedKeys(); (len(found) == 0) != test.isWellFormed {
				t.Errorf("the malformed keys are %x, expected isWellFormed = %t", found, test.isWellFormed)
			}
			// The last flush could not compose the deltas either.
			requireNoError(t, live.Delete(key, pebble.NoSync))
		})
	}
}
