//go:build fixture

package compatibility

import (
	"archive/tar"
	"bytes"
	"encoding/json"
	"flag"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/tablesplit/tablesplit/internal/backend/search"
	"github.com/tablesplit/tablesplit/internal/cli/localcluster"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/server/admin"
)

var fixtureName = flag.String("generate", "", "write the archive of this name in testdata")

// drainedNode leaves membership changes and the records of destroyed replicas in the Raft logs.
const drainedNode = "shard-3"

// TestGenerateFixture runs a split in two stages, and leaves the three replicas of each data group in different states:
//
//	ROLE-0 was stopped after stage 2, and has flushed everything.
//	ROLE-1 has the storage of stage 1 and the Raft log of stage 2, as after a crash, and replays it.
//	ROLE-2 was stopped after stage 1, so the others keep stage 2 in their logs and send it the entries and attachments.
func TestGenerateFixture(t *testing.T) {
	if *fixtureName == "" {
		t.Fatal("-generate is empty: run `make fixture NAME=VERSION`")
	}
	directory := t.TempDir()
	options := localcluster.Options{
		GenerateOptions: config.GenerateOptions{Directory: directory, Shards: 4, SearchPartitions: 2, Limits: config.Limits{Memory: 256 << 20, TombstoneAge: 20 * time.Second, ReplaceAfter: time.Hour}},
		NodeCounts:      map[config.Role]int{config.RoleShard: 4, config.RoleSplitter: 1, config.RoleGateway: 0},
	}
	requireNoError(json.Unmarshal([]byte(schemaText), &options.Schema))
	s := startSession(t, options, newModel())
	waitUntil(t, "the controller has flushed", operationTimeout, func() bool {
		return len(must(filepath.Glob(filepath.Join(directory, "data", "*", "controller", "state.json")))) == config.ReplicaCount
	})
	s.runFirstStage()
	for _, name := range []string{"source-2", "shard-2", "search-2"} {
		requireNoError(s.cluster.SignalNode(name, syscall.SIGTERM))
		waitUntil(t, name+" exits", operationTimeout, func() bool { return !s.cluster.IsRunning(name) })
	}
	s.requireTombstones()
	s.runSecondStage()
	requireNoError(s.cluster.Stop(s.ctx))

	for _, role := range []string{"source", "shard", "search"} {
		storage := getStorageName(role)
		target := filepath.Join(s.cluster.FindNode(role+"-1").DataDirectory, storage)
		requireNoError(os.RemoveAll(target))
		requireNoError(os.CopyFS(target, os.DirFS(filepath.Join(s.cluster.FindNode(role+"-2").DataDirectory, storage))))
	}
	requireEveryCommandKind(t, s.cluster.Config)
	rewriteControllerLog(t, s.cluster.Config)
	writeArchive(t, filepath.Join("testdata", *fixtureName+archiveSuffix), directory, s.expected)
}

// runFirstStage fills every kind of file: chunks, live rows above them, tombstones, receipts and change logs on both sides.
func (s *session) runFirstStage() {
	s.putBatch(0, 400)
	s.insertWithReceipts(1000, 1010)
	requireNoError(s.admin.Start(s.ctx))
	requireNoError(s.admin.Wait(s.ctx, admin.UntilCopied))
	requireNoError(s.admin.Drain(s.ctx, admin.DrainRequest{Node: drainedNode, IsDraining: true}))
	waitUntil(s.T, drainedNode+" has no replica", operationTimeout, func() bool {
		return slices.ContainsFunc(must(s.admin.GetStatus(s.ctx)).Nodes, func(node admin.NodeStatus) bool { return node.Name == drainedNode && node.ReplicaCount == 0 })
	})
	s.requireVerify()
	must(s.admin.Cutover(s.ctx, admin.HandoffRequest{Shards: []int{0}}))
	s.changeRows(0, 60, 1)
	s.insertWithReceipts(1010, 1020)
	requireNoError(s.admin.Wait(s.ctx, admin.UntilCaughtUp))
}

// runSecondStage commits every kind of command. It ends with two shards cut over, and changes that the paused index lacks.
func (s *session) runSecondStage() {
	must(s.admin.Cutover(s.ctx, admin.HandoffRequest{Shards: []int{1}}))
	for _, target := range []string{"shard/2", "search"} {
		requireNoError(s.admin.Rebuild(s.ctx, target))
		requireNoError(s.admin.Wait(s.ctx, admin.UntilCopied))
	}
	// A batch is compressed only within a range of sizes and ratios.
	for start, rowCount := int64(400), int64(1); start < 500; start, rowCount = start+rowCount, 2*rowCount {
		s.putBatch(start, min(start+rowCount, 500))
	}
	s.changeRows(60, 120, 1)
	s.sendRepairCommands(3)
	// The floors rise within TombstoneAge, and the first generation of receipts ends one window after the start.
	time.Sleep(change.ReceiptWindow + 5*time.Second)

	s.insertWithReceipts(1020, 1030)
	requireNoError(s.admin.Wait(s.ctx, admin.UntilCaughtUp))
	requireNoError(s.admin.Throttle(s.ctx, rowLimit))
	requireNoError(s.admin.Pause(s.ctx, "search"))
	s.changeRows(120, 150, 2)
}

// sendRepairCommands sends the commands that otherwise need a truncated log, for a shard that the total table owns.
func (s *session) sendRepairCommands(shard int) {
	id := int64(200)
	for must(s.table.Locate(s.ctx, newKey(id)["account"])).Shard != shard {
		id++
	}
	total, store := s.connectStore(change.TotalLog), s.connectStore(change.LogID(shard))
	patch := must(total.ReadRows(s.ctx, [][]byte{must(s.table.EncodeRow(newKey(id))).Key}))
	for _, sink := range []change.Sink{store, search.NewRemote(s.connectAsNode(), shard%s.cluster.Config.SearchPartitions, s.table.Schema())} {
		patch.Generation = must(sink.GetState(s.ctx)).GetLifecycle().SplitGeneration
		requireNoError(sink.Repair(s.ctx, patch))
		// This is a late repeat of the first join, which the sink answers with its cursor.
		term := must(sink.GetState(s.ctx)).FindCursor(change.TotalLog).ReaderTerm
		must(sink.Join(s.ctx, &change.Join{
			Log: change.TotalLog, ReaderTerm: term, Position: 1, Generation: patch.Generation,
			Owners: []change.Ownership{{Shard: shard, Epoch: change.InitialEpoch}},
		}))
	}
	requireNoError(total.ScanReceipts(s.ctx, []int{shard}, func(page *change.ReceiptPage) error {
		state := must(store.GetState(s.ctx))
		page.Generation, page.Revisions = state.GetLifecycle().SplitGeneration, state.SumRevisions(page.Snapshots)
		return store.AddReceipts(s.ctx, page)
	}))
}

func (s *session) requireTombstones() {
	waitUntil(s.T, "every store reports a tombstone", 5*time.Second, func() bool {
		return !slices.ContainsFunc(must(s.admin.GetStatus(s.ctx)).Sinks, func(sink admin.SinkStatus) bool { return sink.Statistics.TombstoneCount == 0 })
	})
}

var addressPattern = regexp.MustCompile(`127\.0\.0\.1:\d+`)

// writeArchive packs the stopped cluster in directory, without its tokens, ports and process logs.
func writeArchive(t *testing.T, path, directory string, expected *model) {
	requireNoError(os.WriteFile(filepath.Join(directory, modelFileName), must(json.Marshal(expected)), 0o600))
	for _, name := range []string{"admin.token", "node.token", "logs", localcluster.NodesFileName} {
		requireNoError(os.RemoveAll(filepath.Join(directory, name)))
	}
	replaceAddresses(directory, func() string { return "ADDRESS" }, addressPattern)
	var packed bytes.Buffer
	writer := tar.NewWriter(&packed)
	requireNoError(fs.WalkDir(os.DirFS(directory), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data := must(os.ReadFile(filepath.Join(directory, name)))
		if addressPattern.Match(data) || bytes.Contains(data, []byte(directory)) {
			t.Fatalf("%s has an address or the path %s", name, directory)
		}
		requireNoError(writer.WriteHeader(&tar.Header{Name: name, Size: int64(len(data)), Mode: 0o600}))
		_, err = writer.Write(data)
		return err
	}))
	requireNoError(writer.Close())
	// The window spans the replicas, whose files are nearly equal.
	encoder := must(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBestCompression), zstd.WithWindowSize(64<<20)))
	requireNoError(os.WriteFile(path, encoder.EncodeAll(packed.Bytes(), nil), 0o644))
}
