package pgddl

import (
	"context"
	_ "embed"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
)

//go:embed grants.sql
var grantsQuery string

// GrantSelection says which grants ListGrants returns.
type GrantSelection string

const (
	// RevocableGrants leaves out those of each object's owner and of the session's role.
	RevocableGrants GrantSelection = "revocable"
	// CopiedGrants is those that a shard may get from the source.
	CopiedGrants GrantSelection = "copied"
	// HeldGrants is CopiedGrants, and the USAGE of the table's schema for every role that inherits it.
	HeldGrants GrantSelection = "held"
)

// ListGrants returns a text for each grant on the tables of group and on the sequences, functions, types and schemas
// that they use. The text is the same in every database.
func ListGrants(ctx context.Context, connection *pgx.Conn, group Group, selection GrantSelection) ([]string, error) {
	b := &Blueprint{Group: group}
	err := pgtable.WithPortableOutput(ctx, connection, func() (err error) {
		b.dependencies, err = findDependencies(ctx, connection, group, true)
		return err
	})
	if err != nil {
		return nil, err
	}
	return b.ListGrants(ctx, connection, selection)
}

// ListGrants is the function ListGrants for the blueprint's tables, on a connection to the source.
func (b *Blueprint) ListGrants(ctx context.Context, connection *pgx.Conn, selection GrantSelection) ([]string, error) {
	var sequenceNames []string
	for _, table := range b.Group {
		sequenceNames = append(sequenceNames, listSequenceNames(table.Table)...)
	}
	return queryGrants(ctx, connection, b.Group.ListOIDs(), sequenceNames, b.dependencies.references, selection)
}

func queryGrants(
	ctx context.Context, connection *pgx.Conn, tableOIDs []uint32, sequenceNames []string, references []reference,
	selection GrantSelection,
) (grants []string, err error) {
	for _, oid := range tableOIDs {
		found, err := pgtable.QueryValues[string](ctx, connection, relationsClause+grantsQuery,
			oid, sequenceNames, references, selection)
		if err != nil {
			return nil, err
		}
		grants = append(grants, found...)
	}
	slices.Sort(grants)
	return slices.Compact(grants), nil
}

// SelectDirectSchemaGrants returns those of grants, from ListGrants, that give the USAGE of the table's schema to a
// role that has not merely inherited it.
func SelectDirectSchemaGrants(grants []string) []string {
	return slices.DeleteFunc(slices.Clone(grants), func(grant string) bool {
		return !strings.HasPrefix(grant, "USAGE ON SCHEMA "+schemaPlaceholder) ||
			slices.Contains(grants, "INHERITED "+grant)
	})
}

// grantPattern matches a row of grantsQuery. Its groups are the prefix of a grant option, the privilege with its object, and
// the role.
var grantPattern = regexp.MustCompile(`\A(GRANT OPTION FOR )?((?:[^"]|"[^"]*")*) FROM (` + identifierPattern + `)\z`)

// BuildGrantStatements returns SQL that gives the table in schemaName those of grants, from ListGrants, whose role and
// object exist, whose privilege the server knows, and that the session may give.
func BuildGrantStatements(schemaName string, grants []string) string {
	var body strings.Builder
	for _, grant := range grants {
		parts := grantPattern.FindStringSubmatch(strings.Replace(grant, schemaPlaceholder, pgtable.Quote(schemaName), 1))
		statement := "GRANT " + parts[2] + " TO " + parts[3]
		if parts[1] != "" {
			statement += " WITH GRANT OPTION"
		}
		body.WriteString("BEGIN EXECUTE " + pgtable.QuoteLiteral(statement) +
			"; EXCEPTION WHEN undefined_object OR undefined_column OR undefined_table OR undefined_function " +
			"OR invalid_schema_name OR insufficient_privilege OR syntax_error THEN END; ")
	}
	return "DO " + pgtable.QuoteLiteral("BEGIN "+body.String()+"END")
}

// listRevokedGrants returns those of Blueprint.RevokedGrants that the table has. Its operator's own grants are not among them.
// Nor are those on an object that the source's table no longer uses, which the source may still have.
func (i *Installer) listRevokedGrants(ctx context.Context) ([]string, error) {
	if len(i.Blueprint.RevokedGrants) == 0 {
		return nil, nil
	}
	oids, err := i.readTableOIDs(ctx)
	if err != nil {
		return nil, err
	}
	var sequenceNames []string
	for _, sequence := range i.Blueprint.Sequences {
		sequenceNames = append(sequenceNames, pgtable.Quote(i.SchemaName, sequence.Name))
	}
	grants, err := queryGrants(ctx, i.Connection, oids, sequenceNames, i.Blueprint.listReferences(i.SchemaName), RevocableGrants)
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
	subject := &object{Name: "the revocations", Phase: PhaseAccess}
	for _, grant := range grants {
		if err := i.attempt(ctx, subject, "REVOKE "+grant+" CASCADE"); err != nil {
			return err
		}
	}
	// REVOKE succeeds without effect if another role has given the grant.
	remaining, err := i.listRevokedGrants(ctx)
	for _, grant := range remaining {
		if slices.Contains(grants, grant) {
			const privilegeNotRevoked = "01006"
			message := formatRevocation(grant) + " had no effect; " + revokeAsGrantor
			i.refusals = append(i.refusals, refusal{subject, &pgconn.PgError{Severity: "ERROR", Code: privilegeNotRevoked, Message: message}})
		}
	}
	return err
}

const revokeAsGrantor = "run it on the shard as the role that gave the grant"

func formatRevocation(grant string) string {
	return "REVOKE " + strings.NewReplacer(schemaPlaceholder+".", "", schemaPlaceholder, "...").Replace(grant)
}

func (i *Installer) compareRevokedGrants(ctx context.Context) ([]Difference, error) {
	grants, err := i.listRevokedGrants(ctx)
	if len(grants) == 0 {
		return nil, err
	}
	return []Difference{{BlocksCutover, "lacks the source's " + formatRevocation(grants[0]), repeatStart + ", or " + revokeAsGrantor}}, err
}
