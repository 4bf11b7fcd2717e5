package generated

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tablesplit/tablesplit/internal/backend/postgres"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgserver"
	"github.com/tablesplit/tablesplit/internal/cli/localcluster"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
)

const shardCount = 3

var databaseOptions = []form{
	{"C", "LOCALE 'C'"},
	{"ICU", "LOCALE_PROVIDER icu ICU_LOCALE 'en-US'"},
	{"LATIN1", "ENCODING 'LATIN1' LOCALE 'C'"},
	{"WIN1252 with ICU", "ENCODING 'WIN1252' LOCALE_PROVIDER icu ICU_LOCALE 'sv'"},
}

// databaseSettings change how values are printed and parsed, in one of the databases.
var databaseSettings = []string{
	"DateStyle = 'SQL, DMY'", "IntervalStyle = sql_standard", "TimeZone = 'Asia/Kathmandu'", "extra_float_digits = -3",
	"bytea_output = escape", "standard_conforming_strings = off", "array_nulls = off", "xmloption = document",
	"default_transaction_isolation = serializable",
}

// uncomparedSetting matches those of databaseSettings in which a shard may differ from the source at a cutover.
var uncomparedSetting = regexp.MustCompile("^(extra_float_digits|bytea_output|xmloption) ")

// applicationSettings make the test's own sessions independent of databaseSettings.
var applicationSettings = map[string]string{
	"DateStyle": "ISO, MDY", "IntervalStyle": "postgres", "TimeZone": "UTC", "extra_float_digits": "1",
	"bytea_output": "hex", "standard_conforming_strings": "on", "array_nulls": "on", "xmloption": "content",
	"default_transaction_isolation": "read committed", "client_encoding": "UTF8",
}

// tableCopy is the application's connection to one of the split's tables.
type tableCopy struct {
	*pgxpool.Pool
	name string
	config.Database
}

// deployment is the databases and the nodes of one split.
type deployment struct {
	*testing.T
	source, combined *tableCopy
	shards           []*tableCopy
	cluster          *localcluster.Cluster
	// equalUpdates give the shards' databases those settings of the source that a cutover compares.
	// originalUpdates reverse them.
	equalUpdates, originalUpdates []string
}

var databaseCount atomic.Int32

// createDatabases returns a deployment without a table or nodes.
func createDatabases(t *testing.T, c *chooser) *deployment {
	requireServer(t)
	d := &deployment{T: t}
	options := chooseForm(c, "database", databaseOptions...).sql
	role := chooseForm(c, "role", form{"superuser", pgserver.User}, form{"documented grants", "splitter"}).sql
	var sourceSetting string
	create := func(creator string, isShard bool) string {
		name := fmt.Sprint("generated_", databaseCount.Add(1))
		setting := pickElement(c.Rand, databaseSettings)
		sourceSetting = cmp.Or(sourceSetting, setting)
		alter := "ALTER DATABASE " + name
		update := alter + " SET " + setting
		if isShard {
			if !uncomparedSetting.MatchString(setting) {
				d.equalUpdates = append(d.equalUpdates, alter+" RESET ALL")
			}
			if !uncomparedSetting.MatchString(sourceSetting) {
				d.equalUpdates = append(d.equalUpdates, alter+" SET "+sourceSetting)
			}
			d.originalUpdates = append(d.originalUpdates, alter+" RESET ALL", update)
		}
		requireNoError(t, server.Exec(t.Context(), "postgres", "CREATE DATABASE "+name+" TEMPLATE template0 "+options, update))
		t.Cleanup(func() {
			requireNoError(t, retryUntilTimeout(func() error {
				return server.Exec(context.Background(), "postgres", "DROP DATABASE "+name+" (FORCE)")
			}))
		})
		requireNoError(t, server.Exec(t.Context(), name, "GRANT CREATE ON DATABASE "+name+" TO "+creator,
			"GRANT CREATE ON SCHEMA public TO application"))
		return strings.Replace(server.GetURL(name), pgserver.User+":", role+":", 1)
	}
	d.source = d.connect("total", config.Database{URL: create("application", false), Schema: "public"})
	d.combined = d.connect("copy/bi", config.Database{URL: create(role, false), Schema: "public"})
	hasSchemas := c.chooseName("shards", "databases", "schemas") == "schemas"
	database := config.Database{Schema: "public"}
	for shard := range shardCount {
		if shard == 0 || !hasSchemas {
			database.URL = create(role, true)
		}
		if hasSchemas {
			database.Schema = fmt.Sprint("shard_", shard)
		}
		d.shards = append(d.shards, d.connect(fmt.Sprint("shard/", shard), database))
	}
	return d
}

func (d *deployment) connect(name string, database config.Database) *tableCopy {
	settings, err := pgxpool.ParseConfig(database.URL)
	requireNoError(d.T, err)
	settings.MaxConns, settings.ConnConfig.DefaultQueryExecMode = writerCount+2, pgx.QueryExecModeExec
	if name != "copy/bi" { // A combined copy gets no grants.
		settings.ConnConfig.User = "application"
	}
	maps.Copy(settings.ConnConfig.RuntimeParams, applicationSettings)
	settings.ConnConfig.RuntimeParams["search_path"] = database.Schema + ", public"
	pool, err := pgxpool.NewWithConfig(d.Context(), settings)
	requireNoError(d.T, err)
	d.Cleanup(pool.Close)
	return &tableCopy{Pool: pool, name: name, Database: database}
}

func (d *deployment) listCopies() []*tableCopy {
	return append([]*tableCopy{d.source, d.combined}, d.shards...)
}

func (d *deployment) executeSQL(target *tableCopy, statement string) {
	d.Helper()
	if _, err := target.Exec(d.Context(), statement); err != nil {
		d.Fatalf("%s: %v, in: %s", target.name, err, statement)
	}
}

// startNodes starts a cluster for the source's table with the given name, whose shard key is account.
func (d *deployment) startNodes(tableName string) {
	definition, err := postgres.DeriveDefinition(d.Context(), d.source.URL, "", tableName, "account")
	requireNoError(d.T, err)
	databases := &config.PostgreSQL{Source: d.source.Database}
	for _, shard := range d.shards {
		databases.Shards = append(databases.Shards, shard.Database)
	}
	d.cluster, err = localcluster.Prepare(localcluster.Options{
		GenerateOptions: config.GenerateOptions{
			Directory: d.TempDir(), Shards: shardCount, SearchPartitions: 1, Schema: definition, PostgreSQL: databases,
		},
		NodeCounts: map[config.Role]int{config.RoleSplitter: 2},
		Executable: *executable, IsTemporary: true,
	})
	requireNoError(d.T, err)
	text, err := os.ReadFile(d.cluster.Config.Path)
	requireNoError(d.T, err)
	text = fmt.Appendf(text, "combined_copies:\n  - {name: bi, url: %q, password_file: %q}\n",
		strings.Replace(d.combined.URL, ":"+server.Password, "", 1), d.cluster.Config.PostgreSQL.Source.PasswordFile)
	requireNoError(d.T, os.WriteFile(d.cluster.Config.Path, text, 0o600))
	d.Cleanup(func() {
		if d.Failed() {
			output, _ := d.tryCommand("status")
			d.Log(output)
		}
		var names []string
		for _, node := range d.cluster.ListNodes() {
			names = append(names, node.Name)
		}
		_ = d.cluster.KillNodes(names...)
		_ = d.cluster.Stop(context.Background())
	})
	requireNoError(d.T, d.cluster.Start(d.Context()))
}

// tryCommand returns a command's output, which its error includes too.
func (d *deployment) tryCommand(commandLine string) (string, error) {
	// A cutover needs some equal settings on the source and the shards. The sessions that are open keep theirs.
	if commandLine == "check" || strings.HasPrefix(commandLine, "cutover") {
		replaceSettings := func(updates []string) {
			requireNoError(d.T, server.Exec(d.Context(), "postgres", strings.Join(updates, ";")))
		}
		replaceSettings(d.equalUpdates)
		defer replaceSettings(d.originalUpdates)
	}
	ctx, cancel := context.WithTimeout(context.Background(), *stepTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, *executable, strings.Fields(commandLine)...)
	command.Env = append(os.Environ(), "TABLESPLIT_CONFIG="+d.cluster.Config.Path)
	output, err := command.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("`%s`: %w\n%s", commandLine, err, output)
	}
	return string(output), err
}

func (d *deployment) runCommand(commandLine string) string {
	d.Helper()
	output, err := d.tryCommand(commandLine)
	requireNoError(d.T, err)
	return output
}

// slowHandoffError matches the refusals that depend on the machine's speed, of which this test asserts nothing.
var slowHandoffError = regexp.MustCompile(
	`is more than \S+ behind|the reverse stream from \S+ to \S+ (has not started|is not running)|` +
		`did not apply the fence within|aborted the fence|stayed open for over|is held back until`)

// runHandoff runs a cutover or a rollback, and repeats it after a slowHandoffError.
func (d *deployment) runHandoff(commandLine string) {
	d.Helper()
	requireNoError(d.T, retryUntilTimeout(func() error {
		output, err := d.tryCommand(commandLine)
		if err != nil && !slowHandoffError.MatchString(output) {
			d.Fatal(err)
		} else if err != nil {
			d.Log("repeating", err)
		}
		return err
	}))
}
