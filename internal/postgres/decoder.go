package postgres

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/jackc/pglogrepl"

	"github.com/tablesplit/tablesplit/internal/change"
	"github.com/tablesplit/tablesplit/internal/failure"
	"github.com/tablesplit/tablesplit/internal/postgres/pgtable"
	"github.com/tablesplit/tablesplit/internal/wire"
)

const (
	maxPageBytes = 4 << 20
	// plainStride is the distance between the positions of plain SQL changes: the increment of the position sequence.
	plainStride = 2
)

// decoder turns pgoutput messages into pages. A marker declares its position, and each plain SQL change takes the
// next one. Decoding starts at a marker, so a record has the same position in every replay.
type decoder struct {
	store   *Store
	bound   *binding
	changes *pgtable.ChangeParser
	emit    func(change.Page) error

	// position is that of the last record or marker, or 0 before the first marker.
	position uint64
	// epochs has each shard's epoch at the last marker, indexed by shard.
	epochs    []uint32
	page      change.Page
	pageBytes int

	// The remaining fields describe the current transaction.
	commitLSN pglogrepl.LSN
	kind      byte
	// requested are the changes of a row API transaction, until its marker assigns their positions.
	requested []pgtable.Change
}

func newDecoder(store *Store, bound *binding, after uint64, emit func(change.Page) error) *decoder {
	return &decoder{store: store, bound: bound, changes: bound.NewChangeParser(), emit: emit,
		epochs: make([]uint32, store.options.ShardCount), page: change.Page{After: after, Through: after}}
}

func (d *decoder) decode(data []byte, addAnchor func(anchor)) error {
	if len(data) == 0 {
		return nil
	}
	switch pglogrepl.MessageType(data[0]) {
	case pglogrepl.MessageTypeInsert, pglogrepl.MessageTypeUpdate, pglogrepl.MessageTypeDelete:
		return d.decodeChange(data)
	case pglogrepl.MessageTypeCommit, pglogrepl.MessageTypeOrigin, pglogrepl.MessageTypeType:
		return nil
	}
	parsed, err := pglogrepl.Parse(data)
	switch message := parsed.(type) {
	case *pglogrepl.BeginMessage:
		d.commitLSN, d.kind, d.requested = message.FinalLSN, 0, d.requested[:0]
	case *pglogrepl.RelationMessage:
		d.changes.SetRelation(message)
	case *pglogrepl.TruncateMessage:
		if d.kind != messageReplicated && d.position != 0 {
			return d.halt("was truncated", "run SELECT "+d.store.metadata+".resume_stream() in its database; the sinks are then repaired to match the table")
		}
	case *pglogrepl.LogicalDecodingMessage:
		if !message.Transactional || message.Prefix != d.bound.messagePrefix || len(message.Content) == 0 {
			return nil
		}
		if d.kind = message.Content[0]; d.kind == messageMarker {
			return d.decodeMarker(message.Content[1:], addAnchor)
		}
	}
	return err
}

// halt delivers the records before the event, and returns Halted.
func (d *decoder) halt(event, advice string) error {
	if err := d.flush(); err != nil {
		return err
	}
	return failure.New(failure.Halted, "table %s of %s %s. To resume, %s", d.bound.Table.QuotedName(), d.store.name, event, advice)
}

func (d *decoder) decodeChange(data []byte) error {
	if d.kind == messageReplicated || d.position == 0 && d.kind != messageRequests {
		return nil
	}
	changes, err := d.changes.Parse(data)
	if err != nil {
		return d.halt("has a change that cannot be read: "+err.Error(), d.store.getResumeAdvice())
	}
	if d.kind == messageRequests {
		d.requested = append(d.requested, changes...)
		return nil
	}
	return d.addPlainChanges(changes)
}

func (d *decoder) addPlainChanges(changes []pgtable.Change) error {
	for _, plain := range changes {
		record := change.Record{Shard: d.store.computeShard(plain.Key)}
		record.Version.Epoch = d.epochs[record.Shard]
		if change.OwnerLog(record.Shard, record.Version.Epoch) != d.store.options.Log || record.Version.Epoch == 0 {
			return d.haltOnBypass()
		}
		setRow(&record, plain)
		if err := d.add(record, d.position+plainStride); err != nil {
			return err
		}
	}
	return nil
}

func (d *decoder) haltOnBypass() error {
	return d.halt("has a change that bypassed the fence triggers", "run SELECT "+d.store.metadata+".resume_stream() in its database, which enables them again")
}

func setRow(record *change.Record, row pgtable.Change) {
	if record.Kind, record.Key, record.Value = change.RecordPut, row.Key, row.Value; row.IsDelete {
		record.Kind = change.RecordDelete
	}
}

// encodeMarkerRecords returns the payload of append_marker. The records take consecutive positions.
// A record with a key stands for the transaction's change to that row, whose value is in the WAL already.
func encodeMarkerRecords(records []change.Record) []byte {
	out := wire.Writer{Buffer: []byte{}}
	for _, record := range records {
		record.Value = nil
		record.Encode(&out)
	}
	return out.Buffer
}

func (d *decoder) decodeMarker(content []byte, addAnchor func(anchor)) error {
	const positionBytes = 16
	payloadOffset := positionBytes + 4*len(d.store.shards)
	if len(content) < payloadOffset {
		return failure.New(failure.Corrupt, "a marker in the log of %s has only %d bytes", d.store.name, len(content))
	}
	base, head := binary.BigEndian.Uint64(content), binary.BigEndian.Uint64(content[8:])
	if d.position == 0 && base > max(d.page.After, initialHead) {
		return failure.New(failure.Truncated, "log %s starts after position %d, not after %d", d.store.name, base, d.page.After)
	} else if base < d.position {
		return d.haltOnBypass()
	}
	for i, shard := range d.store.shards {
		d.epochs[shard] = binary.BigEndian.Uint32(content[positionBytes+4*i:])
	}
	if head-base >= change.MinJump {
		return d.decodeJump(base, head)
	}
	addAnchor(anchor{d.commitLSN, base})
	// The last change to a key stands. It differs from the request if the user's triggers or the column types altered the row.
	lastIndexes := make(map[string]int, len(d.requested))
	for i, requested := range d.requested {
		lastIndexes[string(requested.Key)] = i
	}
	d.position = base
	hasHandoff := false
	for in := wire.NewReader(content[payloadOffset:]); in.Len() > 0; {
		var record change.Record
		if record.Decode(in); in.Err() != nil {
			return failure.New(failure.Corrupt, "the marker at position %d of log %s is malformed", base, d.store.name)
		}
		if index, isChanged := lastIndexes[string(record.Key)]; isChanged && record.IsRow() {
			delete(lastIndexes, string(record.Key))
			setRow(&record, d.requested[index])
		} else if record.Key, record.Value = nil, nil; record.IsRow() {
			record.Kind = change.RecordReceipt
		}
		hasHandoff = hasHandoff || record.IsHandoff()
		if err := d.add(record, d.position+1); err != nil {
			return err
		}
	}
	d.position, d.page.Through = head, max(d.page.Through, head)
	// What remains was changed by the user's triggers, and is counted at commit like plain SQL.
	var remaining []pgtable.Change
	for i, requested := range d.requested {
		if index, isRemaining := lastIndexes[string(requested.Key)]; isRemaining && index == i {
			remaining = append(remaining, requested)
		}
	}
	d.requested = slices.Delete(d.requested, 0, len(d.requested))
	if err := d.addPlainChanges(remaining); err != nil || !hasHandoff {
		return err
	}
	return d.flush()
}

// decodeJump handles the first marker after a server start. The sequence may be ahead of the log after a crash,
// so only the decoder knows the last position that survived. A jump is no anchor, because a replay needs that position.
func (d *decoder) decodeJump(base, head uint64) error {
	if err := d.flush(); err != nil {
		return err
	}
	last, delivered := cmp.Or(d.position, base), d.page.Through
	if d.position = head; delivered >= head {
		return nil
	}
	if delivered > last {
		return failure.New(failure.Truncated, "the server of %s has lost the commits from position %d through %d", d.store.name, last+1, delivered)
	}
	d.page.Through = head
	return d.flush()
}

func (d *decoder) add(record change.Record, position uint64) error {
	if d.position = position; position <= d.page.Through {
		return nil
	}
	record.Position, record.Version.Position, record.Origin = position, position, d.store.options.Log
	d.page.Records, d.page.Through = append(d.page.Records, record), position
	if d.pageBytes += len(record.Key) + len(record.Value) + 128; d.pageBytes < maxPageBytes {
		return nil
	}
	return d.flush()
}

func (d *decoder) flush() error {
	page := d.page
	if page.Through == page.After {
		return nil
	}
	d.page, d.pageBytes = change.Page{After: page.Through, Through: page.Through}, 0
	return d.emit(page)
}
