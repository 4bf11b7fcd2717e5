package pgroute_test

import (
	"strconv"
	"testing"

	"github.com/tablesplit/tablesplit/internal/table/schema"
	"github.com/tablesplit/tablesplit/pgroute"
)

// The router is tested against real servers in internal/backend/postgres.
func TestComputeShardAgreesWithTheStores(t *testing.T) {
	table := schema.Default()
	for account := int64(-100); account < 100; account++ {
		expected := table.ComputeShardOfCell(schema.AppendInt64(nil, account), 64)
		if actual := pgroute.ComputeShard(strconv.FormatInt(account, 10), 64); actual != expected {
			t.Fatalf("account %d is in shard %d, expected %d", account, actual, expected)
		}
	}
}
