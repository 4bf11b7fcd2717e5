package generated

import (
	"fmt"
	"math/rand/v2"

	"github.com/jackc/pgx/v5"
)

// periodColumn is the partition key. The writers' rows have the periods 0 to 3, and the archives' rows 10 and above.
var periodColumn = keyColumn{"period", keyType{"integer", "CASE WHEN # < 1000 THEN # % 4 ELSE # / 100 END"}}

var partitionings = []form{
	{"none", ""}, {"none", ""}, {"none", ""}, {"none", ""},
	{"range", `PARTITION BY RANGE (period);
		CREATE TABLE first_partition PARTITION OF @ FOR VALUES FROM (MINVALUE) TO (3);
		CREATE TABLE "Second partition" PARTITION OF @ FOR VALUES FROM (3) TO (4)`},
	{"list with default", `PARTITION BY LIST (period);
		CREATE TABLE first_partition PARTITION OF @ FOR VALUES IN (0, 1);
		CREATE TABLE other_periods PARTITION OF @ DEFAULT`},
	{"hash", `PARTITION BY HASH (period);
		CREATE TABLE first_partition PARTITION OF @ FOR VALUES WITH (MODULUS 2, REMAINDER 0);
		CREATE TABLE second_partition PARTITION OF @ FOR VALUES WITH (MODULUS 2, REMAINDER 1)`},
	{"range with two levels", `PARTITION BY RANGE (period); CREATE SCHEMA recent;
		CREATE TABLE recent.periods PARTITION OF @ FOR VALUES FROM (0) TO (4) PARTITION BY LIST (period);
		CREATE TABLE first_partition PARTITION OF recent.periods FOR VALUES IN (0, 2);
		CREATE TABLE recent.odd_periods PARTITION OF recent.periods DEFAULT`},
}

// buildBound returns the bound of a partition for one period, or nothing if the table cannot get such a partition.
func (t *table) buildBound(period int) string {
	switch t.partitioning {
	case "none", "hash":
		return ""
	case "list with default":
		return fmt.Sprintf("FOR VALUES IN (%d)", period)
	default:
		return fmt.Sprintf("FOR VALUES FROM (%d) TO (%d)", period, period+1)
	}
}

// addPartition creates a partition on the source, and gives each archive a row in it on its write side.
func addPartition(a *application, random *rand.Rand, period int, isCutOver bool) {
	name := fmt.Sprint("period_", period)
	creation := "CREATE TABLE " + name + " PARTITION OF @ " + a.table.buildBound(period)
	a.executeSQL(a.source, a.table.expandName(creation))
	for _, shard := range a.shards {
		if isCutOver {
			requireNoError(a.T, retryUntilTimeout(func() error {
				_, err := shard.Exec(a.Context(), "TABLE "+name)
				return err
			}))
		}
	}
	for i, archive := range a.archives {
		insert := a.table.expandName(a.table.buildInsert(random, quoteLiteral(archive.key), 100*period+i, "NULL"))
		requireNoError(a.T, a.writers[0].router.RunTransaction(a.Context(), archive.key, func(tx pgx.Tx) (err error) {
			if _, err = tx.Exec(a.Context(), insert); err == nil {
				archive.rows, err = archive.readRows(a.Context(), tx, a.table)
			}
			return err
		}))
	}
}

func forgetPeriod(a *application, period int) {
	for i, archive := range a.archives {
		delete(archive.rows, 100*period+i)
	}
}

func changePartitionsBeforeCutover(a *application, random *rand.Rand) {
	if a.table.buildBound(0) == "" {
		return
	}
	a.runUnderLoad(loadOptions{movesRows: true}, func(waitForCommits func()) {
		// A change may or may not be noticed before the next one.
		for _, step := range []func(){
			func() { addPartition(a, random, 10, false) },
			func() { addPartition(a, random, 11, false) },
			func() { a.executeSQL(a.source, a.table.expandName("ALTER TABLE @ DETACH PARTITION period_11")) },
			func() {
				// ATTACH locks a default partition before its parent, and so could deadlock with the writers.
				a.executeSQL(a.source, a.table.expandName("DELETE FROM period_11 WHERE number = 1100; "+
					"LOCK @; ALTER TABLE @ ATTACH PARTITION period_11 "+a.table.buildBound(11)))
				delete(a.archives[0].rows, 1100)
			},
			func() {
				a.executeSQL(a.source, "DROP TABLE period_10")
				forgetPeriod(a, 10)
			},
		} {
			if step(); random.IntN(2) == 0 {
				waitForCommits()
			}
		}
	})
}

func changePartitionsAfterCutover(a *application, random *rand.Rand) {
	if a.table.buildBound(0) == "" {
		return
	}
	a.runUnderLoad(loadOptions{}, func(func()) {
		addPartition(a, random, 12, true)
		for _, shard := range a.shards {
			a.executeSQL(shard, "DROP TABLE period_11")
		}
		a.executeSQL(a.source, "DROP TABLE period_11")
		forgetPeriod(a, 11)
	})
}
