package meta

import (
	"fmt"
	"strings"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
)

// Statements is the SQL that runs once per batch or request.
type Statements struct {
	metadataStatements
	// ExpandFragments replaces the placeholders of BuildStatements in a statement that depends on more than the binding.
	ExpandFragments func(statement string) string

	// These take an array of the table's row type.
	mergeRows, InsertRows, UpdateRows string
	// These take pgtable.Mapping.BuildKeyArguments.
	DeleteReplicatedRows, SeekRows                                              string
	DeleteRows, SelectRows, SelectLiveRows, LockRows, LockFreeRows, RequireRows string

	CopyIn, ReadRow                                 string
	SelectVersions, ScanVersions, WriteVersions     string
	SelectReceipts, WriteReceipts                   string
	LockWriter, selectFingerprint, selectWriteCheck string
	selectPlainWriteChecks                          string

	// See batch_version.go. selectBatchVersions takes the key arguments, and then their shard.
	selectBatchVersions, clearVersions, writeBatchVersion string
	// rewritesMatchedRows is false if mergeRows can assign no column, and so leaves a row's xmin as it is.
	rewritesMatchedRows bool
}

const (
	// A base of NULL stands for the one that the transaction's last marker returned.
	baseExpression = "coalesce($1::int8, current_setting('tablesplit.base', true)::int8)"
)

func (b *binder) BuildStatements(mapping *pgtable.Mapping) Statements {
	var assignments, replicatedValues []string
	for _, index := range mapping.Schema.ValueColumns() {
		if name := mapping.ColumnNames[index]; mapping.GetColumn(index).IsAssignable() {
			assignments = append(assignments, fmt.Sprintf("%[1]s = given.%[1]s", pgtable.Quote(name)))
			replicatedValues = append(replicatedValues, pgtable.Quote(name)+" = "+mapping.GetColumn(index).BuildReplicatedValue())
		}
	}
	// A row's version counts only if the transaction has written the row, even one that has only its key.
	for _, index := range mapping.Schema.KeyColumns() {
		if len(assignments) == 0 && mapping.GetColumn(index).IsAssignable() {
			assignments = append(assignments, fmt.Sprintf("%[1]s = stored.%[1]s", pgtable.Quote(mapping.ColumnNames[index])))
		}
	}
	update := "DO NOTHING"
	if len(assignments) > 0 {
		update = "UPDATE SET " + strings.Join(assignments, ", ")
	}
	replicatedUpdate := update
	if len(replicatedValues) > 0 {
		replicatedUpdate = "UPDATE SET " + strings.Join(replicatedValues, ", ")
	}
	pairs := []string{
		"{replicated_update}", replicatedUpdate,
		"{table}", mapping.Table.QuotedName(), "{match}", mapping.BuildMatchCondition("stored", "given"), "{keys}", mapping.BuildKeySource(),
		"{columns}", pgtable.QuoteColumns("", mapping.WrittenColumnNames), "{given}", pgtable.QuoteColumns("given.", mapping.WrittenColumnNames),
		"{record}", mapping.BuildRecordExpression("stored"), "{update}", update,
		"{shard_key}", pgtable.Quote(mapping.Schema.Definition().ShardKey), "{lookup}", mapping.BuildLookupCondition(3),
		"{rows}", mapping.BuildRowSource(), "{has_unmapped_value}", mapping.BuildUnmappedValueCondition("stored"),
		"{seek}", mapping.BuildSeekClauses("stored", "given"), "{is_found}", mapping.BuildTupleCondition("stored", "given", "found"),
		"{computed_columns}", mapping.Table.BuildComputedColumns(), "{key}", mapping.BuildKeyExpression("stored"),
	}
	expand := func(statement string) string { return b.store.Expand(statement, pairs...) }
	// Locking a row of a shard that is owned elsewhere could deadlock with its stream.
	const lockRows = `SELECT found.* FROM {keys}, LATERAL (SELECT {record} FROM {table} stored WHERE {match} AND
		((SELECT bool_and(is_owner) FROM {meta}.ownership) OR {meta}.compute_shard({format_key}(given.{shard_key})::text) = ANY(ARRAY(SELECT shard FROM {meta}.ownership WHERE is_owner)))
		FOR NO KEY UPDATE`
	// joinFound follows the source of a MERGE in a transaction with pgtable.SeekSettings.
	const joinFound = ` LEFT JOIN LATERAL (SELECT stored.tableoid, stored.ctid FROM {table} stored WHERE {seek} OFFSET 0)
		found(relation, tuple) ON true ON {is_found} `
	fingerprintQuery := b.buildFingerprintQuery(mapping.Table.Name)
	// An INSERT action makes the join an outer one, which keeps the table on the inner side.
	return Statements{
		metadataStatements: b.buildMetadataStatements(),
		ExpandFragments:    expand,
		selectFingerprint:  fingerprintQuery,
		selectWriteCheck:   buildWriteCheckQuery(mapping.Table, fingerprintQuery),

		selectPlainWriteChecks: b.store.Expand(plainWriteChecksQuery),

		mergeRows: expand(`MERGE INTO {table} stored USING {rows}` + joinFound + `WHEN MATCHED THEN {replicated_update}
			WHEN NOT MATCHED THEN INSERT ({columns}) OVERRIDING SYSTEM VALUE VALUES ({given})`),
		InsertRows: expand(`INSERT INTO {table} ({columns}) OVERRIDING SYSTEM VALUE SELECT {given} FROM {rows}`),
		UpdateRows: expand(`MERGE INTO {table} stored USING {rows} ON {match} WHEN MATCHED THEN {update} WHEN NOT MATCHED THEN DO NOTHING`),
		DeleteReplicatedRows: expand(`MERGE INTO {table} stored USING {keys}` + joinFound +
			`WHEN MATCHED THEN DELETE WHEN NOT MATCHED AND false THEN INSERT DEFAULT VALUES`),
		DeleteRows: expand(`MERGE INTO {table} stored USING {keys} ON {match} WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN DO NOTHING`),
		SelectRows: expand(`SELECT found.* FROM {keys}, LATERAL (SELECT {record} FROM {table} stored WHERE {match} OFFSET 0) found`),
		SeekRows:   expand(`SELECT found.* FROM {keys}, LATERAL (SELECT {record} FROM {table} stored WHERE {seek} OFFSET 0) found`),
		// Only a type modifier or a BEFORE row trigger can change a key, so other tables skip the lookups.
		RequireRows: expand(`SELECT {meta}.reject_changed_key() WHERE (` + fmt.Sprint(mapping.CanChangeKey()) + ` OR EXISTS
			(SELECT FROM pg_trigger WHERE tgrelid = ANY(ARRAY(SELECT relid FROM ` + pgtable.BuildPartitionTree(fmt.Sprint(mapping.Table.OID, "::oid")) + `))
				AND tgtype & 3 = 3 AND tgname !~ '^[!~]?tablesplit_'))
			AND EXISTS (SELECT FROM {keys} WHERE NOT EXISTS (SELECT FROM {table} stored WHERE {match} OFFSET 0))`),
		SelectLiveRows: expand(`SELECT stored.key, stored.xmin, ` + lastWriteColumns + ` FROM (SELECT found.* FROM {keys},
			LATERAL (SELECT {key} AS key, stored.xmin, stored.tableoid, {has_unmapped_value} AS has_unmapped_value
				FROM {table} stored WHERE {match} OFFSET 0) found) stored
			LEFT JOIN {meta}.row_version v ON v.key = stored.key`),
		LockRows:     expand(lockRows + `) found`),
		LockFreeRows: expand(lockRows + ` SKIP LOCKED) found`),

		CopyIn: mapping.BuildCopyStatement(),
		ReadRow: expand(`SELECT encoded, shown_epoch <> 0 OR EXISTS (SELECT FROM {meta}.held_row WHERE key = $2),
			` + isUnconfirmedColumn + `, ` + conn.StandbyRequirementColumn + `,
			stored.record, ` + lastWriteColumns + `,
			coalesce(batch.epoch, 0), coalesce(batch.position, 0)
			FROM ` + buildStateLookup("$1", "") + ` LEFT JOIN {meta}.row_version v ON v.key = $2
			LEFT JOIN (SELECT {record} AS record, stored.xmin, stored.tableoid, {has_unmapped_value} AS has_unmapped_value
				FROM {table} stored WHERE {lookup} OFFSET 0) stored
			ON true` + buildBatchVersionJoin("$1", "stored.xmin", lacksEntry)),

		selectBatchVersions: expand(buildBatchVersionQuery(len(mapping.Schema.KeyColumns()))),
		// The entry stays, as the proof that the row was written after any ETag of the row API. See LastWrite.Matches.
		clearVersions: expand(`UPDATE {meta}.row_version SET epoch = 0, position = 0, is_exact = false, deleted_at = NULL
			WHERE key = ANY($1) AND (epoch <> 0 OR deleted_at IS NOT NULL)`),
		writeBatchVersion: expand(`INSERT INTO {meta}.streamed_batch (shard, epoch, position, transaction_id)
			VALUES ($1, $2, $3, pg_current_xact_id()::text::int8)`),
		rewritesMatchedRows: len(assignments) > 0,

		SelectVersions: expand(`SELECT key, epoch, position, is_exact, remainder FROM {meta}.row_version WHERE key = ANY($1)`),
		ScanVersions:   expand(`SELECT key, epoch, position, is_exact, remainder FROM {meta}.row_version WHERE key >= $1 AND key < $2 ORDER BY key LIMIT $3`),
		WriteVersions: expand(`INSERT INTO {meta}.row_version
			SELECT (SELECT ` + baseExpression + `) + position, epoch, CASE WHEN is_deleted THEN now() END, shard, is_plain IS NOT TRUE, key, remainder
			FROM unnest($2::bytea[], $3::int[], $4::int8[], $5::int8[], $6::bool[], $7::bytea[], $8::bool[])
				AS given(key, shard, epoch, position, is_deleted, remainder, is_plain)
			ON CONFLICT (key) DO UPDATE SET position = excluded.position, epoch = excluded.epoch, deleted_at = excluded.deleted_at,
			is_exact = excluded.is_exact, remainder = excluded.remainder`),

		SelectReceipts: expand(`SELECT found.* FROM unnest($1::int[], $2::bytea[]) AS given(shard, session), LATERAL
			(SELECT ` + ReceiptColumns + ` FROM {meta}.receipt r WHERE r.shard = given.shard AND r.session = given.session OFFSET 0) found`),
		// The versions of receipts from before an abort are of another log, so a session's sequence decides if it can.
		WriteReceipts: expand(`INSERT INTO {meta}.receipt AS stored
			SELECT sequence, (SELECT ` + baseExpression + `) + position, epoch, now(), outcome, shard, session, validator
			FROM unnest($2::int[], $3::bytea[], $4::int8[], $5::int[], $6::int8[], $7::int8[], $8::int8[])
				AS given(shard, session, sequence, outcome, epoch, position, validator)
			ON CONFLICT (shard, session) DO UPDATE SET sequence = excluded.sequence, position = excluded.position, epoch = excluded.epoch,
			written_at = now(), outcome = excluded.outcome, validator = excluded.validator
			WHERE CASE WHEN least(stored.sequence, excluded.sequence) > 0 AND stored.sequence <> excluded.sequence
				THEN stored.sequence < excluded.sequence ELSE (stored.epoch, stored.position) < (excluded.epoch, excluded.position) END`),

		LockWriter: expand(`SELECT pg_advisory_xact_lock({lock_class}, $1), pg_advisory_xact_lock_shared({lock_class}, {drain_lock}),
			(SELECT count(pg_advisory_xact_lock_shared({lock_class}, {first_shard_lock} + shard)) FROM unnest($2::int[]) shard), versions_imports
			FROM {meta}.log_head`),
	}
}
