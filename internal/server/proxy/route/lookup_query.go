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

// BuildQuery returns a query for the shard key of each of the lookup's rows in schema, and its arguments as texts.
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
	return fmt.Sprintf("SELECT %s::pg_catalog.text FROM %s.%s WHERE %s", quoteName(l.Table.ShardKey), quoteName(schema),
		quoteName(l.Table.Name), strings.Join(conditions, " AND ")), arguments
}

// DependsOnSession reports whether the query's result may depend on the client's settings, such as the search path for
// an extension's operator or the time zone for a timestamp.
func (l *RowLookup) DependsOnSession() bool {
	return slices.ContainsFunc(l.Columns, func(column *Column) bool { return column.Type == OtherType })
}
