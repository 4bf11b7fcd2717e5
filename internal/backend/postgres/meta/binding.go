package meta

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"
	"golang.org/x/sync/singleflight"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// FormatVersion is the version of the metadata schema and of the logical messages. A node refuses a store of a
// later format, so raising it keeps the nodes of every earlier release out.
const FormatVersion = 4

// The second keys of a store's advisory locks. They are taken in the order lane, drain, shard, commit.
const (
	installLock = iota
	// drainLock is shared by each writer that the fence has checked, and exclusive to drain all shards at once.
	drainLock
	// CommitLock orders the markers. PostgreSQL releases it only when the marker's transaction is visible.
	CommitLock
	LoadLock
	SlotLock
	FirstLaneLock
	// firstShardLock plus a shard is like drainLock, for that shard alone.
	firstShardLock = 1024
	// referenceLock is shared by each writer of the source's reference tables, which never waits for it.
	referenceLock = -1
)

var ErrNotInstalled = errors.New("the metadata schema is not installed")

func IgnoreNotInstalled(err error) error {
	if errors.Is(err, ErrNotInstalled) {
		return nil
	}
	return err
}

// Binding is what a process knows about one table of an installed store. It is immutable.
// The binder returns that of the main table.
type Binding struct {
	*pgtable.Mapping
	Statements
	MessagePrefix string
	// fingerprint is the result of selectFingerprint from before the catalog was read.
	fingerprint  string
	ScalarChecks []pgtable.ScalarCheck
	// DroppedNames has the columns that the last migration has dropped.
	DroppedNames []string
	// MissingNames are those of DroppedNames that no migration has dropped. One may have been renamed to a dropped one's name.
	MissingNames []string
	// Tables has the bindings of all the group's tables, by table number. They share the slice.
	Tables      []*Binding
	TableNumber int
	store       *Store
}

func (s *Store) GetLockClass() int32 { return int32(crc32.ChecksumIEEE([]byte(s.Metadata)) >> 1) }

// Expand replaces {meta}, {slot_name}, {lock_class} and the lock names in a statement, and each further pair of strings.
func (s *Store) Expand(statement string, pairs ...string) string {
	slotName := BuildSlotName("(SELECT slot_prefix FROM " + s.Metadata + ".log_progress)")
	return strings.NewReplacer(append(pairs, "{meta}", s.Metadata, "{slot_name}", slotName, "{lock_class}", fmt.Sprint(s.GetLockClass()),
		"{format_key}", s.getKeyFormatFunction(), "{logs_references}", fmt.Sprint(s.LogsReferences()),
		"{drain_lock}", fmt.Sprint(drainLock), "{commit_lock}", fmt.Sprint(CommitLock),
		"{slot_lock}", fmt.Sprint(SlotLock), "{reference_lock}", fmt.Sprint(referenceLock),
		"{first_shard_lock}", fmt.Sprint(firstShardLock))...).Replace(statement)
}

// getKeyFormatFunction returns the function that a shard key has to pass before its cast to text, or nothing.
func (s *Store) getKeyFormatFunction() string {
	table := s.Options.Schema
	if keyType := table.Columns()[table.ShardKeyColumn()].Type; keyType == schema.Date || keyType == schema.Timestamp {
		return s.Metadata + ".format_time_key"
	}
	return ""
}

// binder loads a store's bindings, and caches them until the schema or the table's definition changes.
type binder struct {
	store                    *Store
	Binding, MetadataBinding atomic.Pointer[Binding]
	// omitsMembers leaves only the main table in Binding.Tables.
	omitsMembers bool
	loads        singleflight.Group
}

// ConnectBound is connect for an installed store. It installs the store first if necessary.
func (b *binder) ConnectBound(ctx context.Context, pool *conn.Pool, use func(*pgx.Conn, *Binding) error) error {
	return b.ConnectChecked(ctx, pool, true, use)
}

// Bind returns the store's binding. If the store is not installed, it installs it or returns ErrNotInstalled.
func (b *binder) Bind(ctx context.Context, pool *conn.Pool, installs bool) (bound *Binding, err error) {
	err = b.ConnectChecked(ctx, pool, installs, func(_ *pgx.Conn, current *Binding) error {
		bound = current
		return nil
	})
	return bound, err
}

// ConnectChecked calls use, at most once, with a binding that has passed checkBinding during the call.
func (b *binder) ConnectChecked(
	ctx context.Context, pool *conn.Pool, installs bool, use func(*pgx.Conn, *Binding) error,
) error {
	const maxAttemptCount = 3
	for attemptCount := 1; ; attemptCount++ {
		bound, err := b.GetCachedBinding(ctx, pool, installs)
		if err != nil {
			return err
		}
		isStale := false
		err = b.connectWithBinding(ctx, pool, bound, func(connection *pgx.Conn, bound *Binding) error {
			if err := b.checkBinding(ctx, connection, bound); err != nil {
				isStale = errors.Is(err, errStaleBinding)
				return err
			}
			return use(connection, bound)
		})
		if !isStale || attemptCount == maxAttemptCount {
			return err
		}
	}
}

func (b *binder) connectWithBinding(
	ctx context.Context, pool *conn.Pool, bound *Binding, use func(*pgx.Conn, *Binding) error,
) error {
	return b.store.Pools.Connect(ctx, pool, func(connection *pgx.Conn) error {
		for _, table := range bound.Tables {
			if oid, types := table.Table.ArrayOID, connection.TypeMap(); !isTypeRegistered(types, oid) {
				// pgtable.Codec encodes the array of rows, so pgx has to send the bytes as they are.
				types.RegisterType(&pgtype.Type{Name: fmt.Sprint("rows_", oid), OID: oid, Codec: pgtype.ByteaCodec{}})
			}
		}
		return b.convertLayoutError(use(connection, bound))
	})
}

func isTypeRegistered(types *pgtype.Map, oid uint32) bool {
	_, isRegistered := types.TypeForOID(oid)
	return isRegistered
}

// GetCachedBinding is bind without checkBinding, so its result may be stale.
func (b *binder) GetCachedBinding(ctx context.Context, pool *conn.Pool, installs bool) (*Binding, error) {
	s := b.store
	if bound := b.getCurrentBinding(); bound != nil {
		return bound, nil
	}
	bound, err := b.awaitBinding(ctx, pool)
	if !installs || !errors.Is(err, ErrNotInstalled) {
		return bound, err
	}
	// The row API needs the total table's metadata also without a split.
	isRowAPI := pool == s.Pools.Application
	err = s.Hooks.Install(ctx, s.Options.CheckSplit != nil && (!isRowAPI || s.Options.Log != change.TotalLog))
	if err == nil {
		return b.awaitBinding(ctx, pool)
	} else if state := s.States.NewState(); isRowAPI && failure.Is(err, failure.Superseded) {
		err = state.CheckRead(&state.Shards[0])
	}
	return nil, err
}

// ExpireBinding makes the next call read the catalog again, without the old prepared statements. It reports whether there
// was a binding. The sessions stay, because a migration would otherwise replace those of every shard at once.
func (b *binder) ExpireBinding() bool {
	s := b.store
	hadBinding := cmp.Or(s.Binder.Binding.Swap(nil), s.Binder.MetadataBinding.Swap(nil), s.RowBinder.Binding.Swap(nil)) != nil
	if hadBinding {
		s.Pools.StatementGeneration.Add(1)
	}
	return hadBinding
}

// DropBinding is ExpireBinding that also replaces the sessions, and so the plans that their functions have cached.
func (b *binder) DropBinding() {
	if b.ExpireBinding() {
		b.store.Pools.Application.Reset()
		b.store.Pools.Sink.Reset()
	}
}

// ConnectMetadata is ConnectBound with a binding that has no Mapping and only the metadataStatements, and so works
// whatever has become of the table's columns. It returns ErrNotInstalled instead of installing the store.
func (b *binder) ConnectMetadata(ctx context.Context, pool *conn.Pool, use func(*pgx.Conn, *Binding) error) error {
	return b.store.Pools.Connect(ctx, pool, func(connection *pgx.Conn) (err error) {
		bound := b.MetadataBinding.Load()
		if bound == nil {
			if bound, err = b.loadMetadataBinding(ctx, connection); err != nil {
				return err
			}
			b.MetadataBinding.Store(bound)
		}
		return use(connection, bound)
	})
}

func (b *binder) loadMetadataBinding(ctx context.Context, connection *pgx.Conn) (*Binding, error) {
	s := b.store
	if isInstalled, err := s.Catalog.IsInstalled(ctx, connection); err != nil {
		return nil, err
	} else if !isInstalled {
		return nil, ErrNotInstalled
	}
	bound := s.NewGroupBinding(&Binding{Statements: Statements{metadataStatements: b.buildMetadataStatements()}})
	var version, log, shardCount int
	err := connection.QueryRow(ctx, s.Expand("SELECT format_version, log, shard_count, message_prefix FROM {meta}.store")).
		Scan(&version, &log, &shardCount, &bound.MessagePrefix)
	switch {
	case err != nil:
		return nil, err
	case version > FormatVersion:
		return nil, failure.New(failure.Halted, "schema %s of %s has format version %d; this release reads versions 1 to %d", s.Metadata, s.Name, version, FormatVersion)
	case log != int(s.Options.Log) || shardCount != s.Options.ShardCount:
		return nil, failure.New(failure.Halted, "the table configured as %s of %d shards belongs to another store: log %d of %d shards", s.Name, s.Options.ShardCount, log, shardCount)
	}
	return bound, s.Hooks.Upgrade(ctx, connection)
}

// loadBinding returns the main table's binding, whose other Tables are still nil.
func (b *binder) loadBinding(ctx context.Context, connection *pgx.Conn) (*Binding, error) {
	s := b.store
	bound, err := b.loadMetadataBinding(ctx, connection)
	if err != nil {
		return nil, err
	}
	query := s.Expand("SELECT ({fingerprint}), message_prefix, dropped_columns FROM {meta}.store",
		"{fingerprint}", b.buildFingerprintQuery(s.Group.Tables[0].Name))
	if err := connection.QueryRow(ctx, query).Scan(&bound.fingerprint, &bound.MessagePrefix, &bound.DroppedNames); err != nil {
		return nil, err
	}
	table, err := s.Catalog.DescribeTable(ctx, connection)
	if err != nil {
		return nil, err
	}
	latest := s.Options.Schema.GetLatest()
	if b == s.RowBinder {
		// The row API continues after another tool has dropped a column. The streams wait for `migrate`.
		bound.MissingNames = slices.DeleteFunc(table.ListDroppedColumns(latest), func(name string) bool {
			return slices.Contains(bound.DroppedNames, name)
		})
		bound.DroppedNames = append(bound.DroppedNames, bound.MissingNames...)
	}
	if bound.Mapping, err = pgtable.NewPartialMapping(table, latest, bound.DroppedNames); err != nil {
		return nil, s.NewMismatchError(err)
	}
	// The row API reads in sessions that also run the application's triggers, which must keep their settings.
	bound.FormatFunction = s.Metadata + ".format_value"
	bound.Statements = b.BuildStatements(bound.Mapping)
	if bound.ScalarChecks, err = bound.ListScalarChecks(ctx, connection); err != nil {
		return nil, err
	}
	if b.omitsMembers {
		bound.Tables = bound.Tables[:1]
	}
	return bound, nil
}

func (s *Store) NewMismatchError(err error) error {
	return failure.New(failure.Halted, "%s: %v. If the table was altered, %s", s.Name, err, s.GetResumeAdvice())
}

func (s *Store) GetResumeAdvice() string {
	return s.Expand("run tablesplit migrate after an added, dropped or widened column. Otherwise revert the change, or make a " +
		"change of type in every table of the split, and then run SELECT {meta}.resume_stream() in each altered database")
}

// SpansShards reports whether rows of two shards can conflict under c.
func (b *Binding) SpansShards(c catalog.Constraint) bool {
	return !slices.Contains(c.IdenticalColumns, b.Schema.Definition().ShardKey)
}

// ExportLock is the second key of an advisory lock that is only ever shared, and identifies the sessions of exports.
const ExportLock = firstShardLock - 1

const TerminateExportSessions = `SELECT pg_terminate_backend(pid) FROM pg_locks JOIN pg_stat_activity USING (pid)
		WHERE locktype = 'advisory' AND classid = {lock_class} AND objid = $1::int
		AND datname = current_database() AND usename = session_user`
