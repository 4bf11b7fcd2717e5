package postgres

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgtable"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/server/admin"
)

// Check returns the preflight findings. It rehearses the creation of each table in a transaction that it rolls back.
func (c *Cluster) Check(ctx context.Context) (findings []admin.Finding) {
	estimate, start := &durationEstimate{}, time.Now()
	for _, problem := range runPreflight(ctx, c, estimate) {
		findings = append(findings, problem.toFinding())
	}
	if len(findings) == 0 {
		findings = []admin.Finding{{Name: "postgresql", Severity: admin.SeverityOK,
			Message: fmt.Sprintf("the settings, privileges and definitions of %d tables are supported", len(c.stores))}}
	}
	return append(findings, estimate.listFindings(c.Shards, time.Since(start))...)
}

// CheckStart returns Refused with every problem that prevents the installation.
func (c *Cluster) CheckStart(ctx context.Context) error {
	if c.Total != nil {
		if _, _, err := c.Total.installer.hasShardWithHandoff(ctx); failure.Is(err, failure.Halted) {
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
func runPreflight(ctx context.Context, c *Cluster, estimate *durationEstimate) []Problem {
	// All shards have one blueprint, and all combined copies another.
	blueprintReaders := map[bool]func() (*pgddl.Blueprint, error){}
	for _, store := range slices.Concat(c.Shards, c.Copies) {
		blueprintReaders[store.hasLog()] = sync.OnceValues(func() (*pgddl.Blueprint, error) {
			return tableDefinition{store}.readBlueprint(ctx)
		})
	}
	problems, capacities := make([][]Problem, len(c.stores)), make([]serverCapacity, len(c.stores))
	blueprintErrs := make([]error, len(c.stores))
	_ = forEachStore(c.stores, func(index int, store *Store) error {
		check := storeCheck{store: store}
		if store.options.Log != change.TotalLog {
			check.blueprint, blueprintErrs[index] = blueprintReaders[store.hasLog()]()
		}
		if blueprintErrs[index] != nil {
			check.blueprint = nil
		} else if store.options.Log == 0 {
			check.estimate = estimate
		}
		err := store.pools.connect(ctx, store.pools.application, func(connection *pgx.Conn) error {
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
	var all problemList
	for index, store := range c.stores {
		problems[index] = slices.Concat(problems[index], checkAliases(c.stores, capacities, index), checkColumnNames(store))
	}
	for index, capacityProblems := range checkCapacities(c, capacities) {
		all.add(c.stores[index].name, append(problems[index], capacityProblems...))
	}
	// A blocking problem of the source usually explains why its definition cannot be read.
	failed := slices.IndexFunc(blueprintErrs, func(err error) bool { return err != nil })
	if failed >= 0 && !slices.ContainsFunc(problems[0], func(problem Problem) bool { return problem.IsBlocking }) {
		all.add(c.Total.name, []Problem{explainFailure(c.Total, blueprintErrs[failed])})
	}
	return all.list()
}

// checkAliases finds an earlier store that has the table of stores[index] under another URL.
func checkAliases(stores []*Store, capacities []serverCapacity, index int) []Problem {
	own := capacities[index]
	for i, other := range capacities[:index] {
		if own.identity != "" && own.identity == other.identity && own.database == other.database &&
			stores[index].options.SchemaName == stores[i].options.SchemaName {
			return []Problem{{IsBlocking: true, Message: "the server, database and schema are those of " + stores[i].name,
				Fix: "give each table its own database or schema"}}
		}
	}
	return nil
}

// checkColumnNames finds the columns of the built-in store that a combined copy cannot have.
func checkColumnNames(store *Store) (problems []Problem) {
	table := store.options.Schema.GetLatest()
	for index, column := range table.Columns() {
		if err := pgtable.ValidateColumnName(column.Name); err != nil && !table.IsDropped(index) && !store.hasLog() && store.options.Source == nil {
			problems = append(problems, Problem{IsBlocking: true, Message: err.Error(), Fix: "use another column name, or no combined copy"})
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

func getServerAddress(s *Store) string {
	config := s.pools.sink.Config().ConnConfig
	return net.JoinHostPort(config.Host, strconv.Itoa(int(config.Port)))
}

// checkCapacities returns the problems of each store's server. A new limit needs a restart, so the first advice must be
// final: a store whose database does not exist yet counts for the server at its address.
func checkCapacities(c *Cluster, capacities []serverCapacity) [][]Problem {
	byAddress := map[string]serverCapacity{}
	for index, capacity := range capacities {
		if capacity.identity != "" {
			byAddress[getServerAddress(c.stores[index])] = capacity
		}
	}
	slotCounts, connectionCounts := map[string]int{}, map[string]int{}
	for _, store := range c.stores {
		identity := byAddress[getServerAddress(store)].identity
		connectionCounts[identity] += c.processCount * int(store.pools.sink.Config().MaxConns+1)
		if store.hasLog() {
			slotCounts[identity]++
		}
	}
	problems := make([][]Problem, len(c.stores))
	for index, store := range c.stores {
		capacity, isKnown := byAddress[getServerAddress(store)]
		if !isKnown || !store.hasLog() {
			continue
		}
		needed := slotCounts[capacity.identity] + capacity.otherSlotCount + c.processCount
		if needed > capacity.slotLimit {
			problems[index] = append(problems[index], Problem{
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
			problems[index] = append(problems[index], Problem{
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
