package postgres_test

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/backend/postgres"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

func TestPreflightRefusesAnImpossibleCombinedCopy(t *testing.T) {
	t.Parallel()
	server := requireServer(t, getSharedServer)
	s := newSource(t, server, shipmentsSetup)
	checkStart := func(table *schema.Schema, databases *config.PostgreSQL, copyURL string) error {
		settings := &config.Config{Shards: 1, PostgreSQL: databases,
			CombinedCopies: []config.CombinedCopy{{Name: "bi", Database: config.Database{URL: copyURL}}}}
		cluster, err := postgres.OpenCluster(settings, table, nil, slog.Default())
		requireNoError(t, err)
		defer func() { _ = cluster.Close() }()
		return cluster.CheckStart(s.ctx)
	}
	otherURL := server.createDatabase(t)
	s.openCluster(otherURL, 1)
	databases := config.NewPostgreSQL(config.Database{URL: s.sourceURL}, []string{otherURL}, 1)
	alias := strings.Replace(s.sourceURL, "postgresql:", "postgres:", 1)
	s.assertErrorContains(checkStart(s.schema, databases, alias), "the server, database and schema are those of")

	table, err := schema.New(schema.Definition{Table: "scans", PrimaryKey: []string{"account"}, ShardKey: "account",
		Columns: []schema.Column{{Name: "account", Type: schema.Int64}, {Name: strings.Repeat("a", 64), Type: schema.String}}})
	requireNoError(t, err)
	s.assertErrorContains(checkStart(table, nil, otherURL), "PostgreSQL's limit is 63")
}
