package pool

import (
	"slices"
	"time"
)

// overflowDelay is the wait after which a Waiter with MayOverflow opens the overflow slot.
const overflowDelay = 50 * time.Millisecond

// overflowSlot is one connection beyond Size. A program such as pgbench prepares statements synchronously, while its
// other sessions hold every slot, and would otherwise wait for itself. Sweep closes the connection when it is idle.
type overflowSlot[C Connection] struct {
	slot   *Slot[C]
	isIdle bool
}

// take returns nil unless the slot is idle and has key.
func (o *overflowSlot[C]) take(key Key) *Slot[C] {
	if !o.isIdle || o.slot.key != key {
		return nil
	}
	o.isIdle = false
	return o.slot
}

func (o *overflowSlot[C]) retireIfIdle() {
	if o.isIdle {
		o.slot.isRemoved = true
		o.slot.Connection.Retire()
		*o = overflowSlot[C]{}
	}
}

func (p *Pool[C]) grantOverflow(waiter *Waiter[C]) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index := slices.Index(p.waiters, waiter)
	if index < 0 || !p.canGrow(waiter.key) {
		return
	}
	p.overflow.retireIfIdle()
	if p.overflow.slot == nil {
		p.lastID++
		p.overflow.slot = &Slot[C]{ID: p.lastID, IsNew: true, key: waiter.key}
		p.grant(index, p.overflow.slot)
	}
}

func (p *Pool[C]) releaseOverflow() {
	p.overflow.isIdle = true
	for index, waiter := range p.waiters {
		if waiter.MayOverflow && p.overflow.take(waiter.key) != nil {
			p.grant(index, p.overflow.slot)
			return
		}
	}
}
