package proxy

import (
	"context"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/tablesplit/tablesplit/internal/cli/localcluster"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
)

// poolSize is the least that ActiveRecord can migrate with: it takes its advisory lock on a second connection.
const poolSize = 2

// sourceURLs reach one database with one role.
type sourceURLs struct{ direct, proxy string }

// runInEachMode runs a test of unsplit tables while the proxy only pools, and while it routes.
func runInEachMode(t *testing.T, run func(*testing.T, sourceURLs)) {
	t.Parallel()
	for mode, isCutOver := range map[string]bool{"before the split": false, "cut over": true} {
		t.Run(mode, func(t *testing.T) {
			t.Parallel()
			run(t, startSmallPool(t, isCutOver))
		})
	}
}

// startSmallPool starts a cluster whose proxy has poolSize server connections.
func startSmallPool(t *testing.T, isCutOver bool) sourceURLs {
	skipUnlessSuccessful(t, "command -v initdb")
	options := localcluster.Options{
		Executable: getExecutable(), StartsPostgreSQL: true, IsTemporary: true,
		NodeCounts: map[config.Role]int{config.RoleProxy: 1, config.RoleShard: 1},
	}
	options.Directory, options.Shards = t.TempDir(), 2
	must(exec.Command("chmod", "711", filepath.Dir(options.Directory)).Output())
	path := must(localcluster.Prepare(options)).Config.Path
	settings := fmt.Appendf(must(os.ReadFile(path)), "proxy:\n  pool_size: %d\n  wait_timeout: 5m\n", poolSize)
	if err := os.WriteFile(path, settings, 0o600); err != nil {
		t.Fatal(err)
	}
	started := must(localcluster.Up(t.Context(), options))
	t.Cleanup(func() { _ = started.Stop(context.Background()) })
	if isCutOver {
		c := &cluster{T: t, executable: options.Executable, settings: started.Config}
		c.runCommand("start")
		c.runCommand("wait", "--until", "ready")
		c.runHandoff("cutover")
	}
	directURL := must(started.Config.ResolveURL(started.Config.PostgreSQL.Source))
	proxyURL := must(url.Parse(directURL))
	proxyURL.Host = started.FindNode(started.Config.ListNodes(config.RoleProxy)[0].Name).SQLAddress
	return sourceURLs{direct: directURL, proxy: proxyURL.String()}
}

func skipUnlessSuccessful(t *testing.T, requirement string) {
	if output, err := exec.Command("sh", "-c", requirement).CombinedOutput(); err != nil {
		t.Skipf("the requirement `%s` returned %v: %s", requirement, err, output)
	}
}
