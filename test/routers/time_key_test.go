package routers

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

func TestRoutersFindTheShardOfATimeAsTheDriverSendsIt(t *testing.T) {
	cluster, executable := startClusterWithOptions(t, config.GenerateOptions{Shards: 4, Schema: schema.Definition{
		Table: "days", PrimaryKey: []string{"day"}, ShardKey: "day",
		Columns: []schema.Column{{Name: "day", Type: schema.Date}, {Name: "total", Type: schema.Int64}},
	}})
	for _, commandLine := range []string{"start", "wait --until ready", "cutover"} {
		arguments := append(strings.Fields(commandLine), "--config", cluster.Config.Path)
		if output, err := exec.CommandContext(t.Context(), executable, arguments...).CombinedOutput(); err != nil {
			t.Fatalf("`%s` returned %v\n%s", commandLine, err, output)
		}
	}
	var urls []string
	for _, shard := range cluster.Config.PostgreSQL.Shards {
		urls = append(urls, must(cluster.Config.ResolveURL(shard)))
	}
	for interpreter, program := range map[string]string{"/usr/bin/python3": "testdata/time_key.py", "node": "testdata/time_key.mjs"} {
		command := exec.CommandContext(t.Context(), interpreter, append([]string{program}, urls...)...)
		command.Env = append(os.Environ(), "PGTZ=UTC", "TZ=Asia/Kolkata")
		if output, err := command.CombinedOutput(); err != nil {
			t.Errorf("%s returned %v\n%s", program, err, output)
		}
	}
}
