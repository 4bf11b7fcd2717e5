package nemesis

import (
	"bytes"
	"sync"

	"github.com/tablesplit/tablesplit/internal/change"
	"github.com/tablesplit/tablesplit/internal/rowstore"
	"github.com/tablesplit/tablesplit/internal/rpc"
	"github.com/tablesplit/tablesplit/internal/workload"
)

// trigger stops a handoff at one phase until a fault is in effect.
type trigger struct {
	phase   workload.Phase
	once    sync.Once
	reached chan struct{}
	resumed chan struct{}
}

// armTrigger holds the messages of phase until resume is called. reached is closed at the first of them.
func (n *Network) armTrigger(phase workload.Phase) (reached <-chan struct{}, resume func()) {
	armed := &trigger{phase: phase, reached: make(chan struct{}), resumed: make(chan struct{})}
	n.trigger.Store(armed)
	return armed.reached, sync.OnceFunc(func() {
		n.trigger.CompareAndSwap(armed, nil)
		close(armed.resumed)
	})
}

func (n *Network) passPhase(phase workload.Phase) {
	if armed := n.trigger.Load(); armed != nil && armed.phase == phase {
		armed.once.Do(func() { close(armed.reached) })
		<-armed.resumed
	}
}

// frameInspector recognizes chunks and the phases of a handoff on one connection. A request
// to commit a step comes before that step, and its successful reply comes after.
type frameInspector struct {
	network      *Network
	caller, node string
	replyPhases  sync.Map // call id to workload.Phase
}

func (i *frameInspector) inspectRequest(frame rpc.Frame) {
	if bytes.HasSuffix(frame.Method, []byte(".chunk")) {
		i.network.waitForLink(i.caller, i.node, true)
	}
	if i.network.trigger.Load() == nil {
		return
	}
	for _, step := range rowstore.DecodeHandoffRequest(frame.Method, frame.Body) {
		switch step.Kind {
		case change.RecordFence:
			i.replyPhases.Store(frame.CallID, workload.PhaseAfterFence)
			i.network.passPhase(workload.PhaseBeforeFence)
		case change.RecordRelease:
			i.replyPhases.Store(frame.CallID, workload.PhaseAfterRelease)
			i.network.passPhase(workload.PhaseBeforeRelease)
		}
	}
}

func (i *frameInspector) inspectReply(frame rpc.Frame) {
	if phase, isAwaited := i.replyPhases.LoadAndDelete(frame.CallID); isAwaited && frame.IsResult {
		i.network.passPhase(phase.(workload.Phase))
	}
}
