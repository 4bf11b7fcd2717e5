package config

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func generateLocal(t testing.TB, withTLS bool) *Config {
	port := 7000
	nodes := must(LayOutLocalNodes(nil, func() (string, error) {
		port++
		return fmt.Sprintf("127.0.0.1:%d", port), nil
	}))
	return must(Generate(GenerateOptions{Directory: t.TempDir(), Shards: 4, Nodes: nodes, TLS: withTLS}))
}

func TestGeneratedConfigurationLoadsUnchanged(t *testing.T) {
	generated := generateLocal(t, true)
	if loaded := must(Load(generated.Path)); !reflect.DeepEqual(loaded, generated) {
		t.Fatalf("loaded %+v, expected %+v", loaded, generated)
	}
	if _, err := Generate(GenerateOptions{Directory: filepath.Dir(generated.Path), Nodes: generated.Nodes}); err == nil {
		t.Fatal("a second Generate replaced the credentials")
	}
	for _, secret := range []string{"admin.token", "node.token", "ca.key", generated.Nodes[0].KeyFile} {
		if mode := must(os.Stat(generated.ResolvePath(secret))).Mode().Perm(); mode != 0o600 {
			t.Errorf("%s has mode %o", secret, mode)
		}
	}
}

func TestMistakeIsReportedWithKeyAndLine(t *testing.T) {
	path := generateLocal(t, false).Path
	original := string(must(os.ReadFile(path)))
	for _, test := range []struct{ old, replacement, expected string }{
		{"format_version: 1", "format_version: 2", "format_version: is 2"},
		{"shards: 4", "shards: 2000", "shards: is 2000"},
		{"shards: 4", "shards: many", "shards: cannot unmarshal"},
		{"memory: 2GiB", "memory: plenty", `memory: "plenty" is not a size`},
		{"log_retention:", "log_retension:", "log_retension: unknown key"},
		{"type: timestamp", "type: datetime", "schema.columns.9.type: "},
		{"shard_key: account_id", "shard_key: status", "schema.shard_key: "},
		{"roles: [search]", "roles: [index]", `.roles: "index" is not one of`},
		{"address: 127.0.0.1:7003", "address: 0.0.0.0:7003", "nodes.1.address: \"0.0.0.0:7003\" is beyond loopback, which needs TLS"},
		{"address: 127.0.0.1:7003", "address: 127.0.0.1:7001", "nodes.1.address: \"127.0.0.1:7001\" is already used"},
		{"total: [source-0", "total: [source-1", `initial_groups.total: lists node "source-1" twice`},
	} {
		line := 1 + strings.Count(original[:strings.Index(original, test.old)], "\n")
		if err := os.WriteFile(path, []byte(strings.Replace(original, test.old, test.replacement, 1)), 0o600); err != nil {
			t.Fatal(err)
		}
		_, err := Load(path)
		if err == nil || !strings.HasPrefix(err.Error(), fmt.Sprintf("%s:%d: ", path, line)) || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%q gives %v, expected line %d and %q", test.replacement, err, line, test.expected)
		}
	}
}

func TestOpenSearchNeedsTLSBeyondLoopback(t *testing.T) {
	for address, isRefused := range map[string]bool{"http://search.invalid:9200": true, "https://search.invalid:9200": false, "http://[::1]:9200": false} {
		settings := &OpenSearch{Addresses: NameList{address}, IndexPrefix: "split"}
		if err := settings.validate(); (err != nil) != isRefused {
			t.Errorf("%s gives error %v, expected a refusal = %t", address, err, isRefused)
		}
		if settings.AllowPlaintext = true; settings.validate() != nil {
			t.Errorf("%s is refused with allow_plaintext", address)
		}
	}
}

func TestHostLayoutSeparatesReplicasAndSpreadsLoad(t *testing.T) {
	for _, hostCount := range []int{3, 6, 12, 24} {
		var hosts []Host
		for i := range hostCount {
			hosts = append(hosts, Host{Name: fmt.Sprintf("host%d.example", i), Zone: fmt.Sprintf("zone%d", i*3/hostCount)})
		}
		cluster := must(Generate(GenerateOptions{Directory: t.TempDir(), TLS: true, Nodes: must(LayOutHostNodes(hosts, HostLayout{DefaultBasePort, "data"}))}))
		replicaCounts, leaderCounts := map[string]int{}, map[string]int{}
		for group, members := range cluster.InitialGroups {
			zones := map[string]bool{}
			for _, member := range members {
				zones[must(cluster.FindNode(member)).Zone] = true
				replicaCounts[member]++
			}
			leaderCounts[members[0]]++
			if len(zones) != ReplicaCount {
				t.Errorf("with %d hosts, %s is on %v", hostCount, group, members)
			}
		}
		for _, counts := range []map[string]int{replicaCounts, leaderCounts} {
			var values []int
			for _, node := range cluster.ListNodes(RoleShard) {
				values = append(values, counts[node.Name])
			}
			if slices.Max(values)-slices.Min(values) > 1 {
				t.Errorf("with %d hosts, the shard nodes' counts are %v", hostCount, values)
			}
		}
	}
}

func TestNodeTokenNeedsACertificateOfTheCluster(t *testing.T) {
	cluster, other := generateLocal(t, true), generateLocal(t, true)
	nodeTLS := must(cluster.LoadNodeTLS(&cluster.Nodes[0]))
	server := rpc.NewServer(rpc.ServerOptions{Authenticate: must(cluster.LoadTokens()).Authenticate, TLS: nodeTLS})
	server.HandleAsync("ping", rpc.RightRead, func(_ rpc.Request, reply func([]byte, error)) { reply(nil, nil) })
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	go func() { _ = server.Serve(listener) }()
	defer server.Close()
	nodeToken, adminToken := must(cluster.ReadNodeToken()), must(cluster.ReadAdminToken())
	for name, test := range map[string]struct {
		options  rpc.PoolOptions
		expected failure.Code
	}{
		"node":                     {rpc.PoolOptions{Token: nodeToken, TLS: nodeTLS}, 0},
		"client":                   {rpc.PoolOptions{Token: adminToken, TLS: must(cluster.LoadClientTLS())}, 0},
		"node without certificate": {rpc.PoolOptions{Token: nodeToken, TLS: must(cluster.LoadClientTLS())}, failure.Unauthenticated},
		"other authority":          {rpc.PoolOptions{Token: adminToken, TLS: must(other.LoadClientTLS())}, failure.Unauthenticated},
		"clear text":               {rpc.PoolOptions{Token: adminToken}, failure.Unavailable},
	} {
		pool := rpc.NewPool(test.options)
		if _, err := pool.Call(t.Context(), listener.Addr().String(), 0, "ping", nil); failure.CodeOf(err) != test.expected {
			t.Errorf("%s: the error is %v, expected code %d", name, err, test.expected)
		}
		pool.Close()
	}
}

func TestTokensAreCreatedAndRevoked(t *testing.T) {
	tokens := must(generateLocal(t, false).LoadTokens())
	secret := must(tokens.Create("reports", rpc.RightRead))
	if identity, ok := tokens.Authenticate(secret); !ok || identity != (rpc.Identity{Name: "reports", Right: rpc.RightRead}) {
		t.Fatalf("the identity is %v", identity)
	}
	if tokens.Revoke("reports") != nil || tokens.Revoke("admin") == nil {
		t.Fatal("only the last admin token must be irrevocable")
	}
	if _, ok := tokens.Authenticate(secret); ok {
		t.Fatal("a revoked token is accepted")
	}
}

func FuzzParseByteSize(f *testing.F) {
	for _, text := range []string{"4096", "512MiB", "1.5 gb", "-1", "NaN", "1e30TB"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		size, err := ParseByteSize(text)
		if again, _ := ParseByteSize(size.String()); err == nil && (size < 0 || again != size) {
			t.Fatalf("%q is %d bytes, and %q is %d", text, size, size, again)
		}
	})
}
