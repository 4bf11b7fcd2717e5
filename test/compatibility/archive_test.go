package compatibility

import (
	"archive/tar"
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/system/loopback"
)

const (
	archiveSuffix = ".tar.zst"
	modelFileName = "expected.json"
)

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
