package proxy

import (
	"maps"
	"slices"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pool"
)

type counters struct {
	transactionCount, refusedStatementCount         atomic.Int64
	loginFailureCount, openedConnectionCount        atomic.Int64
	waitCount, queueRefusalCount                    atomic.Int64
	heldStatementCount, lookupCount, totalReadCount atomic.Int64
	resetCount, probeCount                          atomic.Int64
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
	counts := &p.metrics
	addCounter("transactions_total", "Transactions that have ended.", &counts.transactionCount)
	addCounter("refused_statements_total", "Statements refused with TS005.", &counts.refusedStatementCount)
	addCounter("login_failures_total", "Connections refused at login.", &counts.loginFailureCount)
	addCounter("server_connections_opened_total", "Connections added to the pool.", &counts.openedConnectionCount)
	addCounter("waits_total", "Transactions that have waited for a server connection.", &counts.waitCount)
	addCounter("wait_failures_total", "Sessions ended by a full queue or by wait_timeout.", &counts.queueRefusalCount)
	addCounter("resets_total", "Changes of a server connection from one session to another.", &counts.resetCount)
	addCounter("probes_total", "Reads of a session's state after a transaction.", &counts.probeCount)
	addCounter("held_statements_total", "Statements that have waited for a handoff.", &counts.heldStatementCount)
	addCounter("lookups_total", "Queries for the shard of a row.", &counts.lookupCount)
	addCounter("total_reads_total", "Statements that have waited for the total tables.", &counts.totalReadCount)
	addGauge("clients", "Sessions.", func() int { return len(p.listSessions()) })
	addGauge("pinned_clients", "Sessions that keep a connection between transactions.", p.countPinnedSessions)
	addGauge("waiting_clients", "Sessions that wait for a server connection.",
		func() int { return p.sumPoolStatistics().WaiterCount })
	addGauge("pool_size", "The limit of server connections.", func() int { return p.sumPoolStatistics().Size })
	addGauge("busy_server_connections", "Server connections that a session holds.",
		func() int { return p.sumPoolStatistics().BusyCount })
	addGauge("idle_server_connections", "Server connections that no session holds.",
		func() int { return p.sumPoolStatistics().IdleCount })
}

func (p *Proxy) sumPoolStatistics() (sum pool.Statistics) {
	for _, counted := range p.databases {
		statistics := counted.pool.GetStatistics()
		sum.Size, sum.WaiterCount = sum.Size+statistics.Size, sum.WaiterCount+statistics.WaiterCount
		sum.BusyCount, sum.IdleCount = sum.BusyCount+statistics.BusyCount, sum.IdleCount+statistics.IdleCount
	}
	return sum
}

func (p *Proxy) listSessions() []*session {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Collect(maps.Values(p.sessions))
}

func (p *Proxy) countPinnedSessions() (count int) {
	for _, session := range p.listSessions() {
		session.mutex.Lock()
		server := session.server
		if server != nil && (server.isPinned || server.isPinnedForLife || session.state.sequences.isPinned) {
			count++
		}
		session.mutex.Unlock()
	}
	return count
}
