package histogram

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestQuantilesAreTightUpperBounds(t *testing.T) {
	source := rand.New(rand.NewPCG(1, 1))
	var counted, part Histogram
	durations := make([]time.Duration, 10_000)
	for index := range durations {
		durations[index] = time.Duration(1+source.Int64N(1<<source.IntN(26))) * time.Microsecond
		if part.Add(durations[index]); part.Count == 100 {
			counted.Merge(&part)
			part.Reset()
		}
	}
	slices.Sort(durations)
	for _, rank := range []int{100, 5000, 7500, 9900, 10_000} {
		exact, actual := durations[rank-1], counted.GetQuantile(float64(rank)/10_000)
		if actual < exact || actual > exact+exact/100+time.Microsecond {
			t.Errorf("rank %d is %v: expected %v, or up to 1%% more", rank, actual, exact)
		}
	}
}
