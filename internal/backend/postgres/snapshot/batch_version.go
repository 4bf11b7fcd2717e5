package snapshot

import (
	"encoding/binary"
	"slices"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// buildSelectList returns the select list of a scan whose data goes to writer. For the export of a sink, it also makes
// writer set v.batchVersion before it passes on each row.
func (v *view) buildSelectList(writer *copyWriter) string {
	if v.hashes != nil {
		return v.hashes.buildSelectList(v, writer)
	}
	isSink := func(snapshot change.Snapshot) bool { return !v.state.Owns(v.state.FindShard(snapshot.Shard)) }
	if v.purpose != readForExport || !v.store.HasLog() || !slices.ContainsFunc(v.snapshots, isSink) {
		return v.BuildSelectList()
	}
	return writer.prependField(v.BuildBatchVersionField(), v.BuildSelectList(), func(prefix []byte) error {
		v.batchVersion = change.Version{
			Epoch: uint32(binary.BigEndian.Uint64(prefix)), Position: binary.BigEndian.Uint64(prefix[8:]),
		}
		return nil
	})
}
