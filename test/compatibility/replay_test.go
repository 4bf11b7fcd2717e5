//go:build fixture

package compatibility

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/backend/rowstore"
	"github.com/tablesplit/tablesplit/internal/backend/search"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/cluster/controller"
	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
	"github.com/tablesplit/tablesplit/internal/server/admin"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// The number of command kinds in rowstore/command.go and search/command.go, which number them from 1.
const (
	rowStoreKindCount = 15
	searchKindCount   = 6
)

var quietLogger = slog.New(slog.DiscardHandler)

// recorder passes each command to onCommand before its state machine applies it.
type recorder struct {
	replication.StateMachine
	onCommand func(replication.Command)
}

func (r recorder) Apply(commands []replication.Command, lastIndex uint64) error {
	for _, command := range commands {
		r.onCommand(command)
	}
	return r.StateMachine.Apply(commands, lastIndex)
}

type machineOpener func(node string, group *replication.Group) (replication.StateMachine, error)

// startHosts runs the replicas of the named nodes in this process. Each node's directory is in dataDirectory.
func startHosts(cluster *config.Config, dataDirectory string, names []string, open machineOpener) (hosts []*replication.Host, stop func()) {
	listeners, addresses := map[string]net.Listener{}, map[string]string{}
	for _, name := range names {
		listeners[name] = must(net.Listen("tcp", "127.0.0.1:0"))
		addresses[name] = listeners[name].Addr().String()
	}
	var closers []func()
	for _, name := range names {
		pool := rpc.NewPool(rpc.PoolOptions{Caller: name})
		server := rpc.NewServer(rpc.ServerOptions{Authenticate: func(string) (rpc.Identity, bool) { return rpc.Identity{Right: rpc.RightNode}, true }})
		host := must(replication.Open(replication.Options{
			NodeName: name, Directory: filepath.Join(dataDirectory, name, "raft"), Server: server, Pool: pool, Logger: quietLogger,
			InitialGroups: cluster.GetInitialGroups(), ResolveAddress: func(node string) string { return addresses[node] },
			OpenStateMachine: func(group *replication.Group) (replication.StateMachine, error) { return open(name, group) },
		}))
		go func() { _ = server.Serve(listeners[name]) }()
		hosts, closers = append(hosts, host), append(closers, server.Close, func() { requireNoError(host.Close()) }, pool.Close)
	}
	return hosts, func() {
		for _, closer := range closers {
			closer()
		}
	}
}

type storageEngine interface {
	OpenStateMachine(*replication.Group) (replication.StateMachine, error)
	Close() error
}

// getStorageName returns the subdirectory with a data node's state machines.
func getStorageName(node string) string {
	if strings.HasPrefix(node, "search") {
		return "index"
	}
	return "rows"
}

// openEngine returns nil for a node without rows.
func openEngine(cluster *config.Config, node *config.Node, dataDirectory string) storageEngine {
	path, table := filepath.Join(dataDirectory, node.Name, getStorageName(node.Name)), must(schema.New(cluster.Schema))
	switch node.Roles[0] {
	case config.RoleSource, config.RoleShard:
		return must(rowstore.Open(rowstore.Options{Directory: path, Schema: table, ShardCount: cluster.Shards, MemoryBytes: 64 << 20, Logger: quietLogger}))
	case config.RoleSearch:
		return must(search.Open(search.Options{Directory: path, Schema: table, ShardCount: cluster.Shards, PartitionCount: cluster.SearchPartitions, Logger: quietLogger}))
	default:
		return nil
	}
}

// requireEveryCommandKind starts a copy of the data nodes, and fails unless the ROLE-1 nodes apply each kind of command.
func requireEveryCommandKind(t *testing.T, cluster *config.Config) {
	directory := t.TempDir()
	requireNoError(os.CopyFS(directory, os.DirFS(cluster.ResolvePath("data"))))
	var mutex sync.Mutex
	missing := map[string]bool{"rows: hinted write": true, "rows: attachment": true, "index: attachment": true}
	for storage, kindCount := range map[string]int{"rows": rowStoreKindCount, "index": searchKindCount} {
		for kind := range kindCount {
			missing[fmt.Sprintf("%s: kind %d", storage, kind+1)] = true
		}
	}
	engines := map[string]storageEngine{}
	for _, node := range cluster.Nodes {
		if engine := openEngine(cluster, &node, directory); engine != nil {
			engines[node.Name] = engine
			defer engine.Close()
		}
	}
	_, stop := startHosts(cluster, directory, slices.Collect(maps.Keys(engines)), func(node string, group *replication.Group) (replication.StateMachine, error) {
		machine, err := engines[node].OpenStateMachine(group)
		return recorder{machine, func(command replication.Command) {
			mutex.Lock()
			defer mutex.Unlock()
			for _, feature := range describeCommand(command) {
				if strings.HasSuffix(node, "-1") {
					delete(missing, getStorageName(node)+": "+feature)
				}
			}
		}}, err
	})
	defer stop()
	defer func() {
		mutex.Lock()
		defer mutex.Unlock()
		t.Logf("not replayed: %v", missing)
	}()
	waitUntil(t, "every kind of command is replayed", 20*time.Second, func() bool {
		mutex.Lock()
		defer mutex.Unlock()
		return len(missing) == 0
	})
}

func describeCommand(command replication.Command) []string {
	in := wire.NewReader(command.Data)
	kind := in.Byte()
	features := []string{fmt.Sprintf("kind %d", kind)}
	// A row store write is of kind 1, and continues with its shard and the index of its hint.
	if _, hintIndex := in.Uvarint(), in.Uvarint(); kind == 1 && hintIndex != 0 {
		features = append(features, "hinted write")
	}
	if command.AttachmentPath != "" {
		features = append(features, "attachment")
	}
	return features
}

// rewriteControllerLog commits the controller's commands again without the nodes' addresses, which would override those
// in cluster.yaml. It keeps the number of commands, from which lease terms derive. One replica flushes after half of them.
func rewriteControllerLog(t *testing.T, cluster *config.Config) {
	directory, names := cluster.ResolvePath("data"), cluster.GetInitialGroups()[routing.ControllerGroup]
	// A new replica flushes once, soon after its start. Empty commands stand for the registrations that it no longer replays.
	var flushed struct {
		Image struct{ State controller.State }
	}
	requireNoError(json.Unmarshal(must(os.ReadFile(filepath.Join(directory, names[0], "controller", "state.json"))), &flushed))
	if flushed.Image.State.IsStarted {
		t.Fatal("the controller has flushed the start of the split, so its log lacks commands")
	}
	var commands [][]byte
	for state, revision := &flushed.Image.State, uint64(0); revision < state.Revision; {
		command := controller.Command{ID: rand.Text()}
		// A start of the controller skips billions of revisions.
		for _, jump := range append(slices.Clone(state.EarlierRevisionJumps), state.RevisionJump) {
			if jump.From == revision && jump.To > revision {
				command.SkipRevisions = jump.To - revision - 1
			}
		}
		commands, revision = append(commands, must(json.Marshal(command))), revision+1+command.SkipRevisions
	}
	open := func(node string, _ *replication.Group) (replication.StateMachine, error) {
		machine, err := controller.OpenStateMachine(filepath.Join(directory, node, "controller"), func(admin.Event) {})
		return recorder{machine, func(command replication.Command) {
			if node == names[0] {
				commands = append(commands, command.Data)
			}
		}}, err
	}
	hosts, stop := startHosts(cluster, directory, names, open)
	group := must(hosts[0].Group(routing.ControllerGroup))
	waitUntil(t, "the controller has replayed its log", operationTimeout, func() bool { return group.ConfirmRead(t.Context()) == nil })
	stop()
	for _, name := range names {
		requireNoError(errors.Join(os.RemoveAll(filepath.Join(directory, name, "raft")), os.RemoveAll(filepath.Join(directory, name, "controller"))))
	}

	original := slices.Clone(commands)
	hosts, stop = startHosts(cluster, directory, names, open)
	defer stop()
	group = must(hosts[0].Group(routing.ControllerGroup))
	for index, data := range original {
		var command controller.Command
		requireNoError(json.Unmarshal(data, &command))
		if node := command.RegisterNode; node != nil && node.Name == drainedNode {
			node.Address, node.HTTPAddress = "", ""
		} else {
			command.RegisterNode = nil
		}
		waitUntil(t, "the controller commits a command", operationTimeout, func() bool {
			_, err := group.Propose(t.Context(), must(json.Marshal(command)))
			return err == nil
		})
		if index == len(original)/2 {
			group.StateMachine().RequestFlush()
		}
	}
}
