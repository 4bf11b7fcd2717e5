package rowstore

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/system/admission"
)

// The test is not parallel, because the controller is global.
func TestExportDoesNotPreemptWorkThatStartedAfterIt(t *testing.T) {
	replica := startReplica(t, change.TotalLog)
	for id := range int64(1500) {
		replica.write(newPut(id, strings.Repeat("x", 1500)))
	}
	admission.Install(admission.NewController(admission.Options{SlotCount: 1}))
	defer admission.Install(nil)
	var comparison errgroup.Group
	var isCompared atomic.Bool
	pageCount, started := 0, make(chan struct{})
	compare := func(work *admission.Work) (err error) {
		close(started)
		for step := 0; step < 300 && err == nil; step++ {
			time.Sleep(time.Millisecond)
			err = work.Yield()
		}
		isCompared.Store(true)
		return err
	}
	_, err := replica.scanRows(&change.Scan{}, true, func([]byte) error {
		if pageCount++; pageCount == 1 {
			comparison.Go(func() error { return admission.Run(t.Context(), admission.Bulk, compare) })
			<-started
		} else if !isCompared.Load() {
			t.Errorf("page %d of the export has preempted the comparison", pageCount)
		}
		return nil
	})
	requireNoError(t, err)
	if requireNoError(t, comparison.Wait()); pageCount < 2 {
		t.Fatalf("the export had %d pages, expected at least 2", pageCount)
	}
}
