package pgddl

import (
	"context"
	_ "embed"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
)

//go:embed privileges.sql
var privilegesQuery string

// privilege is something that a role may do on the source. Roles belong to a server and have passwords that cannot
// be read, so they are never created.
type privilege struct {
	Class, Object, Column, Type, Role string
	IsGrantable                       bool
	// IsWriter means that an application writes through Role.
	IsWriter bool
	// IsEffective marks what a role that logs in and writes can do, through any membership. It is checked, not granted.
	IsEffective bool
	// IsOptional marks what no grantee of the table needs to use it. It is granted, not checked.
	IsOptional bool
}

// privilegeState is a privilege's state in another database. IsHeld is true if the object or the privilege type
// does not exist there.
type privilegeState struct{ HasRole, IsHeld bool }

const privilegeStatesQuery = `
SELECT has_role, has_role AND coalesce(CASE WHEN NOT has_role THEN false
  WHEN "Type" = 'MAINTAIN' AND current_setting('server_version_num')::int < 170000 THEN NULL
  WHEN "Column" <> '' THEN has_column_privilege("Role", to_regclass("Object"),
    (SELECT attnum FROM pg_attribute WHERE attrelid = to_regclass("Object") AND attname = "Column"), checked)
  WHEN "Class" = 'TABLE' THEN has_table_privilege("Role", to_regclass("Object"), checked)
  WHEN "Class" = 'SEQUENCE' THEN has_sequence_privilege("Role", to_regclass("Object"), checked)
  WHEN "Class" = 'ROUTINE' THEN has_function_privilege("Role", to_regprocedure("Object"), checked)
  WHEN "Class" = 'TYPE' THEN has_type_privilege("Role", to_regtype("Object"), checked)
  WHEN "Class" = 'SCHEMA' THEN has_schema_privilege("Role", to_regnamespace("Object"), checked)
  WHEN "Class" = 'DATABASE' THEN has_database_privilege("Role", current_database(), checked)
  WHEN "Type" = 'LOGIN' THEN rolcanlogin
  ELSE rolsuper OR rolbypassrls OR (SELECT NOT relforcerowsecurity AND pg_has_role("Role", relowner, 'USAGE')
    FROM pg_class WHERE oid = to_regclass("Object")) END, true)
FROM ROWS FROM (jsonb_to_recordset($1::jsonb)
  AS ("Class" text, "Object" text, "Column" name, "Type" text, "Role" name, "IsGrantable" bool)) WITH ORDINALITY given
LEFT JOIN pg_roles ON rolname = "Role", LATERAL (SELECT "Role" = 'public' OR rolname IS NOT NULL,
  concat("Type", CASE WHEN "IsGrantable" THEN ' WITH GRANT OPTION' END)) derived(has_role, checked)
ORDER BY ordinality`

func (b *Blueprint) readPrivileges(ctx context.Context, connection *pgx.Conn) (privileges []privilege, err error) {
	isListed := map[privilege]bool{}
	for _, table := range b.Group {
		var sequenceNames []string
		for _, sequence := range b.Sequences {
			if sequence.Table.Name == table.Name {
				sequenceNames = append(sequenceNames, sequence.Column.Sequence)
			}
		}
		found, err := pgtable.QueryValues[privilege](ctx, connection, relationsClause+privilegesQuery,
			table.OID, sequenceNames, b.dependencies.references)
		if err != nil {
			return nil, err
		}
		for _, granted := range found {
			if !isListed[granted] {
				privileges, isListed[granted] = append(privileges, granted), true
			}
		}
	}
	return privileges, nil
}

// readPrivilegeStates returns the blueprint's privileges with the names that their objects have here, and their states.
func (i *Installer) readPrivilegeStates(ctx context.Context) ([]privilege, []privilegeState, error) {
	privileges := slices.Clone(i.Blueprint.privileges)
	if len(privileges) == 0 {
		return nil, nil, nil
	}
	for index := range privileges {
		privileges[index].Object = i.resolveSchema(privileges[index].Object)
	}
	states, err := pgtable.QueryStructs[privilegeState](ctx, i.Connection, privilegeStatesQuery, privileges)
	return privileges, states, err
}

func (p privilege) String() string {
	text := p.Type
	if p.Column != "" {
		text += " (" + pgtable.Quote(p.Column) + ")"
	}
	if p.Class == "ROLE" {
		return text
	}
	return strings.TrimSpace(text + " ON " + p.Class + " " + p.Object)
}

func (i *Installer) grantPrivileges(ctx context.Context) error {
	privileges, states, err := i.readPrivilegeStates(ctx)
	if err != nil {
		return err
	}
	statementsByClass := map[string][]string{}
	for index, state := range states {
		if missing := privileges[index]; state.HasRole && !state.IsHeld && !missing.IsEffective {
			statement := fmt.Sprintf("GRANT %s TO %s", missing, pgtable.Quote(missing.Role))
			if missing.IsGrantable {
				statement += " WITH GRANT OPTION"
			}
			statementsByClass[missing.Class] = append(statementsByClass[missing.Class], statement)
		}
	}
	for _, class := range slices.Sorted(maps.Keys(statementsByClass)) {
		grants := &object{Name: "the grants on a " + strings.ToLower(class), Phase: PhaseAccess}
		if err := i.attempt(ctx, grants, statementsByClass[class]...); err != nil {
			return err
		}
	}
	return nil
}

// roleReport is what one role lacks.
type roleReport struct {
	isMissing, isWriter bool
	grants, effective   []string
}

func (i *Installer) comparePrivileges(ctx context.Context, expectsGrants bool) (differences []Difference, err error) {
	_, states, err := i.readPrivilegeStates(ctx)
	reports, hasLogin := map[string]roleReport{}, false
	withoutSchema := strings.NewReplacer(" "+schemaPlaceholder+".", " ", " "+schemaPlaceholder, "")
	for index, state := range states {
		hasLogin = hasLogin || state.HasRole && i.Blueprint.privileges[index].IsEffective
	}
	for index, state := range states {
		expected := i.Blueprint.privileges[index]
		if expected.IsOptional {
			continue
		}
		report := reports[expected.Role]
		report.isMissing = !state.HasRole
		report.isWriter = report.isWriter || expected.IsWriter || expected.IsEffective && !hasLogin
		if !state.IsHeld && expectsGrants {
			if text := withoutSchema.Replace(expected.String()); expected.IsEffective {
				report.effective = append(report.effective, text)
			} else {
				report.grants = append(report.grants, text)
			}
		}
		reports[expected.Role] = report
	}
	for _, name := range slices.Sorted(maps.Keys(reports)) {
		report, role := reports[name], pgtable.Quote(name)
		createRole := "CREATE ROLE " + role + " with the source's password and memberships " +
			"(pg_dumpall --roles-only); if the split has started, " + repeatStart
		switch {
		case report.isMissing && report.isWriter:
			differences = append(
				differences,
				Difference{BlocksCutover, "lacks role " + role + ", which writes to the table", createRole},
			)
		case report.isMissing:
			differences = append(
				differences,
				Difference{Warning, "lacks role " + role + ", which has privileges on the source", createRole},
			)
		case slices.Contains(report.effective, "OWNERSHIP"):
			differences = append(differences, i.describeMissingOwnership(name))
		case len(report.grants) > 0:
			differences = append(differences,
				Difference{BlocksCutover, "role " + role + " lacks " + strings.Join(report.grants, ", "), repeatStart})
		case len(report.effective) > 0:
			differences = append(
				differences,
				Difference{BlocksCutover, "role " + role + " lacks " + strings.Join(report.effective, ", "),
					"give the role the attributes, memberships and database privileges that it has on the source"},
			)
		}
	}
	return differences, err
}

// describeMissingOwnership is for a role that row security exempts on the source, as the table's owner or its member.
func (i *Installer) describeMissingOwnership(role string) Difference {
	owner := i.Blueprint.Group[0].Owner
	fix := fmt.Sprintf("GRANT USAGE, CREATE ON SCHEMA %s TO %s", pgtable.Quote(i.SchemaName), pgtable.Quote(owner))
	for _, member := range []string{i.Connection.Config().User, role} {
		if member != owner {
			fix += "; GRANT " + pgtable.Quote(owner) + " TO " + pgtable.Quote(member)
		}
	}
	return Difference{BlocksCutover,
		"role " + pgtable.Quote(role) + " does not own the table as it does on the source, so row security would apply to it",
		fix + "; if the split has started, " + repeatStart}
}
