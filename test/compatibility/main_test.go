// Package compatibility opens the data directories of earlier releases. Each archive in testdata is a cluster that was
// stopped in the middle of a split. An archive of a published release must never be changed or removed.
package compatibility

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/backend/rowstore"
	"github.com/tablesplit/tablesplit/internal/cli/localcluster"
	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/server/admin"
)

const operationTimeout = 3 * time.Minute

var executable string

func TestMain(m *testing.M) {
	directory := must(os.MkdirTemp("", "tablesplit-compatibility"))
	executable = filepath.Join(directory, "tablesplit")
	status := 1
	if output, err := exec.Command("go", "build", "-o", executable, "../../cmd/tablesplit").CombinedOutput(); err != nil {
		fmt.Printf("build: %v\n%s", err, output)
	} else {
		status = m.Run()
	}
	_ = os.RemoveAll(directory)
	os.Exit(status)
}

func must[T any](value T, err error) T {
	requireNoError(err)
	return value
}

func requireNoError(err error) {
	if err != nil {
		panic(err)
	}
}

// session is a running cluster with its clients and the rows that it must hold.
type session struct {
	*testing.T
	ctx      context.Context
	cluster  *localcluster.Cluster
	admin    *admin.Client
	table    *client.Client
	expected *model
	// writesOverHTTP is set for a cluster that begins on a release to which the Go client cannot connect.
	writesOverHTTP bool
}

func startSession(t *testing.T, options localcluster.Options, expected *model) *session {
	s := startNodes(t, options, expected)
	s.connectClients()
	return s
}

func startNodes(t *testing.T, options localcluster.Options, expected *model) *session {
	ctx, cancel := context.WithTimeout(t.Context(), operationTimeout+change.ReceiptWindow)
	t.Cleanup(cancel)
	options.Executable, options.IsTemporary = cmp.Or(options.Executable, executable), true
	s := &session{T: t, ctx: ctx, cluster: must(localcluster.Prepare(options)), expected: expected}
	t.Cleanup(func() {
		for _, node := range s.cluster.ListNodes() {
			if t.Failed() {
				t.Logf("the log of %s ends with:\n%s", node.Name, s.cluster.ReadLogTail(node.Name))
			}
		}
		_ = s.cluster.Stop(context.Background())
	})
	requireNoError(s.cluster.Start(ctx))
	return s
}

// connectClients waits until a node accepts the clients, unless they are connected.
func (s *session) connectClients() {
	if s.admin != nil {
		return
	}
	waitUntil(s.T, "a node accepts the clients", operationTimeout, func() bool {
		var err error
		s.admin, err = admin.Connect(s.ctx, s.cluster.Config)
		return err == nil
	})
	s.Cleanup(s.admin.Close)
	s.table = must(client.NewWithRouter(s.admin.Router(), operationTimeout))
}

// connectStore returns the total table or a shard with the node right.
func (s *session) connectStore(log change.LogID) change.Store {
	return rowstore.NewRemote(s.connectAsNode(), log, s.table.Schema())
}

func (s *session) connectAsNode() *routing.Router {
	pool := rpc.NewPool(rpc.PoolOptions{Caller: "test", Token: must(s.cluster.Config.ReadNodeToken())})
	s.Cleanup(pool.Close)
	return must(routing.Connect(s.ctx, pool, s.cluster.Config.ListAddresses()))
}

func (s *session) requireVerify() {
	s.Helper()
	if result := must(s.admin.Verify(s.ctx, admin.VerifyRequest{}, nil)); !result.HasPassed {
		s.Fatalf("verify found differences: %+v", result)
	}
}

func waitUntil(t *testing.T, description string, timeout time.Duration, isDone func() bool) {
	t.Helper()
	for deadline := time.Now().Add(timeout); !isDone(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout after %v waiting until %s", timeout, description)
		}
	}
}
