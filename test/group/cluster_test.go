// Package group splits a table together with its children and a reference table, on real processes.
package group

import (
	"context"
	_ "embed"
	"encoding/json"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/cli/localcluster"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/server/admin"
	"github.com/tablesplit/tablesplit/pgroute"
)

const (
	shardCount, accountCount = 4, 40
	commandTimeout           = 3 * time.Minute
)

var (
	executable string
	//go:embed testdata/freight.sql
	freightScript   string
	colocatedTables = []string{"shipments", "accounts", "items", "events", "labels"}
)

func TestMain(m *testing.M) {
	directory := must(os.MkdirTemp("", "tablesplit-group"))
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
	if err != nil {
		panic(err)
	}
	return value
}

// store is the source, a shard or the combined copy. Its pool's search_path has the group's tables.
type store struct {
	*pgxpool.Pool
	t            *testing.T
	name, schema string
}

// execute runs statements in one transaction.
func (s store) execute(statements string) {
	s.t.Helper()
	if _, err := s.Exec(s.t.Context(), statements); err != nil {
		s.t.Fatalf("%s: %v", s.name, err)
	}
}

// corrupt changes the store's rows without its triggers and its fence.
func (s store) corrupt(statements string) {
	s.t.Helper()
	s.execute("SET LOCAL session_replication_role = replica; SET LOCAL tablesplit.writer = on; " + statements)
}

func (s store) queryTexts(query string) []string {
	s.t.Helper()
	connection := must(s.Acquire(s.t.Context()))
	defer connection.Release()
	texts, err := pgtable.QueryValues[string](s.t.Context(), connection.Conn(), query)
	if err != nil {
		s.t.Fatalf("%s: %v", s.name, err)
	}
	return texts
}

type cluster struct {
	*testing.T
	nodes            *localcluster.Cluster
	source, combined store
	shards           []store
	router           *pgroute.Router
}

// startCluster returns a cluster with the tables of freight.sql and a combined copy, whose split has not started.
func startCluster(t *testing.T) *cluster {
	options := localcluster.Options{
		StartsPostgreSQL: true, Executable: executable, IsTemporary: true,
		NodeCounts: map[config.Role]int{config.RoleShard: 1},
	}
	options.Directory, options.Shards, options.SearchPartitions = t.TempDir(), shardCount, 1
	must(exec.Command("chmod", "711", filepath.Dir(options.Directory)).Output())
	c := &cluster{T: t, nodes: must(localcluster.Prepare(options))}
	t.Cleanup(c.stop)
	settings := c.nodes.Config
	settings.PostgreSQL.ColocatedTables = []config.ColocatedTable{
		{Table: "items"}, {Table: "accounts", ShardKey: "id"}, {Table: "events"}, {Table: "labels"},
	}
	settings.PostgreSQL.ReferenceTables = []string{"carriers"}
	combined := settings.PostgreSQL.Shards[0]
	address := must(url.Parse(combined.URL))
	address.Path = "/combined"
	combined.URL, combined.Schema = address.String(), ""
	settings.CombinedCopies = []config.CombinedCopy{{Name: "bi", Database: combined}}
	c.require(settings.Save())
	c.require(c.nodes.Start(t.Context()))

	c.source, c.combined = c.openStore("total", settings.PostgreSQL.Source), c.openStore("copy/bi", combined)
	var routed []pgroute.Table
	for shard, database := range settings.PostgreSQL.Shards {
		c.shards = append(c.shards, c.openStore(fmt.Sprint("shard/", shard), database))
		routed = append(routed, pgroute.Table{Database: c.shards[shard].Pool, Schema: database.Schema})
	}
	c.router = pgroute.New("shipments", pgroute.Table{Database: c.source.Pool}, routed)
	c.shards[0].execute("CREATE DATABASE combined")
	c.source.execute(freightScript)
	return c
}

func (c *cluster) stop() {
	if c.Failed() {
		lines := slices.Concat(c.nodes.FindLogLines(`"level":"WARN"`), c.nodes.FindLogLines(`"level":"ERROR"`))
		c.Log(strings.Join(lines[max(0, len(lines)-20):], "\n"))
	}
	_ = c.nodes.Stop(context.Background())
}

func (c *cluster) require(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c *cluster) waitUntil(description string, isDone func() bool) {
	c.Helper()
	for deadline := time.Now().Add(commandTimeout); !isDone(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.Fatalf("timeout waiting until %s", description)
		}
	}
}

func (c *cluster) openStore(name string, database config.Database) store {
	settings := must(pgxpool.ParseConfig(must(c.nodes.Config.ResolveURL(database))))
	if settings.MaxConns = 8; database.Schema != "" {
		settings.ConnConfig.RuntimeParams["search_path"] = database.Schema
	}
	pool := must(pgxpool.NewWithConfig(context.Background(), settings))
	c.Cleanup(pool.Close)
	return store{Pool: pool, t: c.T, name: name, schema: database.Schema}
}

func (c *cluster) listStores() []store { return append([]store{c.source, c.combined}, c.shards...) }

// laggingSinkRefusal matches a precheck's refusal on a slow machine, which touches no write.
var laggingSinkRefusal = regexp.MustCompile(`cannot be moved now; .*(is more than \S+ behind|reverse stream)`)

// runCommand checks a command's exit status, and returns its stdout and its stderr.
func (c *cluster) runCommand(expectedStatus int, commandLine string) (stdout, stderr string) {
	c.Helper()
	ctx, cancel := context.WithTimeout(c.Context(), commandTimeout)
	defer cancel()
	for ; ; time.Sleep(time.Second) {
		var output, progress strings.Builder
		command := exec.CommandContext(ctx, executable, append(strings.Fields(commandLine), "--config", c.nodes.Config.Path)...)
		command.Stdout, command.Stderr = &output, &progress
		if command.Run() != nil && laggingSinkRefusal.MatchString(progress.String()) {
			continue
		}
		if status := command.ProcessState.ExitCode(); status != expectedStatus {
			c.Fatalf("`%s` exited with %d, expected %d:\n%s%s", commandLine, status, expectedStatus, &output, &progress)
		}
		return output.String(), progress.String()
	}
}

func (c *cluster) runCommands(commandLines ...string) {
	c.Helper()
	for _, commandLine := range commandLines {
		c.runCommand(0, commandLine)
	}
}

// listDifferences returns the kind, the key and the target of each difference that a verify reports, sorted.
func (c *cluster) listDifferences(expectedStatus int, commandLine string) (differences []string) {
	c.Helper()
	var result admin.VerifyResult
	stdout, _ := c.runCommand(expectedStatus, commandLine+" --json")
	c.require(json.NewDecoder(strings.NewReader(stdout)).Decode(&result))
	for _, difference := range result.Differences {
		differences = append(differences, fmt.Sprintf("%s %s in %s", difference.Kind, difference.Key, difference.Target))
	}
	slices.Sort(differences)
	return differences
}

// listRows returns the sorted hashes of a table's rows in stores.
func listRows(table string, stores ...store) (rows []string) {
	for _, listed := range stores {
		rows = append(rows, listed.queryTexts("SELECT md5(to_jsonb(stored)::text) FROM "+table+" stored")...)
	}
	slices.Sort(rows)
	return rows
}

// requireEqualStores compares the stores with SQL alone. No write may be in progress.
func (c *cluster) requireEqualStores() {
	c.Helper()
	c.runCommands("wait --until caught-up")
	requireRows := func(table string, stores ...store) {
		c.Helper()
		if expected, actual := listRows(table, c.source), listRows(table, stores...); !slices.Equal(actual, expected) {
			c.Fatalf("the %d rows of %s from %s on differ from the source's %d", len(actual), table, stores[0].name, len(expected))
		}
	}
	for _, table := range colocatedTables {
		requireRows(table, c.shards...)
		requireRows(table, c.combined)
	}
	for _, sink := range c.listStores()[1:] {
		requireRows("carriers", sink)
	}
}

// findAccount returns the lowest account of shard.
func findAccount(shard int) (account int) {
	for account = 1; pgroute.ComputeShard(fmt.Sprint(account), shardCount) != shard; account++ {
	}
	return account
}
