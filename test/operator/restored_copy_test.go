package operator

import (
	"os"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

func TestUnchangedSchemaFileAltersACombinedCopyThatLacksAMigration(t *testing.T) {
	// The other cluster only provides a PostgreSQL server.
	other := startSmallSession(t, 1, true).cluster.Config
	database := other.PostgreSQL.Shards[0]
	database.PasswordFile = other.ResolvePath(database.PasswordFile)
	s := &recoverySession{session: startSmallSession(t, 1, false)}
	s.cluster.Config.CombinedCopies = []config.CombinedCopy{{Name: "bi", Database: database}}
	s.require(s.cluster.Config.Save())
	s.require(s.cluster.Stop(t.Context()))
	s.require(s.cluster.Start(t.Context()))
	s.insertRound("first", 10)
	definition := schema.DefaultDefinition()
	definition.Columns = append(definition.Columns, schema.Column{Name: "priority", Type: schema.Int64, Default: new("3")})
	migration := "migrate " + s.writeSchema(definition)
	s.runCommands("start", "wait --until copied", migration, "wait --until caught-up")

	settings := must(pgx.ParseConfig(database.URL))
	settings.Password = strings.TrimSpace(string(must(os.ReadFile(database.PasswordFile))))
	connection := must(pgx.ConnectConfig(t.Context(), settings))
	defer connection.Close(t.Context())
	var table string
	s.require(connection.QueryRow(t.Context(), "SELECT attrelid::regclass::text FROM pg_attribute WHERE attname = 'priority'").Scan(&table))
	// The table now has the columns of a backup from before the migration.
	must(connection.Exec(t.Context(), "ALTER TABLE "+table+" DROP COLUMN priority"))
	s.runCommands(migration)
	var rowCount int
	s.require(connection.QueryRow(t.Context(), "SELECT count(*) FROM "+table+" WHERE priority = 3").Scan(&rowCount))
	if rowCount != s.rowCount {
		t.Fatalf("%d rows of %s have the default priority, expected %d", rowCount, table, s.rowCount)
	}
}
