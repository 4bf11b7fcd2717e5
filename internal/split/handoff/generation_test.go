package handoff

import (
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

func TestPausedCutoverDoesNotOpenAShardThatWasRebuiltAfterItsVerify(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.startSplit()
		f.require(f.cluster.Shards[7].Reset(f.Context(), &change.Reset{Discard: true, Generation: 5}))
		f.copyRows()
		request := Request{ToShards: true, Shards: []int{7}, CommandGeneration: 4}
		_, err := Run(f.Context(), f.topology, request)
		if err == nil || !strings.Contains(err.Error(), "rebuilt after the verify") || f.write(7, instant) != 1 {
			f.Fatalf("the cutover returned %v, expected it to leave the shard in epoch 1", err)
		}
		request.CommandGeneration = 5
		f.run(request)
	})
}
