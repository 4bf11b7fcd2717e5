//go:build linux

package main

import (
	"errors"
	"log"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// operator takes a split from its start to its finish.
type operator struct {
	*cluster
	table                      *table
	api                        *api
	random                     *rand.Rand
	procedureCount, faultCount int
}

func (o *operator) runSplit() {
	o.repeatCommand("start")
	o.repeatCommand("wait --until copied")
	o.verifyCopies()
	if *oldExecutable != "" {
		o.repeatCommand("cutover --shards 1-2")
		o.restartEachNode()
		o.executable = *executable
	}
	procedures := o.listProcedures()
	names := slices.Sorted(maps.Keys(procedures))
	deadline := time.Now().Add(*duration)
	for _, index := range o.random.Perm(len(names)) {
		if time.Now().After(deadline) || !must(regexp.MatchString(*selection, names[index])) {
			continue
		}
		o.repeatCommand(chooseOne(o.random, "cutover", "rollback", "cutover --shards 0,3", "rollback --shards 1,3"))
		o.runProcedure(names[index], procedures[names[index]])
	}
	o.runProcedure("finish", o.finishSplit)

	procedures["migrate"] = func() { o.migrateColumns("finished", true) }
	namesWithoutHandoff := []string{
		"recover-source", "recover-shards", "recover-search", "recover-controller",
		"migrate", "paused-sink", "splitters-down", "majority-down",
	}
	for _, index := range o.random.Perm(len(namesWithoutHandoff))[:4] {
		o.runProcedure(namesWithoutHandoff[index], procedures[namesWithoutHandoff[index]])
	}
}

func (o *operator) runProcedure(name string, procedure func()) {
	log.Print("procedure ", name)
	procedure()
	o.procedureCount++
	o.waitForNodes(o.nodes...)
	o.waitForWrites(300)
	o.verifyCopies()
}

// verifyCopies checks the result of the verification behind the copy, and then that of a new one.
func (o *operator) verifyCopies() {
	if o.executable == *executable {
		waitUntil(func() error {
			_, err := o.runCommand("wait --until ready")
			o.repeatCommand("status --json")
			return err
		})
	}
	o.repeatCommand("verify --json")
}

func (o *operator) waitForWrites(writeCount int64) {
	expectedCount := o.api.savedCount.Load() + writeCount
	waitUntil(func() error {
		if o.api.savedCount.Load() < expectedCount {
			return errors.New("too few writes are saved")
		}
		return nil
	})
}

// runWithFault calls action while one node is killed, wiped, paused or has a full disk.
func (o *operator) runWithFault(action func()) {
	target, kind := chooseOne(o.random, o.nodes...), chooseOne(o.random, "kill", "wipe", "pause", "full-disk")
	delay := time.Duration(o.random.IntN(400)) * time.Millisecond
	length := time.Duration(200+o.random.IntN(2500)) * time.Millisecond
	o.faultCount++
	var fault sync.WaitGroup
	fault.Go(func() {
		time.Sleep(delay)
		log.Printf("fault %s on %s for %s", kind, target.name, length)
		endFault := injectFault(kind, target)
		time.Sleep(length)
		endFault()
	})
	action()
	fault.Wait()
	o.waitForNodes(o.nodes...)
}

func injectFault(kind string, target *node) (endFault func()) {
	switch kind {
	case "pause":
		requireNoError(target.process.Signal(syscall.SIGSTOP))
		return func() { requireNoError(target.process.Signal(syscall.SIGCONT)) }
	case "full-disk":
		limitFileSize := func(size uint64) {
			limit := unix.Rlimit{Cur: size, Max: unix.RLIM_INFINITY}
			requireNoError(unix.Prlimit(target.process.Pid, unix.RLIMIT_FSIZE, &limit, nil))
		}
		limitFileSize(0)
		return func() { limitFileSize(unix.RLIM_INFINITY) }
	case "wipe":
		wipeNodes(target)
	default:
		killNodes(target)
	}
	return func() { startNodes(target) }
}

// finishSplit checks that restarted shards then serve without the source, the splitters and the controller.
func (o *operator) finishSplit() {
	o.repeatCommand("cutover")
	o.runWithFault(func() { o.repeatCommand("finish --yes") })
	if _, err := o.runCommand("rollback"); err == nil {
		log.Fatal("FAIL: rollback succeeded after finish")
	}
	others := slices.Concat(o.listNodes("source"), o.listNodes("splitter"), o.listNodes("controller"))
	killNodes(slices.Concat(others, o.listNodes("shard"))...)
	o.faultCount++
	startNodes(o.listNodes("shard")...)
	o.waitForWrites(1000)
	startNodes(others...)
}
