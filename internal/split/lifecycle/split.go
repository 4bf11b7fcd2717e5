// Package lifecycle runs the operator's commands that change several stores (R14).
//
// Split is the state machine in which the controller keeps each command until it is complete. Driver performs a
// command's next step on any node. The stores reject an outdated step by its generation, so a Driver may crash,
// stall or run twice at once.
package lifecycle

import (
	"encoding/json"
	"slices"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// Kind is the name of a command.
type Kind string

// The commands.
const (
	KindStart   Kind = "start"
	KindAbort   Kind = "abort"
	KindRebuild Kind = "rebuild"
	KindFinish  Kind = "finish"
	KindMigrate Kind = "migrate"
)

// maxFailureCount is the length of Split.Failures and of Split.RequestIDs.
const maxFailureCount = 8

// Operation is a command that is not complete.
type Operation struct {
	// ID is unique, and stays the same when Generation is renewed.
	ID   string `json:"id"`
	Kind Kind   `json:"kind"`
	// IsRequestID means that a client has chosen ID, and repeats it with its request.
	IsRequestID bool `json:"is_request_id,omitempty"`
	// Targets names the sinks of a rebuild.
	Targets    []string `json:"targets,omitempty"`
	Generation uint64   `json:"generation"`
	// Script, unless nil, is the SQL of a migration on PostgreSQL. Migrations then follows from its result.
	Script *string `json:"script,omitempty"`
	// ScriptHash identifies a Script that is not empty.
	ScriptHash string `json:"script_hash,omitempty"`
	// RestartsStreams means that the migration has changed the schema of a running split.
	RestartsStreams bool `json:"restarts_streams,omitempty"`
	// Migrations and SchemaRevision become those of the Split.
	Migrations     json.RawMessage `json:"migrations,omitempty"`
	SchemaRevision int             `json:"schema_revision,omitempty"`
	// IsDecided means that the command can no longer fail: the total table has committed an abort or a finish,
	// or every table has the columns of a migration.
	IsDecided bool `json:"decided,omitempty"`
	// Owners is the total table's ownership at that decision.
	Owners []change.Ownership `json:"owners,omitempty"`
	// LastError is the failure that the Driver is retrying, if any.
	LastError string `json:"last_error,omitempty"`
}

// getCancelGeneration is reserved with Generation, so a store's state tells a cancelled command from an applied one.
func (o *Operation) getCancelGeneration() uint64 { return o.Generation + 1 }

// Failure is the reason for which the Operation with ID was given up.
type Failure struct {
	ID      string `json:"id"`
	Message string `json:"message"`
}

// Split is the durable state of the commands. Its slices are immutable, so a copy of the struct is a snapshot.
type Split struct {
	// IsStarted means that the streams and the copy run.
	IsStarted  bool `json:"started"`
	IsFinished bool `json:"finished,omitempty"`
	// SplitGeneration is the generation of the last start or migration, and so change.Topology.Generation.
	SplitGeneration uint64 `json:"split_generation,omitempty"`
	// LastGeneration is the highest generation that any command has reserved.
	LastGeneration uint64 `json:"last_generation,omitempty"`
	// Migrations is the result of schema.Schema.EncodeMigrations for the current schema, which has SchemaRevision.
	Migrations     json.RawMessage `json:"migrations,omitempty"`
	SchemaRevision int             `json:"schema_revision,omitempty"`
	// Operations ends with the active one. An abort suspends the one before it, which continues if the abort is refused.
	Operations []Operation `json:"operations,omitempty"`
	Failures   []Failure   `json:"failures,omitempty"`
	// RequestIDs has the last IDs with Operation.IsRequestID that have begun.
	RequestIDs []string `json:"request_ids,omitempty"`
	// LastScriptHash is the last Operation.ScriptHash that was decided. ForgottenScriptHash is the same if an abort has
	// since removed the source's record of that script, without which a repeat would run its statements again.
	LastScriptHash      string `json:"last_script_hash,omitempty"`
	ForgottenScriptHash string `json:"forgotten_script_hash,omitempty"`
}

// GetOperation returns the active Operation, or nil.
func (s *Split) GetOperation() *Operation {
	if len(s.Operations) == 0 {
		return nil
	}
	return &s.Operations[len(s.Operations)-1]
}

// FindOperation returns the unfinished Operation with id, or nil.
func (s *Split) FindOperation(id string) *Operation {
	if i := slices.IndexFunc(s.Operations, func(operation Operation) bool { return operation.ID == id }); i >= 0 {
		return &s.Operations[i]
	}
	return nil
}

// FindFailure returns a Refused error if the Operation with id has failed.
func (s *Split) FindFailure(id string) error {
	if i := slices.IndexFunc(s.Failures, func(failed Failure) bool { return failed.ID == id }); i >= 0 {
		return failure.New(failure.Refused, "%s", s.Failures[i].Message)
	}
	return nil
}

// CheckIdle returns Refused while an Operation is active.
func (s *Split) CheckIdle() error {
	if active := s.GetOperation(); active != nil {
		return failure.New(failure.Refused, "`tablesplit %s` is not complete yet: see `tablesplit status`", active.Kind)
	}
	return nil
}

// CheckActive returns Superseded unless a split is running or starting.
func (s *Split) CheckActive() error {
	if active := s.GetOperation(); !s.IsStarted && (active == nil || active.Kind != KindStart) {
		return failure.New(failure.Superseded, "no split is running")
	}
	return nil
}

// HasAborted reports whether shard, the state of a shard's own store, is from a split that an abort has ended.
func (s *Split) HasAborted(shard *change.ShardState) bool {
	// A later generation is from a split that a restored controller does not know.
	if s.IsStarted || s.LastGeneration == 0 || shard.Lifecycle.SplitGeneration > s.SplitGeneration {
		return false
	}
	active := s.GetOperation()
	if active != nil && active.Kind != KindAbort {
		return s.SplitGeneration != 0 // A shard of cluster version 1 has generation 0, as a new controller does.
	}
	// A total table that had lost its handoffs can decide an abort that the shard then refuses.
	return active == nil || slices.ContainsFunc(active.Owners, func(owner change.Ownership) bool {
		return owner.Shard == shard.Shard && owner.Epoch >= shard.Epoch
	})
}

// Begin makes operation the active one, with a generation of at least minGeneration.
// The caller sets operation.Generation to the LastGeneration that it saw, so a delayed request cannot end a later
// split. It reports whether the operation voids the last verify.
func (s *Split) Begin(operation Operation, minGeneration uint64) (voidsVerify bool, err error) {
	active := s.GetOperation()
	suspends := operation.Kind == KindAbort && active != nil && active.Kind != KindAbort && active.Kind != KindFinish
	switch {
	case operation.Generation != s.LastGeneration:
		return false, failure.New(failure.Unavailable, "another command began first")
	case active != nil && !suspends:
		return false, s.CheckIdle()
	case operation.Kind == KindMigrate && operation.SchemaRevision <= s.SchemaRevision:
		return false, failure.New(failure.Unavailable, "another migration was first")
	case operation.ScriptHash != "" && operation.ScriptHash == s.ForgottenScriptHash:
		return false, failure.New(failure.Refused, "this file ran before the last abort, and nothing was changed now; "+
			"to run its SQL again, change the file, as by adding a comment")
	case !s.IsStarted && (operation.Kind == KindRebuild || operation.Kind == KindFinish):
		return false, failure.New(failure.Refused, "the split is not started")
	}
	s.assignGeneration(&operation, minGeneration)
	s.Operations = append(slices.Clip(s.Operations), operation)
	if operation.IsRequestID {
		s.RequestIDs = appendRecent(s.RequestIDs, operation.ID)
	}
	return operation.Kind == KindRebuild, nil
}

func (s *Split) assignGeneration(operation *Operation, minGeneration uint64) {
	operation.Generation, operation.LastError = max(s.LastGeneration+1, minGeneration), ""
	s.LastGeneration = operation.getCancelGeneration()
}

// Outcome is how a step ended.
type Outcome string

const (
	// OutcomeCompleted ends the Operation.
	OutcomeCompleted Outcome = "completed"
	// OutcomeDecided sets Operation.IsDecided.
	OutcomeDecided Outcome = "decided"
	// OutcomeFailed ends the Operation with Report.Error. A start is undone first, by an abort with the same ID.
	OutcomeFailed Outcome = "failed"
	// OutcomeBlocked sets Operation.LastError. The step continues.
	OutcomeBlocked Outcome = "blocked"
	// OutcomeSuperseded repeats the step with a generation above Report.SeenGeneration.
	OutcomeSuperseded Outcome = "superseded"
)

// Report is a Driver's result for the step with Generation and IsDecided.
type Report struct {
	Generation uint64  `json:"generation"`
	IsDecided  bool    `json:"decided,omitempty"`
	Outcome    Outcome `json:"outcome"`

	Error  string             `json:"error,omitempty"`
	Owners []change.Ownership `json:"owners,omitempty"`
	// Migrations is the result of Operation.Script, unless that has changed no column.
	Migrations     json.RawMessage `json:"migrations,omitempty"`
	SeenGeneration uint64          `json:"seen_generation,omitempty"`
	// AdoptsColumns makes the decision of an abort give the schema the columns that a suspended migration has left on the
	// source.
	AdoptsColumns bool `json:"adopts_columns,omitempty"`
}

// CheckStep returns Superseded unless the active Operation has generation and isDecided.
func (s *Split) CheckStep(generation uint64, isDecided bool) error {
	if active := s.GetOperation(); active == nil || active.Generation != generation || active.IsDecided != isDecided {
		return failure.New(failure.Superseded, "the step of generation %d has ended", generation)
	}
	return nil
}

// Advance applies a Report, and reports whether that voids the last verify.
func (s *Split) Advance(report *Report) (voidsVerify bool, err error) {
	if err := s.CheckStep(report.Generation, report.IsDecided); err != nil {
		return false, err
	}
	s.Operations = slices.Clone(s.Operations)
	active := s.GetOperation()
	switch report.Outcome {
	case OutcomeBlocked:
		active.LastError = report.Error
	case OutcomeSuperseded:
		s.assignGeneration(active, report.SeenGeneration+1)
	case OutcomeDecided:
		s.decide(active, report)
		return active.Kind == KindAbort || active.RestartsStreams, nil
	case OutcomeFailed:
		s.addFailure(active.ID, report.Error)
		if active.Kind == KindStart && !s.IsStarted {
			active.Kind = KindAbort
			s.assignGeneration(active, 0)
		} else {
			s.Operations = s.Operations[:len(s.Operations)-1]
		}
	case OutcomeCompleted:
		if s.Operations = s.Operations[:len(s.Operations)-1]; active.Kind == KindStart {
			s.IsStarted, s.SplitGeneration = true, active.Generation
		} else if active.RestartsStreams {
			s.SplitGeneration = active.Generation
		}
	}
	// A verify that began during a rebuild may have read a sink before its reset.
	return active.Kind == KindRebuild, nil
}

func (s *Split) decide(active *Operation, report *Report) {
	active.IsDecided, active.Owners, active.LastError = true, report.Owners, ""
	if active.Kind == KindFinish {
		s.IsFinished = true
		return
	}
	if active.Kind == KindMigrate {
		if active.Script != nil {
			active.Migrations = report.Migrations
		}
		if active.ScriptHash != "" {
			s.LastScriptHash, s.ForgottenScriptHash = active.ScriptHash, ""
		}
		if len(active.Migrations) > 0 {
			s.Migrations, s.SchemaRevision, active.RestartsStreams = active.Migrations, active.SchemaRevision, s.IsStarted
		}
		// The stores then reject what the streams and the copy sent with the old schema.
		if active.RestartsStreams {
			s.SplitGeneration = active.Generation
		}
		return
	}
	operations := []Operation{*active}
	for _, suspended := range s.Operations[:len(s.Operations)-1] {
		// The source has committed the script, which the user would run again after a failure. Another abort ends the rest.
		if report.AdoptsColumns && suspended.Script != nil && suspended.IsDecided && s.IsStarted {
			suspended.RestartsStreams = false
			s.assignGeneration(&suspended, 0)
			operations = []Operation{suspended, *active}
			continue
		}
		message := "the split was aborted"
		if report.AdoptsColumns && suspended.Script != nil {
			message += "; the source may have committed the SQL other than CREATE INDEX, so check that before you run it again"
		}
		s.addFailure(suspended.ID, message)
		// The source may have committed the script. A migration with an empty one follows the source's catalog.
		if report.AdoptsColumns && suspended.Script != nil && !suspended.IsDecided {
			adoption := Operation{ID: active.ID + "/columns", Kind: KindMigrate, Script: new(""), SchemaRevision: suspended.SchemaRevision}
			s.assignGeneration(&adoption, 0)
			operations = []Operation{adoption, *active}
		}
	}
	s.IsStarted, s.IsFinished, s.Operations = false, false, operations
	s.ForgottenScriptHash = s.LastScriptHash
}

func (s *Split) addFailure(id, message string) {
	s.Failures = appendRecent(s.Failures, Failure{id, message})
}

// appendRecent returns a new slice with the last maxFailureCount of items and item.
func appendRecent[T any](items []T, item T) []T {
	return slices.Concat(items[max(0, len(items)+1-maxFailureCount):], []T{item})
}
