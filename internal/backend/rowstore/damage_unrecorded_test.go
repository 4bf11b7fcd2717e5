package rowstore

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

const unrecordedRowCount = 100

// damageUnrecordedManifest returns the options of a copied shard that has no progress file, as in the first release.
// damage gets the manifest of layer and the offset of each record.
func damageUnrecordedManifest(t *testing.T, layer string, damage func(data []byte, recordOffsets []int) []byte) Options {
	options := newTestOptions(t)
	options.FS, options.Directory = vfs.Default, t.TempDir()
	replica := startCopiedShard(t, options, unrecordedRowCount)
	replica.flush()
	replica.mustApply(newEntry(commandHold, new(number(0))))
	replica.flush()
	replica.stop()
	requireNoError(t, os.Remove(filepath.Join(options.Directory, "progress")))
	paths, err := filepath.Glob(filepath.Join(options.Directory, layer, "MANIFEST-*"))
	requireNoError(t, err)
	data, err := os.ReadFile(slices.Max(paths))
	requireNoError(t, err)
	var recordOffsets []int
	// The manifest is within one block, so each record is a checksum (4), a length (2), a type (1) and its payload.
	for offset := 0; offset < len(data); offset += 7 + int(binary.LittleEndian.Uint16(data[offset+4:])) {
		recordOffsets = append(recordOffsets, offset)
	}
	requireNoError(t, os.WriteFile(slices.Max(paths), damage(data, recordOffsets), 0o600))
	return options
}

func TestReplicaWithAnUnrecordedManifestServesNoRowUntilItIsAccepted(t *testing.T) {
	t.Parallel()
	options := damageUnrecordedManifest(t, "base", func(data []byte, recordOffsets []int) []byte { return data[:recordOffsets[1]] })
	// The first open records the damaged manifest, so the second shows that the pending comparison is durable.
	for openCount := range 3 {
		replica := openReplica(t, options, 0)
		requireNoError(t, replica.engine.FinishPeerChecks())
		for _, method := range []string{change.MethodRead, change.MethodWrite, change.MethodExport, methodScan} {
			if err := replica.checkServes(method); (err == nil) != (openCount == 2) {
				t.Fatalf("%s returns %v after %d earlier opens", method, err, openCount)
			}
		}
		if openCount == 1 {
			replica.engine.AcceptGroup(replica.id)
			requireNoError(t, replica.engine.FinishPeerChecks())
		}
		replica.stop()
	}
}
