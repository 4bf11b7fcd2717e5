package search

import (
	"bytes"

	"github.com/tablesplit/tablesplit/internal/backend/search/segment"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// A partition takes its schema from its own log, not from the node, so that all replicas change layout at one index.

// deriveLayout returns the layout for the revision of current's schema that has migrations.
func deriveLayout(current *segment.Layout, migrations []byte) (*segment.Layout, error) {
	if bytes.Equal(current.GetSchema().EncodeMigrations(), migrations) {
		return current, nil
	}
	table, err := current.GetSchema().DecodeMigrations(migrations)
	if err != nil {
		return nil, failure.New(failure.Invalid, "%v", err)
	}
	return segment.NewLayout(table), nil
}

// applyReset also discards the rows if a start brings a schema whose searches the stored segments cannot answer.
func (p *partition) applyReset(reset *change.Reset) (err error) {
	current := p.layout.Load()
	next := current
	if reset.Action == change.ActionStart {
		if next, err = deriveLayout(current, reset.Migrations); err != nil {
			return err
		}
	}
	if err := p.state.ApplyReset(reset); err != nil {
		return err
	}
	isIncompatible := next.GetFingerprint() != current.GetFingerprint()
	if isIncompatible {
		p.state.DiscardProjection()
	}
	if p.layout.Store(next); isIncompatible || reset.Discard {
		p.index.dropAll()
	}
	return nil
}
