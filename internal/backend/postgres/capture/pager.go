package capture

import (
	"cmp"
	"slices"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

const (
	maxPageBytes = 4 << 20
)

// pager gives records their positions, and collects those after the tail's start into pages. It starts at a marker and
// takes the same jumps each time, so a record has the same position in every replay.
// A page ends at a commit, unless one transaction fills it or the positions jump (R20).
type pager struct {
	log  change.LogID
	emit func(change.Page) error
	// jumps are those that position has not reached.
	jumps []meta.Jump
	// position is that of the last record or marker, or 0 before the first marker.
	position uint64
	// marked is the highest position that a marker has declared, and displaced that of the last displaced record.
	marked, displaced uint64
	page              change.Page
	pageBytes         int

	// transaction is the commit LSN of the transaction that is being decoded, or 0.
	transaction uint64
	// committed is the part of page before that transaction.
	committed pagePrefix
	// committedPosition is position as of the last commit.
	committedPosition uint64
	// isPartial is that field of the last page.
	isPartial bool
}

// pagePrefix is the start of a page.
type pagePrefix struct {
	through                uint64
	recordCount, byteCount int
}

// commit ends the current transaction.
func (p *pager) commit() {
	p.transaction, p.committedPosition = 0, p.position
	p.committed = pagePrefix{p.page.Through, len(p.page.Records), p.pageBytes}
}

// checkStart returns Truncated if the tail starts among positions that the server has lost. It takes the jumps that
// start there, because a new slot does not have the marker before them.
func (p *pager) checkStart() error {
	for _, next := range p.jumps {
		if after := p.page.Through; next.Start < after && after < next.End {
			return p.newLossError(next.Start, after)
		} else if after == next.Start {
			if err := p.emitJump(next); err != nil {
				return err
			}
		}
	}
	return nil
}

func (p *pager) newLossError(survivor, delivered uint64) error {
	return failure.New(
		failure.Truncated,
		"the server of %s has lost the commits from position %d through %d",
		p.log,
		survivor+1,
		delivered,
	)
}

// emitJump gives a jump a page of its own, unless the tail starts after it.
func (p *pager) emitJump(next meta.Jump) error {
	if p.page.Through >= next.End {
		return nil
	}
	p.page.Through = max(p.page.Through, next.Start)
	if err := p.flushPartial(); err != nil {
		return err
	}
	p.page.Through = next.End
	// The record makes the sinks reject a chunk that was read before the jump, and so may have lost commits.
	p.page.Records = append(p.page.Records,
		change.Record{Kind: change.RecordJump, Position: next.End, Origin: p.log, Version: change.Version{Position: next.Start}})
	return p.flushPartial()
}

// advanceTo raises the position to at least target.
func (p *pager) advanceTo(target uint64) error {
	p.position = max(p.position, target)
	for ; len(p.jumps) > 0 && p.jumps[0].Start <= p.position; p.jumps = p.jumps[1:] {
		if err := p.emitJump(p.jumps[0]); err != nil {
			return err
		}
		p.position = max(p.position, p.jumps[0].End)
	}
	p.page.Through = max(p.page.Through, p.position)
	return nil
}

// beginMarker moves to the position before a marker's records. It returns false if the position is above that already.
func (p *pager) beginMarker(base, head uint64) (isAtBase bool, err error) {
	if p.position == 0 && base > max(p.page.After, meta.InitialHead) {
		return false, failure.New(
			failure.Truncated,
			"log %s starts after position %d, not after %d",
			p.log,
			base,
			p.page.After,
		)
	}
	p.marked = head
	if head-base >= change.MinJump {
		// The WAL of format 1 has each jump as a marker, whose base can be above the last position that survived.
		survivor := cmp.Or(p.position, base)
		if survivor < p.page.Through && p.page.Through < head {
			return false, p.newLossError(survivor, p.page.Through)
		}
		return false, p.emitJump(meta.Jump{Start: survivor, End: head})
	}
	isAtBase = p.position <= base
	return isAtBase, p.advanceTo(base)
}

// findLastPosition returns the position after the jumps that precede a marker's base.
func (p *pager) findLastPosition(base uint64) uint64 {
	last := p.position
	for _, next := range p.jumps {
		if next.Start <= base {
			last = max(last, next.End)
		}
	}
	return last
}

// findNextPosition returns the position of the next record, after taking the jump that precedes it.
func (p *pager) findNextPosition(stride uint64) (position uint64, err error) {
	if len(p.jumps) > 0 && p.position+stride > p.jumps[0].Start {
		err = p.advanceTo(p.jumps[0].Start)
	}
	return p.position + stride, err
}

func countRecordBytes(record *change.Record) int { return len(record.Key) + len(record.Value) + 128 }

// addRecord gives record the position that is stride after the last one. A record without a kind only takes it.
func (p *pager) addRecord(record change.Record, stride uint64) error {
	position, err := p.findNextPosition(stride)
	if err != nil {
		return err
	}
	if position > p.page.Through && record.Kind != 0 {
		record.Position, record.Version.Position, record.Origin = position, position, p.log
		record.Transaction = p.transaction
		p.page.Records = append(p.page.Records, record)
		p.pageBytes += countRecordBytes(&record)
	}
	if err := p.advanceTo(position); err != nil || p.pageBytes < maxPageBytes {
		return err
	}
	if p.committed.recordCount > 0 {
		return p.flush()
	}
	return p.flushPartial()
}

// flush emits the committed transactions, and the end of one that was emitted in partial pages.
func (p *pager) flush() error {
	endsPartialPages := p.isPartial && p.committedPosition >= p.page.After
	if p.committed.through <= p.page.After && !endsPartialPages {
		return nil
	}
	return p.emitCommitted()
}

// emitCommitted is flush, also for an empty page. The last partial page must precede a commit.
func (p *pager) emitCommitted() error {
	p.committed.through = max(p.committed.through, p.page.After)
	return p.emitPrefix(p.committed, false)
}

// flushPartial is flush, followed by a page with the current transaction's records so far.
func (p *pager) flushPartial() error {
	if err := p.flush(); err != nil || p.page.Through == p.page.After {
		return err
	}
	return p.emitPrefix(pagePrefix{p.page.Through, len(p.page.Records), p.pageBytes}, true)
}

func (p *pager) emitPrefix(prefix pagePrefix, isPartial bool) error {
	records := p.page.Records
	page := change.Page{
		After: p.page.After, Through: prefix.through, Records: slices.Clip(records[:prefix.recordCount]),
		IsPartial: isPartial,
	}
	p.page.After, p.page.Records = prefix.through, append([]change.Record(nil), records[prefix.recordCount:]...)
	p.pageBytes, p.committed, p.isPartial = p.pageBytes-prefix.byteCount, pagePrefix{}, isPartial
	return p.emit(page)
}
