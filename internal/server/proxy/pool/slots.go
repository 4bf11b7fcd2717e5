package pool

import (
	"slices"
	"time"
)

// The callers of these methods hold the mutex.

func (p *Pool[C]) createSlot(key Key) *Slot[C] {
	p.countSlot(key, 1)
	p.lastID++
	return &Slot[C]{ID: p.lastID, IsNew: true, key: key, createdAt: time.Now()}
}

func (p *Pool[C]) takeIdle(index int) *Slot[C] {
	slot := p.idle[index]
	slot.isIdle = false
	p.idle = slices.Delete(p.idle, index, index+1)
	return slot
}

func (p *Pool[C]) retire(slot *Slot[C]) {
	slot.isRemoved = true
	p.countSlot(slot.key, -1)
	slot.Connection.Retire()
}

func (p *Pool[C]) grant(index int, slot *Slot[C]) {
	if slot != nil {
		slot.addAffinity(p.waiters[index].Affinity)
	}
	p.waiters[index].granted <- slot
	p.waiters = slices.Delete(p.waiters, index, index+1)
}

// chooseWaiter returns the index of the waiter that gets slot, given that of the first with its key. That one is
// overtaken at most Size times, which is about the duration of one transaction.
func (p *Pool[C]) chooseWaiter(slot *Slot[C], firstIndex int) int {
	first := p.waiters[firstIndex]
	if first.Affinity == 0 || first.overtakenCount >= p.options.Size {
		return firstIndex
	}
	candidates := p.waiters[firstIndex:min(len(p.waiters), firstIndex+maxCandidateCount)]
	offset := slices.IndexFunc(candidates, func(waiter *Waiter[C]) bool {
		return waiter.key == slot.key && slot.hasAffinity(waiter.Affinity)
	})
	if offset <= 0 {
		return firstIndex
	}
	first.overtakenCount++
	return firstIndex + offset
}

func (p *Pool[C]) countSlot(key Key, change int) {
	p.slotCount += change
	p.keyCounts[key] += change
	if p.keyCounts[key] == 0 {
		delete(p.keyCounts, key)
	}
}

func (p *Pool[C]) canGrow(key Key) bool { return !p.cappedKeys[key] || p.keyCounts[key] == 0 }

// makeRoom reports whether a slot can be created, if necessary instead of the one that has been idle longest.
func (p *Pool[C]) makeRoom() bool {
	if p.slotCount >= p.options.Size && len(p.idle) > 0 {
		p.retire(p.takeIdle(0))
	}
	return p.slotCount < p.options.Size
}

func (p *Pool[C]) grantFreeSlots() {
	for {
		index := slices.IndexFunc(p.waiters, func(waiter *Waiter[C]) bool { return p.canGrow(waiter.key) })
		if index < 0 || !p.makeRoom() {
			return
		}
		p.grant(index, p.createSlot(p.waiters[index].key))
	}
}
