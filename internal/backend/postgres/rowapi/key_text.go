package rowapi

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// checkShardKeyText refuses a key whose shard key is a valid value in another spelling than the server's, such as 42 for
// 42.00. Its hash names another shard than the value's, so the absence of a row there says nothing about the value.
func (r *RowService) checkShardKeyText(ctx context.Context, connection *pgx.Conn, bound *meta.Binding, key []byte) error {
	if !bound.HasParsedShardKey() || !r.Store.HasLog() {
		return nil
	}
	cells, err := bound.Schema.DecodeCells(nil, key, nil)
	if err != nil {
		return newInvalidError(err)
	}
	given := string(cells[bound.Schema.ShardKeyColumn()])
	var canonical string
	query := r.Store.Expand("SELECT CASE WHEN pg_input_is_valid($1, $2) THEN {meta}.normalize_key(concat($1)) ELSE $1 END")
	if err := connection.QueryRow(ctx, query, given, bound.GetShardKeyType()).Scan(&canonical); err != nil || canonical == given {
		return err
	}
	return failure.New(failure.Invalid, "the shard key %q must be given as %q", given, canonical)
}
