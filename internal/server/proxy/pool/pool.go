// Package pool bounds the connections to one database, and queues the sessions that wait for one. It does no I/O.
package pool

import (
	"math/bits"
	"slices"
	"sync"
	"time"
	"unique"
)

// minAgeForReplacement keeps a saturated pool with several keys from reconnecting at each release. A younger
// connection goes to the first waiter with its key, so a waiter is overtaken for at most this long.
const minAgeForReplacement = 250 * time.Millisecond

// reservationSweepCount is the number of calls of Sweep that end a reservation.
const reservationSweepCount = 2

// maxCandidateCount bounds the waiters that a release searches for one with the slot's affinity.
const maxCandidateCount = 64

// Key identifies the connections that are interchangeable: those of one role with the same startup parameters.
type Key = unique.Handle[string]

// Connection is what a Pool holds.
type Connection interface {
	// Retire begins to close an idle connection. It must not block or call the Pool.
	Retire()
}

// Slot is the right to have one connection open. The session that has acquired a new one sets Connection.
type Slot[C Connection] struct {
	Connection C
	// ID is unique in the pool, and not 0.
	ID uint64
	// IsNew means that the Slot has no Connection yet.
	IsNew bool

	key Key
	// affinities has a bit for each Waiter.Affinity that the slot has served.
	affinities        uint64
	createdAt         time.Time
	isIdle, isRemoved bool
	// isReserved means that the last session would lose state if another one took the slot.
	isReserved bool
	// idleSweepCount is the number of calls of Sweep since the release.
	idleSweepCount int
}

func getAffinityBit(affinity int) uint64 { return 1 << (affinity % 64) }

func (s *Slot[C]) addAffinity(affinity int) { s.affinities |= getAffinityBit(affinity) }

func (s *Slot[C]) hasAffinity(affinity int) bool { return s.affinities&getAffinityBit(affinity) != 0 }

// Options bounds a Pool.
type Options struct {
	Size           int
	MaxWaiterCount int
	WaitTimeout    time.Duration
	// IdleSweepCount is the number of calls of Sweep after which an unused connection is closed.
	IdleSweepCount int
	// A slot with MaxAffinityCount affinities gets another only if no connection can be added. 0 means no limit.
	MaxAffinityCount int
}

// Pool shares Size slots between all keys. No waiter could use an idle slot, or create one.
type Pool[C Connection] struct {
	mutex     sync.Mutex
	options   Options
	slotCount int
	// keyCounts has the slots of each key. A key in cappedKeys gets no further one until the next Sweep.
	keyCounts  map[Key]int
	cappedKeys map[Key]bool
	lastID     uint64
	// idle is in the order of release.
	idle     []*Slot[C]
	waiters  []*Waiter[C]
	overflow overflowSlot[C]
}

// New returns an empty Pool.
func New[C Connection](options Options) *Pool[C] {
	return &Pool[C]{options: options, keyCounts: map[Key]int{}, cappedKeys: map[Key]bool{}}
}

// Acquire returns the slot with preferredID if that is idle, or else another idle slot of key, or else a new one.
// If the pool is exhausted, it queues waiter and returns nil, and the caller must then call Wait.
func (p *Pool[C]) Acquire(key Key, preferredID uint64, waiter *Waiter[C]) (*Slot[C], error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var slot *Slot[C]
	if index := p.chooseIdle(key, preferredID, waiter.Affinity); index >= 0 {
		slot = p.takeIdle(index)
	} else if p.canGrow(key) && p.makeRoom() {
		slot = p.createSlot(key)
	}
	if slot != nil {
		slot.addAffinity(waiter.Affinity)
		return slot, nil
	}
	if waiter.MayOverflow && p.overflow.take(key) != nil {
		return p.overflow.slot, nil
	}
	if len(p.waiters) >= p.options.MaxWaiterCount {
		return nil, ErrQueueFull
	}
	if waiter.granted == nil {
		waiter.granted, waiter.timer = make(chan *Slot[C], 1), time.NewTimer(p.options.WaitTimeout)
	}
	waiter.key, waiter.overtakenCount = key, 0
	p.waiters = append(p.waiters, waiter)
	return nil, nil
}

// chooseIdle returns an index in idle, or -1. The slot that has been idle longest is the least likely to be preferred
// by another session. One that is reserved, or at MaxAffinityCount, is taken only if no connection can be added.
func (p *Pool[C]) chooseIdle(key Key, preferredID uint64, affinity int) int {
	affineIndex, freeIndex, fullIndex, reservedIndex := -1, -1, -1, -1
	for index, slot := range slices.Backward(p.idle) {
		switch {
		case slot.key != key:
		case slot.ID == preferredID && (slot.isReserved || affinity == 0 || slot.hasAffinity(affinity)):
			return index
		case slot.isReserved:
			reservedIndex = index
		case affinity != 0 && slot.hasAffinity(affinity):
			affineIndex = max(affineIndex, index)
		case p.options.MaxAffinityCount > 0 && bits.OnesCount64(slot.affinities) >= p.options.MaxAffinityCount:
			fullIndex = index
		default:
			freeIndex = index
		}
	}
	if affineIndex >= 0 {
		return affineIndex
	}
	if freeIndex < 0 && (p.slotCount >= p.options.Size || !p.canGrow(key)) {
		if fullIndex >= 0 {
			return fullIndex
		}
		return reservedIndex
	}
	return freeIndex
}

// Release makes an acquired slot's connection available. isReserved keeps it for its session while the pool can grow.
func (p *Pool[C]) Release(slot *Slot[C], isReserved bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if slot.isRemoved {
		return
	}
	slot.IsNew = false
	if slot == p.overflow.slot {
		p.releaseOverflow()
		return
	}
	// This is the first waiter that the slot can serve, as it is or by its replacement.
	index := slices.IndexFunc(p.waiters, func(waiter *Waiter[C]) bool {
		return waiter.key == slot.key || p.canGrow(waiter.key)
	})
	if index < 0 {
		slot.isIdle, slot.isReserved, slot.idleSweepCount = true, isReserved, 0
		p.idle = append(p.idle, slot)
		return
	}
	sameKeyIndex := slices.IndexFunc(p.waiters, func(waiter *Waiter[C]) bool { return waiter.key == slot.key })
	if sameKeyIndex == index || sameKeyIndex > 0 && time.Since(slot.createdAt) < minAgeForReplacement {
		p.grant(p.chooseWaiter(slot, sameKeyIndex), slot)
		return
	}
	p.retire(slot)
	p.grantFreeSlots()
}

// Cap makes a key's sessions share the connections that it has, after the server has refused another.
func (p *Pool[C]) Cap(key Key) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.cappedKeys[key] = true
}

// EndReservation applies to the slot with the given ID, if it is idle.
func (p *Pool[C]) EndReservation(id uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if index := slices.IndexFunc(p.idle, func(slot *Slot[C]) bool { return slot.ID == id }); index >= 0 {
		p.idle[index].isReserved = false
	}
}

// Remove frees the slot of a connection that has ended or could not be opened. Repeating it is harmless.
func (p *Pool[C]) Remove(slot *Slot[C]) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if slot.isRemoved {
		return
	}
	slot.isRemoved = true
	if slot == p.overflow.slot {
		p.overflow = overflowSlot[C]{}
		return
	}
	if slot.isIdle {
		p.takeIdle(slices.Index(p.idle, slot))
	}
	p.countSlot(slot.key, -1)
	p.grantFreeSlots()
}

// AcquireSpare returns a new slot for a connection that is open already, or nil if the pool does not need it.
func (p *Pool[C]) AcquireSpare(key Key) *Slot[C] {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	hasIdle := slices.ContainsFunc(p.idle, func(slot *Slot[C]) bool { return slot.key == key })
	if hasIdle || p.slotCount >= p.options.Size {
		return nil
	}
	return p.createSlot(key)
}

// AcquireNew returns a new slot, or nil if the pool has no room for it.
func (p *Pool[C]) AcquireNew(key Key, affinity int) *Slot[C] {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.slotCount >= p.options.Size || !p.canGrow(key) {
		return nil
	}
	slot := p.createSlot(key)
	slot.addAffinity(affinity)
	return slot
}

// CountSlots returns the number of a key's slots, whether idle or not.
func (p *Pool[C]) CountSlots(key Key) int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.keyCounts[key]
}

// Sweep closes the connections that have been idle for IdleSweepCount calls.
func (p *Pool[C]) Sweep() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.overflow.retireIfIdle()
	for _, slot := range p.idle {
		slot.idleSweepCount++
		slot.isReserved = slot.isReserved && slot.idleSweepCount < reservationSweepCount
	}
	for len(p.idle) > 0 && p.idle[0].idleSweepCount >= p.options.IdleSweepCount {
		p.retire(p.takeIdle(0))
	}
	clear(p.cappedKeys)
	p.grantFreeSlots()
}

// Statistics is the state of a Pool.
type Statistics struct{ Size, BusyCount, IdleCount, WaiterCount int }

// GetStatistics returns the current counts.
func (p *Pool[C]) GetStatistics() Statistics {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return Statistics{
		Size: p.options.Size, BusyCount: p.slotCount - len(p.idle), IdleCount: len(p.idle), WaiterCount: len(p.waiters),
	}
}

// SetSize sets Options.Size, if that was not known at first.
func (p *Pool[C]) SetSize(size int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.options.Size = size
	p.grantFreeSlots()
}
