package nemesis

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// upgradeNodes restarts the nodes on the current binary in random order, each once the one before it is ready.
// The pauses between them add up to duration.
func (n *Nemesis) upgradeNodes(ctx context.Context, duration time.Duration, source *rand.Rand) error {
	ctx, cancel := context.WithTimeout(ctx, n.options.Spec.StepTimeout+duration)
	defer cancel()
	nodes := n.options.Cluster.Config.Nodes
	for _, index := range source.Perm(len(nodes)) {
		name := nodes[index].Name
		if err := n.processes.upgradeNode(ctx, name); err != nil {
			return err
		}
		if err := n.options.Cluster.WaitUntilReady(ctx, name); err != nil {
			return err
		}
		n.options.Logf("upgraded %s", name)
		wait.Sleep(ctx, duration/time.Duration(len(nodes)))
	}
	return nil
}

// upgradeNode leaves the restart of a node that is down to the fault that killed it.
func (p *processControl) upgradeNode(ctx context.Context, name string) error {
	defer p.lock()()
	if p.cluster.UpgradeNode(name); p.killCounts[name] > 0 {
		return nil
	}
	if err := p.cluster.StopNode(ctx, name); err != nil {
		return err
	}
	return p.startNodeLocked(name)
}
