// Package proxy runs SQL clients through the proxy of a cluster that `tablesplit cluster up` has started.
package proxy

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/internal/cli/localcluster"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/pgroute"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

type cluster struct {
	*testing.T
	executable string
	settings   *config.Config
	// proxyURL has tablesplit's own credentials.
	proxyURL string
}

func startCluster(t *testing.T) *cluster {
	c, directory := &cluster{T: t, executable: getExecutable()}, t.TempDir()
	must(exec.Command("chmod", "711", filepath.Dir(directory)).Output())
	t.Cleanup(func() { _ = localcluster.Down(context.Background(), directory) })
	output := c.runCommand("cluster", "up", "--dir", directory, "--store", "postgresql", "--shards", "2", "--shard-nodes", "1", "--json")
	var result struct {
		Nodes []localcluster.Node
	}
	if err := json.Unmarshal(output, &result); err != nil {
		t.Fatal(err)
	}
	c.settings = must(config.Load(filepath.Join(directory, config.FileName)))
	address := must(url.Parse(must(c.settings.ResolveURL(c.settings.PostgreSQL.Source))))
	address.Host = ""
	for _, node := range result.Nodes {
		address.Host += node.SQLAddress
	}
	c.proxyURL = address.String()
	return c
}

func (c *cluster) runCommand(arguments ...string) []byte {
	c.Helper()
	output, err := c.tryCommand(arguments...)
	if err != nil {
		c.Fatal(err)
	}
	return output
}

// laggingSinkRefusal does not match a handoff that fenced a shard and then aborted for the same reason.
var laggingSinkRefusal = regexp.MustCompile(`cannot be moved now; shard \d+: \S+ is more than \S+ behind`)

// runHandoff repeats a cutover or rollback that is refused, without effect, because the new write side is behind.
func (c *cluster) runHandoff(arguments ...string) {
	c.Helper()
	const maxAttemptCount = 20
	for attemptCount := 1; ; attemptCount++ {
		_, err := c.tryCommand(arguments...)
		if err == nil {
			return
		}
		if !laggingSinkRefusal.MatchString(err.Error()) || attemptCount == maxAttemptCount {
			c.Fatal(err)
		}
	}
}

func (c *cluster) tryCommand(arguments ...string) ([]byte, error) {
	if c.settings != nil {
		arguments = append(arguments, "--config", c.settings.Path)
	}
	var progress strings.Builder
	command := exec.CommandContext(c.Context(), c.executable, arguments...)
	command.Stderr = &progress
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("%v: %w\n%s%s", arguments, err, output, progress.String())
	}
	return output, nil
}

func (c *cluster) connect(address string) *pgx.Conn {
	connection := must(pgx.Connect(c.Context(), address))
	c.Cleanup(func() { _ = connection.Close(context.Background()) })
	return connection
}

func isRefusal(err error) bool {
	failure, isFailure := errors.AsType[*pgconn.PgError](err)
	return isFailure && failure.Code == "TS005"
}

// startWriter increments a row on its write side, without the proxy, and stores each acknowledged weight.
func (c *cluster) startWriter(ctx context.Context, group *errgroup.Group, acknowledged *atomic.Int64) {
	var tables []pgroute.Table
	for _, database := range append([]config.Database{c.settings.PostgreSQL.Source}, c.settings.PostgreSQL.Shards...) {
		pool := must(pgxpool.New(ctx, must(c.settings.ResolveURL(database))))
		c.Cleanup(pool.Close)
		tables = append(tables, pgroute.Table{Database: pool})
	}
	router := pgroute.New("shipments", tables[0], tables[1:])
	group.Go(func() error {
		for ctx.Err() == nil {
			var weight int64
			err := router.RunTransaction(c.Context(), 1, func(tx pgx.Tx) error {
				const update = "UPDATE shipments SET weight_grams = weight_grams + 1 WHERE account_id = 1 RETURNING weight_grams"
				return tx.QueryRow(c.Context(), update).Scan(&weight)
			})
			if err != nil {
				return err
			}
			acknowledged.Store(weight)
		}
		return nil
	})
}

func TestProxyNeverReturnsStaleRowDuringSplit(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	client, early := c.connect(c.proxyURL), c.connect(c.proxyURL)
	must(client.Exec(t.Context(), "INSERT INTO shipments (shipment_id, account_id, weight_grams) VALUES (1, 1, 0)"))
	must(client.Exec(t.Context(), `CREATE VIEW weights AS SELECT weight_grams FROM shipments WHERE account_id = 1;
		CREATE FUNCTION get_weight() RETURNS int8 LANGUAGE plpgsql AS 'BEGIN RETURN (TABLE weights); END'`))
	reads := []string{"SELECT weight_grams FROM shipments WHERE account_id = 1", "TABLE weights", "SELECT get_weight()"}
	var acknowledged atomic.Int64
	requireReads := func() {
		t.Helper()
		for _, read := range reads {
			for _, mode := range []pgx.QueryExecMode{pgx.QueryExecModeSimpleProtocol, pgx.QueryExecModeCacheStatement} {
				weight, minimum := int64(0), acknowledged.Load()
				if err := client.QueryRow(t.Context(), read, mode).Scan(&weight); err != nil || weight < minimum {
					t.Fatalf("%s returned %d after %d was acknowledged: %v", read, weight, minimum, err)
				}
			}
		}
		must(client.Exec(t.Context(), "SET work_mem = '5MB'; SELECT 1"))
	}
	requireReads()
	c.runCommand("start")
	c.runCommand("wait", "--until", "ready")
	requireReads()

	ctx, stopClients := context.WithCancel(t.Context())
	defer stopClients()
	var clients errgroup.Group
	c.startWriter(ctx, &clients, &acknowledged)
	for _, read := range reads {
		reader := c.connect(c.proxyURL)
		clients.Go(func() error {
			for ctx.Err() == nil {
				var weight int64
				minimum := acknowledged.Load()
				err := reader.QueryRow(t.Context(), read).Scan(&weight)
				if err != nil || weight < minimum {
					return fmt.Errorf("%s returned %d after %d was acknowledged: %w", read, weight, minimum, err)
				}
			}
			return nil
		})
	}
	c.runHandoff("cutover")
	requireReads()
	if _, err := client.Exec(t.Context(), "UPDATE shipments SET status = 'lost' WHERE shipment_id = 2"); !isRefusal(err) {
		t.Fatalf("an update that names no shard returned %v", err)
	}
	minimum := acknowledged.Load()
	must(early.Exec(t.Context(), "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM pg_am"))
	c.runHandoff("rollback", "--shards", "0")
	requireReads()
	c.runHandoff("rollback")
	requireReads()
	var weight int64
	if err := early.QueryRow(t.Context(), reads[0]).Scan(&weight); err != nil || weight < minimum {
		t.Fatalf("a snapshot from after the write of %d has %d: %v", minimum, weight, err)
	}
	must(early.Exec(t.Context(), "COMMIT; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1"))
	stopClients()
	if err := clients.Wait(); err != nil {
		t.Fatal(err)
	}
	c.requireWritesFollowMissedHandoffs()
	// Neither the pooled connections nor an open transaction that has not used the table may block this.
	c.runCommand("abort")
	requireReads()

	if metrics := c.readMetrics(); !strings.Contains(metrics, "\ntablesplit_proxy_clients 5\n") {
		t.Fatalf("the metrics do not show 5 clients:\n%s", metrics)
	}
}
