package route

import (
	"fmt"
	"slices"
	"strings"
)

var arrayElementEscaper = strings.NewReplacer(`\`, `\\`, `"`, `\"`)

// FormatArray returns the text of an array.
func FormatArray(values []string) string {
	elements := make([]string, len(values))
	for index, value := range values {
		elements[index] = `"` + arrayElementEscaper.Replace(value) + `"`
	}
	return "{" + strings.Join(elements, ",") + "}"
}

// EncodeText returns SQL for the hexadecimal UTF-8 of a text expression, which no client_encoding changes.
func EncodeText(expression string) string {
	return "pg_catalog.encode(pg_catalog.convert_to(" + expression + ", 'UTF8'), 'hex')"
}

// BuildQuery returns a query for the shard key of each of the lookup's rows in schema, and its arguments as texts.
// Catalog.DecodeKey reads the keys, which depend on none of the session's settings.
func (l *RowLookup) BuildQuery(schema string) (query string, arguments []string) {
	var conditions []string
	for index, column := range l.Columns {
		values, format := l.Values[index], "%s = $%d"
		argument := values[0]
		if len(values) > 1 {
			argument, format = FormatArray(values), "%s = ANY($%d)"
		}
		conditions = append(conditions, fmt.Sprintf(format, quoteName(column.Name), index+1))
		arguments = append(arguments, argument)
	}
	key := quoteName(l.Table.ShardKey)
	if column := l.Table.GetColumn(l.Table.ShardKey); column != nil && (column.Type == DateType || column.Type == timestampType) {
		key = "pg_catalog.to_json(" + key + ") OPERATOR(pg_catalog.#>>) '{}'" // JSON has ISO 8601 under any DateStyle.
	} else {
		key += "::pg_catalog.text"
	}
	return fmt.Sprintf("SELECT %s FROM %s.%s WHERE %s", EncodeText(key), quoteName(schema),
		quoteName(l.Table.Name), strings.Join(conditions, " AND ")), arguments
}

// DependsOnSession reports whether the query's result may depend on the client's settings, such as the search path for
// an extension's operator or the time zone for a timestamp.
func (l *RowLookup) DependsOnSession() bool {
	return slices.ContainsFunc(l.Columns, func(column *Column) bool { return column.Type == OtherType })
}
