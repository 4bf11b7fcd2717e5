package opensearch

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/backend/opensearch/localserver"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

var (
	serverDirectory string
	runningServer   *localserver.Server
	prefixCount     atomic.Int64
)

// startServer starts the one server that all tests share.
var startServer = sync.OnceValue(func() (err error) {
	if serverDirectory, err = os.MkdirTemp("", "opensearch"); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Minute)
	defer cancel()
	runningServer, err = localserver.Start(ctx, serverDirectory)
	return err
})

func TestMain(m *testing.M) {
	code := m.Run()
	if runningServer != nil {
		runningServer.Kill()
	}
	if err := os.RemoveAll(serverDirectory); err != nil {
		fmt.Fprintln(os.Stderr, err)
	}
	os.Exit(code)
}

func require(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newOptions returns the options of a new, empty index with one partition. It skips the test without OpenSearch.
func newOptions(t *testing.T, table *schema.Schema, shardCount int) Options {
	err := startServer()
	if errors.Is(err, localserver.ErrNotInstalled) {
		t.Skip(err)
	}
	require(t, err)
	return Options{Addresses: []string{runningServer.URL}, IndexPrefix: fmt.Sprint("test", prefixCount.Add(1)), Schema: table, ShardCount: shardCount, PartitionCount: 1}
}

func newClient(t *testing.T, options Options) *Client {
	client, err := NewClient(options)
	require(t, err)
	t.Cleanup(func() { require(t, client.Close()) })
	return client
}
