package proxy

import (
	"cmp"
	"context"
	"errors"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/migrate"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
)

// Invariant: a transaction that has changed what the shards copy from the source is rolled back, or its commit is
// acknowledged after every write side has the change. The session commits it itself, and waits for the migration. The
// client's own COMMIT or Sync then ends an empty transaction.

var errUncheckedCommit = &route.Refusal{
	Reason: "the transaction changes a table that is being split, and the proxy cannot wait for the shards after this kind of commit",
	Fix:    "End it with a plain COMMIT, whose Execute follows its Bind.",
}

// readEffect returns what the transaction has changed on the source.
func (s *session) readEffect() (migrate.Effect, error) {
	transaction := &s.routing.transaction
	if s.findConnection(func(server *serverConnection) bool { return s.isPart(server) && server.database.isSource() }) == nil {
		return migrate.Effect{}, nil
	}
	m, current := transaction.migration, s.getCurrentSide()
	effect, err := m.ReadEffect(s.proxy.lifetime, m.mayHaveCommitted, func(query string, arguments ...string) ([]string, error) {
		return s.runQuery(destination{side: s.proxy.sourceSide}, query, arguments...)
	})
	if err == nil && !current.isSource() && effect.IsEmpty() {
		// A Sync commits on the session's server connection.
		_, err = s.runQuery(destination{side: current}, "")
	}
	return effect, s.convertMigrationError(err)
}

// checkMigration follows readEffect, in a transaction block.
func (s *session) checkMigration(effect migrate.Effect, mayContinue bool) error {
	m := s.routing.transaction.migration
	return s.convertMigrationError(s.runInTunnel(func(connection *pgx.Conn) error {
		ctx, cancel := context.WithTimeout(s.proxy.lifetime, s.proxy.options.Limits.WaitTimeout)
		defer cancel()
		return m.Check(ctx, connection, effect, mayContinue)
	}))
}

// commitMigration is the last step before a commit. After an error the caller rolls the transaction back. Unless
// canCommit, the client's message would not end another transaction in place of this one.
func (s *session) commitMigration(canCommit bool) error {
	transaction := &s.routing.transaction
	m := transaction.migration
	if m == nil {
		return nil
	}
	if ownership, err := s.readOwnership(); err != nil || !isSplit(ownership) {
		return err
	}
	effect, err := s.readEffect()
	if err == nil {
		err = s.convertMigrationError(s.runInterruptibly(func(ctx context.Context) error { return m.CheckRoles(ctx, effect) }))
	}
	switch {
	case err != nil || effect.IsEmpty():
		return err
	case s.newDecider().isBoundToShard():
		return route.ErrTwoSides
	case !effect.ChangesTables && !effect.ChangesObjects:
		return nil
	case !canCommit:
		return errUncheckedCommit
	}
	if err := s.leaveShards(); err != nil {
		return err
	}
	if err = s.checkAndCommit(effect); err == nil {
		err = s.runInterruptiblyUntil(s.proxy.lifetime, func(ctx context.Context) error {
			return m.AwaitWriteSides(ctx, s.proxy.options.Migrator.Migrate)
		})
	} else if !effect.IsCommitted {
		return err
	}
	s.proxy.RecordCatalogChange()
	if err != nil {
		// Neither a success nor an error would be the truth, so the session ends as if the server were lost during the commit.
		const resolutionUnknown = "08007"
		s.proxy.options.Logger.Warn("the source has a change, but `tablesplit migrate` has yet to succeed", "error", err)
		s.fail(pgwire.NewError(resolutionUnknown, "the source has committed the transaction, but a shard has yet to follow: %v", err))
	}
	return s.failure
}

// checkAndCommit leaves the source's connection in a new transaction block if the client has begun one, and otherwise idle.
func (s *session) checkAndCommit(effect migrate.Effect) error {
	transaction, source := &s.routing.transaction, destination{side: s.proxy.sourceSide}
	m, commands := transaction.migration, []string{"COMMIT AND CHAIN", "SET LOCAL idle_in_transaction_session_timeout = 0"}
	if !transaction.isExplicit {
		// The checks need savepoints.
		if _, err := s.runQuery(source, "BEGIN"); err != nil {
			return err
		}
		commands = []string{"COMMIT"}
	}
	err := s.checkMigration(effect, false)
	if err == nil {
		err = s.convertMigrationError(s.runInterruptibly(m.PrepareCommit))
	}
	if err != nil {
		if !transaction.isExplicit && s.failure == nil {
			return errors.Join(s.runOwnCommands("ROLLBACK"), err)
		}
		return err
	}
	err = s.runOwnCommands(commands...)
	if _, isRolledBack := errors.AsType[statementError](err); isRolledBack {
		_ = s.runUnlocked(func() error { return m.CancelCommit(s.proxy.lifetime) }) // Otherwise an empty migration follows.
	}
	return err
}

// runOwnCommands runs commands in a batch of their own, on the session's server connection.
func (s *session) runOwnCommands(commands ...string) error {
	s.routing.attempt.ownFailure = nil
	for _, command := range commands {
		s.server.sendQuery(forRouting, command)
	}
	s.server.sendSync(forRouting)
	if err := s.awaitReplies(); err != nil || s.routing.attempt.ownFailure == nil {
		return err
	}
	return statementError{s.routing.attempt.ownFailure}
}

// convertMigrationError returns the client's error for one of package migrate.
func (s *session) convertMigrationError(err error) error {
	_, isStatementError := errors.AsType[statementError](err)
	_, isRefusal := errors.AsType[*route.Refusal](err)
	switch {
	case err == nil, s.failure != nil, isStatementError, isRefusal, errors.Is(err, errCanceled):
		return err
	case failure.Is(err, failure.Refused):
		return &route.Refusal{
			Reason: "the split cannot follow the change: " + err.Error(), Fix: "docs/migrations.md has the changes that a split can follow.",
		}
	case errors.Is(err, migrate.ErrStaleRows):
		return statementError{&pgconn.PgError{Code: unavailableCode, Message: err.Error(),
			Hint: "The proxy pauses the shards' writes only before a statement that names a table of the split."}}
	}
	return statementError{pgwire.NewError(unavailableCode, "the shards cannot follow the change now: %v", err)}
}

// runInterruptibly is runInterruptiblyUntil with wait_timeout.
func (s *session) runInterruptibly(run func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(s.proxy.lifetime, s.proxy.options.Limits.WaitTimeout)
	defer cancel()
	return s.runInterruptiblyUntil(ctx, run)
}

// runInterruptiblyUntil is runUnlocked with a context that also ends at a cancel request, and with the session.
func (s *session) runInterruptiblyUntil(ctx context.Context, run func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- run(ctx) }()
	for {
		if s.isCancelPending || s.failure != nil {
			cancel()
		}
		s.mutex.Unlock()
		select {
		case <-s.interrupts:
			s.mutex.Lock()
			continue
		case err := <-result:
			s.mutex.Lock()
			if s.failure == nil && err != nil && s.isCancelPending {
				return errCanceled
			}
			return cmp.Or(s.failure, err)
		}
	}
}
