//go:build linux

// Command runbook performs the procedures of docs/runbook.md in a seeded order on a local cluster, beside faults and
// HTTP clients that check every response. It imports no package of the product.
//
//	go run ./test/runbook -executable bin/tablesplit -seed 7 [-old-executable FILE]
package main

import (
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"sync"
	"time"
)

const (
	shardCount  = 4
	clientCount = 16
	// stepTimeout is below the 5 minutes for which an idempotency key holds.
	stepTimeout = 2 * time.Minute
)

var (
	executable    = flag.String("executable", "bin/tablesplit", "the tablesplit binary")
	oldExecutable = flag.String("old-executable", "", "the previous release, which begins the split")
	seed          = flag.Uint64("seed", 1, "the seed of the requests, procedures and faults")
	duration      = flag.Duration("duration", time.Hour, "the time after which the remaining procedures are omitted")
	selection     = flag.String("run", "", "a regular expression for the names of the procedures to perform")
)

// A failure exits at once: the kernel then kills the nodes, and their directory stays.
func main() {
	flag.Parse()
	log.SetFlags(log.Lmicroseconds)
	table := newTable()
	nodes := startCluster(table.formatSchema())
	api := newAPI(nodes.listNodes("gateway")[0].url, nodes.token)
	stop := make(chan struct{})
	var running sync.WaitGroup
	clients := make([]*client, clientCount)
	for tenant := range clients {
		clients[tenant] = newClient(api, table, tenant)
		running.Go(clients[tenant].insertRows)
	}
	running.Wait()
	for _, c := range clients {
		running.Go(func() { c.sendRequests(stop) })
	}
	o := &operator{cluster: nodes, table: table, api: api, random: rand.New(rand.NewPCG(*seed, clientCount))}
	o.runSplit()
	close(stop)
	running.Wait()
	nodes.repeatCommand("wait --until caught-up")
	for _, copyName := range copyNames {
		checkExport(nodes.repeatCommand("export --from "+copyName), copyName, clients)
	}
	killNodes(nodes.nodes...)
	requireNoError(os.RemoveAll(nodes.directory))
	fmt.Printf("valid: %d procedures, %d faults, %d checked responses, %d saved writes\n",
		o.procedureCount, o.faultCount, api.responseCount.Load(), api.savedCount.Load())
}

func requireNoError(err error) {
	if err != nil {
		log.Fatal("FAIL: ", err)
	}
}

func must[T any](value T, err error) T {
	requireNoError(err)
	return value
}

// waitUntil repeats attempt until it succeeds, for up to stepTimeout.
func waitUntil(attempt func() error) {
	deadline := time.Now().Add(stepTimeout)
	for err := attempt(); err != nil; err = attempt() {
		if time.Now().After(deadline) {
			log.Fatalf("FAIL: timeout after %s: %v", stepTimeout, err)
		}
		time.Sleep(200 * time.Millisecond)
	}
}

func chooseOne[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }
