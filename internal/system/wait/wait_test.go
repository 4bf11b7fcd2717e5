package wait

import (
	"context"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/harness/bubble"
)

func TestSleepEndsWithItsContext(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		start := time.Now()
		first, second := Sleep(ctx, 2*time.Second), Sleep(ctx, 2*time.Second)
		if elapsed := time.Since(start); !first || second || elapsed != 3*time.Second {
			t.Fatalf("Sleep returned %t and %t after %v, expected true and false after 3s", first, second, elapsed)
		}
	})
}

func TestSignalMergesNotifications(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		signal, start := NewSignal(), time.Now()
		signal.Notify()
		signal.Notify()
		for _, expected := range []time.Duration{0, time.Second} {
			if !signal.WaitAtMost(t.Context(), time.Second) || time.Since(start) != expected {
				t.Fatalf("WaitAtMost returned after %v, expected true after %v", time.Since(start), expected)
			}
		}
	})
}
