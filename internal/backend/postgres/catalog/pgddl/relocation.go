package pgddl

import (
	"context"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
)

// qualifiedName is the unquoted schema and name of a relation or of a set of overloaded routines.
type qualifiedName struct{ Schema, Name string }

// relocation adapts a blueprint to tables that are in another schema than the source's.
//
// Such shards can share a database with each other and with the source, so nothing that they share may name a table.
// Each routine that uses a table of the group, directly or not, therefore gets a copy in the tables' schema. In every
// definition, a qualified name of a moved object gets schemaPlaceholder. An unqualified one in a routine's body is left
// to a search_path that starts with that schema, because only the server can tell it from an alias or a column.
type relocation struct {
	// movedNames has the group's tables, partitions and sequences, and the routines that use them.
	movedNames []qualifiedName
	// defaultPath stands for the caller's search_path in a routine that sets none.
	defaultPath string
}

var (
	qualifiedNamePattern = regexp.MustCompile(`^(` + identifierPattern + `)\.(` + identifierPattern + `)`)
	// These two match in the result of pg_get_functiondef, which prints each clause on a line of its own.
	searchPathPattern = regexp.MustCompile(`(?m)^ SET search_path TO `)
	bodyStartPattern  = regexp.MustCompile(`(?m)^AS \$`)
)

// defaultPathQuery selects the schemas in which namedEntriesQuery looks for an unqualified name, besides the schemas $1.
const defaultPathQuery = `SELECT string_agg(quote_literal(nspname), ', '
	ORDER BY array_position($1::text[], nspname::text), nspname) FROM pg_namespace
	WHERE nspname::text = ANY($1) OR nspname <> 'pg_catalog' AND oid IN (SELECT extnamespace FROM pg_extension)`

func readRelocation(ctx context.Context, connection *pgx.Conn, movedNames []qualifiedName) (*relocation, error) {
	r := &relocation{movedNames: movedNames}
	var schemaNames []string
	for _, name := range movedNames {
		schemaNames = append(schemaNames, name.Schema)
	}
	return r, connection.QueryRow(ctx, defaultPathQuery, append(schemaNames, "public")).Scan(&r.defaultPath)
}

// replaceSchemas gives schemaPlaceholder to each qualified name in text for which isMoved holds. It skips comments,
// and the string constants that are neither dynamic SQL nor the name of a relation.
func replaceSchemas(text string, isMoved func(qualifiedName) bool) string {
	// Most texts have no other qualified name, and each comparison of a group has thousands to tokenize.
	if strings.Count(text, ".") == strings.Count(text, schemaPlaceholder+".") {
		return text
	}
	var result strings.Builder
	var precedingTokens []string
	copiedLength, isDynamic := 0, false
	for _, bounds := range tokenPattern.FindAllStringIndex(text, -1) {
		token := text[bounds[0]:bounds[1]]
		isDynamic = isDynamic && token != ";" ||
			strings.EqualFold(token, "execute") && !strings.HasPrefix(text[bounds[1]:], " FUNCTION ")
		replacement := token
		if len(token) > 1 && token[0] == '\'' {
			isRegclass := strings.HasPrefix(strings.ToLower(text[bounds[1]:min(bounds[1]+10, len(text))]), "::regclass")
			call := strings.Join(precedingTokens[max(0, len(precedingTokens)-3):], " ")
			if isDynamic || isRegclass || sequenceCallPattern.MatchString(call) {
				content := replaceSchemas(strings.ReplaceAll(token[1:len(token)-1], "''", "'"), isMoved)
				replacement = "'" + strings.ReplaceAll(content, "'", "''") + "'"
			}
		} else if parts := qualifiedNamePattern.FindStringSubmatch(token); parts != nil &&
			isMoved(qualifiedName{unquoteIdentifier(parts[1]), unquoteIdentifier(parts[2])}) {
			replacement = schemaPlaceholder + token[len(parts[1]):]
		}
		result.WriteString(text[copiedLength:bounds[0]] + replacement)
		copiedLength, precedingTokens = bounds[1], append(precedingTokens, token)
	}
	return result.String() + text[copiedLength:]
}

// rewriteSourceText is replaceSchemas for a text of the source.
func (r *relocation) rewriteSourceText(text string) string {
	return replaceSchemas(text, func(name qualifiedName) bool { return slices.Contains(r.movedNames, name) })
}

// rewriteTexts applies rewrite to everything in o that can have a name. It shares no slice with the original.
func (o object) rewriteTexts(rewrite func(string) string) object {
	o.Create, o.Expressions, o.IndexBuilds = slices.Clone(o.Create), slices.Clone(o.Expressions), slices.Clone(o.IndexBuilds)
	texts := []*string{&o.Definition, &o.Drop, &o.Address, &o.Signature}
	for index := range o.Create {
		texts = append(texts, &o.Create[index])
	}
	for index := range o.Expressions {
		texts = append(texts, &o.Expressions[index])
	}
	for index := range o.IndexBuilds {
		texts = append(texts, &o.IndexBuilds[index].Arguments)
	}
	for _, text := range texts {
		*text = rewrite(*text)
	}
	o.Name = strings.ReplaceAll(rewrite(o.Name), schemaPlaceholder+".", "")
	return o
}

// hasMovedBody reports whether o is a moved routine whose body is a string, and so is resolved at each call.
func (o *object) hasMovedBody() bool {
	return strings.HasPrefix(o.Address, "ROUTINE "+schemaPlaceholder) && o.Signature == ""
}

// prependSchema returns the definition of a routine with schemaPlaceholder at the start of its search_path.
func (r *relocation) prependSchema(definition string) string {
	bodyStart := bodyStartPattern.FindStringIndex(definition)[0]
	header, body := definition[:bodyStart], definition[bodyStart:]
	if bounds := searchPathPattern.FindStringIndex(header); bounds != nil {
		return header[:bounds[1]] + schemaPlaceholder + ", " + header[bounds[1]:] + body
	}
	return header + " SET search_path TO " + schemaPlaceholder + ", " + r.defaultPath + "\n" + body
}

func (r *relocation) rewriteSourceObjects(objects []object) []object {
	rewritten := make([]object, len(objects))
	for index, original := range objects {
		moved := original.rewriteTexts(r.rewriteSourceText)
		if moved.hasMovedBody() {
			moved.Definition = r.prependSchema(moved.Definition)
			moved.Create[0] = moved.Definition
		}
		rewritten[index] = moved
	}
	return rewritten
}

// isBoundToOneShard reports whether o is an operator or a cast of a whole database whose function has moved, and so
// would serve every shard with the rows of one. The proxy sends its uses to the source.
func isBoundToOneShard(o object) bool {
	return (strings.HasPrefix(o.Address, "OPERATOR ") || strings.HasPrefix(o.Address, "CAST ")) &&
		!strings.Contains(o.Address, schemaPlaceholder) && strings.Contains(o.Definition, schemaPlaceholder)
}

// rewriteBlueprint returns b for tables in any other schema than the source's.
func (r *relocation) rewriteBlueprint(b *Blueprint) *Blueprint {
	moved := *b
	moved.relocation, moved.relocated = r, nil
	moved.sharedObjects, moved.tableObjects = r.rewriteSourceObjects(b.sharedObjects), r.rewriteSourceObjects(b.tableObjects)
	moved.sharedObjects = slices.DeleteFunc(moved.sharedObjects, isBoundToOneShard)
	moved.dependencies.references, moved.privileges = slices.Clone(b.dependencies.references), slices.Clone(b.privileges)
	for index, original := range b.dependencies.references {
		moved.dependencies.references[index].Identity = r.rewriteSourceText(original.Identity)
	}
	for index, original := range b.privileges {
		moved.privileges[index].Object = r.rewriteSourceText(original.Object)
	}
	return &moved
}

// ForSchema returns the blueprint from which an Installer creates the tables in the given schema.
func (b *Blueprint) ForSchema(schemaName string) *Blueprint {
	if b.relocated == nil || schemaName == b.Group[0].Schema {
		return b
	}
	moved := *b.relocated()
	moved.RevokedGrants, moved.MigratedRevocations = b.RevokedGrants, b.MigratedRevocations
	return &moved
}

// rewriteExpression returns the default or the generation expression of a source's column as it is needed here.
func (i *Installer) rewriteExpression(expression string) string {
	if i.Blueprint.relocation == nil {
		return expression
	}
	return i.Blueprint.relocation.rewriteSourceText(expression)
}

// rewriteOwnObjects gives objects, which were read here, the form that they have in the blueprint.
func (i *Installer) rewriteOwnObjects(objects []object) {
	r := i.Blueprint.relocation
	if r == nil {
		return
	}
	isMoved := func(name qualifiedName) bool {
		return name.Schema == i.SchemaName &&
			slices.ContainsFunc(r.movedNames, func(moved qualifiedName) bool { return moved.Name == name.Name })
	}
	const setting = "\n SET search_path TO "
	for index, own := range objects {
		own = own.rewriteTexts(func(text string) string { return replaceSchemas(text, isMoved) })
		if own.hasMovedBody() {
			own.Definition = strings.Replace(own.Definition, setting+"'"+i.SchemaName+"'", setting+schemaPlaceholder, 1)
		}
		objects[index] = own
	}
}

// listReferences returns the blueprint's references with the names that they have in the given schema.
func (b *Blueprint) listReferences(schemaName string) []reference {
	references := slices.Clone(b.dependencies.references)
	for index := range references {
		identity := &references[index].Identity
		*identity = strings.ReplaceAll(*identity, schemaPlaceholder, pgtable.Quote(schemaName))
	}
	return references
}
