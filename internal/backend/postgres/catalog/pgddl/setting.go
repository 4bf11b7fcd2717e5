package pgddl

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
)

// semanticSettingNames are the built-in parameters that change which rows a statement matches, or what it stores.
var semanticSettingNames = []string{
	"search_path", "default_transaction_isolation", "TimeZone", "DateStyle", "IntervalStyle", "default_text_search_config",
	"standard_conforming_strings", "array_nulls", "transform_null_equals", "session_replication_role",
}

// commitLevelName is compared too, but a shard may be more durable than the source.
const commitLevelName = "synchronous_commit"

// roleSetting is the value with which a session of Role starts. An empty Role stands for any role without own settings.
type roleSetting struct {
	Role, Name, Value string
	// IsStored means that ALTER DATABASE or ALTER ROLE has set the parameter for some role, in the user's spelling.
	IsStored bool
}

// isCustom reports a parameter of the application. Its value may be a secret, and must be in no message.
func (s roleSetting) isCustom() bool { return strings.Contains(s.Name, ".") }

// roleSettingsQuery selects the roleSettings of those of the roles $1 that exist, for the parameters $2 and for each
// custom parameter that ALTER DATABASE or ALTER ROLE has set. The value of postgresql.conf cannot be read where the
// session's own role or startup parameters override it, and the built-in default then stands for it.
const roleSettingsQuery = `WITH stored AS (
  SELECT setrole, setdatabase, split_part(entry, '=', 1) AS name, substr(entry, strpos(entry, '=') + 1) AS value
  FROM pg_db_role_setting, unnest(setconfig) entry
  WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
), defined AS MATERIALIZED (
  SELECT name, CASE WHEN source = 'client'
      OR name IN (SELECT name FROM stored JOIN pg_roles ON oid = setrole WHERE rolname = session_user)
    THEN boot_val ELSE reset_val END AS value FROM pg_settings
), parameter(name) AS (
  SELECT unnest($2::text[])
  UNION SELECT lower(name) FROM stored WHERE name LIKE '%.%' AND name NOT IN (SELECT name FROM defined)
    AND name !~* '^(auto_explain|pgaudit|pg_stat_statements|plpgsql)[.]')
SELECT r.name, p.name, coalesce(
    (SELECT value FROM stored WHERE lower(stored.name) = lower(p.name) AND setrole IN (0, r.oid)
      ORDER BY setrole DESC, setdatabase DESC LIMIT 1),
    (SELECT value FROM defined WHERE defined.name = p.name),
    CASE WHEN p.name NOT IN (SELECT lower(name) FROM stored) THEN current_setting(p.name, true) END, ''),
  lower(p.name) IN (SELECT lower(name) FROM stored)
FROM (SELECT 0::oid, '' UNION ALL SELECT oid, rolname::text FROM pg_roles WHERE rolname::text = ANY($1::text[])) r(oid, name),
  parameter p ORDER BY 1, 2`

// readRoleSettings returns the settings of tablesplit's role, which runs the row API's writes, and of the other roles
// that log in and write to the table.
func (b *Blueprint) readRoleSettings(ctx context.Context, connection *pgx.Conn) ([]roleSetting, error) {
	roles, names := []string{connection.Config().User}, append([]string{commitLevelName}, semanticSettingNames...)
	for _, granted := range b.privileges {
		if granted.IsEffective {
			roles = append(roles, granted.Role)
		}
	}
	for _, setting := range b.settings {
		names = append(names, setting.Name)
	}
	// A session keeps the defaults of its start, and tablesplit's own have startup parameters.
	config := connection.Config()
	config.RuntimeParams = map[string]string{"client_encoding": "UTF8", "options": config.RuntimeParams["options"]}
	session, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return nil, err
	}
	defer session.Close(ctx)
	settings, err := pgtable.QueryStructs[roleSetting](ctx, session, roleSettingsQuery, roles, names)
	for index, setting := range settings {
		if setting.IsStored && !setting.isCustom() {
			// The server returns the canonical spelling. A value that it rejects is compared as it is stored.
			_ = session.QueryRow(ctx, "SELECT set_config($1, $2, true)", setting.Name, setting.Value).Scan(&settings[index].Value)
		}
	}
	return settings, err
}

// compareRoleSettings leaves out a role's difference if the database has the same one.
func (i *Installer) compareRoleSettings(ctx context.Context) (differences []Difference, err error) {
	if len(i.Blueprint.settings) == 0 {
		return nil, nil
	}
	var hasStandby bool
	if err := i.Connection.QueryRow(ctx, "SELECT current_setting('synchronous_standby_names') <> ''").Scan(&hasStandby); err != nil {
		return nil, err
	}
	settings, err := i.Blueprint.readRoleSettings(ctx, i.Connection)
	for _, expected := range i.Blueprint.settings {
		index := slices.IndexFunc(settings, func(s roleSetting) bool { return s.Role == expected.Role && s.Name == expected.Name })
		if index < 0 || i.normalizeSetting(settings[index]) == i.normalizeSetting(expected) ||
			expected.Name == commitLevelName && !isLessDurable(settings[index].Value, expected.Value, hasStandby) {
			continue
		}
		message := describeSettingDifference(expected.Name, settings[index].Value, expected.Value)
		if expected.isCustom() {
			message = "has another value of " + expected.Name + " than the source"
		}
		if hasMessage(differences, message) {
			continue
		}
		target, value := "DATABASE ...", "'"+strings.ReplaceAll(expected.Value, "'", "''")+"'"
		if role := pgtable.Quote(expected.Role); expected.Role != "" {
			message, target = "role "+role+" "+message, "ROLE "+role+" IN "+target
		}
		if expected.Name == "search_path" {
			value = expected.Value // A literal would be the name of one schema.
		} else if expected.isCustom() {
			value = "... (the source's value)"
		}
		fix := fmt.Sprintf("ALTER %s SET %s = %s", target, expected.Name, value)
		differences = append(differences, Difference{BlocksCutover, message, fix})
	}
	return differences, err
}

// isLessDurable reports whether a commit at shardLevel skips a wait that sourceLevel has: for the disk, or for the
// synchronous standby if the shard hasStandby.
func isLessDurable(shardLevel, sourceLevel string, hasStandby bool) bool {
	return sourceLevel != "off" && (shardLevel == "off" || hasStandby && shardLevel == "local" && sourceLevel != "local")
}

// normalizeSetting gives equivalent values one text. A shard with a schema of its own needs that in its search_path.
func (i *Installer) normalizeSetting(setting roleSetting) string {
	switch setting.Name {
	case "TimeZone":
		return strings.NewReplacer("etc/", "", "gmt", "utc").Replace(strings.ToLower(setting.Value))
	case "search_path":
		var schemaNames []string
		for item := range strings.SplitSeq(setting.Value, ",") {
			if name := strings.Trim(item, ` "`); name != i.SchemaName || name == i.Blueprint.Group[0].Schema {
				schemaNames = append(schemaNames, name)
			}
		}
		return strings.Join(schemaNames, ",")
	}
	return setting.Value
}

func describeSettingDifference(name, actual, expected string) string {
	return fmt.Sprintf("has %s %q, and the source has %q", name, actual, expected)
}

func hasMessage(differences []Difference, message string) bool {
	return slices.ContainsFunc(differences, func(difference Difference) bool { return difference.Message == message })
}
