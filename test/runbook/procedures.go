//go:build linux

package main

import (
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

// overflowWriteCount writes exceed the log and the spool together.
const overflowWriteCount = 3000

func (o *operator) listProcedures() map[string]func() {
	return map[string]func(){
		"rolling-restart":    o.restartEachNode,
		"majority-down":      o.restartMajority,
		"long-absence":       func() { o.returnOutdatedNodes(false) },
		"old-disks":          func() { o.returnOutdatedNodes(true) },
		"damaged-file":       o.damageFile,
		"drain":              o.drainDeadNode,
		"recover-source":     func() { o.recoverGroups("source", "total") },
		"recover-controller": func() { o.recoverGroups("controller", "controller") },
		"recover-search":     func() { o.recoverGroups("search", "search/0", "search/1", "search/2", "search/3") },
		"recover-shards":     o.recoverShards,
		"paused-sink":        o.overflowPausedSink,
		"splitters-down":     o.stopSplitters,
		"controller-down":    o.rollBackWithoutController,
		"rebuild":            o.rebuildSinks,
		"abort":              o.abortAndStart,
		"migrate":            func() { o.migrateColumns("extra", false) },
		"migrate-index":      func() { o.migrateColumns("indexed", true) },
	}
}

// restartEachNode is also the upgrade.
func (o *operator) restartEachNode() {
	for _, index := range o.random.Perm(len(o.nodes)) {
		n := o.nodes[index]
		stopNodes(syscall.SIGTERM, n)
		n.executable = *executable
		startNodes(n)
		o.waitForNodes(n)
	}
}

func (o *operator) restartMajority() {
	nodes := o.listNodes(chooseOne(o.random, "", "source", "shard", "search"))[o.random.IntN(2):]
	killNodes(nodes...)
	o.faultCount++
	startNodes(nodes...)
}

// returnOutdatedNodes restarts one node of each role with a state from before several commands. With isRunning, the
// nodes take part in those commands, and are then restored from backups.
func (o *operator) returnOutdatedNodes(isRunning bool) {
	var nodes []*node
	for _, role := range []string{"source", "shard", "search", "controller", "splitter"} {
		nodes = append(nodes, chooseOne(o.random, o.listNodes(role)...))
	}
	killNodes(nodes...)
	o.faultCount++
	if isRunning {
		for _, n := range nodes {
			requireNoError(os.CopyFS(n.dataDirectory+".backup", os.DirFS(n.dataDirectory)))
		}
		startNodes(nodes...)
		o.waitForNodes(nodes...)
	}
	added := &column{name: fmt.Sprint("missed_", isRunning), isIndexed: o.random.IntN(2) == 0, isMigrating: true}
	o.table.runExclusively(func() { o.table.columns = append(o.table.columns, added) })
	for _, command := range slices.Concat(
		[]string{"cutover", "migrate " + o.writeSchema(o.table.formatSchema()), "rollback"},
		chooseOne(o.random, nil, []string{"abort", "start"}, []string{"rebuild shard/1", "rebuild search"}),
	) {
		o.repeatCommand(command)
		o.waitForWrites(1500)
	}
	o.table.runExclusively(func() { added.isMigrating = false })
	o.waitForWrites(1500)
	if isRunning {
		wipeNodes(nodes...)
		for _, n := range nodes {
			requireNoError(os.Rename(n.dataDirectory+".backup", n.dataDirectory))
		}
	}
	// The first attempt to catch up is interrupted.
	startNodes(nodes...)
	time.Sleep(time.Duration(300+o.random.IntN(1500)) * time.Millisecond)
	killNodes(nodes...)
	startNodes(nodes...)
}

func (o *operator) damageFile() {
	role := chooseOne(o.random, "source", "shard", "search")
	n, pattern := chooseOne(o.random, o.listNodes(role)[:3]...), "rows/live/MANIFEST-*"
	if role == "search" {
		pattern = "index/*/*.segment"
	}
	killNodes(n)
	o.faultCount++
	for _, path := range must(filepath.Glob(filepath.Join(n.dataDirectory, pattern))) {
		requireNoError(os.Truncate(path, must(os.Stat(path)).Size()/2))
	}
	startNodes(n)
}

func (o *operator) drainDeadNode() {
	n := chooseOne(o.random, o.listNodes("shard")...)
	wipeNodes(n)
	o.faultCount++
	o.repeatCommand("cluster drain " + n.name)
	o.repeatCommand("cluster remove " + n.name)
	o.verifyCopies()
	o.repeatCommand("cluster drain --cancel " + n.name)
	startNodes(n)
}

// recoverGroups destroys two replicas. The third has every acknowledged write, so none may be lost.
func (o *operator) recoverGroups(role string, groups ...string) {
	survivorIndex := o.random.IntN(3)
	lost := slices.Delete(o.listNodes(role)[:3], survivorIndex, survivorIndex+1)
	if role == "search" || role == "controller" {
		wipeNodes(lost...)
	} else {
		o.table.runExclusively(func() {
			o.repeatCommand("verify --json")
			wipeNodes(lost...)
		})
	}
	o.faultCount++
	for _, group := range groups {
		if _, err := o.runCommand("cluster recover " + group); err == nil {
			log.Fatalf("FAIL: cluster recover %s succeeded without --accept-data-loss", group)
		}
		o.repeatCommand("cluster recover --accept-data-loss " + group)
	}
	startNodes(lost...)
}

// recoverShards first drains the fourth node, so that the other three have every shard.
func (o *operator) recoverShards() {
	o.repeatCommand("cluster drain shard-3")
	o.recoverGroups("shard", "shard/0", "shard/1", "shard/2", "shard/3")
	o.repeatCommand("cluster drain --cancel shard-3")
}

func (o *operator) overflowPausedSink() {
	sinks := []string{"search", "total", fmt.Sprint("shard/", o.random.IntN(shardCount))}
	for _, sink := range sinks {
		o.repeatCommand("pause " + sink)
	}
	o.waitForWrites(overflowWriteCount)
	o.runWithFault(func() {
		for _, sink := range sinks {
			o.repeatCommand("resume " + sink)
		}
	})
}

func (o *operator) stopSplitters() {
	killNodes(o.listNodes("splitter")...)
	o.faultCount++
	o.waitForWrites(overflowWriteCount)
	startNodes(o.listNodes("splitter")...)
}

func (o *operator) rollBackWithoutController() {
	o.repeatCommand("cutover")
	killNodes(o.listNodes("controller")...)
	o.faultCount++
	o.waitForWrites(1000)
	o.repeatCommand("rollback")
	o.waitForWrites(300)
	startNodes(o.listNodes("controller")...)
}

func (o *operator) rebuildSinks() {
	o.repeatCommand("cutover")
	for _, command := range []string{
		"rebuild total", "rollback", "rebuild search", "rebuild shard/2", "verify --repair --json",
	} {
		o.runWithFault(func() { o.repeatCommand(command) })
	}
}

func (o *operator) abortAndStart() {
	for _, command := range []string{"rollback", "abort", "throttle --rows-per-second 1000", "start", "pause copy"} {
		o.runWithFault(func() { o.repeatCommand(command) })
	}
	o.addColumn(&column{name: "added_in_copy", defaultValue: "copy"})
	o.repeatCommand("resume copy")
	o.runWithFault(func() { time.Sleep(time.Second) })
	o.repeatCommand("throttle --rows-per-second 0")
}

// migrateColumns adds a column, drops it and adds another, which must not have the first one's values.
func (o *operator) migrateColumns(name string, isIndexed bool) {
	first := &column{name: name, defaultValue: "first", isIndexed: isIndexed}
	o.addColumn(first)
	o.table.runExclusively(func() { first.isMigrating = true })
	o.runWithFault(func() { o.repeatCommand("migrate " + o.writeSchema(o.table.formatSchema(first))) })
	o.table.runExclusively(func() { o.table.columns = o.table.columns[:len(o.table.columns)-1] })
	o.waitForWrites(300)
	defaultValue := chooseOne[any](o.random, nil, "second")
	o.addColumn(&column{name: name + "_2", defaultValue: defaultValue, isIndexed: isIndexed})
}

func (o *operator) addColumn(added *column) {
	added.isMigrating = true
	o.table.runExclusively(func() { o.table.columns = append(o.table.columns, added) })
	o.runWithFault(func() { o.repeatCommand("migrate " + o.writeSchema(o.table.formatSchema())) })
	o.table.runExclusively(func() { added.isMigrating = false })
	o.waitForWrites(1000)
}
