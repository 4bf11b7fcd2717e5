package proxy

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
)

// The fence keeps in a setting that a backend has found its shard open, and the check that it spares costs several point
// reads. That proof belongs to no session. So a portal reads it before the reset's RESET ALL, and sets it again after.

const (
	proofsName = reservedPrefix + "proofs"
	// proofsQuery has evaluated current_setting once it has returned its only row.
	proofsQuery = `SELECT FROM ROWS FROM (pg_catalog.unnest(%[1]s),
			pg_catalog.unnest(ARRAY(SELECT pg_catalog.current_setting(name, true) FROM pg_catalog.unnest(%[1]s) name))) proofs(name, value)
		WHERE CASE WHEN name = '' THEN true WHEN value <> '' THEN pg_catalog.set_config(name, value, false) IS NULL END`
	// fenceAllShards is the fence's all_shards().
	fenceAllShards = 1 << 30
)

var (
	proofsRead = pgwire.AppendEncoded(nil, &pgproto3.Bind{DestinationPortal: proofsName, PreparedStatement: proofsName},
		&pgproto3.Execute{Portal: proofsName, MaxRows: 1})
	proofsWrite = pgwire.AppendEncoded(nil, &pgproto3.Execute{Portal: proofsName})
)

// encodeProofsParse returns the Parse of proofsQuery for a database with sides.
func encodeProofsParse(sides []*side) []byte {
	names := []string{"''"}
	for _, target := range sides {
		for _, shard := range append(slices.Collect(maps.Keys(target.checkQueries)), fenceAllShards) {
			// Any client_encoding must be able to parse the text.
			name := fmt.Sprintf("%s.open_%d", strings.Trim(target.metadata, `"`), shard)
			if shard != allShards && !strings.ContainsFunc(name, func(character rune) bool { return character > unicode.MaxASCII }) {
				names = append(names, quoteLiteral(name))
			}
		}
	}
	slices.Sort(names)
	query := fmt.Sprintf(proofsQuery, "ARRAY["+strings.Join(names, ", ")+"]")
	return pgwire.AppendParse(nil, proofsName, query, emptyStatementKey.parameterTypes)
}

// canKeepProofs is false if the commands before RESET ALL could fail under the last owner's settings, or if that has
// set a proof itself.
func (c *serverConnection) canKeepProofs() bool {
	const minTimeoutMilliseconds = 1000
	timeout, _ := strconv.Atoi(findSetting(c.settings.settings, "statement_timeout").value) // 0 is no timeout.
	return c.upstream.CanReadSettings && c.upstream.CanSetSettings && (timeout == 0 || timeout >= minTimeoutMilliseconds) &&
		!slices.ContainsFunc(c.settings.settings, func(entry setting) bool { return strings.Contains(entry.name, ".open_") })
}
