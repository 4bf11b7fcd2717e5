package cli

import (
	"github.com/spf13/cobra"

	"github.com/tablesplit/tablesplit/internal/harness/bench"
	"github.com/tablesplit/tablesplit/internal/harness/workload"
)

// demoWorkload is the main job at a size that two cores finish in about a minute.
const demoWorkload = `
rows: 100000
clients: 10
writes_per_second: 1000
reads_per_second: 100
searches_per_second: 10
baseline: 2s
steps: [copy, verify, cutover, {wait: 3s}, rollback, verify, cutover]
`

// postgreSQLDemoShardCount replaces the default of 64, whose streams alone saturate two cores on PostgreSQL.
const postgreSQLDemoShardCount = 8

func (a *application) newDemoCommand() *cobra.Command {
	var backends backendFlags
	command := &cobra.Command{
		Use: "demo", Short: "Split a table under load on a temporary local cluster, and check the result", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			spec, err := workload.Parse([]byte(demoWorkload))
			if err != nil {
				return err
			}
			if backends.store.isExternal {
				spec.Shards = postgreSQLDemoShardCount
			}
			a.logf("%s", sprintf("Splitting %d rows into %d shards and a search index, under %.0f writes/s.", spec.Rows, spec.Shards, spec.WritesPerSecond))
			options := bench.Options{Spec: spec, IgnoresTimeBounds: true}
			stop, err := backends.start(command.Context(), &options.Local)
			if err != nil {
				return err
			}
			defer stop()
			report, err := a.runBench(command.Context(), options)
			if err != nil {
				return err
			}
			return a.printReport(report)
		},
	}
	backends.register(command)
	return command
}
