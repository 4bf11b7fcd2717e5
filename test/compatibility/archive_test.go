package compatibility

import (
	"archive/tar"
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/tablesplit/tablesplit/internal/config"
	"github.com/tablesplit/tablesplit/internal/localcluster"
	"github.com/tablesplit/tablesplit/internal/loopback"
	"github.com/tablesplit/tablesplit/internal/rpc"
)

const (
	archiveSuffix = ".tar.zst"
	modelFileName = "expected.json"
)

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

func replaceAddresses(directory string, getAddress func() string, pattern *regexp.Regexp) {
	path := filepath.Join(directory, config.FileName)
	requireNoError(os.WriteFile(path, []byte(pattern.ReplaceAllStringFunc(string(must(os.ReadFile(path))), func(string) string { return getAddress() })), 0o600))
}

// extractArchive unpacks a cluster into a temporary directory, and gives it free ports and new tokens.
func extractArchive(t *testing.T, path string) (directory string, expected *model) {
	directory = t.TempDir()
	decoder := must(zstd.NewReader(bytes.NewReader(must(os.ReadFile(path)))))
	defer decoder.Close()
	for reader := tar.NewReader(decoder); ; {
		header, err := reader.Next()
		if errors.Is(err, io.EOF) {
			break
		}
		target := filepath.Join(directory, must(header, err).Name)
		requireNoError(errors.Join(os.MkdirAll(filepath.Dir(target), 0o700), os.WriteFile(target, must(io.ReadAll(reader)), 0o600)))
	}
	var ports loopback.PortAllocator
	t.Cleanup(ports.Release)
	replaceAddresses(directory, func() string { return must(ports.AllocateAddress()) }, regexp.MustCompile("ADDRESS"))

	cluster := must(config.Load(filepath.Join(directory, config.FileName)))
	tokens := must(cluster.LoadTokens())
	for file, right := range map[string]rpc.Right{cluster.Credentials.AdminTokenFile: rpc.RightAdmin, cluster.Credentials.NodeTokenFile: rpc.RightNode} {
		requireNoError(os.WriteFile(cluster.ResolvePath(file), []byte(must(tokens.Create("test-"+right.String(), right))), 0o600))
	}
	requireNoError(cluster.SaveTokens(tokens))
	requireNoError(json.Unmarshal(must(os.ReadFile(filepath.Join(directory, modelFileName))), &expected))
	return directory, expected
}

func listArchives(t *testing.T) []string {
	paths := must(filepath.Glob(filepath.Join("testdata", "*"+archiveSuffix)))
	if len(paths) == 0 {
		t.Fatal("testdata has no archive")
	}
	return paths
}
