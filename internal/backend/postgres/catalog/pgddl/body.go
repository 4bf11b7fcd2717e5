package pgddl

import (
	"context"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
)

// PostgreSQL records no dependencies for a function body that is a string, so these are found by name.
// A name that the function computes at run time is not found.

const identifierPattern = `(?:[\pL_][\pL\pN_$]*|"(?:[^"]|"")+")`

var (
	tokenPattern = regexp.MustCompile(`(?s)--[^\n]*|/\*.*?\*/|[eE]'(?:[^'\\]|\\.|'')*'|'(?:[^']|'')*'|` +
		identifierPattern + `(?:\.` + identifierPattern + `)*|\S`)
	namePattern = regexp.MustCompile(`^(?:(` + identifierPattern + `)\.)?(` + identifierPattern + `)$`)
	// The catalog prints an argument of type text in parentheses of its own.
	sequenceCallPattern = regexp.MustCompile(`(?i)\b(nextval|currval|setval)( \(){1,2}$`)
)

// fromListTracker finds the items of a FROM or USING list that follow a comma or a parenthesis.
type fromListTracker struct {
	// isInList has an element for each level of parentheses.
	isInList    []bool
	expectsItem bool
	previous    string
}

// addToken takes the next token in lower case, and reports whether it starts an item.
func (f *fromListTracker) addToken(token string) (isItem bool) {
	depth := len(f.isInList) - 1
	isItem, f.expectsItem = f.expectsItem, false
	switch token {
	case "from", "join", "truncate", "merge":
		if f.previous != "distinct" {
			f.isInList[depth], f.expectsItem = true, true
		}
	case ",", "using", "table":
		f.expectsItem = f.isInList[depth]
	case "(":
		// The parentheses after the USING of a join have column names.
		f.expectsItem = isItem && f.previous != "using"
		f.isInList = append(f.isInList, f.expectsItem)
	case "[":
		f.isInList = append(f.isInList, false)
	case ")", "]":
		f.isInList = f.isInList[:max(depth, 1)]
	case ";", "select", "values", "where", "group", "having", "window", "order", "limit", "for", "loop", "into", "set", "returning":
		f.isInList[depth] = f.previous == "merge"
	}
	f.previous = token
	return isItem
}

// bodyName is a name in a function body, with the catalog that its context suggests. Schema may be empty.
type bodyName struct{ Catalog, Schema, Name string }

// rowTypeCatalog is pg_class for a name before %ROWTYPE, which needs the relation and reads none of its rows.
const rowTypeCatalog = "rowtype"

// textSearchCatalog is for a string constant, which may name a text search configuration or dictionary.
const textSearchCatalog = "text search"

func unquoteIdentifier(text string) string {
	if strings.HasPrefix(text, `"`) {
		return strings.ReplaceAll(text[1:len(text)-1], `""`, `"`)
	}
	return strings.ToLower(text)
}

func listBodyNames(body string) (names []bodyName) {
	tokens := []string{"", ""}
	for _, token := range tokenPattern.FindAllString(body, -1) {
		if !strings.HasPrefix(token, "--") && !strings.HasPrefix(token, "/*") {
			tokens = append(tokens, token)
		}
	}
	tokens = append(tokens, "")
	isDynamic, clauses := false, fromListTracker{isInList: []bool{false}}
	for i := 2; i < len(tokens)-1; i++ {
		token, preceding := tokens[i], strings.ToLower(tokens[i-2]+" "+tokens[i-1])
		isDynamic = (isDynamic || strings.EqualFold(token, "execute")) && token != ";"
		isRelation := clauses.addToken(strings.ToLower(token))
		if len(token) > 1 && token[0] == '\'' {
			text := strings.ReplaceAll(token[1:len(token)-1], "''", "'")
			if parts := namePattern.FindStringSubmatch(text); parts != nil {
				names = append(names, bodyName{textSearchCatalog, unquoteIdentifier(parts[1]),
					unquoteIdentifier(parts[2])})
			}
			isRegclass := strings.EqualFold(strings.Join(tokens[i+1:min(i+4, len(tokens))], ""), "::regclass")
			if isRegclass || sequenceCallPattern.MatchString(strings.Join(tokens[max(0, i-3):i], " ")) {
				names = append(names, listBodyNames("FROM "+text)...)
			} else if isDynamic {
				names = append(names, listBodyNames(text)...)
			}
		} else if parts := namePattern.FindStringSubmatch(token); parts != nil {
			catalog := classifyName(preceding, tokens[i+1])
			isRowType := tokens[i+1] == "%" && strings.EqualFold(tokens[i+2], "rowtype")
			if isRowType {
				catalog = rowTypeCatalog
			} else if catalog == "pg_type" && isRelation {
				catalog = "pg_class"
			}
			names = append(names, bodyName{catalog, unquoteIdentifier(parts[1]), unquoteIdentifier(parts[2])})
		}
	}
	return names
}

// classifyName returns the catalog of a name from the two tokens before it and the one after it.
func classifyName(preceding, following string) string {
	_, keyword, _ := strings.Cut(preceding, " ")
	switch {
	case preceding == "insert into", preceding == "merge into":
		return "pg_class"
	case keyword == "collate":
		return "pg_collation"
	case following == "(":
		return "pg_proc"
	case keyword == "from" && preceding != "distinct from", keyword == "join", keyword == "update", keyword == "only":
		return "pg_class"
	default:
		return "pg_type"
	}
}

// namedEntriesQuery resolves the bodyNames $3 of function $1 for table $2. The caller's search_path is unknown, so
// a name without a schema is looked up beside the function and the table, in the function's search_path, and in
// extensions.
const namedEntriesQuery = `WITH searched AS (
  SELECT pronamespace AS oid FROM pg_proc WHERE oid = $1
  UNION SELECT relnamespace FROM pg_class WHERE oid = $2
  UNION SELECT extnamespace FROM pg_extension
  UNION SELECT to_regnamespace(trim(name)) FROM pg_proc, unnest(proconfig || 'search_path=public'::text) setting,
    string_to_table(substring(setting FROM '^search_path=(.*)'), ',') name WHERE oid = $1)
SELECT DISTINCT entry.catalog, entry.oid FROM jsonb_to_recordset($3::jsonb) AS named("Catalog" text, "Schema" name,
  "Name" name),
LATERAL (
  SELECT "Catalog", oid, pronamespace FROM pg_proc WHERE "Catalog" = 'pg_proc' AND proname = "Name"
  UNION ALL SELECT "Catalog", oid, relnamespace FROM pg_class WHERE "Catalog" = 'pg_class' AND relname = "Name"
    AND relkind NOT IN ('i', 'I', 'c')
  UNION ALL SELECT "Catalog", oid, collnamespace FROM pg_collation WHERE "Catalog" = 'pg_collation'
    AND collname = "Name"
  UNION ALL SELECT 'pg_ts_config', oid, cfgnamespace FROM pg_ts_config WHERE "Catalog" = 'text search'
    AND cfgname = "Name"
  UNION ALL SELECT 'pg_ts_dict', oid, dictnamespace FROM pg_ts_dict WHERE "Catalog" = 'text search'
    AND dictname = "Name"
  UNION ALL SELECT "Catalog", oid, typnamespace FROM pg_type WHERE "Catalog" = 'pg_type' AND typname = "Name"
    AND NOT EXISTS (SELECT FROM pg_class WHERE oid = typrelid AND relkind <> 'c')) entry(catalog, oid, namespace)
WHERE entry.oid >= 16384 AND CASE "Schema" WHEN '' THEN namespace IN (TABLE searched)
  ELSE namespace = to_regnamespace(quote_ident("Schema")) END ORDER BY 2`

func findNamedEntries(
	ctx context.Context, connection *pgx.Conn, functionOID, tableOID uint32, names []bodyName,
) ([]catalogEntry, error) {
	if len(names) == 0 {
		return nil, nil
	}
	names = slices.Clone(names)
	for i := range names {
		if names[i].Catalog == rowTypeCatalog {
			names[i].Catalog = "pg_class"
		}
	}
	return pgtable.QueryStructs[catalogEntry](ctx, connection, namedEntriesQuery, functionOID, tableOID, names)
}
