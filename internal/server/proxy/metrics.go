package proxy

import (
	"maps"
	"slices"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
)

type counters struct {
	transactionCount, refusedStatementCount  atomic.Int64
	loginFailureCount, openedConnectionCount atomic.Int64
	waitCount, queueRefusalCount             atomic.Int64
	resetCount, probeCount                   atomic.Int64
}

// RegisterMetrics adds the proxy's metrics to registry.
func (p *Proxy) RegisterMetrics(registry prometheus.Registerer) {
	addCounter := func(name, help string, counter *atomic.Int64) {
		options := prometheus.CounterOpts{Name: "tablesplit_proxy_" + name, Help: help}
		registry.MustRegister(prometheus.NewCounterFunc(options, func() float64 { return float64(counter.Load()) }))
	}
	addGauge := func(name, help string, read func() int) {
		options := prometheus.GaugeOpts{Name: "tablesplit_proxy_" + name, Help: help}
		registry.MustRegister(prometheus.NewGaugeFunc(options, func() float64 { return float64(read()) }))
	}
	counts, pool := &p.metrics, p.database.pool
	addCounter("transactions_total", "Transactions that have ended.", &counts.transactionCount)
	addCounter("refused_statements_total", "Statements refused with TS005.", &counts.refusedStatementCount)
	addCounter("login_failures_total", "Connections refused at login.", &counts.loginFailureCount)
	addCounter("server_connections_opened_total", "Connections added to the pool.", &counts.openedConnectionCount)
	addCounter("waits_total", "Transactions that have waited for a server connection.", &counts.waitCount)
	addCounter("wait_failures_total", "Sessions ended by a full queue or by wait_timeout.", &counts.queueRefusalCount)
	addCounter("resets_total", "Changes of a server connection from one session to another.", &counts.resetCount)
	addCounter("probes_total", "Reads of a session's state after a transaction.", &counts.probeCount)
	addGauge("clients", "Sessions.", func() int { return len(p.listSessions()) })
	addGauge("pinned_clients", "Sessions that keep a connection between transactions.", p.countPinnedSessions)
	addGauge("waiting_clients", "Sessions that wait for a server connection.",
		func() int { return pool.GetStatistics().WaiterCount })
	addGauge("pool_size", "The limit of server connections.", func() int { return pool.GetStatistics().Size })
	addGauge("busy_server_connections", "Server connections that a session holds.",
		func() int { return pool.GetStatistics().BusyCount })
	addGauge("idle_server_connections", "Server connections that no session holds.",
		func() int { return pool.GetStatistics().IdleCount })
}

func (p *Proxy) listSessions() []*session {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Collect(maps.Values(p.sessions))
}

func (p *Proxy) countPinnedSessions() (count int) {
	for _, session := range p.listSessions() {
		session.mutex.Lock()
		state := &session.state
		if session.server != nil && (state.isPinned || state.isPinnedForLife || state.sequences.isPinned) {
			count++
		}
		session.mutex.Unlock()
	}
	return count
}
