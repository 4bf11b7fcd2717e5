package admission

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"
)

func runFor(work *Work, duration time.Duration) (err error) {
	for elapsed := time.Duration(0); elapsed < duration && err == nil; elapsed += quantum {
		time.Sleep(quantum)
		err = work.Yield()
	}
	return err
}

func TestSlotGoesToUrgentAndThenOlderWork(t *testing.T) {
	runWithNode(t, func(t *testing.T, node *testNode) {
		Install(NewController(Options{SlotCount: 1}))
		finished := make(chan string, 5)
		startWork := func(ctx context.Context, name string, class Class, compute func(*Work) error) {
			node.goroutines.Go(func() {
				if err := Run(ctx, class, compute); errors.Is(err, ctx.Err()) {
					finished <- name
				}
			})
			time.Sleep(time.Millisecond)
		}
		compute := func(work *Work) error { return runFor(work, time.Second) }
		startWork(node.ctx, "blocked", Bulk, func(work *Work) error {
			return work.WrapSender(func([]byte) error { time.Sleep(2500 * time.Millisecond); return nil })(nil)
		})
		startWork(node.ctx, "older", Bulk, compute)
		shortContext, cancel := context.WithTimeout(node.ctx, 100*time.Millisecond)
		defer cancel()
		startWork(shortContext, "canceled", Bulk, compute)
		startWork(node.ctx, "newer", Bulk, compute)
		startWork(node.ctx, "urgent", Urgent, compute)
		actual := []string{<-finished, <-finished, <-finished, <-finished, <-finished}
		if expected := []string{"canceled", "urgent", "older", "blocked", "newer"}; !slices.Equal(actual, expected) {
			t.Fatalf("the work finished in the order %v, expected %v", actual, expected)
		}
	})
}
