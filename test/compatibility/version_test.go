package compatibility

import (
	"bytes"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
)

// The row store's stamp is inside Pebble, so internal/backend/rowstore tests it.
func TestUnknownFormatVersionIsRefused(t *testing.T) {
	for _, format := range []struct{ node, pattern, stamp, unknownStamp, message string }{
		{"source-0", "cluster.yaml", "format_version: 1", "format_version: 9", "format_version: is 9, and this release reads version 1"},
		{"source-0", "tokens.yaml", "format_version: 1", "format_version: 9", "format_version: is 9, and this release reads version 1"},
		{"source-0", "data/source-0/identity.json", `"format_version":1`, `"format_version":9`, "format version 9, and this release reads version 1"},
		{"source-0", "data/source-0/raft/wal/*.wal", "TSWL\x01", "TSWL\x09", "format version 9, and this release reads version 1"},
		{"source-0", "data/source-0/rows/log-*/*.segment", "TSCLOG\x00\x01", "TSCLOG\x00\x09", "format version 9, and this release reads version 1"},
		{"search-0", "data/search-0/index/0/manifest", "TSIDX001", "TSIDX009", `TSIDX009"; expected format "TSIDX001`},
		{"search-0", "data/search-0/index/0/*.segment", "TSSEG001", "TSSEG009", `TSSEG009"; expected format "TSSEG001`},
		{"controller-0", "data/controller-0/controller/state.json", `"format_version":1`, `"format_version":9`, "format version 9, and this release reads version 1"},
	} {
		t.Run(format.pattern, func(t *testing.T) {
			directory, _ := extractArchive(t, listArchives(t)[0])
			paths := must(filepath.Glob(filepath.Join(directory, format.pattern)))
			if len(paths) == 0 {
				t.Fatalf("no file matches %s", format.pattern)
			}
			stamped := bytes.Replace(must(os.ReadFile(paths[0])), []byte(format.stamp), []byte(format.unknownStamp), 1)
			requireNoError(os.WriteFile(paths[0], stamped, 0o600))

			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			command := exec.CommandContext(ctx, executable, "node", "--config", filepath.Join(directory, config.FileName), "--name", format.node)
			output, _ := command.CombinedOutput()
			if status := command.ProcessState.ExitCode(); status != 1 || !strings.Contains(string(output), format.message) || !strings.Contains(string(output), paths[0]) {
				t.Errorf("the node exited with %d, expected 1 and a message with %s and %q:\n%s", status, paths[0], format.message, output)
			}
			if !bytes.Equal(must(os.ReadFile(paths[0])), stamped) {
				t.Errorf("the node changed %s", paths[0])
			}
		})
	}
}
