package pool

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"
	"unique"
)

type connection struct{ isRetired bool }

func (c *connection) Retire() { c.isRetired = true }

var firstKey, secondKey = unique.Make("first"), unique.Make("second")

func newPool(size int) *Pool[*connection] {
	return New[*connection](Options{Size: size, MaxWaiterCount: 3, WaitTimeout: time.Minute, IdleSweepCount: 3})
}

func acquire(t *testing.T, p *Pool[*connection], key Key, preferredID uint64) *Slot[*connection] {
	t.Helper()
	slot, err := p.Acquire(key, preferredID, &Waiter[*connection]{})
	if slot == nil {
		t.Fatalf("got no slot, and the error %v", err)
	}
	if slot.IsNew {
		slot.Connection = &connection{}
	}
	return slot
}

func enqueue(t *testing.T, p *Pool[*connection], key Key) *Waiter[*connection] {
	t.Helper()
	waiter := &Waiter[*connection]{}
	if slot, err := p.Acquire(key, 0, waiter); slot != nil || err != nil {
		t.Fatalf("got the slot %v and the error %v, expected a wait", slot, err)
	}
	return waiter
}

func TestSlotKeepsToItsAffinityAndOvertakesOnlyBriefly(t *testing.T) {
	p := newPool(2)
	request := func(affinity int) (*Slot[*connection], *Waiter[*connection]) {
		waiter := &Waiter[*connection]{Affinity: affinity}
		slot, _ := p.Acquire(firstKey, 0, waiter)
		return slot, waiter
	}
	first, _ := request(1)
	second, _ := request(2)
	p.Release(first, false)
	p.Release(second, false)
	if slot, _ := request(2); slot != second {
		t.Fatal("the request did not get the idle slot with its affinity")
	}
	request(1)
	_, head := request(3)
	for round := range 3 {
		_, later := request(2)
		p.Release(second, false)
		if isOvertaken := round < 2; len(later.granted) == 1 != isOvertaken || len(head.granted) == 1 == isOvertaken {
			t.Fatalf("release %d went to the wrong waiter", round)
		}
	}
}

func TestSlotKeepsEveryAffinityThatItHasServed(t *testing.T) {
	p := newPool(2)
	unused, shared := p.AcquireNew(firstKey, 1), p.AcquireNew(firstKey, 2)
	p.Release(shared, false)
	slot, _ := p.Acquire(firstKey, 0, &Waiter[*connection]{Affinity: 3})
	p.Release(unused, false)
	p.Release(slot, false)
	for _, affinity := range []int{2, 3} {
		if slot, _ = p.Acquire(firstKey, 0, &Waiter[*connection]{Affinity: affinity}); slot != shared {
			t.Fatalf("affinity %d got slot %d, expected %d", affinity, slot.ID, shared.ID)
		}
		p.Release(slot, false)
	}
}

func TestSlotExceedsMaxAffinityCountOnlyInAFullPool(t *testing.T) {
	p := New[*connection](Options{Size: 2, MaxAffinityCount: 2})
	for index, expectedID := range []uint64{1, 1, 2, 2, 1} {
		slot, _ := p.Acquire(firstKey, 1, &Waiter[*connection]{Affinity: index + 1})
		if slot == nil || slot.ID != expectedID {
			t.Fatalf("affinity %d got the slot %+v, expected ID %d", index+1, slot, expectedID)
		}
		p.Release(slot, false)
	}
}

func TestWaitersAreServedInOrder(t *testing.T) {
	p := newPool(1)
	slot := acquire(t, p, firstKey, 0)
	waiters := []*Waiter[*connection]{enqueue(t, p, firstKey), enqueue(t, p, firstKey), enqueue(t, p, firstKey)}
	if _, err := p.Acquire(firstKey, 0, &Waiter[*connection]{}); !errors.Is(err, ErrQueueFull) {
		t.Fatalf("a fourth waiter got %v", err)
	}
	for index, waiter := range waiters {
		p.Release(slot, true)
		// The slot's last user does not overtake.
		enqueue(t, p, firstKey)
		if len(waiter.granted) != 1 {
			t.Fatalf("waiter %d has no slot", index)
		}
	}
}

func TestWaiterWithAnotherKeyIsOvertakenOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPool(1)
		slot := acquire(t, p, firstKey, 0)
		other, same, _ := enqueue(t, p, secondKey), enqueue(t, p, firstKey), enqueue(t, p, firstKey)
		p.Release(slot, false)
		if granted, _ := p.Wait(same); granted != slot {
			t.Fatal("a new connection was replaced")
		}
		time.Sleep(minAgeForReplacement)
		p.Release(slot, false)
		if granted, _ := p.Wait(other); granted == nil || !granted.IsNew || !slot.Connection.isRetired {
			t.Fatal("the first waiter did not replace the connection")
		}
	})
}

func TestReservedSlotIsTakenLast(t *testing.T) {
	p := newPool(2)
	reserved := acquire(t, p, firstKey, 0)
	p.Release(reserved, true)
	second := acquire(t, p, firstKey, 0)
	if second == reserved || acquire(t, p, firstKey, 0) != reserved {
		t.Fatal("expected a new slot, and then the reserved one")
	}
	p.Release(reserved, false)
	p.Release(second, false)
	if acquire(t, p, firstKey, second.ID) != second {
		t.Fatal("expected the preferred slot")
	}
}

func TestSweepClosesIdleConnection(t *testing.T) {
	p := newPool(1)
	slot := acquire(t, p, firstKey, 0)
	p.Release(slot, true)
	for _, expected := range []bool{false, false, true} {
		p.Sweep()
		if slot.Connection.isRetired != expected {
			t.Fatalf("the connection's isRetired is not %t", expected)
		}
	}
}
