// Package pool bounds the connections to one database, and queues the sessions that wait for one. It does no I/O.
package pool

import (
	"errors"
	"slices"
	"sync"
	"time"
	"unique"
)

// minAgeForReplacement keeps a saturated pool with several keys from reconnecting at each release. A younger
// connection goes to the first waiter with its key, so a waiter is overtaken for at most this long.
const minAgeForReplacement = 250 * time.Millisecond

// The errors of Acquire.
var (
	ErrQueueFull = errors.New("the wait queue is full")
	ErrTimeout   = errors.New("the wait timed out")
	ErrCanceled  = errors.New("the wait was canceled")
)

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
	// IsNew means that the Slot has no Connection yet.
	IsNew bool

	key                Key
	createdAt          time.Time
	isIdle, isRemoved  bool
	idleSweepCountdown int
}

// Waiter is a session's entry in the queue. It is reused, so that a wait allocates nothing.
type Waiter[C Connection] struct {
	key Key
	// granted receives nil for a cancel.
	granted chan *Slot[C]
	timer   *time.Timer
}

// Options bounds a Pool.
type Options struct {
	Size           int
	MaxWaiterCount int
	WaitTimeout    time.Duration
	// IdleSweepCount is the number of calls of Sweep after which an unused connection is closed.
	IdleSweepCount int
}

// Pool shares Size slots between all keys. While waiters is not empty, every slot is taken and none is idle.
type Pool[C Connection] struct {
	mutex     sync.Mutex
	options   Options
	slotCount int
	// idle is in the order of release.
	idle    []*Slot[C]
	waiters []*Waiter[C]
}

// New returns an empty Pool.
func New[C Connection](options Options) *Pool[C] { return &Pool[C]{options: options} }

// Acquire returns preferred if that is idle, or else another idle slot of key, or else a new one. If the pool is
// exhausted, it queues waiter and returns nil, and the caller must then call Wait.
func (p *Pool[C]) Acquire(key Key, preferred *Slot[C], waiter *Waiter[C]) (*Slot[C], error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if preferred != nil && preferred.isIdle {
		return p.takeIdle(slices.Index(p.idle, preferred)), nil
	}
	// The slot that has been idle longest is the least likely to be preferred by another session.
	if index := slices.IndexFunc(p.idle, func(slot *Slot[C]) bool { return slot.key == key }); index >= 0 {
		return p.takeIdle(index), nil
	}
	for p.slotCount >= p.options.Size && len(p.idle) > 0 {
		p.retire(p.takeIdle(0))
	}
	if p.slotCount < p.options.Size {
		return p.createSlot(key), nil
	}
	if len(p.waiters) >= p.options.MaxWaiterCount {
		return nil, ErrQueueFull
	}
	if waiter.granted == nil {
		waiter.granted, waiter.timer = make(chan *Slot[C], 1), time.NewTimer(p.options.WaitTimeout)
	}
	waiter.key = key
	p.waiters = append(p.waiters, waiter)
	return nil, nil
}

// Wait returns the slot of a waiter that Acquire has queued.
func (p *Pool[C]) Wait(waiter *Waiter[C]) (*Slot[C], error) {
	waiter.timer.Reset(p.options.WaitTimeout)
	defer waiter.timer.Stop()
	var slot *Slot[C]
	err := ErrCanceled
	select {
	case slot = <-waiter.granted:
	case <-waiter.timer.C:
		p.Cancel(waiter)
		slot, err = <-waiter.granted, ErrTimeout
	}
	if slot == nil {
		return nil, err
	}
	return slot, nil
}

// Cancel ends the Wait of a waiter, if it is in the queue.
func (p *Pool[C]) Cancel(waiter *Waiter[C]) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if index := slices.Index(p.waiters, waiter); index >= 0 {
		p.grant(index, nil)
	}
}

// Release makes an acquired slot's connection available.
func (p *Pool[C]) Release(slot *Slot[C]) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if slot.isRemoved {
		return
	}
	slot.IsNew = false
	if len(p.waiters) == 0 {
		slot.isIdle, slot.idleSweepCountdown = true, p.options.IdleSweepCount
		p.idle = append(p.idle, slot)
		return
	}
	index := slices.IndexFunc(p.waiters, func(waiter *Waiter[C]) bool { return waiter.key == slot.key })
	if index == 0 || index > 0 && time.Since(slot.createdAt) < minAgeForReplacement {
		p.grant(index, slot)
		return
	}
	p.retire(slot)
	p.grantFreeSlots()
}

// Remove frees the slot of a connection that has ended or could not be opened. Repeating it is harmless.
func (p *Pool[C]) Remove(slot *Slot[C]) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if slot.isRemoved {
		return
	}
	if slot.isIdle {
		p.takeIdle(slices.Index(p.idle, slot))
	}
	slot.isRemoved = true
	p.slotCount--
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

// Sweep closes the connections that have been idle for IdleSweepCount calls.
func (p *Pool[C]) Sweep() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, slot := range p.idle {
		slot.idleSweepCountdown--
	}
	for len(p.idle) > 0 && p.idle[0].idleSweepCountdown <= 0 {
		p.retire(p.takeIdle(0))
	}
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

func (p *Pool[C]) createSlot(key Key) *Slot[C] {
	p.slotCount++
	return &Slot[C]{IsNew: true, key: key, createdAt: time.Now()}
}

func (p *Pool[C]) takeIdle(index int) *Slot[C] {
	slot := p.idle[index]
	slot.isIdle = false
	p.idle = slices.Delete(p.idle, index, index+1)
	return slot
}

func (p *Pool[C]) retire(slot *Slot[C]) {
	slot.isRemoved = true
	p.slotCount--
	slot.Connection.Retire()
}

func (p *Pool[C]) grant(index int, slot *Slot[C]) {
	p.waiters[index].granted <- slot
	p.waiters = slices.Delete(p.waiters, index, index+1)
}

// SetSize changes Options.Size. A pool that is too large shrinks as its connections end.
func (p *Pool[C]) SetSize(size int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.options.Size = size
	p.grantFreeSlots()
}

func (p *Pool[C]) grantFreeSlots() {
	for len(p.waiters) > 0 && p.slotCount < p.options.Size {
		p.grant(0, p.createSlot(p.waiters[0].key))
	}
}
