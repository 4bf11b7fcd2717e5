package integrity

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"runtime/debug"
)

const crashReportName = "crash.log"

// corruptionFrame is in the stack of the panic with which Pebble 2.1 reports damage to a blob file that arose after
// this package's checks. That may run on one of Pebble's goroutines, where nothing can recover it.
const corruptionFrame = "pebble/v2.(*DB).reportCorruption("

// WatchCrashes marks the storage as damaged if the previous process crashed over corruption, which would otherwise
// repeat after each restart. It then makes this process leave its own report.
func (q Quarantine) WatchCrashes() error {
	path := q.getPath(crashReportName)
	report, err := os.ReadFile(path)
	if bytes.Contains(report, []byte(corruptionFrame)) {
		err = q.MarkDamaged(errors.New(string(report)))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(debug.SetCrashOutput(file, debug.CrashOptions{}), file.Close())
}
