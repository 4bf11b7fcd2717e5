package applications

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgserver"
	"github.com/tablesplit/tablesplit/internal/system/loopback"
)

// minRoundCount is the number of rounds that each tenant begins and completes after a phase's last command.
const tenantCount, minRoundCount = 3, 2

// listRowsQuery returns every row of an application, with natural keys in place of the generated ones.
const listRowsQuery = `
	SELECT (document - '{id,account_id,shipment_id,carrier_id,created_at,updated_at}'::text[])::text || parents FROM (
		SELECT to_jsonb(a), '' FROM accounts a
		UNION ALL SELECT to_jsonb(c), '' FROM carriers c
		UNION ALL SELECT to_jsonb(e), '' FROM audit_entries e
		UNION ALL SELECT to_jsonb(s), concat(a.name, c.code)
			FROM shipments s LEFT JOIN accounts a ON a.id = s.account_id LEFT JOIN carriers c ON c.id = s.carrier_id
		UNION ALL SELECT to_jsonb(i), concat(s.tracking) FROM items i LEFT JOIN shipments s ON s.id = i.shipment_id
		UNION ALL SELECT to_jsonb(e), concat(a.name, s.tracking)
			FROM events e LEFT JOIN accounts a ON a.id = e.account_id LEFT JOIN shipments s ON s.id = e.shipment_id
	) listed (document, parents) ORDER BY 1`

// comparison sends each request to the application on the proxy, and then to the one on an unsplit database.
type comparison struct {
	*testing.T
	configPath       string
	proxied, unsplit *application
	// roundCounts has the number of times that each tenant has run all steps.
	roundCounts [tenantCount]int
}

func (c *comparison) runRound(tenant int, phase string) {
	for _, step := range c.proxied.steps {
		request := message{Step: step, Tenant: fmt.Sprint("tenant", tenant), Number: c.roundCounts[tenant]}
		actual, expected := c.proxied.sendRequest(request), c.unsplit.sendRequest(request)
		if actual.Error != "" || expected.Error != "" || !bytes.Equal(actual.Result, expected.Result) {
			c.Errorf("during %q, %s(%s, %d) returned %s%s, expected %s%s",
				phase, step, request.Tenant, request.Number, actual.Result, actual.Error, expected.Result, expected.Error)
			return
		}
	}
	c.roundCounts[tenant]++
}

// runPhase runs the commands of tablesplit under the load of all tenants.
func (c *comparison) runPhase(commandLines ...string) {
	c.runUnderLoad(strings.Join(commandLines, ", "), func() {
		for _, commandLine := range commandLines {
			runCommand(c.T, append(strings.Fields(commandLine), "--config", c.configPath)...)
		}
	})
}

func (c *comparison) runUnderLoad(phase string, run func()) {
	var tenants sync.WaitGroup
	commandsDone := make(chan struct{})
	for tenant := range tenantCount {
		tenants.Go(func() {
			for remainingCount := minRoundCount; remainingCount > 0 && !c.Failed(); {
				select {
				case <-commandsDone:
					remainingCount--
				default:
				}
				c.runRound(tenant, phase)
			}
		})
	}
	defer func() {
		close(commandsDone)
		if tenants.Wait(); c.Failed() {
			c.FailNow()
		}
	}()
	run()
}

func requireEqualRows(t *testing.T, proxyURL, unsplitURL string) {
	actual, expected := queryTexts(t, proxyURL, listRowsQuery), queryTexts(t, unsplitURL, listRowsQuery)
	for index := range min(len(actual), len(expected)) {
		if actual[index] != expected[index] {
			t.Fatalf("row %d is %s, expected %s", index, actual[index], expected[index])
		}
	}
	if len(actual) != len(expected) {
		t.Fatalf("the tables have %d rows, expected %d", len(actual), len(expected))
	}
}

func TestApplicationsRunUnchangedThroughTheSplit(t *testing.T) {
	var ports loopback.PortAllocator
	source, shards := startServer(t, must(ports.AllocatePort())), startServer(t, must(ports.AllocatePort()))
	for name, commandLine := range map[string][]string{
		"django":       {"/usr/bin/python3", "testdata/django_application.py"},
		"activerecord": {"/usr/bin/ruby", "testdata/activerecord_application.rb"},
		"sequelize":    {"node", "--no-deprecation", "testdata/sequelize_application.js"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runCycle(t, source, shards, name, commandLine)
		})
	}
}

func runCycle(t *testing.T, source, shards *pgserver.Server, name string, commandLine []string) {
	for _, database := range []string{name, name + "_unsplit"} {
		requireSuccess(t, source.Exec(t.Context(), "postgres", "CREATE DATABASE "+database+" OWNER application"))
	}
	address, unsplitURL := getApplicationURL(source, name), getApplicationURL(source, name+"_unsplit").String()
	runMigration := func(migration string) {
		for _, databaseURL := range []string{address.String(), unsplitURL} {
			requireSuccess(t, createCommand(t, slices.Concat(commandLine, []string{migration}), databaseURL).Run())
		}
	}
	runMigration("create")
	c := &comparison{T: t}
	c.configPath, address.Host = startCluster(t, source, shards, name)
	c.proxied, c.unsplit = startApplication(t, commandLine, address.String()), startApplication(t, commandLine, unsplitURL)

	c.runPhase()
	c.runPhase("prepare", "check", "start", "wait --until ready")
	c.runPhase("cutover --relax-constraints --shards 0,1")
	c.runPhase("cutover --relax-constraints")
	// A transaction that alters several tables can deadlock with the load, on the unsplit database too.
	c.runUnderLoad("the migration", func() { runMigration("alter") })
	if name == "django" {
		runMigration("alter-several")
	}
	c.runPhase("verify")
	c.runPhase("rollback")
	requireEqualRows(t, address.String(), unsplitURL)
	c.runPhase("cutover --relax-constraints")
	c.runPhase("verify", "finish --yes")
	requireEqualRows(t, address.String(), unsplitURL)
}
