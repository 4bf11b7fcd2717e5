package fence

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestHandoffWaitsOnceForTheLeasesOfEachInstallation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var leases leaseWait
		for _, step := range []struct {
			installation string
			waits        bool
		}{{"first", true}, {"first", false}, {"second", true}} {
			start := time.Now()
			if err := leases.awaitExpiry(t.Context(), step.installation); err != nil || time.Since(start) > LeaseDuration != step.waits {
				t.Fatalf("%v took %s, with the error %v", step, time.Since(start), err)
			}
		}
	})
}
