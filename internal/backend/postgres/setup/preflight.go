package setup

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/tabledef"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/server/admin"
)

// CheckCluster returns the preflight findings. It rehearses the creation of each table in a transaction that it rolls back.
func CheckCluster(ctx context.Context, c *meta.Cluster) (findings []admin.Finding) {
	estimate, start := &durationEstimate{}, time.Now()
	for _, problem := range runPreflight(ctx, c, estimate) {
		findings = append(findings, problem.ToFinding())
	}
	if len(findings) == 0 {
		findings = []admin.Finding{{Name: "postgresql", Severity: admin.SeverityOK,
			Message: fmt.Sprintf("the settings, privileges and definitions of %d tables are supported", len(c.Stores))}}
	}
	return append(findings, estimate.listFindings(c.Shards, time.Since(start))...)
}

// CheckStart returns Refused with every problem that prevents the installation.
// source is the installer of the total table, or nil if that is not in PostgreSQL.
func CheckStart(ctx context.Context, c *meta.Cluster, source *StoreInstaller) error {
	if source != nil {
		if _, err := source.readShardHistories(ctx); failure.Is(err, failure.Halted) {
			return failure.New(failure.Refused, "%v", err)
		}
	}
	var reasons []string
	for _, problem := range runPreflight(ctx, c, nil) {
		if problem.IsBlocking {
			reasons = append(reasons, problem.String())
		}
	}
	if len(reasons) == 0 || ctx.Err() != nil {
		return ctx.Err()
	}
	return failure.New(failure.Refused, "%s", strings.Join(reasons, "\n"))
}

// runPreflight checks every store. estimate, unless it is nil, is measured in the rehearsal of shard 0.
func runPreflight(ctx context.Context, c *meta.Cluster, estimate *durationEstimate) []catalog.Problem {
	// All shards have one blueprint, and all combined copies another.
	blueprintReaders := map[bool]func() (*pgddl.Blueprint, error){}
	for _, store := range slices.Concat(c.Shards, c.Copies) {
		blueprintReaders[store.HasLog()] = sync.OnceValues(func() (*pgddl.Blueprint, error) {
			return tabledef.TableDefinition{Store: store}.ReadBlueprint(ctx)
		})
	}
	problems, capacities := make([][]catalog.Problem, len(c.Stores)), make([]serverCapacity, len(c.Stores))
	blueprintErrs := make([]error, len(c.Stores))
	checks := make([]storeCheck, len(c.Stores))
	_ = meta.ForEachStore(c.Stores, func(index int, store *meta.Store) error {
		checks[index] = storeCheck{store: store, isPreflight: true, followsSibling: store.FirstInDatabase != store}
		check := &checks[index]
		if store.Options.Log != change.TotalLog {
			check.blueprint, blueprintErrs[index] = blueprintReaders[store.HasLog()]()
		}
		if blueprintErrs[index] != nil {
			check.blueprint = nil
		} else if store.Options.Log == 0 {
			check.estimate = estimate
		}
		err := store.Pools.Connect(ctx, store.Pools.Application, func(connection *pgx.Conn) error {
			if err := capacities[index].read(ctx, connection); err != nil {
				return err
			}
			return check.run(ctx, connection)
		})
		if problems[index] = check.problems; err != nil {
			problems[index] = append(problems[index], explainFailure(store, err))
		}
		return nil
	})
	var all catalog.ProblemList
	for index, store := range c.Stores {
		if checks[index].hasSkippedRehearsal {
			sibling := &checks[slices.Index(c.Stores, store.FirstInDatabase)]
			problems[index] = append(problems[index], sibling.rehearsalProblems...)
		}
		problems[index] = slices.Concat(problems[index], checkAliases(c.Stores, capacities, index), checkColumnNames(store))
	}
	for index, capacityProblems := range checkCapacities(c, capacities) {
		all.Add(c.Stores[index].Name, append(problems[index], capacityProblems...))
	}
	// A blocking problem of the source usually explains why its definition cannot be read.
	failed := slices.IndexFunc(blueprintErrs, func(err error) bool { return err != nil })
	if failed >= 0 && !slices.ContainsFunc(problems[0], func(problem catalog.Problem) bool { return problem.IsBlocking }) {
		all.Add(c.Total.Name, []catalog.Problem{explainFailure(c.Total, blueprintErrs[failed])})
	}
	return all.List()
}

// checkAliases finds an earlier store that has the table of stores[index] under another URL.
func checkAliases(stores []*meta.Store, capacities []serverCapacity, index int) []catalog.Problem {
	own := capacities[index]
	for i, other := range capacities[:index] {
		if own.identity != "" && own.identity == other.identity && own.database == other.database &&
			stores[index].Options.SchemaName == stores[i].Options.SchemaName {
			return []catalog.Problem{{IsBlocking: true, Message: "the server, database and schema are those of " + stores[i].Name,
				Fix: "give each table its own database or schema"}}
		}
	}
	return nil
}

// checkColumnNames finds the columns of the built-in store that a combined copy cannot have.
func checkColumnNames(store *meta.Store) (problems []catalog.Problem) {
	table := store.Options.Schema.GetLatest()
	for index, column := range table.Columns() {
		if err := pgtable.ValidateColumnName(column.Name); err != nil && !table.IsDropped(index) && !store.HasLog() && store.Options.Source == nil {
			problems = append(problems, catalog.Problem{IsBlocking: true, Message: err.Error(), Fix: "use another column name, or no combined copy"})
		}
	}
	return problems
}

// serverCapacity is a server's limits, which the stores on it share.
type serverCapacity struct {
	// identity is the same at each of the server's addresses. It is empty if the store did not answer.
	identity string
	// database is the name of the store's database on the server, which a pooler can give another name.
	database string
	// slotLimit is the lower of max_replication_slots and max_wal_senders, of which others use otherSlotCount.
	slotLimit, otherSlotCount int
	connectionLimit           int
}

func (c *serverCapacity) read(ctx context.Context, connection *pgx.Conn) error {
	return connection.QueryRow(ctx, `SELECT current_setting('port') || ' ' || extract(epoch
		FROM pg_postmaster_start_time()),
		least(current_setting('max_replication_slots')::int, current_setting('max_wal_senders')::int),
		(SELECT count(*) FROM pg_replication_slots WHERE slot_name NOT LIKE 'tablesplit\_%') + (SELECT count(*)
			FROM pg_stat_replication WHERE application_name NOT LIKE 'tablesplit\_%'
			AND NOT EXISTS (SELECT FROM pg_replication_slots WHERE active_pid = pid)),
		current_setting('max_connections')::int, current_database()::text`).
		Scan(&c.identity, &c.slotLimit, &c.otherSlotCount, &c.connectionLimit, &c.database)
}

func getServerAddress(s *meta.Store) string {
	config := s.Pools.Sink.Config().ConnConfig
	return net.JoinHostPort(config.Host, strconv.Itoa(int(config.Port)))
}

// checkCapacities returns the problems of each store's server. A new limit needs a restart, so the first advice must be
// final: a store whose database does not exist yet counts for the server at its address.
func checkCapacities(c *meta.Cluster, capacities []serverCapacity) [][]catalog.Problem {
	byAddress := map[string]serverCapacity{}
	for index, capacity := range capacities {
		if capacity.identity != "" {
			byAddress[getServerAddress(c.Stores[index])] = capacity
		}
	}
	slotCounts, connectionCounts, shardCounts := map[string]int{}, map[string]int{}, map[string]int{}
	for _, store := range c.Stores {
		identity := byAddress[getServerAddress(store)].identity
		connectionCounts[identity] += c.ProcessCount * int(store.Pools.Sink.Config().MaxConns+1)
		// The shards of a database share a slot, and need a second one for a replay.
		if store.Options.Log >= 0 {
			shardCounts[store.Options.URL]++
		}
		if store.HasLog() && (store.Options.Log < 0 || shardCounts[store.Options.URL] <= 2) {
			slotCounts[identity]++
		}
	}
	problems := make([][]catalog.Problem, len(c.Stores))
	for index, store := range c.Stores {
		capacity, isKnown := byAddress[getServerAddress(store)]
		if !isKnown || !store.HasLog() {
			continue
		}
		needed := slotCounts[capacity.identity] + capacity.otherSlotCount + c.ProcessCount
		if needed > capacity.slotLimit {
			problems[index] = append(problems[index], catalog.Problem{
				IsBlocking: true,
				Message: fmt.Sprintf(
					"the server needs %d replication slots and senders, and allows %d",
					needed,
					capacity.slotLimit,
				),
				Fix: fmt.Sprintf(
					"ALTER SYSTEM SET max_replication_slots = %[1]d; ALTER SYSTEM SET max_wal_senders = %[1]d; "+
						"then restart the server",
					needed+4,
				),
			})
		}
		if needed = connectionCounts[capacity.identity]; needed > capacity.connectionLimit {
			problems[index] = append(problems[index], catalog.Problem{
				Message: fmt.Sprintf("the splitters and gateways may open %d connections, and the server allows %d",
					needed, capacity.connectionLimit),
				Fix: fmt.Sprintf(
					"ALTER SYSTEM SET max_connections to the application's own plus %d; then restart the server",
					needed,
				),
			})
		}
	}
	return problems
}

// explainFailure returns the problem of a store that could not be checked.
func explainFailure(s *meta.Store, err error) catalog.Problem {
	problem := catalog.Problem{IsBlocking: true, Message: strings.TrimPrefix(conn.DescribeCause(err), s.Name+": "),
		Fix: "check the url, that the server runs, and that its port is open"}
	serverError, isServerError := errors.AsType[*pgconn.PgError](err)
	if !isServerError {
		return problem
	}
	// Without the database's name, the shards' problems are equal.
	config := s.Pools.Sink.Config().ConnConfig
	problem.Message = strings.Replace(
		serverError.Message,
		fmt.Sprintf("database %q", config.Database),
		"the database",
		1,
	)
	switch _, isConnectError := errors.AsType[*pgconn.ConnectError](err); {
	case serverError.Code == "3D000":
		problem.Fix = "CREATE DATABASE, with the name in the url"
	case serverError.Code == conn.InsufficientPrivilege && isConnectError:
		problem.Fix = "GRANT CONNECT ON DATABASE ... TO " + pgtable.Quote(config.User)
	case serverError.Code == conn.InsufficientPrivilege:
		problem.Fix = "grant that privilege to " + pgtable.Quote(config.User)
	case strings.HasPrefix(serverError.Code, "28"):
		problem.Fix = "check the role, its password and pg_hba.conf"
	default:
		problem.Fix = "the server's log has the details"
	}
	return problem
}
