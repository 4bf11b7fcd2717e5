package simulation

import (
	"bytes"
	"slices"
	"strings"

	"github.com/tablesplit/tablesplit/internal/protocol/clusterversion"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// releasedMethods are the calls that change a store of the first release.
var releasedMethods = []string{
	"Write", "Join", "Apply", "Commit", "Repair", "Reset", "AddReceipts", "Handoff", "DeliverRelease", "Retain",
	"ReleaseLog",
}

// hasExtension reports whether encoded has a field that the first release lacks.
func hasExtension(encoded []byte) bool {
	var unnamed wire.Writer
	unnamed.Extension("", true)
	return bytes.Contains(encoded, unnamed.Buffer[:len(unnamed.Buffer)-1])
}

// raiseVersion ends the upgrade. Each schedule starts with stores that may run the first release, and keeps them until
// its first command or recovery, which then meets the states and the delayed messages of version 1.
func (w *world) raiseVersion() {
	_ = w.version.Raise(clusterversion.Newest) // Its persist function cannot fail.
}

// checkVersion reports a call that a store of the first release would not understand, or a state that it could not load.
func (w *world) checkVersion(n *node, method string, argument []byte) {
	state, err := n.store.GetState(w.context)
	if w.controller.getSplit().LastGeneration > 0 {
		w.raiseVersion()
	}
	if err != nil || w.version.IsActive(clusterversion.Newest) {
		return
	}
	name, _, _ := strings.Cut(method, " ")
	if !slices.Contains(releasedMethods, name) || hasExtension(argument) || hasExtension(wire.Marshal(state)) {
		w.reportViolation("R19: %s on %s uses version 2 before the cluster version has risen", method, n.name)
	}
}
