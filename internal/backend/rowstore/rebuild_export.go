package rowstore

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// exportRequestKind is the first byte of a request to an export. Each comment names the message and the answer.
type exportRequestKind byte

const (
	exportGeneration exportRequestKind = iota + 1 // a number, which is ignored; a number
	exportPlan                                    // planRequest; a rangeList
	exportRange                                   // change.KeyRange; items that start with an exportPart
	exportRows                                    // keyList; items of key, is live, and stored row or nothing
	exportMetadata                                // number: the receiver's log head; a snapshot without the row spaces
)

// exportPart says which stream an item of exportRange continues.
type exportPart byte

const (
	partLiveTable exportPart = iota
	partBaseTable
	// partIndexKeys is the range's keys in sampleSpace and tombstoneSpace.
	partIndexKeys
)

const (
	exportItemBytes = 256 << 10
	// maxPlannedRanges is the length of one answer to exportPlan.
	maxPlannedRanges = 64
)

// planRequest asks for the first parts of a range, each with about targetBytes of rows.
type planRequest struct {
	change.KeyRange
	targetBytes uint64
}

func (p *planRequest) Encode(out *wire.Writer) {
	p.KeyRange.Encode(out)
	out.Uvarint(p.targetBytes)
}

func (p *planRequest) Decode(in *wire.Reader) {
	p.KeyRange.Decode(in)
	p.targetBytes = in.Uvarint()
}

// export is the donor's side of one round of a rebuild.
type export struct{ *layerSnapshot }

// OpenExport implements replication.IncrementalStateMachine.
func (t *table) OpenExport() (replication.Export, error) {
	layers, err := t.openLayerSnapshot()
	if err != nil {
		return nil, err
	}
	return export{layers}, nil
}

func (e export) Serve(_ context.Context, request []byte, send func([]byte) error) error {
	in := wire.NewReader(request)
	kind, body := exportRequestKind(in.Byte()), in.Rest()
	switch kind {
	case exportGeneration:
		return send(wire.Marshal(new(number(e.view.generation))))
	case exportPlan:
		return decodeAndServe(body, send, e.sendPlan)
	case exportRange:
		return decodeAndServe(body, send, e.sendRange)
	case exportRows:
		return decodeAndServe(body, send, e.sendRows)
	case exportMetadata:
		return decodeAndServe(body, send, e.sendMetadata)
	default:
		return wire.NewMalformedError("export request kind %d is unknown", kind)
	}
}

func decodeAndServe[T any, P messagePointer[T]](body []byte, send sender, serve func(P, sender) error) error {
	_, err := decodeAndApply(body, func(message P) ([]byte, error) { return nil, serve(message, send) })
	return err
}

func (e export) sendPlan(request *planRequest, send sender) error {
	bounds := newIteratorOptions(getLiveSpan(sampleSpace, e.table.id), request.KeyRange)
	ranges := rangeList{request.KeyRange}
	var byteCount uint64
	span := pebble.KeyRange{Start: bounds.LowerBound, End: bounds.UpperBound}
	if err := visitSpan(e.live, span, func(iterator *pebble.Iterator) (bool, error) {
		if byteCount > 0 && byteCount >= request.targetBytes {
			boundary := bytes.Clone(iterator.Key()[livePrefixBytes:])
			ranges[len(ranges)-1].End = boundary
			ranges, byteCount = append(ranges, change.KeyRange{Start: boundary, End: request.End}), 0
		}
		weight, err := e.view.readSampleWeight(iterator)
		byteCount += uint64(weight)
		return len(ranges) <= maxPlannedRanges, err
	}); err != nil {
		return e.table.engine.fail(err)
	}
	ranges = ranges[:min(len(ranges), maxPlannedRanges)]
	return send(wire.Marshal(&ranges))
}

// sendRange sends the range as one sstable per layer, which the receiver only writes to disk.
// A later chunk may replace a row in the base layer but never one in the live layer, so each row stays in its layer.
func (e export) sendRange(keys *change.KeyRange, send sender) error {
	live, base := &tableStream{part: partLiveTable, send: send}, &tableStream{part: partBaseTable, send: send}
	indexKeys, group := wire.Writer{Buffer: []byte{byte(partIndexKeys)}}, e.table.id
	var key, stored []byte
	err := e.useCursor(*keys, func(c *rowCursor) error {
		return c.visitPositions(func(rowKey []byte, iterator rowIterator) (bool, error) {
			if err := c.loadRow(rowKey, iterator); err != nil {
				return false, err
			}
			if key = appendIndexKey(key[:0], group, &c.row); len(key) > 0 {
				if indexKeys.Bytes(key); len(indexKeys.Buffer) >= exportItemBytes {
					if err := send(indexKeys.Buffer); err != nil {
						return false, err
					}
					indexKeys.Buffer = indexKeys.Buffer[:1]
				}
			}
			stored = appendStoredRow(stored[:0], &c.row)
			if c.isLive(iterator) {
				key = appendLiveKey(key[:0], rowSpace, group, rowKey)
				return true, live.addRow(key, stored)
			}
			key = appendBaseKey(key[:0], group, e.view.generation, rowKey)
			return true, base.addRow(key, stored)
		})
	})
	if err = errors.Join(err, live.close(), base.close()); err != nil {
		return err
	}
	return send(indexKeys.Buffer)
}

// isLive reports whether the row at iterator, which may be nil, has changed since a chunk stored it.
func (c *rowCursor) isLive(iterator rowIterator) bool {
	return iterator == c.live || iterator != nil && len(c.delta) > 0
}

// appendIndexKey appends row's key in tombstoneSpace or sampleSpace, if it has one.
func appendIndexKey(dst []byte, group uint32, row *change.Row) []byte {
	switch {
	case row.Deleted:
		return appendTombstoneKey(dst, group, row.Shard, row.Version, row.Key)
	case isSampled(row):
		return appendLiveKey(dst, sampleSpace, group, row.Key)
	default:
		return dst
	}
}

// tableStream sends an sstable while it is being built. It sends nothing for a table without rows.
type tableStream struct {
	part   exportPart
	send   sender
	writer *sstable.Writer
	// mutex guards item, because writer calls Write on a goroutine of its own, which must not send.
	mutex sync.Mutex
	item  []byte
}

func (s *tableStream) addRow(key, stored []byte) error {
	if s.writer == nil {
		s.item = []byte{byte(s.part)}
		s.writer = sstable.NewWriter(s, newTableWriterOptions())
	}
	if err := s.writer.Set(key, stored); err != nil {
		return err
	}
	return s.sendItem(exportItemBytes)
}

// sendItem sends what has been written, if the item is larger than minBytes.
func (s *tableStream) sendItem(minBytes int) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	item := s.item
	if len(item) <= minBytes {
		return nil
	}
	s.item = item[:1]
	return s.send(item)
}

func (s *tableStream) close() error {
	if s.writer == nil {
		return nil
	}
	if err := s.writer.Close(); err != nil {
		return err
	}
	return s.sendItem(1)
}

// Write, Finish and Abort implement objstorage.Writable.
func (s *tableStream) Write(data []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.item = append(s.item, data...)
	return nil
}

func (s *tableStream) Finish() error { return nil }

func (s *tableStream) Abort() {}

func (e export) sendRows(keys *keyList, send sender) error {
	var item wire.Writer
	var stored []byte
	return e.useCursor(change.KeyRange{}, func(c *rowCursor) error {
		for i, key := range *keys {
			iterator, err := c.seekKey(key)
			if stored = stored[:0]; iterator != nil {
				err = c.loadRow(key, iterator)
				stored = appendStoredRow(stored, &c.row)
			}
			item.Bytes(key)
			item.Bool(c.isLive(iterator))
			item.Bytes(stored)
			if err == nil && (len(item.Buffer) >= exportItemBytes || i == len(*keys)-1) {
				err, item.Buffer = send(item.Buffer), item.Buffer[:0]
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

func (e export) sendMetadata(logHead *number, send sender) error {
	output := bufio.NewWriterSize(itemWriter(send), exportItemBytes)
	w := &sectionWriter{output: output}
	w.writeSection(sectionFormat, wire.Marshal(new(number(formatVersion))))
	e.writeLog(w, uint64(*logHead))
	for _, span := range listMetadataSpans(e.table.id) {
		e.writeSpan(w, sectionLive, e.live, span)
	}
	w.writeSection(sectionEnd, nil)
	return errors.Join(w.err, output.Flush())
}

// itemWriter sends each write as one item.
type itemWriter func([]byte) error

func (send itemWriter) Write(data []byte) (int, error) { return len(data), send(data) }
