package operator

import (
	"errors"
	"os"
	"testing"
)

func TestControllerRestoredInAStoppedClusterVoidsItsVerify(t *testing.T) {
	s := startSmallSession(t, 1, false)
	s.runCommands("import "+s.writeRows(100), "start", "wait --until ready")
	s.restartWith(func(directory string) error { return os.CopyFS(directory+".backup", os.DirFS(directory)) })
	s.runCommands("wait --until caught-up")
	if s.getStatus().LastVerify == nil {
		t.Fatal("a restart that lost nothing has voided the verify")
	}
	s.runCommands("rebuild search", "wait --until caught-up")
	s.restartWith(func(directory string) error {
		return errors.Join(os.RemoveAll(directory), os.Rename(directory+".backup", directory))
	})
	s.runCommands("wait --until caught-up")
	s.run(1, "needs a passed", "cutover")
}
