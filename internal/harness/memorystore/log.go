package memorystore

import (
	"bytes"
	"context"
	"slices"
	"sort"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

const maxPageRecords = 256

// changeLog holds every record after position start.
type changeLog struct {
	start      uint64
	records    []change.Record
	isRetained bool
	retained   uint64
}

func (l *changeLog) listAfter(position uint64) []change.Record {
	return l.records[sort.Search(len(l.records), func(i int) bool { return l.records[i].Position > position }):]
}

func (l *changeLog) truncate(through uint64) {
	l.records, l.start = l.listAfter(through), max(l.start, through)
}

func (s *Store) appendToLog(record change.Record) {
	record.Key, record.Value = bytes.Clone(record.Key), bytes.Clone(record.Value)
	s.log.records = append(s.log.records, record)
	if limit := s.options.MaxLogRecords; limit > 0 && len(s.log.records) > limit {
		s.log.truncate(s.log.records[0].Position)
	}
}

// Tail implements change.Log.
func (s *Store) Tail(ctx context.Context, after uint64, receive func(change.Page) error) error {
	for {
		page := change.Page{After: after}
		err := s.runWhen(ctx, func() bool { return s.state.Head != after }, func() error {
			if s.state.HasLost(after) {
				return failure.New(failure.Truncated, "log %s has lost position %d", s.options.Self, after)
			}
			if after < s.log.start {
				return failure.New(failure.Truncated, "log %s starts after position %d, not after %d", s.options.Self, s.log.start, after)
			}
			records := s.log.listAfter(after)
			page.Records = slices.Clone(records[:min(len(records), maxPageRecords)])
			page.Through = page.Records[len(page.Records)-1].Position
			return nil
		})
		if err == nil {
			err = receive(page)
		}
		if err != nil {
			return err
		}
		after = page.Through
	}
}

// Retain implements change.Log.
func (s *Store) Retain(ctx context.Context, position uint64) error {
	return s.readState(ctx, nil, func() error {
		err := s.state.CheckRetain()
		if err == nil {
			s.log.isRetained, s.log.retained = true, position
		}
		return err
	})
}

// ReleaseLog implements change.Log.
func (s *Store) ReleaseLog(ctx context.Context) error {
	return s.readState(ctx, nil, func() error {
		err := s.state.CheckReleaseLog()
		s.log.isRetained = s.log.isRetained && err != nil
		return err
	})
}

// IsLogRetained reports whether a Retain holds the log.
func (s *Store) IsLogRetained() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.log.isRetained
}

// ExpireLog drops every record that Retain does not hold, as when the retention period has passed.
func (s *Store) ExpireLog() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	through := s.state.Head
	if s.log.isRetained {
		through = min(through, s.log.retained)
	}
	s.log.truncate(through)
}

// TruncateLog drops every record regardless of Retain, as when the byte limit is reached.
func (s *Store) TruncateLog() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.log.truncate(s.state.Head)
}
