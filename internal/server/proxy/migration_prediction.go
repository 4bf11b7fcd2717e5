package proxy

import (
	"regexp"
	"slices"
	"strings"

	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
	"github.com/tablesplit/tablesplit/internal/server/proxy/sqltext"
)

// What a statement's text suggests about its DDL. See migration.go.

// commitPattern matches the command, and not the ON COMMIT of a temporary table.
var commitPattern = regexp.MustCompile(`(?i)\bcommit\s*(;|and\b|--|/\*)`)

// mayChangeCatalog is true for a statement that can run DDL on the source. A write of a co-located table is left out,
// because a shard would run the DDL of its triggers on its own tables.
func (s *session) mayChangeCatalog(found *subject) bool {
	if kind := found.plan.Kind; found.text == nil || kind != route.Source && kind != route.CrossShardRead && kind != route.Execute {
		return kind == route.GroupDDL || found.plan == opaquePlan
	}
	command, _ := getCommand(found.text)
	return command == "do" || s.getEffects(found.text, nil).Flags&(sqltext.MayRunDDL|sqltext.RunsDynamicCode) != 0
}

// needsCatalogCheck reports whether a Query must not be answered before the proxy has read its effect.
func (s *session) needsCatalogCheck(found *subject) bool {
	return !found.plan.Has(route.HasSeveralCommands) && (s.isGroupDDL(found) || !s.routing.transaction.isExplicit && s.mayChangeCatalog(found))
}

// getCommand returns a text's first word, and the kind of object that CREATE, ALTER or DROP would name.
func getCommand(text *sqltext.Statement) (command, objectKind string) {
	if text == nil || len(text.Names) == 0 {
		return "", ""
	}
	for _, name := range text.Names[1:] {
		if !slices.Contains([]string{"or", "replace", "unique", "constraint"}, name) {
			return text.Names[0], name
		}
	}
	return text.Names[0], ""
}

func hasAnyName(text *sqltext.Statement, names ...string) bool {
	return slices.ContainsFunc(text.Names, func(name string) bool { return slices.Contains(names, name) })
}

// isGroupDDL leaves out a block that only creates or drops other tables, and adds one whose dynamic SQL may get a table's
// name from a string.
func (s *session) isGroupDDL(found *subject) bool {
	isNamed := found.plan.Kind == route.GroupDDL
	if command, _ := getCommand(found.text); command != "do" {
		return isNamed
	}
	if found.plan.Kind == route.Refused || !hasAnyName(found.text, "alter", "index", "trigger", "policy") {
		return false
	}
	if isNamed || !hasAnyName(found.text, "execute") {
		return isNamed
	}
	for name := range s.proxy.options.Group.ShardKeys {
		if strings.Contains(found.text.Text, "'"+name+"'") {
			return true
		}
	}
	return false
}

// predictLock reports whether DDL on the group locks a table against writes, and whether it may add a constraint. isLast
// means that no statement follows in the transaction, so that the lock of an index matters to none.
func predictLock(text *sqltext.Statement, isLast bool) (locksTable, mayConstrain bool) {
	command, objectKind := getCommand(text)
	isTableObject := slices.Contains([]string{"table", "index", "trigger", "policy", "rule", "domain"}, objectKind)
	if command != "do" && (!isTableObject || !slices.Contains([]string{"create", "alter", "drop"}, command)) ||
		hasAnyName(text, "concurrently") || hasAnyName(text, "validate") && !hasAnyName(text, "add") {
		return false, false
	}
	if command == "create" && objectKind == "index" {
		mayConstrain = hasAnyName(text, "unique")
		return mayConstrain || !isLast, mayConstrain
	}
	return true, hasAnyName(text, "check", "unique", "null", "references", "exclude", "primary", "type", "enforced")
}
