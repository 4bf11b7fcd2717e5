package operator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/cli/localcluster"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/protocol/clusterversion"
)

// openCluster attaches to the configuration at path, to start nodes with another binary or other settings.
func (s *session) openCluster(path, executable string) *localcluster.Cluster {
	cluster := must(localcluster.Open(localcluster.Options{
		GenerateOptions: config.GenerateOptions{Directory: filepath.Dir(path)}, Executable: executable, IsTemporary: true,
	}))
	s.Cleanup(func() { _ = cluster.Stop(context.Background()) })
	return cluster
}

func (s *session) newRowRequest(method string, id int, body string) *http.Request {
	url := fmt.Sprintf("%s/v1/rows/%d/7", s.cluster.FindNode("gateway-0").HTTPURL, id)
	request := must(http.NewRequestWithContext(s.Context(), method, url, strings.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+must(s.cluster.Config.ReadAdminToken()))
	return request
}

func TestGatewayWithSwappedColumnsStoresNothingWhileItsPeersArePaused(t *testing.T) {
	s := startSession(t, localcluster.Options{GenerateOptions: config.GenerateOptions{Shards: 2}})
	copied := s.copyConfiguration()
	copied.Schema.Columns[2], copied.Schema.Columns[3] = copied.Schema.Columns[3], copied.Schema.Columns[2]
	s.requireNoError(errors.Join(copied.Save(), s.cluster.KillNodes("gateway-0")))
	signalPeers := func(signal syscall.Signal) {
		for _, node := range s.cluster.Config.Nodes {
			if node.Name != "gateway-0" {
				s.requireNoError(s.cluster.SignalNode(node.Name, signal))
			}
		}
	}
	signalPeers(syscall.SIGSTOP)
	isolated := s.openCluster(copied.Path, executable)
	s.requireNoError(isolated.StartNode("gateway-0"))
	s.waitUntil("the gateway runs or waits", func() bool {
		return strings.Contains(isolated.ReadLogTail("gateway-0"), `"the node `)
	})
	var writers sync.WaitGroup
	for id := range 20 {
		writers.Go(func() {
			for ; isolated.IsRunning("gateway-0"); time.Sleep(10 * time.Millisecond) {
				if response, err := http.DefaultClient.Do(s.newRowRequest(http.MethodPut, id, `{"status":"held"}`)); err == nil {
					_ = response.Body.Close()
				}
			}
		})
	}
	if connection, err := net.Dial("tcp", must(copied.FindNode("gateway-0")).HTTPAddress); err == nil {
		t.Error("the gateway accepts requests before any node has confirmed its schema")
		_ = connection.Close()
	}
	signalPeers(syscall.SIGCONT)
	s.waitUntil("the gateway stops", func() bool { return !isolated.IsRunning("gateway-0") })
	writers.Wait()
	if rows := s.run(0, "", "export --from total"); rows != "" {
		t.Errorf("the gateway stored rows:\n%s", rows)
	}
}

func TestPausedGatewayDropsAbandonedWrites(t *testing.T) {
	const rowCount = 40
	s := startSession(t, localcluster.Options{GenerateOptions: config.GenerateOptions{Shards: 2}})
	table := s.connect(s.cluster.Config)
	putThroughGateway := func() {
		response, err := http.DefaultClient.Do(s.newRowRequest(http.MethodPut, rowCount, "{}"))
		s.requireNoError(err)
		s.requireNoError(response.Body.Close())
	}
	putThroughGateway()
	s.requireNoError(s.cluster.SignalNode("gateway-0", syscall.SIGSTOP))
	var abandoned []net.Conn
	for id := range rowCount {
		request := s.newRowRequest(http.MethodPut, id, `{"status":"abandoned"}`)
		if id%2 == 1 {
			request = s.newRowRequest(http.MethodDelete, id, "")
		}
		// The gateway cannot tell this from a full close, and the test still sees when it has finished the request.
		connection := must(net.Dial("tcp", request.URL.Host))
		s.requireNoError(errors.Join(request.Write(connection), connection.(*net.TCPConn).CloseWrite()))
		abandoned = append(abandoned, connection)
		must(table.Put(t.Context(), client.Row{"shipment_id": id, "account_id": 7, "status": "newer"}))
	}
	s.requireNoError(s.cluster.SignalNode("gateway-0", syscall.SIGCONT))
	for _, connection := range abandoned {
		must(io.ReadAll(connection))
		s.requireNoError(connection.Close())
	}
	// This write follows any forwarded one on the gateway's connection to the leader.
	putThroughGateway()
	for id := range rowCount {
		record, err := table.Get(t.Context(), client.Row{"shipment_id": id, "account_id": 7})
		if record.Row["status"] != "newer" {
			t.Errorf("row %d has status %v and error %v, expected the newer value", id, record.Row["status"], err)
		}
	}
}

func TestExcessClientsLeaveDescriptorsForStorageAndPeers(t *testing.T) {
	s := startSession(t, localcluster.Options{GenerateOptions: config.GenerateOptions{Shards: 2}})
	s.run(0, fmt.Sprint("cluster version ", clusterversion.Newest), "status")
	s.requireNoError(s.cluster.Stop(t.Context()))
	limited := filepath.Join(t.TempDir(), "tablesplit")
	s.requireNoError(os.WriteFile(limited, fmt.Appendf(nil, "#!/bin/sh\nulimit -n 1024\nexec %q \"$@\"\n", executable), 0o700))
	s.cluster = s.openCluster(s.cluster.Config.Path, limited)
	s.requireNoError(s.cluster.Start(t.Context()))
	s.run(0, "the lowest limit is 1024 file descriptors", "check")

	table := s.connect(s.cluster.Config)
	// These rows need new log segments on every replica.
	putLargeRows := func(count int) {
		for id := range count {
			must(table.Put(t.Context(), client.Row{"shipment_id": id, "account_id": 7, "details": strings.Repeat("x", 200<<10)}))
		}
	}
	putLargeRows(20)
	for _, replica := range must(table.ListReplicas(client.Total, 0)) {
		options := client.ExportOptions{From: client.Total, Replica: replica}
		must(table.Export(t.Context(), options, func([]client.EncodedRow) error { return nil }))
	}
	excess, disconnect := context.WithCancel(t.Context())
	defer disconnect()
	var refusedCount atomic.Int64
	var connecting sync.WaitGroup
	token := must(s.cluster.Config.ReadAdminToken())
	for _, node := range s.cluster.Config.ListNodes(config.RoleSource) {
		for range 1200 {
			connecting.Go(func() {
				if connected, err := client.Connect(excess, client.Options{Addresses: []string{node.Address}, Token: token}); err == nil {
					context.AfterFunc(excess, connected.Close)
				} else if strings.Contains(err.Error(), "file descriptor limit") {
					refusedCount.Add(1)
				}
			})
			time.Sleep(200 * time.Microsecond)
		}
	}
	connecting.Wait()
	putLargeRows(200)
	for _, node := range s.cluster.ListNodes() {
		if !s.cluster.IsRunning(node.Name) {
			t.Fatalf("node %s has exited: %s", node.Name, s.cluster.ReadLogTail(node.Name))
		}
	}
	if refusedCount.Load() == 0 {
		t.Error("no client got a refusal that names the limit")
	}
	// A restarted node is ready only once both of its full peers have accepted it.
	s.requireNoError(errors.Join(s.cluster.KillNodes("source-2"), s.cluster.Start(t.Context())))
	disconnect()
	s.run(1, "has refused", "check")
}
