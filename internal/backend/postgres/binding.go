package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"strings"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgtable"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// formatVersion is the version of the metadata schema and of the logical messages.
const formatVersion = 2

// The second keys of a store's advisory locks. They are taken in the order lane, drain, shard, commit.
const (
	installLock = iota
	// drainLock is shared by each writer that the fence has checked, and exclusive to drain all shards at once.
	drainLock
	// commitLock orders the markers. PostgreSQL releases it only when the marker's transaction is visible.
	commitLock
	loadLock
	slotLock
	firstLaneLock
	// firstShardLock plus a shard is like drainLock, for that shard alone.
	firstShardLock = 1024
)

var errNotInstalled = errors.New("the metadata schema is not installed")

func ignoreNotInstalled(err error) error {
	if errors.Is(err, errNotInstalled) {
		return nil
	}
	return err
}

// binding is what a process knows about an installed store. It is immutable.
type binding struct {
	*pgtable.Mapping
	statements
	messagePrefix, slotName string
	// fingerprint is the result of selectFingerprint from before the catalog was read.
	fingerprint  string
	scalarChecks []pgtable.ScalarCheck
	// mayBeFormat1 means that the store had format 1 when the binding was loaded.
	mayBeFormat1 bool
	// droppedNames has the columns that the last migration has dropped.
	droppedNames []string
}

func (s *Store) getLockClass() int32 { return int32(crc32.ChecksumIEEE([]byte(s.metadata)) >> 1) }

// expand replaces {meta}, {slot_name}, {lock_class} and the lock names in a statement, and each further pair of strings.
func (s *Store) expand(statement string, pairs ...string) string {
	// A slot's name is unique in its server. The database's OID is not stored, because a restored dump has another.
	slotName := "('" + s.metadata + "_' || (SELECT oid FROM pg_database WHERE datname = current_database()))"
	return strings.NewReplacer(append(pairs, "{meta}", s.metadata, "{slot_name}", slotName, "{lock_class}", fmt.Sprint(s.getLockClass()),
		"{drain_lock}", fmt.Sprint(drainLock), "{commit_lock}", fmt.Sprint(commitLock),
		"{first_shard_lock}", fmt.Sprint(firstShardLock))...).Replace(statement)
}

// binder loads a store's bindings, and caches them until the schema or the table's definition changes.
type binder struct {
	store                    *Store
	binding, metadataBinding atomic.Pointer[binding]
}

// connectBound is connect for an installed store. It installs the store first if necessary.
func (b *binder) connectBound(ctx context.Context, pool *pgxpool.Pool, use func(*pgx.Conn, *binding) error) error {
	return b.connectChecked(ctx, pool, true, use)
}

// bind returns the store's binding. If the store is not installed, it installs it or returns errNotInstalled.
func (b *binder) bind(ctx context.Context, pool *pgxpool.Pool, installs bool) (bound *binding, err error) {
	err = b.connectChecked(ctx, pool, installs, func(_ *pgx.Conn, current *binding) error {
		bound = current
		return nil
	})
	return bound, err
}

// connectChecked calls use, at most once, with a binding that has passed checkBinding during the call.
func (b *binder) connectChecked(
	ctx context.Context, pool *pgxpool.Pool, installs bool, use func(*pgx.Conn, *binding) error,
) error {
	const maxAttemptCount = 3
	for attemptCount := 1; ; attemptCount++ {
		bound, err := b.getCachedBinding(ctx, pool, installs)
		if err != nil {
			return err
		}
		isStale := false
		err = b.connectWithBinding(ctx, pool, bound, func(connection *pgx.Conn, bound *binding) error {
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
	ctx context.Context, pool *pgxpool.Pool, bound *binding, use func(*pgx.Conn, *binding) error,
) error {
	return b.store.pools.connect(ctx, pool, func(connection *pgx.Conn) error {
		if _, isRegistered := connection.TypeMap().TypeForOID(bound.Table.ArrayOID); !isRegistered {
			// pgtable.Codec encodes the array of rows, so pgx has to send the bytes as they are.
			connection.TypeMap().RegisterType(&pgtype.Type{Name: "rows", OID: bound.Table.ArrayOID, Codec: pgtype.ByteaCodec{}})
		}
		return use(connection, bound)
	})
}

// getCachedBinding is bind without checkBinding, so its result may be stale.
func (b *binder) getCachedBinding(ctx context.Context, pool *pgxpool.Pool, installs bool) (*binding, error) {
	s := b.store
	if bound := b.binding.Load(); bound != nil && bound.Schema == s.options.Schema.GetLatest() {
		return bound, nil
	}
	var bound *binding
	load := func(connection *pgx.Conn) (err error) {
		bound, err = b.loadBinding(ctx, connection)
		return err
	}
	err := s.pools.connect(ctx, pool, load)
	if installs && errors.Is(err, errNotInstalled) {
		// The row API needs the total table's metadata also without a split.
		isRowAPI := pool == s.pools.application
		err = s.installer.install(ctx, s.options.CheckSplit != nil && (!isRowAPI || s.options.Log != change.TotalLog))
		if err == nil {
			err = s.pools.connect(ctx, pool, load)
		} else if state := s.states.newState(); isRowAPI && failure.Is(err, failure.Superseded) {
			err = state.CheckRead(&state.Shards[0])
		}
	}
	// A binding that replaces a stale one without dropBinding would run on that one's prepared statements.
	if err == nil {
		if previous := b.binding.Swap(bound); previous != nil && previous.fingerprint != bound.fingerprint {
			s.pools.statementGeneration.Add(1)
		}
	}
	return bound, err
}

// expireBinding makes the next call read the catalog again, without the old prepared statements. It reports whether there
// was a binding. The sessions stay, because a migration would otherwise replace those of every shard at once.
func (b *binder) expireBinding() bool {
	hadBinding := cmp.Or(b.binding.Swap(nil), b.metadataBinding.Swap(nil)) != nil
	if hadBinding {
		b.store.pools.statementGeneration.Add(1)
	}
	return hadBinding
}

// dropBinding is expireBinding that also replaces the sessions, and so the plans that their functions have cached.
func (b *binder) dropBinding() {
	if b.expireBinding() {
		b.store.pools.application.Reset()
		b.store.pools.sink.Reset()
	}
}

// connectMetadata is connectBound with a binding that has no Mapping and only the metadataStatements, and so works
// whatever has become of the table's columns. It returns errNotInstalled instead of installing the store.
func (b *binder) connectMetadata(ctx context.Context, pool *pgxpool.Pool, use func(*pgx.Conn, *binding) error) error {
	return b.store.pools.connect(ctx, pool, func(connection *pgx.Conn) (err error) {
		bound := b.metadataBinding.Load()
		if bound == nil {
			if bound, err = b.loadMetadataBinding(ctx, connection); err != nil {
				return err
			}
			b.metadataBinding.Store(bound)
		}
		return use(connection, bound)
	})
}

func (b *binder) loadMetadataBinding(ctx context.Context, connection *pgx.Conn) (*binding, error) {
	s := b.store
	if isInstalled, err := s.catalog.isInstalled(ctx, connection); err != nil {
		return nil, err
	} else if !isInstalled {
		return nil, errNotInstalled
	}
	bound := &binding{statements: statements{metadataStatements: b.buildMetadataStatements()}}
	var version, log, shardCount int
	err := connection.QueryRow(ctx, s.expand("SELECT format_version, log, shard_count, message_prefix, {slot_name} FROM {meta}.store")).
		Scan(&version, &log, &shardCount, &bound.messagePrefix, &bound.slotName)
	switch {
	case err != nil:
		return nil, err
	case version > formatVersion:
		return nil, failure.New(failure.Halted, "schema %s of %s has format version %d; this release reads versions 1 to %d", s.metadata, s.name, version, formatVersion)
	case log != int(s.options.Log) || shardCount != s.options.ShardCount:
		return nil, failure.New(failure.Halted, "the table configured as %s of %d shards belongs to another store: log %d of %d shards", s.name, s.options.ShardCount, log, shardCount)
	}
	bound.mayBeFormat1 = version < formatVersion
	return bound, s.upgrade.begin(ctx, connection)
}

func (b *binder) loadBinding(ctx context.Context, connection *pgx.Conn) (*binding, error) {
	s := b.store
	bound, err := b.loadMetadataBinding(ctx, connection)
	if err != nil {
		return nil, err
	}
	query := s.expand("SELECT ({fingerprint}), message_prefix, dropped_columns FROM {meta}.store", "{fingerprint}", b.buildFingerprintQuery())
	if err := connection.QueryRow(ctx, query).Scan(&bound.fingerprint, &bound.messagePrefix, &bound.droppedNames); err != nil {
		return nil, err
	}
	table, err := s.catalog.describeTable(ctx, connection)
	if err != nil {
		return nil, err
	}
	if bound.Mapping, err = pgtable.NewPartialMapping(table, s.options.Schema.GetLatest(), bound.droppedNames); err != nil {
		return nil, s.newMismatchError(err)
	}
	// The row API reads in sessions that also run the application's triggers, which must keep their settings.
	bound.FormatFunction = s.metadata + ".format_value"
	bound.statements = b.buildStatements(bound.Mapping)
	bound.scalarChecks, err = bound.ListScalarChecks(ctx, connection)
	return bound, err
}

func (s *Store) newMismatchError(err error) error {
	return failure.New(failure.Halted, "%s: %v. If the table was altered, %s", s.name, err, s.getResumeAdvice())
}

func (s *Store) getResumeAdvice() string {
	return s.expand("run tablesplit migrate after an added or dropped column. Otherwise revert the change, or make a " +
		"change of type in every table of the split, and then run SELECT {meta}.resume_stream() in each altered database")
}
