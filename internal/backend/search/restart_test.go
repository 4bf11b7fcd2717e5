package search

import (
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

func TestOnlyVersion2RestartWithoutCursorsIsIgnored(t *testing.T) {
	for _, test := range []struct{ hasNoExemption, hasCursor, isIgnored bool }{
		{isIgnored: true}, {hasCursor: true}, {hasNoExemption: true}, {hasNoExemption: true, hasCursor: true},
	} {
		p := &partition{state: change.NewState(change.NoLog, []int{0})}
		if test.hasCursor {
			_, err := p.state.ApplyJoin(&change.Join{Log: change.TotalLog})
			requireNoError(t, err)
		}
		_, err := p.applyCommand(decodedCommand{message: &change.Restart{Nonce: 7, HasNoExemption: test.hasNoExemption}})
		requireNoError(t, err)
		if recovery := p.state.Shards[0].Recovery; (recovery == change.Recovery{}) != test.isIgnored {
			t.Errorf("%+v: the shard's recovery state is %+v", test, recovery)
		}
	}
}
