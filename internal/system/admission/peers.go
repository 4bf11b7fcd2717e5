package admission

import (
	"context"
	"sync"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/wire"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	// slowPollInterval applies to a peer on this machine that serves no requests, and to one that does not answer.
	slowPollInterval = 500 * time.Millisecond
	pollTimeout      = time.Second
	// reportLifetime is how long a peer's pressure or activity counts.
	reportLifetime = 4 * adjustInterval
	pressureScale  = 100
)

// Peer is another node that a node polls while it has background work.
type Peer struct {
	// Call passes request to the peer's Controller.ServePoll.
	Call func(ctx context.Context, request []byte) ([]byte, error)
	// IsAffected means that this node's work can delay the peer's requests: they share a machine or a Raft group.
	IsAffected bool
	// IsRemote means that the peer is on another machine, so the round trip includes this machine's network queue.
	IsRemote bool
}

// peerMonitor keeps the last answer of one Peer.
type peerMonitor struct {
	Peer

	mutex sync.Mutex
	// callStart is zero unless a call is in progress.
	callStart, answerTime time.Time
	roundTrip             time.Duration
	pressure              float64
	isServing             bool
}

func (m *peerMonitor) pollUntilCanceled(ctx context.Context, getActivity func() (Activity, bool)) {
	for delay := adjustInterval; wait.Sleep(ctx, delay); {
		delay = adjustInterval
		if activity, hasRecentWork := getActivity(); hasRecentWork {
			start := time.Now()
			if isServing, err := m.poll(ctx, activity); err != nil || !isServing && !m.IsRemote {
				delay = slowPollInterval
			}
			delay -= time.Since(start)
		}
	}
}

func (m *peerMonitor) poll(ctx context.Context, activity Activity) (isServing bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	start := time.Now()
	m.mutex.Lock()
	m.callStart = start
	m.mutex.Unlock()
	if !m.IsAffected {
		activity = Idle
	}
	reply, err := m.Call(ctx, []byte{byte(activity)})
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.callStart = (time.Time{}); err != nil {
		return false, err
	}
	in := wire.NewReader(reply)
	isServing, pressure := in.Bool(), float64(in.Uvarint())/pressureScale
	if err := in.Finish(); err != nil {
		return false, err
	}
	m.answerTime, m.roundTrip, m.pressure = time.Now(), time.Since(start), pressure
	m.isServing = isServing
	return isServing, nil
}

// getReport returns the pressure on the peer's requests and the round trip. Each is 0 if it is unknown or irrelevant.
func (m *peerMonitor) getReport() (pressure float64, roundTrip time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	age := time.Since(m.answerTime)
	if m.IsAffected && age < reportLifetime {
		pressure = m.pressure
	}
	if m.IsRemote && age < reportLifetime {
		roundTrip = m.roundTrip
	}
	// A peer that has been silent for pollTimeout is down, which says nothing about the network's queue.
	if m.IsRemote && !m.callStart.IsZero() && age < pollTimeout {
		roundTrip = max(m.roundTrip, time.Since(m.callStart))
	}
	return pressure, roundTrip
}

// isServingNeighbor reports whether the peer is on this machine, and served requests when it last answered.
func (m *peerMonitor) isServingNeighbor() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return !m.IsRemote && (m.isServing || m.answerTime.IsZero())
}

// ServePoll records the caller's activity, and returns the pressure on this node's requests.
func (c *Controller) ServePoll(request []byte) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(request) == 1 && Activity(request[0]) < activityCount {
		c.activityTimes[request[0]] = time.Now()
	}
	var out wire.Writer
	out.Bool(time.Since(c.requestTime) < pollTimeout)
	out.Uvarint(uint64(c.requestPressure * pressureScale))
	return out.Buffer
}
