package httpcheck

import (
	"flag"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

const (
	workerCount = 48
	// keyCount rows of 4 KB exceed the row cache of a node with 128 MiB.
	keyCount = 20_000
)

var (
	executable = flag.String("executable", "", "the tablesplit binary, which is otherwise built")
	seed       = flag.Uint64("seed", 1, "the seed of the requests and the faults")
	store      = flag.String("store", "builtin", "the row store: builtin or postgresql")
	hasFaults  = flag.Bool("faults", true, "inject faults; without them the 2 s and 5 s bounds are judged")
)

func TestSplitOverHTTP(t *testing.T) {
	binary := *executable
	if binary == "" {
		binary = filepath.Join(t.TempDir(), "tablesplit")
		if output, err := exec.Command("go", "build", "-o", binary, "../../cmd/tablesplit").CombinedOutput(); err != nil {
			t.Fatalf("go build: %v\n%s", err, output)
		}
	}
	c := startCluster(t, binary, *store)
	client := &apiClient{
		t: t, token: strings.TrimSpace(c.readFile("admin.token")), origin: time.Now(),
		http: &http.Client{Timeout: 15 * time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: workerCount}},
	}
	for _, n := range c.listNodes() {
		if slices.Contains(n.Roles, "gateway") {
			client.gatewayURLs = append(client.gatewayURLs, n.HTTPURL)
		}
	}
	records, faultCount := recordSplit(c, client)
	c.runUntilSuccess("wait --until caught-up")

	operationsByKey := map[int][]*operation{}
	operations := slices.Concat(records...)
	for _, o := range operations {
		operationsByKey[o.key] = append(operationsByKey[o.key], o)
	}
	var savedCount int
	var maxWriteTime, maxLag time.Duration
	var readers sync.WaitGroup
	slots := make(chan struct{}, workerCount)
	for key, operations := range operationsByKey {
		history, err := checkKey(operations)
		if err != nil {
			t.Errorf("key %d: %v", key, err)
			continue
		}
		savedCount += len(history.states) - 1
		for _, o := range operations {
			if o.method != http.MethodGet {
				maxWriteTime = max(maxWriteTime, o.end-o.start)
			} else if o.copyName != "" {
				maxLag = max(maxLag, history.measureLag(o))
			}
		}
		slots <- struct{}{}
		readers.Go(func() {
			checkFinalState(client, key, history)
			<-slots
		})
	}
	readers.Wait()
	t.Logf("%d faults, %d operations, %d saved writes, longest write %s, largest lag %s", faultCount, len(operations), savedCount, maxWriteTime, maxLag)
	if savedCount == 0 || *hasFaults && faultCount == 0 {
		t.Error("the run checked no saved write or had no fault")
	}
	if !*hasFaults && (maxWriteTime > 2*time.Second || maxLag > 5*time.Second) {
		t.Error("the longest write exceeds 2s, or the largest lag 5s")
	}
}

// recordSplit runs the split under load and faults, and returns each worker's record.
func recordSplit(c *cluster, client *apiClient) (records [][]*operation, faultCount int) {
	stop := make(chan struct{})
	var running sync.WaitGroup
	defer running.Wait()
	defer close(stop)
	records = make([][]*operation, workerCount)
	for worker := range records {
		running.Go(func() {
			records[worker] = client.runWorker(worker, rand.New(rand.NewPCG(*seed, uint64(worker))), keyCount, stop)
		})
	}
	time.Sleep(10 * time.Second)
	if *hasFaults {
		running.Go(func() { faultCount = c.injectFaults(rand.New(rand.NewPCG(*seed, workerCount)), stop) })
	}
	for _, command := range []string{
		"start", "wait --until copied", "verify", "cutover --shards 0,2", "cutover", "rollback --shards 1-2", "cutover",
		"rebuild total", "rebuild search", "verify", "rollback", "rebuild shard/1", "verify", "cutover", "rollback", "cutover",
	} {
		c.runUntilSuccess(command)
		time.Sleep(2 * time.Second)
	}
	return records, faultCount
}

// checkFinalState checks that every copy has the key's last state.
func checkFinalState(client *apiClient, key int, history keyHistory) {
	last := len(history.states) - 1
	for _, copyName := range copyNames {
		if read := (&operation{method: http.MethodGet, key: key, copyName: copyName}); !client.send(read) || history.findState(read, last) != last {
			client.t.Errorf("the final read %+v differs from state %+v", *read, history.states[last])
		}
	}
}
