package search

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/table/query"
)

var searchRate = flag.Float64("searches", 200, "searches per second on all 8 partitions in BenchmarkDashboard")

// drawDashboardQuery returns one of the forms of the reference workload. scope is empty or a filter on the account.
func drawDashboardQuery(b *testing.B, random *rand.Rand, scope string) *query.Query {
	form := [][2]string{
		{`"created_at":{"gte":"2000-01-01T00:00:00Z"}`, "-updated_at"},
		{fmt.Sprintf(`"status":["status%d","status%d"]`, random.IntN(8), random.IntN(8)), "-created_at"},
		{fmt.Sprintf(`"carrier":"carrier%d","weight_grams":{"gte":%d}`, random.IntN(8), random.IntN(5e5)), "-weight_grams"},
		{fmt.Sprintf(`"tracking_number":{"prefix":"RV%d"}`, 10_000+random.IntN(90_000)), "-created_at"},
		{fmt.Sprintf(`"description":{"match":"word%d"}`, random.IntN(32)), "-created_at"},
	}[random.IntN(5)]
	body := fmt.Appendf(nil, `{"filter":{%s%s},"sort":%q,"facets":["status"]}`, scope, form[0], form[1])
	q, err := query.Parse(shipments, body)
	requireNoError(b, err)
	return q
}

// BenchmarkDashboard offers one replica the searches that each of 8 partitions gets in the reference workload,
// in an open loop. Run it with -benchtime 1000x.
func BenchmarkDashboard(b *testing.B) { runDashboard(b, newFilledReplica(b)) }

func runDashboard(b *testing.B, r *testReplica) {
	accountsPerSecond, allPerSecond := *searchRate*0.9/8, *searchRate*0.1
	random, due := rand.New(rand.NewPCG(1, 1)), time.Now()
	var searches sync.WaitGroup
	var mutex sync.Mutex
	var startCPU time.Duration
	latencies := map[string][]time.Duration{}
	// The first third fills the cache.
	for i := -b.N / 2; i < b.N; i++ {
		if i == 0 {
			startCPU = getProcessCPU()
		}
		name, scope := "all", ""
		if random.Float64()*(accountsPerSecond+allPerSecond) < accountsPerSecond {
			name, scope = "account", fmt.Sprintf(`"account_id":%d,`, 2+random.IntN(1+random.IntN(12_000)))
		}
		due = due.Add(time.Duration(random.ExpFloat64() / (accountsPerSecond + allPerSecond) * float64(time.Second)))
		q, start := drawDashboardQuery(b, random, scope), due
		time.Sleep(time.Until(start))
		searches.Go(func() {
			if _, err := r.search(q); err != nil {
				start = start.Add(-time.Minute) // A refused search counts as slower than any other.
			}
			mutex.Lock()
			defer mutex.Unlock()
			if i >= 0 {
				latencies[name] = append(latencies[name], time.Since(start))
			}
		})
	}
	searches.Wait()
	b.ReportMetric((getProcessCPU()-startCPU).Seconds()*(accountsPerSecond+allPerSecond)/float64(b.N), "cores")
	for name, durations := range latencies {
		slices.Sort(durations)
		for _, percent := range []int{50, 99} {
			b.ReportMetric(1000*durations[len(durations)*percent/100].Seconds(), fmt.Sprint(name, "-p", percent, "-ms"))
		}
	}
}
