package nemesis

import (
	"errors"
	"fmt"
	"sync"
	"syscall"

	"github.com/tablesplit/tablesplit/internal/cli/localcluster"
)

// processControl kills and pauses nodes. Faults can overlap, so a node returns
// only when the last fault on it has ended. Each method returns its undo
// function, which the caller runs even after an error.
type processControl struct {
	cluster *localcluster.Cluster
	// diskMutex serializes the faults that change data directories.
	diskMutex sync.Mutex

	mutex                                   sync.Mutex
	killCounts, pauseCounts, fullDiskCounts map[string]int
}

func (p *processControl) lock() (unlock func()) {
	p.mutex.Lock()
	if p.killCounts == nil {
		p.killCounts, p.pauseCounts, p.fullDiskCounts = map[string]int{}, map[string]int{}, map[string]int{}
	}
	return p.mutex.Unlock
}

func (p *processControl) killNodes(nodes []string) (undo func() error, err error) {
	defer p.lock()()
	var running []string
	for _, name := range nodes {
		if p.killCounts[name]++; p.killCounts[name] == 1 {
			running = append(running, name)
		}
	}
	return func() (err error) {
		defer p.lock()()
		for _, name := range nodes {
			if p.killCounts[name]--; p.killCounts[name] == 0 {
				err = errors.Join(err, p.startNodeLocked(name))
			}
		}
		return err
	}, p.cluster.KillNodes(running...)
}

// startNodeLocked starts a node under the faults that are still in effect on it.
func (p *processControl) startNodeLocked(name string) error {
	err := p.cluster.StartNode(name)
	if p.fullDiskCounts[name] > 0 {
		err = errors.Join(err, p.cluster.SetDiskFull(name, true))
	}
	return errors.Join(err, p.signalPauseState(name))
}

func (p *processControl) pauseNodes(nodes []string) (undo func() error, err error) {
	addPauses := func(delta int) (err error) {
		defer p.lock()()
		for _, name := range nodes {
			p.pauseCounts[name] += delta
			err = errors.Join(err, p.signalPauseState(name))
		}
		return err
	}
	return func() error { return addPauses(-1) }, addPauses(1)
}

func (p *processControl) signalPauseState(name string) error {
	switch {
	case p.killCounts[name] > 0:
		return nil
	case p.pauseCounts[name] > 0:
		return p.cluster.SignalNode(name, syscall.SIGSTOP)
	default:
		return p.cluster.SignalNode(name, syscall.SIGCONT)
	}
}

func (p *processControl) checkNodes() error {
	defer p.lock()()
	for _, node := range p.cluster.ListNodes() {
		if p.killCounts[node.Name] == 0 && !p.cluster.IsRunning(node.Name) {
			return fmt.Errorf("node %s exited by itself: %s", node.Name, p.cluster.ReadLogTail(node.Name))
		}
	}
	return nil
}
