package admission

import (
	"context"
	"time"
)

const (
	// quantum is how long work runs between two admissions.
	quantum = 750 * time.Microsecond
	// maxQuantumCost keeps a quantum that was preempted, or that waited for a stalled disk, from causing a long pause.
	maxQuantumCost = 10 * time.Millisecond
	// maxPinDuration is how long Bulk work in RunPinned waits before it gets the rates of Urgent work.
	maxPinDuration = 2 * time.Second
	// The clock is read once per clockRowCount rows.
	clockRowCount = 64
)

// Work is one goroutine's background job, such as a scan. Its time in Run, which includes its disk reads, is what the
// node admits. Older Work goes first, so that a few jobs finish soon instead of all of them late.
type Work struct {
	ctx context.Context
	// controller is nil if everything is admitted.
	controller *Controller
	ticket     ticket

	hasSlot bool
	// core is the share of the CoreBudget that is held with the slot.
	core, rowCount         int
	quantumStart, pinStart time.Time
	// unchargedTime is the part of the current quantum before quantumStart.
	unchargedTime time.Duration
}

// NewWork returns a Work that holds nothing until Run. Its waits end with the error of ctx.
func NewWork(ctx context.Context, class Class) *Work {
	work := &Work{ctx: ctx, controller: installed.Load()}
	if work.controller != nil {
		work.ticket = work.controller.slots.newTicket(class)
	}
	return work
}

// Run is NewWork and one call of Work.Run.
func Run(ctx context.Context, class Class, compute func(*Work) error) error {
	work := NewWork(ctx, class)
	return work.Run(func() error { return compute(work) })
}

// Run calls compute in one of the node's slots. compute calls AddRow or Yield as it goes, and Wait around anything
// that depends on another node or on other Work.
func (w *Work) Run(compute func() error) error {
	if w.controller == nil {
		return compute()
	}
	defer func() {
		w.releaseSlot()
		w.controller.limiters[resourceTime].addDebt(w.ticket.class, w.takeCost())
	}()
	if err := w.acquireSlot(); err != nil {
		return err
	}
	if err := w.startQuantum(); err != nil {
		return err
	}
	return compute()
}

// Wait calls block without the slot, so that a slow peer holds up no other work.
func (w *Work) Wait(block func() error) error {
	if !w.hasSlot {
		return block()
	}
	w.releaseSlot()
	if err := block(); err != nil {
		return err
	}
	return w.acquireSlot()
}

// WrapSender returns send with Yield, Wait and AdmitTransfer for each message.
func (w *Work) WrapSender(send func([]byte) error) func([]byte) error {
	return func(message []byte) error {
		if err := w.Yield(); err != nil {
			return err
		}
		return w.Wait(func() error {
			if err := AdmitTransfer(w.ctx, w.getRateClass(), len(message)); err != nil {
				return err
			}
			return send(message)
		})
	}
}

// AddRow is Yield for a loop whose steps take about a microsecond.
func (w *Work) AddRow() error {
	if w.rowCount++; w.rowCount%clockRowCount != 0 {
		return nil
	}
	return w.Yield()
}

// Yield waits for the next quantum if the current one has ended. The caller holds no mutex that a request needs.
func (w *Work) Yield() error {
	if !w.hasSlot || w.unchargedTime+time.Since(w.quantumStart) < quantum {
		return w.ctx.Err()
	}
	if err := w.yieldSlot(); err != nil {
		return err
	}
	return w.startQuantum()
}

func (w *Work) yieldSlot() error {
	if !w.hasSlot || !w.controller.slots.hasWaiterBefore(w.ticket) {
		return nil
	}
	w.releaseSlot()
	return w.acquireSlot()
}

// RunPinned calls compute, a short part of Run that pins memory which the application needs, as an open iterator does.
// To pause there for long would do more harm than to finish, so it goes before Work that pins nothing.
func (w *Work) RunPinned(compute func() error) error {
	if err := w.yieldSlot(); err != nil {
		return err
	}
	w.pinStart = time.Now()
	w.ticket.pinCount++
	defer func() { w.ticket.pinCount-- }()
	return compute()
}

func (w *Work) getRateClass() Class {
	if w.ticket.pinCount > 0 && time.Since(w.pinStart) > maxPinDuration {
		return max(w.ticket.class, Urgent)
	}
	return w.ticket.class
}

// startQuantum pays for the previous quantum. While it waits it keeps the slot, so that no newer Work starts,
// but leaves the core to the other nodes.
func (w *Work) startQuantum() error {
	w.unchargedTime += time.Since(w.quantumStart)
	limiter := w.controller.limiters[resourceTime]
	debt, _ := limiter.getDebt()
	if debt > 0 {
		w.controller.options.CoreBudget.release(w.core)
	}
	err := limiter.charge(w.ctx, w.getRateClass(), w.takeCost())
	if debt > 0 {
		w.acquireCore()
	}
	w.quantumStart = time.Now()
	return err
}

func (w *Work) takeCost() float64 {
	cost := min(w.unchargedTime, maxQuantumCost)
	w.unchargedTime = 0
	return cost.Seconds()
}

func (w *Work) acquireSlot() error {
	if err := w.controller.slots.acquire(w.ctx, w.ticket); err != nil {
		return err
	}
	w.acquireCore()
	w.hasSlot, w.quantumStart = true, time.Now()
	w.controller.options.OnSlotUse(1)
	return nil
}

// acquireCore exempts the other classes than Bulk, which would wait behind whole ranges of other nodes.
func (w *Work) acquireCore() {
	if w.core = noCore; w.getRateClass() == Bulk {
		w.core = w.controller.options.CoreBudget.acquire(w.ctx)
	}
}

func (w *Work) releaseSlot() {
	if w.hasSlot {
		w.hasSlot, w.unchargedTime = false, w.unchargedTime+time.Since(w.quantumStart)
		w.controller.options.OnSlotUse(-1)
		w.controller.options.CoreBudget.release(w.core)
		w.controller.slots.release()
	}
}
