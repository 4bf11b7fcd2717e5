package proxy

import (
	"context"
	"slices"
	"time"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/migrate"
	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
	"github.com/tablesplit/tablesplit/internal/server/proxy/sqltext"
)

// DDL runs on the source, in the client's transaction and with its role. What it has changed is read from the catalog
// before the commit, in migration_commit.go. A statement's text only decides what the proxy prepares: a wrong guess
// costs a wait or an error, and never lets a change miss the shards.

// Migrator connects the proxy with `tablesplit migrate`.
type Migrator interface {
	BeginClientTransaction(ctx context.Context, maxAge time.Duration) *migrate.ClientTransaction
	// AwaitNoCommand returns once no command of the split, such as another migration, is in progress.
	AwaitNoCommand(ctx context.Context) error
	// Migrate is `tablesplit migrate` without a file.
	Migrate(ctx context.Context) error
}

// RecordCatalogChange makes the proxy read the catalogs of the source and the shards before it next uses them.
func (p *Proxy) RecordCatalogChange() { p.source.Catalog.RecordChange() }

// definitionMaxAge applies to a statement that merely reaches code that the proxy cannot read.
const definitionMaxAge = time.Second

// clientMigration is the part of a transaction that has run a statement which may change the catalog.
type clientMigration struct {
	*migrate.ClientTransaction
	// hasChangedGroup means that the source's tables may differ from the shards'. mayHaveChangedGroup means that a
	// statement has run since the catalog has last shown that they do not.
	hasChangedGroup, mayHaveChangedGroup bool
	// mayHaveCommitted means that a statement has run that can commit by itself, as a procedure can.
	mayHaveCommitted bool
}

// close ends m, which may be nil. It does not block.
func (m *clientMigration) close() {
	if m != nil {
		m.Close()
	}
}

// followRollback follows an error or a ROLLBACK TO, at which the server releases locks. m may be nil.
func (m *clientMigration) followRollback(isComplete bool) {
	switch {
	case m == nil:
	case isComplete:
		m.ResumeWrites()
		m.hasChangedGroup = false
	default:
		m.ForgetCheck()
	}
}

var (
	errConcurrentUniqueIndex = &route.Refusal{
		Reason: "the proxy cannot tell whether a unique index that is built concurrently can hold across shards",
		Fix:    "Run it with `tablesplit migrate`.",
	}
	errCommitInBlock = &route.Refusal{
		Reason: "the block changes a table that is being split, and would commit before the proxy has checked that",
		Fix:    "Remove its COMMIT.",
	}
	errOpenOnShard = &route.Refusal{
		Reason: "the transaction changes a table that is being split, and has a cursor or a portal on a shard",
		Fix:    "Run the change in a transaction of its own.",
	}
)

// tryMigration precedes the routing of a statement while there is a split. It sends DDL on the group, and the reads that
// follow it in its transaction.
func (s *session) tryMigration(found *subject) (isSent bool, err error) {
	transaction := &s.routing.transaction
	if found.side != nil {
		return false, nil
	}
	if s.isGroupDDL(found) {
		return true, s.runDDL(found)
	}
	usesShards := found.plan.Has(route.ReadsShard) && s.routing.ownership.IsDivided
	if m := transaction.migration; usesShards && m != nil && m.mayHaveChangedGroup && !m.hasChangedGroup {
		effect, err := s.readEffect()
		if err != nil {
			return false, err
		}
		if m.hasChangedGroup, m.mayHaveChangedGroup = effect.ChangesTables || effect.ChangesObjects, false; m.hasChangedGroup {
			if s.newDecider().isBoundToShard() {
				return false, route.ErrTwoSides
			}
			transaction.bindAfterWrite(s.proxy.sourceSide)
		}
	}
	// The definition cannot be read once the transaction has locked a table.
	command, _ := getCommand(found.text)
	if mayChange := s.mayChangeCatalog(found); mayChange || transaction.isExplicit && (command == "lock" || command == "truncate") {
		if err := s.beginMigration(found); err != nil {
			return false, err
		}
		transaction.migration.mayHaveChangedGroup = transaction.migration.mayHaveChangedGroup || mayChange
	}
	if m := transaction.migration; !usesShards || found.plan.Has(changesShard) || m == nil || !m.hasChangedGroup {
		return false, nil
	}
	return true, s.readAfterDDL(found)
}

func (s *session) beginMigration(found *subject) error {
	transaction := &s.routing.transaction
	if transaction.migration != nil {
		return nil
	}
	command, _ := getCommand(found.text)
	maxAge := definitionMaxAge
	if slices.Contains([]string{"do", "lock", "truncate"}, command) ||
		found.text != nil && s.getEffects(found.text, nil).Flags&sqltext.MayRunDDL != 0 {
		maxAge = 0
	}
	var begun *migrate.ClientTransaction
	err := s.runInterruptibly(func(ctx context.Context) error {
		begun = s.proxy.options.Migrator.BeginClientTransaction(ctx, maxAge)
		return ctx.Err()
	})
	if err == nil {
		canCommit := command == "do" || command == "call" || found.text != nil && hasAnyName(found.text, "concurrently")
		transaction.migration = &clientMigration{ClientTransaction: begun, mayHaveCommitted: canCommit && !transaction.isExplicit}
	}
	return err
}

// readAfterDDL reads the source, because only that has the transaction's changes. The pause makes its rows current.
func (s *session) readAfterDDL(found *subject) error {
	if found.plan.Has(route.ReadsSystemColumn) {
		return route.ErrSystemColumn
	}
	m := s.routing.transaction.migration
	if err := s.runInterruptibly(func(ctx context.Context) error { return m.PauseWrites(ctx) }); err != nil {
		return s.convertMigrationError(err)
	}
	return s.sendUnit(found, destination{side: s.proxy.sourceSide, binds: true})
}

// runDDL runs one statement that is known to change the group's definition.
func (s *session) runDDL(found *subject) error {
	transaction, u := &s.routing.transaction, found.unit
	if transaction.undetermined != nil && !transaction.undetermined.isSource() {
		if err := s.determineBinding(); err != nil {
			return err
		}
	}
	switch command, _ := getCommand(found.text); {
	case s.newDecider().isBoundToShard():
		return route.ErrTwoSides
	case hasAnyName(found.text, "concurrently") && hasAnyName(found.text, "unique") && s.routing.ownership.IsDivided:
		return errConcurrentUniqueIndex
	case command == "do" && commitPattern.MatchString(found.text.Text) && !transaction.isExplicit:
		return errCommitInBlock
	}
	if err := s.beginMigration(found); err != nil {
		return err
	}
	if err := s.prepareWriteSides(found); err != nil {
		return err
	}
	m := transaction.migration
	// VALIDATE CONSTRAINT has to see the corrections of the rows. The write sides enforce the constraint already.
	// A snapshot also serves the later reads.
	awaitsTotal := s.routing.ownership.IsDivided && !m.hasChangedGroup &&
		(hasAnyName(found.text, "validate") || s.hasSnapshotIsolation() && transaction.bound == nil)
	m.hasChangedGroup = true
	chosen := destination{side: s.proxy.sourceSide, binds: true, awaitsTotal: awaitsTotal}
	if !transaction.isExplicit || !u.has(executeStep) {
		return s.sendUnit(found, chosen)
	}
	// An error at the statement tells the client more than one at the commit.
	needsSync := u.needsSync
	u.needsSync = false
	err := s.sendUnit(found, chosen)
	if u.needsSync = needsSync; err != nil {
		return err
	}
	if err := s.awaitReplies(); err != nil || transaction.isFailed {
		return err
	}
	defer m.RelaxPause()
	effect, err := s.readEffect()
	if err != nil || !effect.ChangesTables && !effect.ChangesObjects {
		return err
	}
	return s.checkMigration(effect, true)
}

// prepareWriteSides does on the write sides what a statement's table lock does on one server.
func (s *session) prepareWriteSides(found *subject) error {
	transaction := &s.routing.transaction
	// A block's own statements may read the rows.
	command, _ := getCommand(found.text)
	isLast := !transaction.isExplicit && found.unit.needsSync && command != "do"
	locksTable, mayConstrain := predictLock(found.text, isLast)
	if !locksTable {
		return nil
	}
	if err := s.leaveShards(); err != nil {
		return err
	}
	m := transaction.migration
	var ownProcessID uint32
	if server := s.findConnection(s.isPart); server != nil {
		ownProcessID = server.getBackend().ProcessID
	}
	if transaction.bound != nil && !m.hasChangedGroup {
		if _, err := s.runQuery(destination{side: s.proxy.sourceSide}, s.proxy.buildDeferredChecks()); err != nil {
			return err
		}
	}
	err := s.runInterruptibly(func(ctx context.Context) error {
		if err := m.PrepareTableLock(ctx, s.proxy.options.Migrator.AwaitNoCommand); err != nil || isLast && !mayConstrain {
			return err
		}
		return m.PauseBeforeLock(ctx, ownProcessID)
	})
	if !mayConstrain {
		m.RelaxPause()
	}
	return s.convertMigrationError(err)
}

// buildDeferredChecks returns a statement that runs the pending events of tablesplit's deferred triggers, which would make
// ALTER TABLE fail after a write of the table. An event that fails stays pending, for a later statement to satisfy.
func (p *Proxy) buildDeferredChecks() string {
	return "DO " + pgtable.QuoteLiteral(`DECLARE name text; BEGIN
		FOR name IN SELECT DISTINCT format('%I.%I', nspname, conname) FROM pg_constraint JOIN pg_namespace n ON n.oid = connamespace
			WHERE contype = 't' AND conname ~ '^(tablesplit_same_shard_key|~correct_shard_key)' AND nspname = `+
		pgtable.QuoteLiteral(p.options.Group.Schema)+`
		LOOP BEGIN
			EXECUTE format('SET CONSTRAINTS %1$s IMMEDIATE; SET CONSTRAINTS %1$s DEFERRED', name);
		EXCEPTION WHEN OTHERS THEN END; END LOOP; END`)
}

// leaveShards precedes a wait for the transactions that use the shards' tables.
func (s *session) leaveShards() error {
	if s.server != nil && !s.server.database.isSource() {
		if err := s.leaveUnneededServer(); err != nil {
			return err
		}
	}
	if s.findConnection(func(server *serverConnection) bool { return s.isPart(server) && !server.database.isSource() }) != nil {
		return errOpenOnShard
	}
	return nil
}
