package rowstore

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

func TestDiskGaugeCountsTheBlobFilesFromBeforeARestart(t *testing.T) {
	const rowCount, rowBytes = 200, 4096
	t.Parallel()
	options, random := newTestOptions(t), rand.New(rand.NewPCG(1, 1))
	options.FS = vfs.NewMem()
	replica := openReplica(t, options, change.TotalLog)
	for id := range int64(rowCount) {
		replica.write(&change.Write{Operation: change.OperationPut, Key: newKey(0, id), Value: generateValueOfSize(random, rowBytes)})
	}
	replica.flush()
	replica.stop()

	registry := prometheus.NewRegistry()
	options.Metrics = registry
	replica = openReplica(t, options, change.TotalLog)
	t.Cleanup(replica.stop)
	families, err := registry.Gather()
	requireNoError(t, err)
	var actual float64
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			if family.GetName() == "tablesplit_rowstore_disk_bytes" && metric.GetLabel()[0].GetValue() == "live" {
				actual = metric.GetGauge().GetValue()
			}
		}
	}
	if expected := float64(replica.measureDiskBytes()); actual < expected || actual > 1.1*expected {
		t.Fatalf("the gauge is %.0f bytes, and the data files have %.0f", actual, expected)
	}
}
