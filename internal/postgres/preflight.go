package postgres

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/admin"
)

// Check returns the preflight findings. A problem that several stores have is reported once.
func (c *Cluster) Check(ctx context.Context) []admin.Finding {
	problems, capacities := make([][]Problem, len(c.stores)), make([]Capacity, len(c.stores))
	_ = forEachStore(c.stores, func(index int, store *Store) (err error) {
		if problems[index], err = store.Check(ctx); err == nil && store.hasLog() {
			capacities[index], err = store.GetCapacity(ctx)
		}
		if err != nil {
			problems[index] = []Problem{{true, strings.TrimPrefix(err.Error(), store.name+": "), "check the url, the password and pg_hba.conf, and that the database exists"}}
		}
		return nil
	})
	neededSlots, neededConnections := map[string]int{}, map[string]int{}
	for index, capacity := range capacities {
		neededSlots[capacity.Server]++
		neededConnections[capacity.Server] += c.processCount * int(c.stores[index].sinkPool.Config().MaxConns+1)
	}
	var distinct []Problem
	names := map[Problem][]string{}
	for index, store := range c.stores {
		capacity := capacities[index]
		if needed := neededSlots[capacity.Server] + capacity.OtherSlotCount + c.processCount; capacity.Server != "" && needed > capacity.Limit {
			problems[index] = append(problems[index], Problem{true, fmt.Sprintf("the server needs %d replication slots and senders, and allows %d", needed, capacity.Limit),
				fmt.Sprintf("ALTER SYSTEM SET max_replication_slots = %[1]d; ALTER SYSTEM SET max_wal_senders = %[1]d; then restart the server", needed+4)})
		}
		if needed := neededConnections[capacity.Server]; capacity.Server != "" && needed > capacity.MaxConnections {
			problems[index] = append(problems[index], Problem{false, fmt.Sprintf("the splitters and gateways may open %d connections, and the server allows %d", needed, capacity.MaxConnections),
				fmt.Sprintf("ALTER SYSTEM SET max_connections to the application's own plus %d; then restart the server", needed)})
		}
		for _, problem := range problems[index] {
			if names[problem] = append(names[problem], store.name); len(names[problem]) == 1 {
				distinct = append(distinct, problem)
			}
		}
	}
	var findings []admin.Finding
	for _, problem := range distinct {
		finding := admin.Finding{Name: "postgresql", Severity: admin.SeverityWarning, Message: names[problem][0], Fix: problem.Fix}
		if others := len(names[problem]) - 1; others > 0 {
			finding.Message += fmt.Sprintf(" and %d more", others)
		}
		if finding.Message += ": " + problem.Message; problem.IsBlocking {
			finding.Severity = admin.SeverityFailure
		}
		findings = append(findings, finding)
	}
	if len(findings) == 0 {
		findings = []admin.Finding{{Name: "postgresql", Severity: admin.SeverityOK, Message: fmt.Sprintf("the settings, privileges and definitions of %d tables are supported", len(c.stores))}}
	}
	return findings
}

// Capacity is a server's limits on replication, which the stores on it share.
type Capacity struct {
	// Server identifies the server.
	Server string
	// Limit is the lower of max_replication_slots and max_wal_senders, and OtherSlotCount the slots that are not tablesplit's.
	Limit, OtherSlotCount int
	MaxConnections        int
}

// GetCapacity returns the capacity of the store's server.
func (s *Store) GetCapacity(ctx context.Context) (capacity Capacity, err error) {
	err = s.connect(ctx, s.applicationPool, func(connection *pgx.Conn) error {
		return connection.QueryRow(ctx, `SELECT current_setting('port') || ' ' || pg_postmaster_start_time(),
			least(current_setting('max_replication_slots')::int, current_setting('max_wal_senders')::int),
			(SELECT count(*) FROM pg_replication_slots WHERE slot_name NOT LIKE 'tablesplit\_%'), current_setting('max_connections')::int`,
		).Scan(&capacity.Server, &capacity.Limit, &capacity.OtherSlotCount, &capacity.MaxConnections)
	})
	return capacity, err
}
