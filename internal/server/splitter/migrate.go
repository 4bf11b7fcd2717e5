package splitter

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/tablesplit/tablesplit/internal/cluster/controller"
	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/server/admin"
	"github.com/tablesplit/tablesplit/internal/split/lifecycle"
	"github.com/tablesplit/tablesplit/internal/system/wait"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// These bound what the controller sends to every node with its state.
const maxScriptBytes, maxRequestIDBytes = 256 << 10, 64

// Migrator changes the tables that are in a SQL database. Its methods are idempotent. Each calls checkCurrent while it
// holds the lock for a change, so a paused process changes nothing after its migration has ended (R14).
type Migrator interface {
	// AlterSource runs script on the source, and returns how the source then differs from current.
	AlterSource(
		ctx context.Context,
		current *schema.Schema,
		script string,
		checkCurrent CheckFunc,
	) (schema.Migration, error)
	// AlterCopies gives the other tables the columns of next.
	AlterCopies(ctx context.Context, next *schema.Schema, checkCurrent CheckFunc) error
	// BuildIndexes runs the index statements of script, and gives the other tables what the source has besides columns.
	BuildIndexes(ctx context.Context, script string, checkCurrent CheckFunc) error
	// HasStatements reports whether AlterSource has a part of script to run, for which it installs the source's metadata.
	HasStatements(script string) bool
	// HasOutdatedShard reports whether a shard that is a write side has lost a migration, or has an outdated grant.
	HasOutdatedShard(ctx context.Context) bool
	// HasDueRequest reports whether a proxy has committed DDL for which no migration has begun.
	HasDueRequest(ctx context.Context) bool
}

// CheckFunc returns an error if the caller must not continue.
type CheckFunc = func(ctx context.Context) error

// getTopology returns the stores for work in the generation of state, which fixes the schema too.
func (s *Service) getTopology(state *controller.State) *change.Topology {
	_ = s.Schema.AdoptMigrations(state.Migrations) // The node stops at the same error.
	topology := s.Topology.WithGeneration(state.SplitGeneration)
	topology.Migrations = state.Migrations
	return topology
}

// adoptGeneration returns once this node has the schema for a task of generation.
func (s *Service) adoptGeneration(ctx context.Context, generation uint64) error {
	if s.getState().SplitGeneration < generation {
		if _, err := s.Controller.Describe(ctx, 0); err != nil {
			return err
		}
	}
	return s.Schema.AdoptMigrations(s.getState().Migrations)
}

func (s *Service) serveMigrate(
	ctx context.Context, principal string, request admin.MigrateRequest,
) (result admin.MigrateResult, err error) {
	description, err := s.Controller.Describe(ctx, 0)
	if err != nil {
		return result, err
	}
	// If this request repeats the active one, it then changes nothing.
	if active := description.State.GetOperation(); active != nil && active.Kind == lifecycle.KindMigrate {
		if err := s.waitForOperation(ctx, active.ID, false); err != nil {
			return result, err
		}
	}
	// A history that diverged from that of a node would stop the node.
	if _, err := s.repeatLostMigrations(ctx); err != nil {
		return result, err
	}
	current := s.Schema.GetLatest()
	if err = s.runMigration(ctx, principal, current, request); err == nil {
		err = s.Schema.AdoptMigrations(s.getState().Migrations)
	}
	if err != nil {
		return result, err
	}
	latest := s.Schema.GetLatest()
	s.waitForRevision(ctx, description.State, latest.GetRevision())
	return admin.MigrateResult{
		Revision:   latest.GetRevision(),
		Migrations: latest.ListMigrations()[current.GetRevision():],
	}, nil
}

// runMigration returns the first result for a request that has begun before, even if other migrations have followed.
func (s *Service) runMigration(ctx context.Context, principal string, current *schema.Schema, request admin.MigrateRequest) error {
	if slices.Contains(s.getState().RequestIDs, request.ID) {
		return s.waitForOperation(ctx, request.ID, true)
	}
	operation, err := s.planMigration(current, request)
	if err != nil {
		return err
	} else if operation == nil {
		return s.alterRestoredCopies(ctx, current)
	}
	if request.ID != "" && len(request.ID) <= maxRequestIDBytes {
		operation.ID, operation.IsRequestID = request.ID, true
	}
	return s.runOperation(ctx, *operation, principal, fmt.Sprint("from schema revision ", current.GetRevision()))
}

// alterRestoredCopies gives the combined copies of the built-in store the columns of current, which a restore may have lost.
func (s *Service) alterRestoredCopies(ctx context.Context, current *schema.Schema) error {
	if s.Hooks.Migrator == nil || s.Cluster.PostgreSQL != nil || current.GetRevision() == 0 {
		return nil
	}
	return s.Hooks.Migrator.AlterCopies(ctx, current, func(ctx context.Context) error {
		description, err := s.Controller.Describe(ctx, 0)
		if err != nil {
			return err
		}
		active := description.State.GetOperation()
		if description.State.SchemaRevision != current.GetRevision() || active != nil && active.Kind == lifecycle.KindMigrate {
			return failure.New(failure.Unavailable, "another migration was first")
		}
		return nil
	})
}

// planMigration returns nil for a schema file that changes nothing.
func (s *Service) planMigration(current *schema.Schema, request admin.MigrateRequest) (*lifecycle.Operation, error) {
	operation := &lifecycle.Operation{Kind: lifecycle.KindMigrate, SchemaRevision: current.GetRevision() + 1}
	hasSQL := s.Cluster.PostgreSQL != nil
	switch {
	case request.Schema == nil && (!hasSQL || s.Hooks.Migrator == nil):
		return nil, failure.New(failure.Refused, "a migration of the built-in store needs a schema file")
	case len(request.SQL) > maxScriptBytes:
		return nil, failure.New(failure.TooLarge, "the SQL has %d bytes; the limit is %d", len(request.SQL), maxScriptBytes)
	case request.Schema == nil:
		operation.Script = &request.SQL
		if request.SQL != "" {
			operation.ScriptHash = fmt.Sprintf("%x", sha256.Sum256([]byte(request.SQL)))
		}
		return operation, nil
	}
	migration, err := current.PlanMigration(*request.Schema)
	next := current
	if err == nil {
		next, err = current.ApplyMigration(migration)
	}
	switch {
	case err != nil:
		return nil, failure.New(failure.Refused, "%v", err)
	case migration.IsEmpty():
		return nil, nil
	case hasSQL && len(migration.Added)+len(migration.Dropped) > 0:
		return nil, failure.New(failure.Refused,
			"on PostgreSQL, a schema file can change only search modes: add and drop columns with a .sql file")
	}
	operation.Migrations = next.EncodeMigrations()
	return operation, nil
}

// newStepCheck returns a function that fails once the present step of operation has ended.
func (s *Service) newStepCheck(operation *lifecycle.Operation) CheckFunc {
	generation, isDecided := operation.Generation, operation.IsDecided
	return func(ctx context.Context) error {
		description, err := s.Controller.Describe(ctx, 0)
		if err != nil {
			return err
		}
		return description.State.CheckStep(generation, isDecided)
	}
}

func (s *Service) alterTables(ctx context.Context, operation *lifecycle.Operation) ([]byte, error) {
	migrator, checkCurrent := s.Hooks.Migrator, s.newStepCheck(operation)
	if operation.Script == nil {
		next, err := s.Schema.DecodeMigrations(operation.Migrations)
		if err == nil && migrator != nil && s.Cluster.PostgreSQL == nil {
			err = migrator.AlterCopies(ctx, next, checkCurrent)
		}
		return nil, err
	}
	if err := s.checkNoLaterCommand(ctx, operation); err != nil {
		return nil, err
	}
	current := s.Schema.GetLatest()
	migration, err := migrator.AlterSource(ctx, current, *operation.Script, checkCurrent)
	if err != nil {
		return nil, err
	}
	if migration.IsEmpty() {
		if err = migrator.AlterCopies(ctx, current, checkCurrent); failure.Is(err, failure.Halted) {
			err = failure.New(failure.Refused, "%v", err)
		}
		return nil, err
	}
	next, err := current.ApplyMigration(migration)
	if err != nil {
		return nil, err
	}
	return next.EncodeMigrations(), migrator.AlterCopies(ctx, next, checkCurrent)
}

func (s *Service) completeTables(ctx context.Context, operation *lifecycle.Operation) error {
	if err := s.renewClaim(ctx); err != nil {
		return err
	}
	if err := s.checkNoLaterCommand(ctx, operation); err != nil {
		return err
	}
	if s.getState().IsStarted || s.Hooks.Migrator.HasStatements(*operation.Script) {
		// Only a restart of the streams would give the source the generation otherwise, and that needs a split and a changed column.
		err := s.Topology.Total.Reset(ctx, &change.Reset{Action: change.ActionCancel, Generation: operation.Generation})
		if err != nil && !failure.Is(err, failure.Superseded) {
			return err
		}
	}
	return s.Hooks.Migrator.BuildIndexes(ctx, *operation.Script, s.newStepCheck(operation))
}

// checkNoLaterCommand returns Refused if a restored controller has lost the end of operation, and later commands.
// The operation's script could undo those.
func (s *Service) checkNoLaterCommand(ctx context.Context, operation *lifecycle.Operation) error {
	if operation.Generation >= s.getState().RevisionJump.To {
		return nil
	}
	total, err := s.Topology.Total.GetState(ctx)
	if err != nil {
		return err
	}
	description, err := s.Controller.Describe(ctx, 0)
	if err == nil && hasLostLaterCommand(description.State, operation.Generation, total.GetLifecycle().CommandGeneration) {
		return failure.New(failure.Refused, lostCommandMessage)
	}
	return err
}

// waitForRevision waits, up to propagationTimeout, until each node that answers has that revision of the schema.
func (s *Service) waitForRevision(ctx context.Context, state *controller.State, revision int) {
	ctx, cancel := context.WithTimeout(ctx, propagationTimeout)
	defer cancel()
	mapParallel(state.ListNodes(s.Cluster), func(node controller.NodeRecord) error {
		for {
			migrations, err := s.fetchMigrations(ctx, node)
			if err != nil {
				return err
			}
			known, err := s.Schema.DecodeMigrations(migrations)
			if err != nil || known.GetRevision() >= revision || !wait.Sleep(ctx, pollInterval/5) {
				return err
			}
		}
	})
}

// fetchMigrations returns the encoded migrations of the latest schema that node has.
func (s *Service) fetchMigrations(ctx context.Context, node controller.NodeRecord) ([]byte, error) {
	body, err := s.getPool().Call(ctx, node.Address, 0, routing.MethodRoutes, nil)
	if err != nil {
		return nil, err
	}
	var routes routing.Routes
	err = json.Unmarshal(body, &routes)
	return routes.Migrations, err
}
