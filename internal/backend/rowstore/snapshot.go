package rowstore

import (
	"bytes"
	"encoding/binary"
	"io"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// A snapshot is a sequence of sections, each a kind (1), a length (4) and a body. The layers are sent apart,
// because a later chunk may replace a row in the base layer but never one in the live layer.
const (
	sectionFormat byte = iota + 1 // formatVersion (uvarint)
	sectionLog                    // change.Page
	sectionLive                   // keys and values, in order
	sectionBase                   // keys and values, in order
	sectionEnd                    // nothing
)

const (
	sectionHeaderBytes = 5
	sectionBytes       = 1 << 20
	maxSectionBytes    = 64 << 20
)

func (s *layerSnapshot) Index() uint64 { return s.view.appliedIndex }

type sectionWriter struct {
	output    io.Writer
	byteCount int64
	err       error
}

func (w *sectionWriter) writeSection(kind byte, body []byte) {
	for _, part := range [][]byte{binary.BigEndian.AppendUint32([]byte{kind}, wire.ToUint32(len(body))), body} {
		if w.err == nil {
			var count int
			count, w.err = w.output.Write(part)
			w.byteCount += int64(count)
		}
	}
}

// writeLog sends the records above position after that a reader holds.
// Pages are consecutive, except where the log was truncated meanwhile.
func (s *layerSnapshot) writeLog(w *sectionWriter, after uint64) {
	head := s.view.state.Head
	for position := max(s.view.hold, after); position < head && w.err == nil; {
		start, _ := s.view.log.GetExtent()
		reader := s.view.log.NewReader(max(position, start))
		page, err := reader.ReadPage(head)
		for ; page != nil && w.err == nil; page, err = reader.ReadPage(head) {
			w.writeSection(sectionLog, page)
		}
		reader.Close()
		if position = reader.Position(); failure.Is(err, failure.Truncated) {
			position = 0 // The log's start has moved, or the hold is within a jump.
		} else if err != nil {
			w.err = s.table.checkLogError(s.view.log, err)
		}
	}
}

// writeSpan opens an iterator per section, so that a slow receiver keeps no memtable in memory.
func (s *layerSnapshot) writeSpan(w *sectionWriter, kind byte, layer *pebble.Snapshot, span pebble.KeyRange) {
	var body wire.Writer
	for isFinished := false; !isFinished && w.err == nil; {
		isFinished, body.Buffer = true, body.Buffer[:0]
		w.err = s.table.engine.fail(visitSpan(layer, span, func(iterator *pebble.Iterator) (bool, error) {
			if len(body.Buffer) >= sectionBytes {
				isFinished, span.Start = false, bytes.Clone(iterator.Key())
				return false, nil
			}
			value, err := iterator.ValueAndErr()
			body.Bytes(iterator.Key())
			body.Bytes(value)
			return true, err
		}))
		if len(body.Buffer) > 0 {
			w.writeSection(kind, body.Buffer)
		}
	}
}

// decodePage decodes a change.Page, and checks that its positions are dense. A jump can only be its first record.
func decodePage(encoded []byte, page *change.Page) error {
	if err := wire.Unmarshal(encoded, page); err != nil {
		return err
	}
	after := page.After
	if len(page.Records) > 0 && page.Records[0].GetPreviousPosition() == after {
		after = page.Records[0].Position - 1
	}
	if page.Through-after != uint64(len(page.Records)) {
		return failure.New(failure.Invalid, "the page of positions (%d, %d] has %d records", page.After, page.Through, len(page.Records))
	}
	return nil
}
