package meta

import (
	"context"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/system/admission"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	// PacingUnitBytes is how much is read or written between two admissions.
	PacingUnitBytes = 256 << 10
	// baselineIntervalCount is the number of intervals that are measured before the first admission.
	baselineIntervalCount = 4
	// The measurement ends after pacingIdleTimeout without an admission.
	pacingIdleTimeout = 5 * time.Second
	maxProbeDelay     = time.Second
)

// delayProbe runs for one interval. Like a write of the application, each step waits for a core, the WAL's locks, the
// disk and the standbys. The server times it, so neither the network nor this process's load counts.
const delayProbe = `DO $$ DECLARE due timestamptz; delays interval[]; BEGIN
	FOR step IN 1..5 LOOP
		due := clock_timestamp() + interval '8ms';
		PERFORM pg_sleep_until(due), pg_logical_emit_message(true, 'tablesplit', '');
		COMMIT;
		delays[step] := clock_timestamp() - due;
	END LOOP;
	PERFORM set_config('tablesplit.delay', delays::text, false);
END $$`

// serverPacer keeps a process's scans and loads from delaying the application on one server (R16).
// Plain SQL's latency is invisible, so it measures that of delayProbe instead.
type serverPacer struct {
	mutex sync.Mutex
	// throttle is nil while no measurement runs. hasBaseline is closed after its first intervals.
	throttle      *admission.RemoteThrottle
	hasBaseline   chan struct{}
	lastAdmission time.Time
	pendingBytes  int
}

// serverPacers maps a server's conn.OutageTracker to its pacer.
var serverPacers sync.Map

// AdmitBytes waits until the write side of the shards in state can bear byteCount more bytes of bulk work in store.
// Work in a sink counts too, because the two servers may share cores or a disk.
func AdmitBytes(ctx context.Context, store *Store, state *change.State, byteCount int) error {
	if source := store.Options.Source; source != nil && (state == nil || !state.Owns(&state.Shards[0])) {
		store = source
	} else if !store.HasLog() {
		return nil
	}
	pacer, _ := serverPacers.LoadOrStore(store.Pools.Outages, &serverPacer{})
	return pacer.(*serverPacer).admitBytes(ctx, store, byteCount)
}

func (p *serverPacer) admitBytes(ctx context.Context, store *Store, byteCount int) error {
	p.mutex.Lock()
	if p.pendingBytes += byteCount; p.pendingBytes < PacingUnitBytes {
		p.mutex.Unlock()
		return nil
	}
	byteCount, p.pendingBytes, p.lastAdmission = p.pendingBytes, 0, time.Now()
	isFirst := p.throttle == nil
	if isFirst {
		p.throttle, p.hasBaseline = admission.NewRemoteThrottle(), make(chan struct{})
	}
	throttle, hasBaseline := p.throttle, p.hasBaseline
	p.mutex.Unlock()
	if isFirst {
		store.Workers.Go(func() { p.measureUntilIdle(store, throttle, sync.OnceFunc(func() { close(hasBaseline) })) })
	}
	select {
	case <-hasBaseline:
		return throttle.AdmitBytes(ctx, byteCount)
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (p *serverPacer) measureUntilIdle(store *Store, throttle *admission.RemoteThrottle, endBaseline func()) {
	const intervalsPerClientCheck = 20
	defer endBaseline()
	var hasClient bool
	for count := 0; !p.stopIfIdle(store.Lifetime); count++ {
		if count == baselineIntervalCount {
			endBaseline()
		}
		start := time.Now()
		ctx, cancel := context.WithTimeout(store.Lifetime, maxProbeDelay)
		var delays []time.Duration
		var err error
		if count%intervalsPerClientCheck == 0 {
			var isDetected bool
			isDetected, err = DetectClients(ctx, store)
			hasClient = isDetected || hasClient && err != nil
		}
		if err == nil && hasClient {
			delays, err = MeasureDelays(ctx, store)
		}
		if err != nil && ctx.Err() != nil {
			delays = []time.Duration{maxProbeDelay}
		} else if len(delays) == 0 {
			endBaseline()
			wait.Sleep(ctx, time.Second/intervalsPerClientCheck)
		}
		cancel()
		throttle.EndInterval(delays, time.Since(start))
	}
}

func (p *serverPacer) stopIfIdle(ctx context.Context) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if ctx.Err() != nil || time.Since(p.lastAdmission) > pacingIdleTimeout {
		p.throttle = nil
	}
	return p.throttle == nil
}

// MeasureDelays runs delayProbe on the server of store.
func MeasureDelays(ctx context.Context, store *Store) (delays []time.Duration, err error) {
	err = store.Pools.Connect(ctx, store.Pools.Application, func(connection *pgx.Conn) error {
		if _, err := connection.Exec(ctx, delayProbe); err != nil {
			return err
		}
		return connection.QueryRow(ctx, "SELECT current_setting('tablesplit.delay')::interval[]").Scan(&delays)
	})
	return delays, err
}
