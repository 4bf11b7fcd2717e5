package config

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

var testLayout = HostLayout{BasePort: DefaultBasePort, DataDirectory: "data"}

func generateHosts(directory string, layout HostLayout, lastHost string) (*Config, error) {
	nodes := must(LayOutHostNodes([]Host{{Name: "db1"}, {Name: "db2"}, {Name: lastHost}}, layout))
	return Generate(GenerateOptions{Directory: directory, Shards: 2, Nodes: nodes, TLS: true})
}

func TestGenerateReplacesNoFile(t *testing.T) {
	for _, name := range []string{"ca.key", "ca.crt", "admin.token", "tokens.yaml", "certificates/db2-shard.key"} {
		directory := t.TempDir()
		path := filepath.Join(directory, name)
		requireNoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		requireNoError(t, os.WriteFile(path, []byte("original"), 0o600))
		_, err := generateHosts(directory, testLayout, "db3")
		if err == nil || !strings.Contains(err.Error(), name) || string(must(os.ReadFile(path))) != "original" || len(must(os.ReadDir(directory))) != 1 {
			t.Errorf("with an existing %s, the error is %v and the directory has %v", name, err, must(os.ReadDir(directory)))
		}
	}
}

func TestGenerateWritesNothingForInvalidOptions(t *testing.T) {
	for host, basePort := range map[string]int{"../db3": DefaultBasePort, "db3": 65530} {
		directory := t.TempDir()
		if _, err := generateHosts(directory, HostLayout{BasePort: basePort}, host); err == nil || len(must(os.ReadDir(directory))) > 0 {
			t.Errorf("with host %q and port %d, the error is %v and the directory has %v", host, basePort, err, must(os.ReadDir(directory)))
		}
	}
}

func TestConcurrentEditsAndCommentsAreKept(t *testing.T) {
	const editCount, comment = 12, "# Raised for the migration.\nlog_limit:"
	cluster := must(generateHosts(t.TempDir(), testLayout, "db3"))
	requireNoError(t, os.WriteFile(cluster.Path, []byte(strings.Replace(string(must(os.ReadFile(cluster.Path))), "log_limit:", comment, 1)), 0o644))
	var edits sync.WaitGroup
	for i := range editCount {
		edits.Go(func() {
			name := fmt.Sprint("new", i)
			tokenErr := cluster.EditTokens(t.Context(), func(tokens *Tokens) error {
				_, err := tokens.Create(name, rpc.RightRead)
				return err
			})
			if nodeErr := AddNodes(t.Context(), cluster.Path, testLayout.LayOutNodes(Host{Name: name}, []Role{RoleShard})); tokenErr != nil || nodeErr != nil {
				t.Error(tokenErr, nodeErr)
			}
		})
	}
	edits.Wait()
	edited := must(Load(cluster.Path))
	if tokenCount, nodeCount := len(must(edited.LoadTokens()).Tokens)-2, len(edited.Nodes)-len(cluster.Nodes); tokenCount != editCount || nodeCount != editCount {
		t.Errorf("%d tokens and %d nodes were added, expected %d of each", tokenCount, nodeCount, editCount)
	}
	must(edited.LoadNodeTLS(must(edited.FindNode("new0-shard"))))
	if !strings.Contains(string(must(os.ReadFile(cluster.Path))), comment) {
		t.Error("the comment was removed")
	}
}

// A node that cannot read the edited file would keep accepting a revoked token.
func TestEditKeepsTheTokensFileReadableByTheNodes(t *testing.T) {
	cluster := generateLocal(t, false)
	link, target, owner := cluster.ResolvePath(cluster.Credentials.TokensFile), cluster.ResolvePath("shared.yaml"), os.Geteuid()
	if owner == 0 {
		owner = 12345
	}
	requireNoError(t, os.Rename(link, target))
	requireNoError(t, os.Symlink(target, link))
	requireNoError(t, os.Chmod(target, 0o640))
	requireNoError(t, os.Chown(target, owner, -1))
	requireNoError(t, cluster.EditTokens(t.Context(), func(tokens *Tokens) error {
		_, err := tokens.Create("reports", rpc.RightRead)
		return err
	}))
	info := must(os.Stat(link))
	if actual := int(info.Sys().(*syscall.Stat_t).Uid); actual != owner || info.Mode().Perm() != 0o640 || !strings.Contains(string(must(os.ReadFile(target))), "reports") {
		t.Fatalf("the file has owner %d and mode %v, expected %d and 0640 with the new token behind the link", actual, info.Mode(), owner)
	}
}

func TestTokenNameMustBePrintable(t *testing.T) {
	for _, name := range []string{"", "a\nb"} {
		if _, err := new(Tokens).Create(name, rpc.RightRead); err == nil {
			t.Errorf("the name %q is accepted", name)
		}
	}
}
