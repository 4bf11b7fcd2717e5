package proxy

import (
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
)

var (
	buildDirectory string
	getExecutable  = sync.OnceValue(func() string {
		path := filepath.Join(buildDirectory, "tablesplit")
		must(exec.Command("go", "build", "-o", path, "../../cmd/tablesplit").Output())
		return path
	})
)

func TestMain(m *testing.M) {
	buildDirectory = must(os.MkdirTemp("", "tablesplit-proxy-"))
	status := m.Run()
	_ = os.RemoveAll(buildDirectory)
	os.Exit(status)
}
