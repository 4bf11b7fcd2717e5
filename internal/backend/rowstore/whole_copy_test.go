package rowstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/system/fsutil"
)

// These methods copy a whole replica in one stream, with the staging of a restore but without its rounds.

func (t *table) OpenSnapshot() (replication.Snapshot, error) {
	layers, err := t.openLayerSnapshot()
	if err != nil {
		return nil, err
	}
	return layers, nil
}

func (s *layerSnapshot) WriteTo(output io.Writer) (int64, error) {
	w := &sectionWriter{output: output}
	w.writeSection(sectionFormat, binary.AppendUvarint(nil, formatVersion))
	s.writeLog(w, 0)
	for _, span := range listLiveSpans(s.table.id) {
		s.writeSpan(w, sectionLive, s.live, span)
	}
	s.writeSpan(w, sectionBase, s.base, getBaseSpan(s.table.id, s.view.generation))
	w.writeSection(sectionEnd, nil)
	return w.byteCount, w.err
}

func (t *table) Restore(input io.Reader, index uint64) error {
	if err := t.stageSnapshot(input, index, 0); err != nil {
		return errors.Join(fmt.Errorf("receive a snapshot of %s: %w", routing.FormatGroup(t.id), err), fsutil.Remove(t.engine.options.FS, t.getPath("staging")))
	}
	return t.runDrained(func() error {
		t.layerMutex.Lock()
		defer t.layerMutex.Unlock()
		for _, step := range []func() error{t.log.Close, t.staging.markComplete, t.staging.finishReplacement, t.loadState} {
			if err := step(); err != nil {
				return t.engine.fail(err)
			}
		}
		t.raiseDurable(&t.view.Load().progress)
		return nil
	})
}
