package client

import (
	"context"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/harness/bubble"
)

func TestEveryCallGetsAtLeast99PercentOfTheTimeout(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := &Client{timeout: time.Second}
		for range 100 {
			time.Sleep(3 * time.Millisecond)
			ctx, cancel := c.limitDuration(context.Background())
			deadline, _ := ctx.Deadline()
			if remaining := time.Until(deadline); ctx.Err() != nil || remaining < 990*time.Millisecond || remaining > time.Second {
				t.Fatalf("the call has %v left, and the error %v", remaining, ctx.Err())
			}
			cancel()
		}
		parent, cancelParent := context.WithCancel(context.Background())
		ctx, cancel := c.limitDuration(parent)
		defer cancel()
		if cancelParent(); ctx.Err() == nil {
			t.Fatal("the call outlives its caller's context")
		}
	})
}
