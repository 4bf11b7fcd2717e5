package cli

import (
	"fmt"
	"testing"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
)

func TestGroupFlagsNameTablesAndShardKeys(t *testing.T) {
	flags := postgreSQLFlags{colocatedTables: []string{"items", "accounts:id"}, referenceTables: []string{"carriers"}}
	var options config.GenerateOptions
	if err := flags.apply(t.Context(), &options); err == nil {
		t.Fatal("a group without --postgresql-source was accepted")
	}
	flags.source.URL, flags.shardURLs = "postgresql://source/freight", []string{"postgresql://shards/freight"}
	err := flags.apply(t.Context(), &options)
	const expected = "[{items } {accounts id}] [carriers]"
	if actual := fmt.Sprint(options.PostgreSQL.ColocatedTables, options.PostgreSQL.ReferenceTables); err != nil || actual != expected {
		t.Fatalf("the group is %s with error %v, expected %s", actual, err, expected)
	}
	for _, value := range []string{"", ":id", "accounts:"} {
		if flags.colocatedTables = []string{value}; flags.apply(t.Context(), &options) == nil {
			t.Errorf("--colocate %q was accepted", value)
		}
	}
}
