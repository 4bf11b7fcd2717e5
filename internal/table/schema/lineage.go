package schema

import (
	"bytes"
	"encoding/json"
	"fmt"
	"sync/atomic"
)

// lineage is what all the revisions of one Schema share. Through it, each part of a process that was given
// any revision finds the latest one.
type lineage struct {
	original *Schema
	latest   atomic.Pointer[Schema]
}

// GetRevision returns the number of migrations that led to s.
func (s *Schema) GetRevision() int { return len(s.migrations) }

// ListMigrations returns those migrations.
func (s *Schema) ListMigrations() []Migration { return s.migrations }

// GetLatest returns the latest revision that AdoptMigrations has been given.
func (s *Schema) GetLatest() *Schema { return s.lineage.latest.Load() }

// EncodeMigrations returns all the migrations that led to s as JSON, or nil if there are none.
func (s *Schema) EncodeMigrations() json.RawMessage { return encodeMigrations(s.migrations) }

func encodeMigrations(migrations []Migration) []byte {
	if len(migrations) == 0 {
		return nil
	}
	encoded, _ := json.Marshal(migrations) // A Migration has only strings.
	return encoded
}

// DecodeMigrations returns the revision whose EncodeMigrations gave encoded.
func (s *Schema) DecodeMigrations(encoded []byte) (revision *Schema, err error) {
	var migrations []Migration
	if len(encoded) > 0 {
		decoder := json.NewDecoder(bytes.NewReader(encoded))
		decoder.DisallowUnknownFields()
		err = decoder.Decode(&migrations)
	}
	revision = s.lineage.original
	for i := 0; i < len(migrations) && err == nil; i++ {
		revision, err = revision.ApplyMigration(migrations[i])
	}
	if err != nil {
		return nil, fmt.Errorf("decode the migrations of table %q: %w", s.definition.Table, err)
	}
	return revision, nil
}

// AdoptMigrations makes the revision of encoded the latest one, unless it is not later than that.
func (s *Schema) AdoptMigrations(encoded []byte) error {
	next, err := s.DecodeMigrations(encoded)
	for err == nil {
		latest := s.GetLatest()
		count := min(latest.GetRevision(), next.GetRevision())
		if !bytes.Equal(encodeMigrations(latest.migrations[:count]), encodeMigrations(next.migrations[:count])) {
			return fmt.Errorf("the migrations %s do not continue %s", encoded, latest.EncodeMigrations())
		}
		if next.GetRevision() == count || s.lineage.latest.CompareAndSwap(latest, next) {
			break
		}
	}
	return err
}
