package nemesis

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/cli/localcluster"
)

const (
	fakeNodeName, fakeNodeFileCount = "source-0", 300
	// fakeNodeVariable makes the test binary act as a node with that data directory.
	fakeNodeVariable = "FAKE_NODE_DIRECTORY"
)

func TestMain(m *testing.M) {
	if directory := os.Getenv(fakeNodeVariable); directory != "" {
		runFakeNode(directory)
		return
	}
	m.Run()
}

// runFakeNode renames its files again and again, and once more after SIGTERM. It panics if it cannot write.
func runFakeNode(directory string) {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	for isLast := false; !isLast; {
		isLast = ctx.Err() != nil
		paths, _ := filepath.Glob(filepath.Join(directory, "*"))
		for index, path := range paths {
			if err := os.WriteFile(path, []byte("data"), 0o600); err != nil {
				panic(err)
			}
			_ = os.Rename(path, filepath.Join(directory, fmt.Sprint(index, "-", time.Now().UnixNano())))
		}
	}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startFakeNode(t *testing.T) (control *processControl, dataDirectory string) {
	options := localcluster.Options{IsTemporary: true}
	options.Directory = t.TempDir()
	dataDirectory = filepath.Join(options.Directory, "data", fakeNodeName)
	options.Environment = []string{fakeNodeVariable + "=" + dataDirectory}
	cluster, err := localcluster.Prepare(options)
	requireNoError(t, err)
	t.Cleanup(func() { _ = cluster.Stop(context.Background()) })
	requireNoError(t, os.MkdirAll(dataDirectory, 0o700))
	for index := range fakeNodeFileCount {
		requireNoError(t, os.WriteFile(filepath.Join(dataDirectory, fmt.Sprint(index)), nil, 0o600))
	}
	requireNoError(t, cluster.StartNode(fakeNodeName))
	for err == nil && cluster.IsRunning(fakeNodeName) {
		time.Sleep(retryDelay)
		_, err = os.Stat(filepath.Join(dataDirectory, "0"))
	}
	return &processControl{cluster: cluster}, dataDirectory
}

func TestBackupDuringAnUpgradeHasEveryFile(t *testing.T) {
	control, directory := startFakeNode(t)
	var upgrade sync.WaitGroup
	_, err := control.restoreNodes(t.Context(), []string{fakeNodeName}, func() {
		upgrade.Go(func() {
			for deadline := time.Now().Add(backupAge); time.Now().Before(deadline); {
				if entries, _ := os.ReadDir(directory + ".backup"); len(entries) > 0 {
					break
				}
			}
			if err := control.upgradeNode(t.Context(), fakeNodeName); err != nil {
				t.Error(err)
			}
		})
	})
	upgrade.Wait()
	requireNoError(t, err)
	if entries, err := os.ReadDir(directory); len(entries) != fakeNodeFileCount {
		t.Fatalf("the restored directory has %d files and error %v, expected %d", len(entries), err, fakeNodeFileCount)
	}
}

func TestExitOnAFullDiskIsReportedWithItsCause(t *testing.T) {
	control, _ := startFakeNode(t)
	_, err := control.fillDisks([]string{fakeNodeName}, false)
	requireNoError(t, err)
	for control.cluster.IsRunning(fakeNodeName) {
		time.Sleep(retryDelay)
	}
	err = control.checkNodes()
	for _, expected := range []string{"panic: ", syscall.EFBIG.Error(), "exit status 2"} {
		if !strings.Contains(err.Error(), expected) {
			t.Errorf("the error %q lacks %q", err, expected)
		}
	}
}
