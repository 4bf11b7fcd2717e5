// Package conformance is the test suite that every change.Sink and change.Store must pass.
// An implementation's own tests call RunSink or RunStore with a constructor.
// The table has the default schema and ShardCount shards.
package conformance

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/wait"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// ShardCount is the number of shards of the suite's table.
const ShardCount = 2

const (
	testTimeout = 2 * time.Minute
	// blockedTime is how long a call that must wait is observed not to return.
	blockedTime  = 150 * time.Millisecond
	pollInterval = 10 * time.Millisecond
)

var table = schema.Default()

// fixture has what all tests share.
type fixture struct {
	*testing.T
	ctx context.Context
}

func newFixture(t *testing.T) fixture {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return fixture{t, ctx}
}

// newRow returns a row of shard. Keys are in the order of id, and the indexed and other columns all depend on content.
func newRow(shard, id, content int, version change.Version) change.Row {
	builder := table.NewRowBuilder()
	for account := 1; ; account++ {
		builder.Reset()
		err := builder.SetValues(map[string]any{
			"shipment_id": int64(id), "account_id": int64(account), "status": fmt.Sprint("status", content), "weight_grams": int64(content),
			"description": "two pallets", "created_at": time.Unix(int64(content), 0), "details": fmt.Sprintf("%0100d", content),
		})
		if err != nil {
			panic(err)
		}
		key, err := builder.AppendKey(nil)
		if err != nil {
			panic(err)
		}
		if table.ComputeShard(key, ShardCount) == shard {
			return change.Row{Shard: shard, Key: key, Value: builder.AppendValue(nil), Version: version}
		}
	}
}

func newKey(shard, id int) []byte { return newRow(shard, id, 0, change.Version{}).Key }

func (f fixture) require(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f fixture) assertCode(err error, expected failure.Code) {
	f.Helper()
	if actual := failure.CodeOf(err); actual != expected {
		f.Fatalf("got error %q with code %d, expected code %d", err, actual, expected)
	}
}

func (f fixture) getState(sink change.Sink) *change.State {
	f.Helper()
	state, err := sink.GetState(f.ctx)
	f.require(err)
	return state
}

func (f fixture) waitUntil(description string, condition func() bool) {
	f.Helper()
	for !condition() {
		if f.ctx.Err() != nil {
			f.Fatalf("timed out waiting until %s", description)
		}
		time.Sleep(pollInterval)
	}
}

// assertWaits checks that call does not return before release is called, and returns its error.
func (f fixture) assertWaits(call func() error, release func()) error {
	f.Helper()
	result := make(chan error, 1)
	go func() { result <- call() }()
	select {
	case err := <-result:
		f.Fatalf("the call returned %v, expected it to wait", err)
	case <-time.After(blockedTime):
	}
	release()
	return <-result
}

// compare runs a comparison and returns its fingerprints in key order. Like verify, it retries a replica that is unavailable.
func (f fixture) compare(replica change.Replica, comparison *change.Comparison) ([]change.Fingerprint, change.ComparisonResult) {
	f.Helper()
	var fingerprints []change.Fingerprint
	result, err := replica.Compare(f.ctx, comparison, func(page []change.Fingerprint) error {
		for _, fingerprint := range page {
			fingerprint.Key = bytes.Clone(fingerprint.Key)
			fingerprints = append(fingerprints, fingerprint)
		}
		return nil
	})
	if failure.Is(err, failure.Unavailable) && wait.Sleep(f.ctx, 100*time.Millisecond) {
		return f.compare(replica, comparison)
	}
	f.require(err)
	slices.SortFunc(fingerprints, func(a, b change.Fingerprint) int { return bytes.Compare(a.Key, b.Key) })
	return fingerprints, result
}

func hasRowVersions(sink change.Sink) bool {
	source, isSource := sink.(interface{ HasRowVersions() bool })
	return !isSource || source.HasRowVersions()
}

func hashRow(row *change.Row, isProjected bool) uint64 {
	if isProjected {
		return change.HashRow(row.Key, table.AppendProjection(nil, row.Value))
	}
	return change.HashRow(row.Key, row.Value)
}

func formatRow(key []byte, version change.Version, hash uint64, hasVersions bool) string {
	if !hasVersions {
		version = change.Version{}
	}
	return fmt.Sprintf("%s@%s#%x", table.FormatKey(key), version, hash)
}

// assertFingerprints checks that fingerprints are those of expected.
func (f fixture) assertFingerprints(target *change.Target, fingerprints []change.Fingerprint, expected []change.Row) {
	f.Helper()
	hasVersions := hasRowVersions(target.Sink)
	var expectedRows, actualRows []string
	for i := range expected {
		expectedRows = append(expectedRows, formatRow(expected[i].Key, expected[i].Version, hashRow(&expected[i], target.IsProjected), hasVersions))
	}
	for _, fingerprint := range fingerprints {
		actualRows = append(actualRows, formatRow(fingerprint.Key, fingerprint.Version, fingerprint.Hash, hasVersions))
	}
	slices.Sort(expectedRows)
	slices.Sort(actualRows)
	if !slices.Equal(actualRows, expectedRows) {
		f.Fatalf("%s has %d rows %.1000s, expected %d rows %.1000s", target.Name, len(actualRows), fmt.Sprint(actualRows), len(expectedRows), fmt.Sprint(expectedRows))
	}
}

// assertStoredRows checks that the live rows of each of the target's replicas are exactly expected.
func (f fixture) assertStoredRows(target *change.Target, expected []change.Row) {
	f.Helper()
	comparison := &change.Comparison{}
	for _, shard := range target.Shards {
		comparison.Expected = append(comparison.Expected, change.ShardBuckets{Shard: shard})
	}
	replicas := target.Sink.ListReplicas()
	if len(replicas) == 0 {
		f.Fatalf("%s has no replicas", target.Name)
	}
	for _, replica := range replicas {
		fingerprints, _ := f.compare(replica, comparison)
		f.assertFingerprints(target, fingerprints, expected)
	}
}
