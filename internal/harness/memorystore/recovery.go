package memorystore

import (
	"context"
	"maps"
	"slices"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// Image is a copy of everything that a store had at one time.
type Image struct {
	// State must not be modified.
	State    *change.State
	rows     []change.Row
	receipts map[receiptKey]change.Receipt
	log      changeLog
}

// TakeImage copies the store, with the rows of its first replica.
func (s *Store) TakeImage() *Image {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	rows := slices.Collect(s.replicas[0].iterate(change.KeyRange{}))
	image := &Image{State: s.state.Clone(), rows: rows, receipts: maps.Clone(s.receipts), log: s.log}
	image.log.records = slices.Clip(s.log.records)
	return image
}

// RestoreImage loses every commit since image and applies restart, as a forced recovery does.
// With a nil restart the store does not notice the loss.
func (s *Store) RestoreImage(image *Image, restart *change.Restart) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer s.notifyWaiters()
	*s.state, s.receipts, s.log = *image.State.Clone(), maps.Clone(image.receipts), image.log
	for _, replica := range s.replicas {
		replica.rows.Clear(false)
		for _, row := range image.rows {
			replica.set(row)
		}
	}
	if restart == nil {
		return
	}
	s.log.isRetained = s.log.isRetained && !s.state.IsLogReleasedBy(restart)
	for _, record := range s.state.ApplyRestart(restart) {
		s.appendToLog(record)
	}
}

// Amend implements change.Recoverable.
func (s *Store) Amend(ctx context.Context, amendment *change.Amendment) error {
	return s.commit(ctx, nil, func() error {
		records, err := s.state.ApplyAmendment(amendment)
		for _, record := range records {
			s.appendToLog(record)
		}
		return err
	})
}
