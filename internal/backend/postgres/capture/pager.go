package capture

import (
	"cmp"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

const (
	maxPageBytes = 4 << 20
)

// pager gives records their positions, and collects those after the tail's start into pages. It starts at a marker and
// takes the same jumps each time, so a record has the same position in every replay.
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
	if err := p.flush(); err != nil {
		return err
	}
	p.page.Through = next.End
	// The record makes the sinks reject a chunk that was read before the jump, and so may have lost commits.
	p.page.Records = append(p.page.Records,
		change.Record{Kind: change.RecordJump, Position: next.End, Origin: p.log, Version: change.Version{Position: next.Start}})
	return p.flush()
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
		p.page.Records = append(p.page.Records, record)
		p.pageBytes += countRecordBytes(&record)
	}
	if err := p.advanceTo(position); err != nil || p.pageBytes < maxPageBytes {
		return err
	}
	return p.flush()
}

func (p *pager) flush() error {
	if p.page.Through == p.page.After {
		return nil
	}
	return p.emitPage()
}

// emitPage is flush, also for an empty page.
func (p *pager) emitPage() error {
	page := p.page
	p.page, p.pageBytes = change.Page{After: page.Through, Through: page.Through}, 0
	return p.emit(page)
}
