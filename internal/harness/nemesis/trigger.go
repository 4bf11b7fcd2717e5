package nemesis

import (
	"bytes"
	"encoding/json"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tablesplit/tablesplit/internal/backend/rowstore"
	"github.com/tablesplit/tablesplit/internal/backend/search"
	"github.com/tablesplit/tablesplit/internal/cluster/controller"
	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/harness/workload"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// trigger stops a handoff or a command at one phase until a fault is in effect.
type trigger struct {
	phase workload.Phase
	// remainingSkipCount is the number of the phase's messages that still pass.
	remainingSkipCount atomic.Int32
	// isCommandAccepted keeps the late resets of an earlier command from counting.
	isCommandAccepted atomic.Bool
	// reached receives the node that made the first call that is held.
	reached chan string
	resumed chan struct{}
}

// armTrigger holds the messages of phase, after the first skipCount, until resume is called.
func (n *Network) armTrigger(phase workload.Phase, skipCount int) (reached <-chan string, resume func()) {
	armed := &trigger{phase: phase, reached: make(chan string, 1), resumed: make(chan struct{})}
	armed.remainingSkipCount.Store(int32(skipCount))
	n.trigger.Store(armed)
	return armed.reached, sync.OnceFunc(func() {
		n.trigger.CompareAndSwap(armed, nil)
		close(armed.resumed)
	})
}

func (n *Network) passPhase(phase workload.Phase, caller string) {
	armed := n.trigger.Load()
	if armed == nil {
		return
	}
	if phase == workload.PhaseAfterCommand {
		armed.isCommandAccepted.Store(true)
	}
	if armed.phase != phase || phase.FollowsCommand() && !armed.isCommandAccepted.Load() {
		return
	}
	if remaining := armed.remainingSkipCount.Add(-1); remaining < 0 {
		if remaining == -1 {
			armed.reached <- caller
		}
		<-armed.resumed
	}
}

// frameInspector recognizes chunks and phases on one connection. A request
// to commit a step comes before that step, and its successful reply comes after.
type frameInspector struct {
	network      *Network
	caller, node string
	replyPhases  sync.Map // call id to workload.Phase
}

func (i *frameInspector) inspectRequest(frame rpc.Frame) {
	if bytes.HasSuffix(frame.Method, []byte("chunk")) {
		i.network.waitForLink(i.caller, i.node, true)
	}
	if i.network.trigger.Load() == nil {
		return
	}
	passRequest := func(before, after workload.Phase) {
		i.replyPhases.Store(frame.CallID, after)
		i.network.passPhase(before, i.caller)
	}
	switch {
	case isCommandRequest(frame):
		passRequest(workload.PhaseBeforeCommand, workload.PhaseAfterCommand)
	case rowstore.IsResetRequest(frame.Method, frame.Body), search.IsResetRequest(frame.Method, frame.Body):
		passRequest(workload.PhaseBeforeReset, workload.PhaseAfterReset)
	}
	for _, step := range rowstore.DecodeHandoffRequest(frame.Method, frame.Body) {
		switch step.Kind {
		case change.RecordFence:
			passRequest(workload.PhaseBeforeFence, workload.PhaseAfterFence)
		case change.RecordRelease:
			passRequest(workload.PhaseBeforeRelease, workload.PhaseAfterRelease)
		}
	}
}

// isCommandRequest reports whether frame asks the controller to record a start, an abort or a rebuild.
func isCommandRequest(frame rpc.Frame) bool {
	var command controller.Command
	return bytes.HasSuffix(frame.Method, []byte(".submit")) && json.Unmarshal(frame.Body, &command) == nil &&
		command.Event != nil && slices.Contains(workload.CommandSteps, workload.StepName(command.Event.Action))
}

func (i *frameInspector) inspectReply(frame rpc.Frame) {
	if phase, isAwaited := i.replyPhases.LoadAndDelete(frame.CallID); isAwaited && frame.IsResult {
		i.network.passPhase(phase.(workload.Phase), i.caller)
	}
}
