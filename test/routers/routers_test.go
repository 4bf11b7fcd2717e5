// Package routers runs the Python and Node.js routers in examples through a pooler, during a split on PostgreSQL.
package routers

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/url"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/internal/cli/localcluster"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/system/loopback"
)

// accountCount accounts cover every shard.
const accountCount = 12

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// application is one example program, with the number of its acknowledged writes to each account's row.
type application struct {
	shipmentID int
	input      io.Writer
	output     *bufio.Reader
	weight     int
}

func startApplication(t *testing.T, shipmentID int, arguments ...string) *application {
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	command.Stderr = t.Output()
	a := &application{shipmentID: shipmentID, input: must(command.StdinPipe()), output: bufio.NewReader(must(command.StdoutPipe()))}
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = command.Wait() })
	return a
}

// addGrams writes to every account. A write that is lost, repeated or applied to a stale row gives another weight.
func (a *application) addGrams() error {
	a.weight++
	for account := range accountCount {
		// The leading zero is another spelling of the key, with another hash.
		fmt.Fprintf(a.input, "%d 0%d\n", a.shipmentID, account)
		if line, err := a.output.ReadString('\n'); line != fmt.Sprintln(a.weight) {
			return fmt.Errorf("row %d/%d has weight %q, expected %d: %w", a.shipmentID, account, line, a.weight, err)
		}
	}
	return nil
}

// startPoolers returns the URLs of the source and of each shard, behind one pooler per server.
func startPoolers(t *testing.T, cluster *config.Config) (urls []string) {
	addresses := map[string]string{}
	for _, database := range append([]config.Database{cluster.PostgreSQL.Source}, cluster.PostgreSQL.Shards...) {
		parsed := must(url.Parse(must(cluster.ResolveURL(database))))
		if addresses[parsed.Host] == "" {
			password, _ := parsed.User.Password()
			pooler := must(localcluster.StartPooler(t.Context(), localcluster.PoolerOptions{
				ServerPort: uint16(must(strconv.Atoi(parsed.Port()))), User: parsed.User.Username(), Password: password, PoolSize: 1,
			}))
			t.Cleanup(pooler.Stop)
			addresses[parsed.Host] = loopback.FormatAddress(int(pooler.Port))
		}
		parsed.Host = addresses[parsed.Host]
		urls = append(urls, parsed.String())
	}
	return urls
}

func startCluster(t *testing.T, shardCount int) (cluster *localcluster.Cluster, executable string) {
	return startClusterWithOptions(t, config.GenerateOptions{Shards: shardCount})
}

func startClusterWithOptions(t *testing.T, generated config.GenerateOptions) (cluster *localcluster.Cluster, executable string) {
	const requirements = "command -v initdb && command -v pgbouncer && /usr/bin/python3 -c 'import psycopg_pool' && " +
		"cd ../../examples/node && npm ls pg"
	if output, err := exec.Command("sh", "-c", requirements).CombinedOutput(); err != nil {
		t.Skipf("needs PostgreSQL, PgBouncer, psycopg_pool, and `npm ci` in examples/node: %s", output)
	}
	options := localcluster.Options{Executable: filepath.Join(t.TempDir(), "tablesplit"), StartsPostgreSQL: true, IsTemporary: true}
	options.GenerateOptions = generated
	options.Directory, options.HasShardDatabases = t.TempDir(), true
	must(exec.Command("chmod", "711", filepath.Dir(options.Directory)).Output())
	must(exec.Command("go", "build", "-o", options.Executable, "../../cmd/tablesplit").Output())
	cluster = must(localcluster.Up(t.Context(), options))
	t.Cleanup(func() { _ = cluster.Stop(context.Background()) })
	return cluster, options.Executable
}

func TestRoutersLoseNoWriteWithStaleRoutesAndDuringHandoffs(t *testing.T) {
	cluster, executable := startCluster(t, 3)
	urls := startPoolers(t, cluster.Config)

	// The busy applications write during each command. The idle ones then have the routes from before it.
	var busy, idle []*application
	for index, program := range [][]string{{"/usr/bin/python3", "../../examples/python/main.py"}, {"node", "../../examples/node/main.js"}} {
		busy = append(busy, startApplication(t, 2*index, append(program, urls...)...))
		idle = append(idle, startApplication(t, 2*index+1, append(program, urls...)...))
	}
	for _, commandLine := range []string{
		"status", "start", "wait --until copied", "verify", "cutover --shards 1", "cutover", "rollback --shards 0", "rollback", "abort",
	} {
		ctx, stopWriters := context.WithCancel(t.Context())
		var writers errgroup.Group
		for _, a := range busy {
			writers.Go(func() (err error) {
				for err == nil && ctx.Err() == nil {
					err = a.addGrams()
				}
				return err
			})
		}
		arguments := append(strings.Fields(commandLine), "--config", cluster.Config.Path)
		output, err := exec.CommandContext(ctx, executable, arguments...).CombinedOutput()
		stopWriters()
		for _, a := range idle {
			writers.Go(a.addGrams)
		}
		if writeErr := writers.Wait(); err != nil || writeErr != nil {
			t.Fatalf("`%s` returned %v, and the writers %v\n%s", commandLine, err, writeErr, output)
		}
	}
}
