package workload

import (
	"sync"

	"github.com/tablesplit/tablesplit/internal/harness/history"
)

// hintStripeCount is prime, because the keys of a Partition are equal modulo its Count.
const hintStripeCount = 251

// keyHint is the highest acknowledged version of a key, shifted left by one, and
// whether it is a delete. It only steers the load; the checker never uses it.
type keyHint uint64

func (h keyHint) getVersion() history.Version { return history.Version(h >> 1) }
func (h keyHint) isDeleted() bool             { return h&1 != 0 }

// keyHints has the keyHint of each written key, so its memory does not depend on the size of the table.
type keyHints [hintStripeCount]struct {
	mutex sync.Mutex
	byKey map[uint32]keyHint
}

func (h *keyHints) getHint(key uint32) keyHint {
	stripe := &h[key%hintStripeCount]
	stripe.mutex.Lock()
	defer stripe.mutex.Unlock()
	return stripe.byKey[key]
}

func (h *keyHints) recordWrite(write *history.Operation) {
	stripe := &h[write.Key%hintStripeCount]
	stripe.mutex.Lock()
	defer stripe.mutex.Unlock()
	if stripe.byKey == nil {
		stripe.byKey = map[uint32]keyHint{}
	}
	var deletedBit keyHint
	if write.Kind == history.Delete {
		deletedBit = 1
	}
	switch write.Outcome {
	case history.OK:
		stripe.byKey[write.Key] = max(stripe.byKey[write.Key], keyHint(write.Version)<<1|deletedBit)
	case history.Unknown:
		stripe.byKey[write.Key] |= deletedBit
	}
}
