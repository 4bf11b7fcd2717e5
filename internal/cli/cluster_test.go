package cli

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
)

func TestClusterAddOnPostgreSQLNeedsNoRoles(t *testing.T) {
	runCommand := func(arguments ...string) {
		t.Helper()
		var output strings.Builder
		if status := Run(t.Context(), arguments, nil, &output, &output); status != 0 {
			t.Fatalf("%q exits with %d: %s", arguments, status, &output)
		}
	}
	directory := t.TempDir()
	runCommand("cluster", "init", "--hosts", "127.0.0.1,127.0.0.2,127.0.0.3", "--dir", directory)
	builtIn, err := config.Load(filepath.Join(directory, config.FileName))
	if err != nil {
		t.Fatal(err)
	}
	cluster, err := config.Generate(config.GenerateOptions{
		Directory: t.TempDir(), Shards: 1, Nodes: slices.Clone(builtIn.Nodes), TLS: true,
		PostgreSQL: &config.PostgreSQL{
			Source: config.Database{URL: "postgresql://user@localhost/source"},
			Shards: []config.Database{{URL: "postgresql://user@localhost/shard"}},
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	runCommand("cluster", "add", "--hosts", "127.0.0.4", "--config", cluster.Path)
}
