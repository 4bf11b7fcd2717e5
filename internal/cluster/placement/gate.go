package placement

import (
	"sync"
	"time"
)

const (
	// HoldDuration is how long one Hold lasts.
	HoldDuration = 3 * time.Second
	// settleDuration covers a leader transfer, or a reader's start on its new node.
	settleDuration = 500 * time.Millisecond
)

// Gate keeps balancing moves and handoffs apart. Only latency depends on it. The zero value is open.
type Gate struct {
	mutex                sync.Mutex
	openTime, settleTime time.Time
}

// RunMoves calls move unless the gate is held.
func (g *Gate) RunMoves(move func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if time.Now().After(g.openTime) {
		move()
		g.settleTime = time.Now().Add(settleDuration)
	}
}

// Hold waits until the moves in progress have settled, and prevents others for HoldDuration.
func (g *Gate) Hold() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	time.Sleep(time.Until(g.settleTime))
	g.openTime = time.Now().Add(HoldDuration)
}
