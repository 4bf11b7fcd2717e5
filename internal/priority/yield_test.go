package priority

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

func TestBulkWorkPausesOnlyOnAnOverloadedMachine(t *testing.T) {
	defer machineLoad.Store(nil)
	for text, expected := range map[string]time.Duration{
		"90.01 80.02 70.03 10/4000 123456\n": 0,
		"0.01 0.02 0.03 11/4000 123456\n":    3 * maxPauseCount * pauseDuration,
		"":                                   0,
	} {
		path := filepath.Join(t.TempDir(), "loadavg")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		file, err := os.Open(path)
		if err != nil {
			t.Fatal(err)
		}
		machineLoad.Store(&loadGauge{file: file, maxRunnableCount: 10})
		synctest.Test(t, func(t *testing.T) {
			defer file.Close()
			var yielder Yielder
			start := time.Now()
			for range 3 {
				time.Sleep(minWorkDuration)
				// Rows that take no time cause no further pause.
				for range 4 * yieldRowCount {
					yielder.AddRow()
				}
			}
			if elapsed := time.Since(start) - 3*minWorkDuration; elapsed != expected {
				t.Errorf("with the load %q the pauses took %v, expected %v", text, elapsed, expected)
			}
		})
	}
}
