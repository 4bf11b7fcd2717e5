package proxy

import (
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgserver"
	"github.com/tablesplit/tablesplit/internal/cli/localcluster"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/system/loopback"
)

const (
	freightShardCount = 4
	// Each server derives its own verifier from this password.
	createApplicationRole = "CREATE ROLE application LOGIN PASSWORD 'secret'"
)

var (
	ports      loopback.PortAllocator
	portsMutex sync.Mutex
)

// freightCluster splits an application's tables between two servers of the test.
type freightCluster struct {
	*cluster
	source, shards *pgserver.Server
	// These have the application's role. The database at unsplitURL is never split.
	sourceURL, unsplitURL string
	proxyURLs             []string
}

func startServer(t *testing.T, directory, name string) *pgserver.Server {
	portsMutex.Lock()
	port := must(ports.AllocatePort())
	portsMutex.Unlock()
	server := &pgserver.Server{Directory: filepath.Join(directory, name), Port: port, Password: pgserver.NewPassword()}
	if err := server.Create(t.Context(), "fsync = off\nmax_connections = 300\nmax_prepared_transactions = 1\n"); err != nil {
		t.Fatal(err)
	}
	command := must(server.NewCommand())
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = command.Process.Signal(syscall.SIGQUIT)
		_ = command.Wait()
	})
	for deadline := time.Now().Add(time.Minute); server.Exec(t.Context(), "postgres") != nil; {
		if time.Now().After(deadline) {
			t.Fatal("the server in " + server.Directory + " did not start")
		}
		time.Sleep(20 * time.Millisecond)
	}
	runSQL(t, server.GetURL("postgres"), createApplicationRole)
	return server
}

func replaceUser(address string) string {
	parsed := must(url.Parse(address))
	parsed.User = url.UserPassword("application", "secret")
	return parsed.String()
}

// createFreightServers returns a freightCluster whose databases are empty, and whose nodes are not yet started.
func createFreightServers(t *testing.T) *freightCluster {
	directory := t.TempDir()
	must(exec.Command("chmod", "711", directory, filepath.Dir(directory)).Output())
	c := &freightCluster{
		cluster: &cluster{T: t, executable: getExecutable()},
		source:  startServer(t, directory, "source"), shards: startServer(t, directory, "shards"),
	}
	for _, name := range []string{"source", "unsplit"} {
		runSQL(t, c.source.GetURL("postgres"), "CREATE DATABASE "+name+" OWNER application")
	}
	c.sourceURL, c.unsplitURL = replaceUser(c.source.GetURL("source")), replaceUser(c.source.GetURL("unsplit"))
	return c
}

// startNodes splits the source's shipments. Its shards are schemas of two databases, unless hasShardDatabases.
func (c *freightCluster) startNodes(hasShardDatabases bool, groupFlags ...string) {
	directory := c.TempDir()
	arguments := append([]string{
		"cluster", "up", "--dir", directory, "--json", "--shards", fmt.Sprint(freightShardCount),
		"--postgresql-source", c.source.GetURL("source"), "--table", "shipments", "--shard-key", "account_id",
	}, groupFlags...)
	databaseCount := 2
	if hasShardDatabases {
		databaseCount = freightShardCount
		arguments = append(arguments, "--postgresql-shards", fmt.Sprintf("postgresql://%s:%s@%s/shards_%s",
			pgserver.User, c.shards.Password, loopback.FormatAddress(c.shards.Port), config.ShardPlaceholder))
	}
	for index := range databaseCount {
		name := fmt.Sprint("shards_", index)
		runSQL(c.T, c.shards.GetURL("postgres"), "CREATE DATABASE "+name)
		if !hasShardDatabases {
			arguments = append(arguments, "--postgresql-shards", c.shards.GetURL(name))
		}
	}
	c.Cleanup(func() {
		_ = localcluster.Down(context.Background(), directory)
		if logs, _ := filepath.Glob(filepath.Join(directory, "*", "proxy*.log")); c.Failed() && len(logs) > 0 {
			c.Logf("the proxy's log:\n%s", must(os.ReadFile(logs[0])))
		}
	})
	var result struct{ Nodes []localcluster.Node }
	if err := json.Unmarshal(c.runCommand(arguments...), &result); err != nil {
		c.Fatal(err)
	}
	c.settings = must(config.Load(filepath.Join(directory, config.FileName)))
	address := must(url.Parse(c.sourceURL))
	for _, node := range result.Nodes {
		if node.SQLAddress != "" {
			address.Host = node.SQLAddress
			c.proxyURLs = append(c.proxyURLs, address.String())
		}
	}
	c.proxyURL = address.String()
}
