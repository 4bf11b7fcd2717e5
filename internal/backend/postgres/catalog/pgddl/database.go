package pgddl

import (
	"context"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
)

// database is the properties of a database that change how a table in it behaves. It is zero if the source is not
// PostgreSQL.
type database struct {
	Encoding, Provider, Collate, Ctype, Locale, Rules, CollationVersion string
	Settings                                                            map[string]string
}

const databaseQuery = `SELECT jsonb_build_object('Encoding', pg_encoding_to_char(encoding), 'Collate', datcollate,
  'Ctype', datctype, 'Provider', CASE datlocprovider WHEN 'i' THEN 'icu' WHEN 'b' THEN 'builtin' ELSE 'libc' END,
  'Locale', coalesce(to_jsonb(d) ->> 'datlocale', to_jsonb(d) ->> 'daticulocale'), 'Rules', daticurules,
  'CollationVersion', datcollversion, 'Settings', (SELECT jsonb_object_agg(name, current_setting(name))
    FROM unnest('{TimeZone,DateStyle,IntervalStyle,default_text_search_config,lc_monetary}'::text[]) name))
FROM pg_database d WHERE datname = current_database()`

// readDatabase must not run within pgtable.WithPortableOutput, which changes the settings.
func readDatabase(ctx context.Context, connection *pgx.Conn) (found database, err error) {
	err = connection.QueryRow(ctx, databaseQuery).Scan(&found)
	return found, err
}

// normalizeLocale gives the spellings of one libc locale the same name.
func normalizeLocale(name string) string {
	return strings.NewReplacer("utf-8", "utf8", "posix", "c").Replace(strings.ToLower(name))
}

func (d database) buildCollationOptions() string {
	options := "PROVIDER = " + d.Provider + ", LOCALE = " + pgtable.QuoteLiteral(d.Locale)
	if d.Provider == "libc" {
		options = "LC_COLLATE = " + pgtable.QuoteLiteral(d.Collate) + ", LC_CTYPE = " + pgtable.QuoteLiteral(d.Ctype)
	} else if d.Rules != "" {
		options += ", RULES = " + pgtable.QuoteLiteral(d.Rules)
	}
	return options
}

func (d database) hasSameCollation(other database) bool {
	return d.Provider == "" ||
		normalizeLocale(d.buildCollationOptions()) == normalizeLocale(other.buildCollationOptions())
}

// planCollation returns a collation like the default of d and the statement that creates it, unless other has that
// default.
func (d database) planCollation(other database) (name string, statements []string) {
	if d.hasSameCollation(other) {
		return "", nil
	}
	options := d.buildCollationOptions()
	name = fmt.Sprintf("%s.source_default_%08x", schemaPlaceholder, crc32.ChecksumIEEE([]byte(options)))
	return name, []string{"CREATE COLLATION IF NOT EXISTS " + name + " (" + options + ")"}
}

// buildAdvice says how to create a database like d.
func (d database) buildAdvice() string {
	advice := fmt.Sprintf("before `tablesplit start`, create the database with TEMPLATE template0 ENCODING '%s' "+
		"LOCALE_PROVIDER %s LC_COLLATE '%s' LC_CTYPE '%s'", d.Encoding, d.Provider, d.Collate, d.Ctype)
	if d.Provider != "libc" {
		advice += fmt.Sprintf(" %s_LOCALE '%s'", strings.ToUpper(d.Provider), d.Locale)
	}
	if d.Rules != "" {
		advice += " ICU_RULES " + pgtable.QuoteLiteral(d.Rules)
	}
	return advice
}

// localeUsesQuery names what takes its locale from the database, whatever the collations of the table's columns.
// $2 is true if the default collation differs from the source's, and $3 if LC_CTYPE does. $4 is the references.
// An expression tree records the collation of each call, and 100 is the OID of the default.
var localeUsesQuery = relationsClause + `, reference AS (
  SELECT item ->> 'Catalog' AS catalog, item ->> 'Identity' AS name FROM jsonb_array_elements($4::jsonb) item
), tree(name, nodes) AS (
  SELECT part.* FROM relation r, LATERAL (
    SELECT format('column "%s"', attname), adbin::text
      FROM pg_attrdef JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum WHERE adrelid = r.oid
    UNION ALL SELECT format('constraint "%s"', conname), conbin::text FROM pg_constraint WHERE conrelid = r.oid
    UNION ALL SELECT format('index "%s"', relname), concat(indexprs, indpred)
      FROM pg_index JOIN pg_class ON oid = indexrelid WHERE indrelid = r.oid AND (indisunique OR indisexclusion)
    UNION ALL SELECT format('policy "%s"', polname), concat(polqual, polwithcheck) FROM pg_policy WHERE polrelid = r.oid
    UNION ALL SELECT 'the partition key', partexprs::text FROM pg_partitioned_table WHERE partrelid = r.oid) part
  UNION ALL SELECT 'type ' || name, conbin::text
    FROM reference JOIN pg_constraint ON contypid = CASE catalog WHEN 'pg_type' THEN to_regtype(name) END)
SELECT name FROM tree, regexp_matches(nodes, 'funcid (\d+) [^{}]*:inputcollid (\d+)', 'g') call
  JOIN pg_proc ON oid = call[1]::oid WHERE $3 AND proname ~ 'to_ts(vector|query)'
    OR $2 AND call[2] = '100' AND proname ~ '^(lower|upper|initcap|casefold|(text_|bpchar)[lg][te])$|icn?like|regex'
UNION SELECT 'function ' || name
  FROM reference JOIN pg_proc ON oid = CASE catalog WHEN 'pg_proc' THEN to_regprocedure(name) END,
  coalesce(pg_get_function_sqlbody(oid), prosrc) body
  WHERE $2 AND body ~* '\m((lower|upper|initcap|casefold|regexp_\w+)\s*\(|ilike\M)|~' OR $3
    AND body ~* 'to_ts(vector|query)'
UNION SELECT 'extension ' || name FROM reference WHERE catalog = 'pg_extension' AND $2 AND name = 'citext'
ORDER BY 1`

// compareDatabase returns the differences that come from the database's encoding, locale and settings.
func (i *Installer) compareDatabase(ctx context.Context, hasTable bool) (differences []Difference, err error) {
	source := i.Blueprint.database
	actual, err := readDatabase(ctx, i.Connection)
	if err != nil {
		return nil, err
	}
	if differences, err = i.compareRoleSettings(ctx); err != nil {
		return nil, err
	}
	// A shard must not accept a character that the total table cannot store.
	isWritten := source.Encoding != "" && !i.Blueprint.isCombined
	if actual.Encoding != source.Encoding && isWritten {
		differences = append(differences, Difference{
			BlocksStart,
			fmt.Sprintf(
				"has encoding %s, and the source has %s",
				actual.Encoding,
				source.Encoding,
			),
			source.buildAdvice(),
		})
	} else if actual.Encoding != source.Encoding && actual.Encoding != "UTF8" {
		differences = append(differences,
			Difference{BlocksStart, "has encoding " + actual.Encoding, "use a database with ENCODING 'UTF8'"})
	}
	for _, name := range slices.Sorted(maps.Keys(source.Settings)) {
		if expected := source.Settings[name]; actual.Settings[name] != expected {
			difference := Difference{
				Warning,
				describeSettingDifference(name, actual.Settings[name], expected),
				fmt.Sprintf("ALTER DATABASE ... SET %s = '%s'", name, expected),
			}
			if name == "lc_monetary" && slices.ContainsFunc(i.Blueprint.Group, func(t GroupTable) bool { return t.HasMoney }) {
				difference.Severity = BlocksStart // The setting decides what the text of an amount means.
			}
			if !hasMessage(differences, difference.Message) {
				differences = append(differences, difference)
			}
		}
	}
	if source.Provider == "" || !hasTable {
		return differences, nil
	}
	locale, err := i.compareLocale(ctx, actual)
	return append(differences, locale...), err
}

func (i *Installer) compareLocale(ctx context.Context, actual database) ([]Difference, error) {
	source := i.Blueprint.database
	hasOtherCollation := !source.hasSameCollation(actual)
	hasOtherCtype := normalizeLocale(source.Ctype) != normalizeLocale(actual.Ctype)
	if !hasOtherCollation && !hasOtherCtype {
		if source.CollationVersion == actual.CollationVersion {
			return nil, nil
		}
		return []Difference{
			{
				Warning,
				fmt.Sprintf(
					"has collation version %s, and the source has %s, so text can sort differently",
					actual.CollationVersion,
					source.CollationVersion,
				),
				"use the same version of the locale library on all servers",
			},
		}, nil
	}
	uses, err := i.listLocaleUses(ctx, hasOtherCollation, hasOtherCtype)
	if len(uses) > 0 {
		return []Difference{{BlocksStart, "has another locale than the source, which changes the behaviour of " +
			strings.Join(uses, ", "), source.buildAdvice()}}, err
	}
	return []Difference{{Warning, "has another locale than the source; the columns get the source's collation, " +
		"but an expression without a column, such as lower($1), does not", source.buildAdvice()}}, err
}

func (i *Installer) listLocaleUses(ctx context.Context, hasOtherCollation, hasOtherCtype bool) (uses []string, err error) {
	group, references := i.Blueprint.Group, i.Blueprint.listReferences(i.SchemaName)
	for _, expected := range group {
		table, err := pgtable.Describe(ctx, i.Connection, i.SchemaName, expected.Name)
		if err != nil {
			return nil, err
		}
		found, err := pgtable.QueryValues[string](ctx, i.Connection, localeUsesQuery,
			table.OID, hasOtherCollation, hasOtherCtype, references)
		if err != nil {
			return nil, err
		}
		for _, column := range table.Columns {
			if column.HasDefaultCollation && hasOtherCollation {
				found = append(found, fmt.Sprintf("the collation of column %q", column.Name))
			}
		}
		for _, use := range found {
			uses = append(uses, group.qualifyName(expected, use))
		}
		references = []reference{} // They are the same for every table.
	}
	return uses, nil
}
