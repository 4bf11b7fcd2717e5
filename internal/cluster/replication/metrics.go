package replication

import (
	"fmt"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tablesplit/tablesplit/internal/system/admission"
)

type metrics struct {
	commands, entries, elections       prometheus.Counter
	sentBytes, sendFailures            prometheus.Counter
	writtenBytes, attachmentBytes      prometheus.Counter
	snapshotRestores, snapshotFailures prometheus.Counter
	restoredBytes                      prometheus.Counter
	leaders, logBytes, cacheBytes      prometheus.Gauge
	syncSeconds                        prometheus.Histogram
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	const prefix = "tablesplit_replication_"
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name + "_total", Help: help})
	}
	newGauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: prefix + name, Help: help})
	}
	return &metrics{
		commands:         newCounter("commands", "Commands proposed by this node."),
		entries:          newCounter("entries", "Log entries proposed by this node."),
		elections:        newCounter("elections", "Elections won by this node, including transfers."),
		sentBytes:        newCounter("sent_bytes", "Bytes of Raft messages and pings sent."),
		sendFailures:     newCounter("send_failures", "Packets that could not be sent."),
		writtenBytes:     newCounter("written_bytes", "Bytes written to the write-ahead log."),
		attachmentBytes:  newCounter("attachment_bytes", "Bytes written to attachment files."),
		snapshotRestores: newCounter("snapshot_restores", "Snapshots restored on this node."),
		snapshotFailures: newCounter("snapshot_failures", "Snapshots that this node failed to deliver."),
		restoredBytes:    newCounter("restored_bytes", "Bytes that this node's restoring replicas have received."),
		leaders:          newGauge("leaders", "Groups led by this node."),
		logBytes:         newGauge("log_bytes", "Size of the retained log segments and attachments."),
		cacheBytes:       newGauge("cache_bytes", "Size of the cached log entries."),
		syncSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: prefix + "sync_seconds", Help: "Duration of one write and sync of the write-ahead log.",
			Buckets: prometheus.ExponentialBuckets(0.000125, 2, 15),
		}),
	}
}

func (m *metrics) observeSync(byteCount int, duration time.Duration) {
	m.writtenBytes.Add(float64(byteCount))
	admission.ObserveSync(duration)
	m.syncSeconds.Observe(duration.Seconds())
}

// raftLogger drops Raft's routine messages, which a thousand groups would repeat a thousand times.
type raftLogger struct{ logger *slog.Logger }

func (raftLogger) Debug(...any)                       {}
func (raftLogger) Debugf(string, ...any)              {}
func (raftLogger) Info(...any)                        {}
func (raftLogger) Infof(string, ...any)               {}
func (l raftLogger) Warning(v ...any)                 { l.logger.Debug(fmt.Sprint(v...)) }
func (l raftLogger) Warningf(format string, v ...any) { l.logger.Debug(fmt.Sprintf(format, v...)) }
func (l raftLogger) Error(v ...any)                   { l.logger.Error(fmt.Sprint(v...)) }
func (l raftLogger) Errorf(format string, v ...any)   { l.logger.Error(fmt.Sprintf(format, v...)) }
func (l raftLogger) Fatal(v ...any)                   { l.Panic(v...) }
func (l raftLogger) Fatalf(format string, v ...any)   { l.Panicf(format, v...) }
func (l raftLogger) Panicf(format string, v ...any)   { l.Panic(fmt.Sprintf(format, v...)) }
func (l raftLogger) Panic(v ...any) {
	l.Error(v...)
	panic(fmt.Sprint(v...))
}
