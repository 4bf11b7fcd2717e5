// Package applications runs unchanged applications on three ORMs through the proxy while their tables are split.
package applications

import (
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgserver"
	"github.com/tablesplit/tablesplit/internal/cli/localcluster"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
)

const commandTimeout = 5 * time.Minute

var executable string

func TestMain(m *testing.M) {
	directory := must(os.MkdirTemp("", "tablesplit-applications"))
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

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// laggingSinkRefusal matches a precheck's refusal on a slow machine, which touches no write.
var laggingSinkRefusal = regexp.MustCompile(`cannot be moved now; .*(is more than \S+ behind|reverse stream)`)

// runCommand returns the standard output of a command of tablesplit, which has to succeed.
func runCommand(t *testing.T, arguments ...string) []byte {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), commandTimeout)
	defer cancel()
	for ; ; time.Sleep(time.Second) {
		var progress strings.Builder
		command := exec.CommandContext(ctx, executable, arguments...)
		command.Stderr = &progress
		output, err := command.Output()
		if err == nil {
			return output
		}
		if !laggingSinkRefusal.MatchString(progress.String()) {
			t.Fatalf("%v returned %v:\n%s%s", arguments, err, output, &progress)
		}
	}
}

// startCluster returns the configuration's path and the proxy's address. The shards are schemas of two databases.
func startCluster(t *testing.T, source, shards *pgserver.Server, name string) (configPath, proxyAddress string) {
	directory := t.TempDir()
	arguments := append(strings.Fields(`cluster up --json --shards 4 --table shipments --shard-key account_id
		--colocate accounts:id --colocate events --colocate items --reference carriers`),
		"--dir", directory, "--postgresql-source", source.GetURL(name))
	for _, database := range []string{name + "_0", name + "_1"} {
		requireSuccess(t, shards.Exec(t.Context(), "postgres", "CREATE DATABASE "+database))
		arguments = append(arguments, "--postgresql-shards", shards.GetURL(database))
	}
	t.Cleanup(func() { _ = localcluster.Down(context.Background(), directory) })
	var result struct{ Nodes []localcluster.Node }
	requireSuccess(t, json.Unmarshal(runCommand(t, arguments...), &result))
	for _, node := range result.Nodes {
		proxyAddress += node.SQLAddress
	}
	return filepath.Join(directory, config.FileName), proxyAddress
}

// getApplicationURL returns a database's URL with the application's role.
func getApplicationURL(server *pgserver.Server, database string) *url.URL {
	address := must(url.Parse(server.GetURL(database)))
	address.User, address.RawQuery = url.UserPassword("application", "secret"), ""
	return address
}

func queryTexts(t *testing.T, databaseURL, query string) []string {
	connection := must(pgx.Connect(t.Context(), databaseURL))
	defer func() { _ = connection.Close(t.Context()) }()
	rows, _ := connection.Query(t.Context(), query)
	texts, err := pgx.CollectRows(rows, pgx.RowTo[string])
	requireSuccess(t, err)
	return texts
}

func startServer(t *testing.T, port int) *pgserver.Server {
	directory := t.TempDir()
	must(exec.Command("chmod", "711", directory, filepath.Dir(directory)).Output())
	server := &pgserver.Server{Directory: filepath.Join(directory, "data"), Port: port, Password: pgserver.NewPassword()}
	requireSuccess(t, server.Create(t.Context(), "fsync = off\nmax_connections = 500\n"))
	command := must(server.NewCommand())
	requireSuccess(t, command.Start())
	t.Cleanup(func() {
		_ = command.Process.Signal(syscall.SIGQUIT)
		_ = command.Wait()
	})
	for deadline := time.Now().Add(commandTimeout); server.Exec(t.Context(), "postgres") != nil; {
		if time.Now().After(deadline) {
			t.Fatalf("the server in %s did not start within %s", server.Directory, commandTimeout)
		}
		time.Sleep(20 * time.Millisecond)
	}
	requireSuccess(t, server.Exec(t.Context(), "postgres", "CREATE ROLE application LOGIN PASSWORD 'secret'"))
	return server
}
