package compatibility

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/cli/localcluster"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/server/admin"
)

func TestUpgradeVoidsTheVerifyOfTheBuiltInStore(t *testing.T) {
	for _, release := range []string{"f9125fb", "d8dd9733"} {
		t.Run(release, func(t *testing.T) { testUpgradeVoidsTheVerify(t, release) })
	}
}

func testUpgradeVoidsTheVerify(t *testing.T, release string) {
	directory, expected := extractArchive(t, filepath.Join("testdata", release+archiveSuffix))
	s := startSession(t, localcluster.Options{GenerateOptions: config.GenerateOptions{Directory: directory}}, expected)
	waitUntil(t, "the cluster version rises", operationTimeout, s.hasRaisedVersion)
	requireNoError(s.admin.Resume(s.ctx, "search"))
	requireNoError(s.admin.Wait(s.ctx, admin.UntilCaughtUp))
	_, cutoverErr := s.admin.Cutover(s.ctx, admin.HandoffRequest{})
	for command, err := range map[string]error{"cutover": cutoverErr, "finish": s.admin.Finish(s.ctx)} {
		if err == nil || !strings.Contains(err.Error(), "`tablesplit verify`") {
			t.Fatalf("%s returned %v, expected it to ask for a verify", command, err)
		}
	}
	s.requireVerify()
	s.handOver(nil, true)
	requireNoError(s.admin.Finish(s.ctx))
}
