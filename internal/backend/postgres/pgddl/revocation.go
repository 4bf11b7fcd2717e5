package pgddl

import (
	"context"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgtable"
)

// grantsQuery selects each grant on the table with OID $1, its partitions and their columns, as the text that follows
// REVOKE. Those of the owner and of the session's role are included only with $2.
var grantsQuery = relationsClause + `
SELECT DISTINCT format('%s%s%s ON TABLE %s FROM %s', prefix, privilege_type, ' (' || quote_ident(column_name) || ')', name,
  CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END)
FROM relation r, LATERAL (SELECT NULL::name, coalesce(relacl, acldefault('r', relowner))
    UNION ALL SELECT attname, attacl FROM pg_attribute WHERE attrelid = r.oid AND NOT attisdropped) lists(column_name, acl),
  aclexplode(acl), unnest(ARRAY['', 'GRANT OPTION FOR ']) prefix
WHERE (prefix = '' OR is_grantable) AND ($2 OR grantee <> relowner AND pg_get_userbyid(grantee) <> current_user) ORDER BY 1`

// ListGrants returns a text for each grant on a table, which is the same in every database.
func ListGrants(ctx context.Context, connection *pgx.Conn, tableOID uint32) ([]string, error) {
	return pgtable.QueryValues[string](ctx, connection, grantsQuery, tableOID, true)
}

// grantPattern matches a row of grantsQuery. Its groups are the prefix of a grant option, the privilege with its table, and
// the role.
var grantPattern = regexp.MustCompile(`\A(GRANT OPTION FOR )?((?:[^"]|"[^"]*")*) FROM (` + identifierPattern + `)\z`)

// ListRevocableGrants is ListGrants without those of the table's owner and of the session's role.
func ListRevocableGrants(ctx context.Context, connection *pgx.Conn, tableOID uint32) ([]string, error) {
	return pgtable.QueryValues[string](ctx, connection, grantsQuery, tableOID, false)
}

// BuildGrantStatements returns SQL that gives the table in schemaName those of grants, from ListGrants, whose role, column
// and partition exist, and whose privilege the server knows.
func BuildGrantStatements(schemaName string, grants []string) string {
	var body strings.Builder
	for _, grant := range grants {
		parts := grantPattern.FindStringSubmatch(strings.Replace(grant, schemaPlaceholder, pgtable.Quote(schemaName), 1))
		statement := "GRANT " + parts[2] + " TO " + parts[3]
		if parts[1] != "" {
			statement += " WITH GRANT OPTION"
		}
		body.WriteString("BEGIN EXECUTE " + pgtable.QuoteLiteral(statement) +
			"; EXCEPTION WHEN undefined_object OR undefined_column OR undefined_table OR syntax_error THEN END; ")
	}
	return "DO " + pgtable.QuoteLiteral("BEGIN "+body.String()+"END")
}

// listRevokedGrants returns those of Blueprint.RevokedGrants that the table has. Its operator's own grants are not among them.
func (i *Installer) listRevokedGrants(ctx context.Context) ([]string, error) {
	if len(i.Blueprint.RevokedGrants) == 0 {
		return nil, nil
	}
	oid, err := i.readTableOID(ctx)
	if err != nil {
		return nil, err
	}
	grants, err := ListRevocableGrants(ctx, i.Connection, oid)
	return slices.DeleteFunc(grants, func(grant string) bool { return !slices.Contains(i.Blueprint.RevokedGrants, grant) }), err
}

// revokeGrants precedes grantPrivileges, because revoking a table's privilege revokes that of its columns too.
func (i *Installer) revokeGrants(ctx context.Context) error {
	grants, err := i.listRevokedGrants(ctx)
	if isWriteSide := i.KeepsPartitions; isWriteSide {
		grants = slices.DeleteFunc(grants, func(grant string) bool { return !slices.Contains(i.Blueprint.MigratedRevocations, grant) })
	}
	if len(grants) == 0 {
		return err
	}
	statements := make([]string, len(grants))
	for index, grant := range grants {
		statements[index] = "REVOKE " + grant + " CASCADE"
	}
	return i.attempt(ctx, &object{Name: "the revocations", Phase: PhaseAccess}, statements...)
}

func (i *Installer) compareRevokedGrants(ctx context.Context) ([]Difference, error) {
	grants, err := i.listRevokedGrants(ctx)
	if len(grants) == 0 {
		return nil, err
	}
	return []Difference{{BlocksCutover, "lacks the source's REVOKE " + strings.Replace(grants[0], schemaPlaceholder+".", "", 1), repeatStart}}, err
}
