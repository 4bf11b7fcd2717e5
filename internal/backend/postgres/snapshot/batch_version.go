package snapshot

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// versionPrefixBytes is the length of what precedes an ordinary COPY row in the data of a query with batch versions:
// the field count, and the first field's length, epoch and position. That field ends with the count of the other fields.
const versionPrefixBytes = 2 + 4 + 8 + 8

// buildScanQuery returns the query for keyRange. For the export of a sink, it also makes writer set v.batchVersion
// before it passes on each row.
func (v *view) buildScanQuery(keyRange change.KeyRange, writer *copyWriter) string {
	query := v.BuildScanQuery(keyRange.Start, keyRange.End)
	isSink := func(snapshot change.Snapshot) bool { return !v.state.Owns(v.state.FindShard(snapshot.Shard)) }
	if v.purpose != readForExport || !v.store.HasLog() || !slices.ContainsFunc(v.snapshots, isSink) {
		return query
	}
	writer.prefixBytes, writer.receivePrefix = versionPrefixBytes, func(prefix []byte) {
		v.batchVersion = change.Version{
			Epoch: uint32(binary.BigEndian.Uint64(prefix[6:])), Position: binary.BigEndian.Uint64(prefix[14:]),
		}
	}
	return fmt.Sprintf("SELECT %s || int2send(%d::int2), %s",
		v.BuildBatchVersionField(), len(v.ColumnNames), strings.TrimPrefix(query, "SELECT "))
}
