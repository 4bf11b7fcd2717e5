package nemesis

import "errors"

// fillDisks makes every write of the nodes to a file fail. With isRestarted, they also have to start in that state.
func (p *processControl) fillDisks(nodes []string, isRestarted bool) (undo func() error, err error) {
	addFaults := func(delta int) (err error) {
		defer p.lock()()
		for _, name := range nodes {
			if p.fullDiskCounts[name] += delta; p.killCounts[name] == 0 {
				err = errors.Join(err, p.cluster.SetDiskFull(name, p.fullDiskCounts[name] > 0))
			}
		}
		return err
	}
	if err = addFaults(1); isRestarted {
		restart, killErr := p.killNodes(nodes)
		err = errors.Join(err, killErr, restart())
	}
	return func() error { return addFaults(-1) }, err
}
