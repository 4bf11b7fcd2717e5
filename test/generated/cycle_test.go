package generated

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

func TestGeneratedTablesPassTheCycle(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			runCycle(t, seed)
		})
	}
}

func runCycle(t *testing.T, seed uint64) {
	c := &chooser{Rand: rand.New(rand.NewPCG(seed, 0))}
	d := createDatabases(t, c)
	generated, alterations := generateTable(c)
	t.Cleanup(func() {
		t.Log("forms:", strings.Join(c.names, "; "))
		if t.Failed() {
			t.Log(generated.expandName(strings.Join(append(generated.statements, alterations...), ";\n")))
		}
	})
	for _, statement := range generated.statements {
		d.executeSQL(d.source, generated.expandName(statement))
	}
	a := newApplication(d, generated, seed)
	for _, statement := range alterations {
		d.executeSQL(d.source, generated.expandName(statement))
	}
	a.readInitialRows()
	d.startNodes(generated.name)

	const cutover = "cutover --relax-constraints"
	a.runUnderLoad(loadOptions{movesRows: true, isFilling: true}, func(func()) {
		d.runCommand("check")
		d.runCommand("start")
		d.runCommand("wait --until copied")
	})
	migratesEarly := c.chooseName("migration phase", "before cutover", "after cutover") == "before cutover"
	if migratesEarly {
		migrateTable(a, c)
	}
	changePartitionsBeforeCutover(a, c.Rand)
	runDisturbance(a, c, fmt.Sprint("shard/", c.IntN(shardCount)), true)
	a.runUnderLoad(loadOptions{}, func(waitForCommits func()) {
		d.runCommand("verify")
		d.runHandoff(fmt.Sprint(cutover, " --shards ", c.IntN(shardCount)))
		waitForCommits()
		d.runHandoff(cutover)
	})
	if !migratesEarly {
		migrateTable(a, c)
	}
	changePartitionsAfterCutover(a, c.Rand)
	runDisturbance(a, c, "total", false)
	a.runUnderLoad(loadOptions{}, func(waitForCommits func()) {
		d.runCommand("verify")
		d.runHandoff(fmt.Sprint("rollback --shards ", c.IntN(shardCount)))
		waitForCommits()
		d.runHandoff("rollback")
	})
	a.runUnderLoad(loadOptions{}, func(func()) {
		d.runCommand("verify")
		d.runHandoff(cutover)
	})
}

// runDisturbance makes sink catch up with coalesced batches, with another reader, or from chunks.
func runDisturbance(a *application, c *chooser, sink string, movesRows bool) {
	kind := c.chooseName("disturbance", "pause", "kill", "rebuild")
	a.runUnderLoad(loadOptions{movesRows: movesRows, isFilling: kind == "rebuild"}, func(waitForCommits func()) {
		switch kind {
		case "pause":
			a.runCommand("pause " + sink)
			waitForCommits()
			a.runCommand("resume " + sink)
		case "kill":
			name := fmt.Sprint("splitter-", c.IntN(2))
			requireNoError(a.T, a.cluster.KillNodes(name))
			waitForCommits()
			requireNoError(a.T, a.cluster.Start(a.Context()))
		case "rebuild":
			a.runCommand("rebuild " + sink)
			a.runCommand("wait --until copied")
		}
	})
}
