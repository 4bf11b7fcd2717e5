// Package admission decides, on each node, when copy, verify, repair, rebuild and compaction may use the CPU, the disk
// and the network (R16). Work is admitted in units of about a millisecond, so it also yields in the middle of a task.
//
// The resources belong to the process, so the functions of this package use one Controller per process.
// Until Install is called they admit everything at once. See journal/admission.md.
package admission

import (
	"context"
	"sync/atomic"
	"time"
)

// Class is a kind of background work. It determines the rate below which congestion cannot push the work.
type Class int

const (
	// Bulk is copy, verify, repair and export. It can fall to almost nothing.
	Bulk Class = iota
	// Urgent is work whose delay causes more work: a replica's rebuild, or verify's second read of changed keys.
	// It gets a slot before Bulk does.
	Urgent
	// Compaction is a consequence of the application's own writes, so its effect is part of the baseline latency.
	Compaction
	classCount
)

var installed atomic.Pointer[Controller]

// Install makes controller the process's Controller. Nil admits everything.
func Install(controller *Controller) { installed.Store(controller) }

// AdmitTransfer waits until byteCount bytes may be sent or received. It fails only with the error of ctx.
// Call it for each message of up to about 1 MiB, outside Work.Run or inside Work.Wait.
func AdmitTransfer(ctx context.Context, class Class, byteCount int) error {
	return admitBytes(ctx, resourceNetwork, class, byteCount)
}

// TryAdmitTransfer is AdmitTransfer for a caller that must not block. After false the caller asks again later.
func TryAdmitTransfer(class Class, byteCount int) bool {
	controller := installed.Load()
	return controller == nil || controller.limiters[resourceNetwork].tryCharge(class, float64(byteCount))
}

func admitBytes(ctx context.Context, used resource, class Class, byteCount int) error {
	if controller := installed.Load(); controller != nil {
		return controller.limiters[used].charge(ctx, class, float64(byteCount))
	}
	return ctx.Err()
}

// ObserveRequest records the time from the arrival of an application's write or read to its reply.
func ObserveRequest(latency time.Duration) { observeDelay(signalRequest, latency) }

// ObserveSync records the duration of one write and sync of the write-ahead log.
func ObserveSync(duration time.Duration) { observeDelay(signalSync, duration) }

func observeDelay(kind signalKind, delay time.Duration) {
	if controller := installed.Load(); controller != nil {
		controller.signals[kind].histogram.add(delay)
	}
}
