package migrate

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// ClientTransaction is a migration whose first step is the transaction of a proxy's client, on the source. It is not
// safe for concurrent use.
//
// The caller calls Check, and then PrepareCommit, commits, and calls AwaitWriteSides. If either of the first two fails,
// it rolls back. In any case it calls Close.
type ClientTransaction struct {
	Migrator
	// before is nil if beforeErr has prevented its read.
	before    *definition
	beforeErr error
	pause     *writePause
	// pauseErr is the result of a PauseWrites that has failed.
	pauseErr  error
	hasPaused bool
	// lockPreparationTime is the end of PrepareTableLock, or zero.
	lockPreparationTime time.Time

	// These fields are the results of the last Check.
	writeSides    []writeSide
	plan          changePlan
	blueprint     *pgddl.Blueprint
	transactionID string
	// mayHaveCommitted means that the pause has to last until the shards are altered.
	mayHaveCommitted bool
}

// BeginClientTransaction precedes the transaction's first statement that may change the catalog. maxAge is as in
// definitionCache.get.
func (m Migrator) BeginClientTransaction(ctx context.Context, maxAge time.Duration) *ClientTransaction {
	t := &ClientTransaction{Migrator: m}
	t.before, t.beforeErr = m.definitions.get(ctx, m, maxAge)
	return t
}

// Effect is how a transaction has changed the catalog.
type Effect struct {
	// ChangesTables and ChangesObjects are for the two results of digest_definition().
	ChangesTables, ChangesObjects bool
	// IsCommitted means that a rollback would not undo those changes.
	IsCommitted bool
	// lostRights has the entries of roleRights that the transaction has taken from a role.
	lostRights []string
}

// IsEmpty reports whether the other tables have nothing to follow.
func (e Effect) IsEmpty() bool {
	return !e.ChangesTables && !e.ChangesObjects && len(e.lostRights) == 0
}

// QueryFunc runs a query with text parameters in the client's transaction, and returns the values of its rows as text.
type QueryFunc = func(query string, arguments ...string) ([]string, error)

// ReadEffect costs one cheap query unless the session has recently written to a catalog. mayHaveCommitted means that a
// statement may have committed changes by itself.
func (t *ClientTransaction) ReadEffect(ctx context.Context, mayHaveCommitted bool, query QueryFunc) (effect Effect, err error) {
	if values, err := query(catalogWritesQuery); err != nil || len(values) == 0 {
		return effect, err
	}
	usedObjects := hex.EncodeToString([]byte("[]"))
	if t.before != nil {
		usedObjects = t.before.usedObjects
	}
	values, err := query(t.cluster.Total.Expand(digestQuery), usedObjects)
	if err != nil {
		return effect, err
	}
	own := &definition{tableDigest: values[0], objectDigest: values[1], roleRights: values[2]}
	if t.before != nil {
		if effect, err = compareDigests(t.before, own); err != nil || effect.IsEmpty() {
			return effect, err
		}
	}
	// Other transactions may have made the changes. Another session sees those, and not this one's.
	committed, err := t.readDigests(ctx, usedObjects)
	if err != nil {
		return Effect{}, meta.IgnoreNotInstalled(err)
	}
	uncommitted, err := compareDigests(committed, own)
	switch {
	case err != nil:
		return effect, err
	case uncommitted.IsEmpty() && mayHaveCommitted:
		effect.IsCommitted = true
		return effect, nil
	case t.before == nil && !uncommitted.IsEmpty():
		return effect, failure.New(failure.Unavailable, "the definition from before the transaction is unknown: %v", t.beforeErr)
	}
	return uncommitted, nil
}

func compareDigests(before, after *definition) (effect Effect, err error) {
	effect.ChangesTables, effect.ChangesObjects = after.tableDigest != before.tableDigest, after.objectDigest != before.objectDigest
	effect.lostRights, err = listLostRights(before.roleRights, after.roleRights)
	return effect, err
}

// PrepareTableLock precedes a statement that locks a table. The streams then wait for the transaction and its migration,
// so it first waits for whatever those would: another command, and the long transactions on the write sides.
func (t *ClientTransaction) PrepareTableLock(ctx context.Context, awaitNoCommand func(context.Context) error) error {
	if !t.lockPreparationTime.IsZero() {
		return nil
	}
	if err := awaitNoCommand(ctx); err != nil {
		return err
	}
	if t.before == nil {
		// Another transaction's DDL may have kept it from being read, and the statement would wait for that too.
		t.beforeErr = conn.RetryWhileLocked(ctx, func() (err error) {
			t.before, err = t.definitions.get(ctx, t.Migrator, 0)
			return err
		})
	}
	var err error
	if t.writeSides, err = t.listWriteSides(ctx); err == nil {
		err = requireNoLockHolder(ctx, listStores(t.writeSides), conn.LockRetryTimeout)
	}
	if err == nil {
		t.lockPreparationTime = time.Now()
	}
	return err
}

// PauseBeforeLock follows PrepareTableLock if the transaction may come to depend on the rows. ownProcessID is its backend
// on the source, or 0. Without a pause the transaction continues, and fails only if it does.
func (t *ClientTransaction) PauseBeforeLock(ctx context.Context, ownProcessID uint32) error {
	if t.pause = t.pause.retain(); t.pause != nil || t.pauseErr != nil || len(t.writeSides) == 0 || t.hasPaused {
		return nil // After a pause has ended, the transaction's locks may stop the streams.
	}
	// The application must not stay paused while the statement waits for a report on the total table.
	holders, err := waitForOtherLockHolders(ctx, []*meta.Store{t.cluster.Total}, catchUpTimeout, ownProcessID)
	if err != nil || len(holders) > 0 {
		return err
	}
	if err := t.pauseAfterCatchUp(ctx, catchUpTimeout); !errors.Is(err, ErrStaleRows) {
		return err
	}
	return nil
}

// PauseWrites returns nil once the total table has every row of the write sides, which then take no write until Close or
// their alteration. The transaction's own locks may stop the streams, so it soon returns ErrStaleRows.
func (t *ClientTransaction) PauseWrites(ctx context.Context) error {
	return t.pauseAfterCatchUp(ctx, pausedCatchUpTimeout)
}

func (t *ClientTransaction) pauseAfterCatchUp(ctx context.Context, timeout time.Duration) error {
	if t.pause = t.pause.retain(); t.pause != nil || t.pauseErr != nil {
		return t.pauseErr
	}
	sides, err := t.listWriteSides(ctx)
	if err != nil || len(sides) == 0 {
		return err
	}
	if err = t.catchUpTotal(ctx, timeout); err == nil {
		t.pause, err = t.pauseWrites(ctx, listStores(sides))
		t.hasPaused = t.hasPaused || err == nil
	}
	if errors.Is(err, ErrStaleRows) {
		t.pauseErr = err
	}
	return err
}

// ResumeWrites follows a rollback of all the transaction's changes.
func (t *ClientTransaction) ResumeWrites() {
	go t.pause.release()
	t.pause, t.pauseErr, t.hasPaused = nil, nil, false
}

// ForgetCheck follows the rollback of a savepoint, which may have had the changes that needed the pause.
func (t *ClientTransaction) ForgetCheck() {
	t.plan = changePlan{}
	t.RelaxPause()
}

// RelaxPause lets the pause end soon, unless the last Check has shown a need for it. It covers every table and the reads,
// so it must not last as long as an index build or an idle client.
func (t *ClientTransaction) RelaxPause() {
	if !t.plan.needsPause {
		t.pause.relax()
	}
}

// Check returns Refused if the other tables cannot follow the transaction. connection is the client's own, in a
// savepoint that the caller rolls back. mayContinue leaves out the rules that a later statement could still satisfy.
func (t *ClientTransaction) Check(ctx context.Context, connection *pgx.Conn, effect Effect, mayContinue bool) (err error) {
	if t.writeSides, err = t.listWriteSides(ctx); err != nil {
		return err
	}
	t.pause = t.pause.retain()
	// A canceled query would close the connection.
	ctx = context.WithoutCancel(ctx)
	a := &alteration{
		store: t.cluster.Total, connection: connection, isInstalled: true, isCutOver: len(t.writeSides) > 0,
		isClients: true, mayContinue: mayContinue, ownRole: t.before.ownRole, hasChangedObjects: effect.ChangesObjects,
	}
	if err = a.detectRowReads(ctx); err == nil {
		t.plan, err = a.checkChange(ctx, t.before.baseline, a.store.Options.Schema.GetLatest(), pgddl.Script{})
	}
	if err == nil && !mayContinue {
		err = connection.QueryRow(ctx, "SELECT pg_current_xact_id()::text").Scan(&t.transactionID)
	}
	if err == nil && !mayContinue && a.isCutOver {
		t.blueprint, err = a.readObjectBlueprint(ctx)
	}
	if err == nil || conn.IsConnectionError(err) || conn.HasSQLState(err, conn.LockNotAvailable, conn.RolledBackClass) {
		return err
	}
	return failure.New(failure.Refused, "%s", conn.DescribeError(err))
}

// CheckRoles returns Refused if the transaction takes a right from a role that would keep it on a write side's server.
func (t *ClientTransaction) CheckRoles(ctx context.Context, effect Effect) error {
	if len(effect.lostRights) == 0 {
		return nil
	}
	sides, err := t.listWriteSides(ctx)
	if err != nil {
		return err
	}
	return meta.ForEachStore(listFirstInDatabases(listStores(sides)), func(_ int, store *meta.Store) error {
		return requireNoRight(ctx, store, effect.lostRights, t.before.serverID)
	})
}

// PrepareCommit returns nil if the other tables can follow now. The coordinator then migrates them after a commit, even
// if this process ends.
func (t *ClientTransaction) PrepareCommit(ctx context.Context) error {
	if err := t.checkFollowers(ctx); err != nil {
		return err
	}
	if t.plan.needsPause {
		if err := t.PauseWrites(ctx); err != nil {
			return err
		}
	} else {
		t.ResumeWrites()
	}
	if err := t.changeRequests(ctx, insertRequest, t.transactionID); err != nil {
		return err
	}
	if t.pause != nil {
		if err := t.pause.prepareCommit(ctx, t.transactionID, t.writeSides); err != nil {
			return errors.Join(err, t.CancelCommit(ctx))
		}
	}
	t.mayHaveCommitted = true
	return nil
}

func (t *ClientTransaction) checkFollowers(ctx context.Context) error {
	viewColumns, err := t.listViewColumns(ctx)
	if err == nil {
		err = checkViews(t.plan, viewColumns)
	}
	awaited := t.listAwaitedStores(t.plan, t.writeSides)
	if time.Since(t.lockPreparationTime) < conn.LockRetryTimeout {
		// A younger transaction may be waiting for a stream that this one's lock holds. The migration ends that wait.
		awaited = slices.DeleteFunc(awaited, func(store *meta.Store) bool { return slices.Contains(listStores(t.writeSides), store) })
	}
	if err == nil {
		err = requireNoLockHolder(ctx, awaited, longTransactionAge)
	}
	if err != nil {
		return err
	}
	count, err := meta.ReadMigrationCount(ctx, t.cluster.Total)
	if err != nil {
		return err
	}
	return checkBlueprintOnSides(ctx, t.writeSides, t.blueprint, t.plan, count)
}

// CancelCommit follows a commit that the server has refused.
func (t *ClientTransaction) CancelCommit(ctx context.Context) error {
	t.mayHaveCommitted = false
	return t.changeRequests(ctx, deleteRequest, t.transactionID)
}

// AwaitWriteSides follows the commit, and returns nil once every write side has its changes. It outlasts any fault that
// a retry can overcome. migrate is `tablesplit migrate` without a file.
func (t *ClientTransaction) AwaitWriteSides(ctx context.Context, migrate func(context.Context) error) error {
	const condition = "transaction_id = $1::text::xid8"
	for backoff := (wait.Backoff{MinDelay: 50 * time.Millisecond, MaxDelay: time.Second}); ; {
		migrationErr := migrate(ctx)
		isPending, err := t.hasRequest(ctx, condition, t.transactionID)
		if migrationErr == nil || err == nil && !isPending {
			t.mayHaveCommitted = false
			return nil
		}
		// The refusal may also be that of another command in progress.
		if hasFailed, _ := t.hasRequest(ctx, condition+" AND is_started", t.transactionID); hasFailed && failure.Is(migrationErr, failure.Refused) {
			t.mayHaveCommitted = false
			return migrationErr
		}
		if t.pause != nil {
			t.pause.stopRenewal() // The application must not wait for the operator, or for a node that is down.
		}
		if !backoff.Sleep(ctx) {
			return fmt.Errorf("the wait has ended after this error: %w", migrationErr)
		}
	}
}

// Close does not block.
func (t *ClientTransaction) Close() {
	if t.pause != nil && t.mayHaveCommitted {
		t.pause.stopRenewal()
		return
	}
	t.ResumeWrites()
}
