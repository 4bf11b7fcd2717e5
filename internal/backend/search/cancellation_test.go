package search

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/system/admission"
)

// The test is not parallel, because the admission controller belongs to the whole process.
func TestCanceledScanStopsWaitingBehindAMerge(t *testing.T) {
	r, _ := newReplicaOnDisk(t, nil)
	admission.Install(admission.NewController(admission.Options{SlotCount: 1}))
	defer admission.Install(nil)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	requireNoError(t, readInBulk(func() error {
		result := make(chan error, 1)
		go func() {
			_, err := r.compareRows(ctx, &change.Comparison{}, func([]change.Fingerprint) error { return nil })
			result <- err
		}()
		select {
		case err := <-result:
			if !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("the comparison returned %v: expected the error of its context", err)
			}
		case <-time.After(20 * time.Second):
			t.Error("the comparison still holds its view after its context has ended")
		}
		return nil
	}))
}
