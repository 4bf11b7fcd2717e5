package meta

import (
	"context"

	"golang.org/x/sync/singleflight"
)

// BackgroundTask runs one job at a time. The job outlives the call that started it, and later calls wait for it.
type BackgroundTask struct{ calls singleflight.Group }

func (t *BackgroundTask) Run(ctx context.Context, job func() error) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case result := <-t.calls.DoChan("", func() (any, error) { return nil, job() }):
		return result.Err
	}
}
