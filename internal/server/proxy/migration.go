package proxy

import (
	"context"
	_ "embed"
	"maps"
	"slices"
	"strings"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
	"github.com/tablesplit/tablesplit/internal/server/proxy/sqltext"
)

// DDL on the group runs on the source, in the client's transaction and with its role. The proxy reads the tables'
// definition before and after it, and fails the transaction if the other tables could not follow. The reply to the
// commit waits for a migration without a script.

// Migrator gives the other tables the changes that the source has committed.
type Migrator interface {
	// Migrate is `tablesplit migrate` without a file.
	Migrate(ctx context.Context) error
	// WasDropped reports whether a migration has dropped a column of the main table with that name.
	WasDropped(column string) bool
}

//go:embed definition.sql
var definitionQuery string

// property is a row of definition.sql.
type property struct{ rule, identity, description string }

// The values of property.rule.
const (
	// mustStay is a property that no statement may remove or change.
	mustStay = "stay"
	// mustNotAppear is one that none may add, and mustNotAppearDivided one that none may add after a cutover.
	mustNotAppear, mustNotAppearDivided = "appear", "appear divided"
	// isColumn is a column, whose description has to stay while it exists. isColumnName is the name of one.
	isColumn, isColumnName = "column", "name"
)

const migrationFix = "docs/migrations.md has the changes that a split can follow."

var errConcurrentUniqueIndex = &route.Refusal{
	Reason: "the proxy cannot tell whether a unique index that is built concurrently can hold across shards",
	Fix:    "Run it with `tablesplit migrate`.",
}

var errRevoke = &route.Refusal{
	Reason: "the REVOKE would not reach the shards that are cut over",
	Fix:    "Run it with `tablesplit migrate`, or for a role's membership on each server.",
}

// revokesOnShards reports whether a statement may remove a privilege that the shards have a copy of.
func (s *subject) revokesOnShards() bool {
	if s.text == nil || s.text.Flags&sqltext.Revokes == 0 {
		return false
	}
	names := s.text.Names
	return s.plan.Kind == route.GroupDDL || slices.Contains(names, "schema") || !slices.Contains(names, "on")
}

// findUnsupportedChange returns what the other tables could not follow, or "". It does no I/O.
func findUnsupportedChange(before, after []property, isDivided bool, wasDropped func(identity string) bool) string {
	index := func(properties []property) map[[2]string]property {
		indexed := map[[2]string]property{}
		for _, entry := range properties {
			indexed[[2]string{entry.rule, entry.identity}] = entry
		}
		return indexed
	}
	oldProperties, newProperties := index(before), index(after)
	for _, old := range before {
		current, exists := newProperties[[2]string{old.rule, old.identity}]
		switch {
		case old.rule == mustStay && !exists:
			return old.description
		case old.rule == isColumn && exists && current != old:
			name, _, _ := strings.Cut(old.description, "/")
			return "renames column " + name + ", or gives it a type that is not just wider"
		}
	}
	for _, current := range after {
		old, existed := oldProperties[[2]string{current.rule, current.identity}]
		switch {
		case !existed && (current.rule == mustNotAppear || current.rule == mustNotAppearDivided && isDivided):
			return current.description
		case current.rule == isColumnName && (existed && old != current || !existed && wasDropped(current.identity)):
			return "reuses the name of the dropped column " + current.identity
		}
	}
	return ""
}

func (s *session) readDefinition() ([]property, error) {
	group := &s.proxy.options.Group
	names := slices.Concat(slices.Sorted(maps.Keys(group.ShardKeys)), group.ReferenceTables)
	shardKeys := make([]string, len(names))
	for index, name := range names {
		shardKeys[index] = group.ShardKeys[name]
	}
	values, err := s.runQuery(destination{side: s.proxy.sourceSide}, definitionQuery,
		group.Schema, route.FormatArray(names), route.FormatArray(shardKeys))
	var properties []property
	for row := range slices.Chunk(values, 3) {
		properties = append(properties, property{row[0], row[1], row[2]})
	}
	return properties, err
}

// runDDL runs one statement that changes the group's definition.
func (s *session) runDDL(found *subject) (err error) {
	routing, transaction, u := &s.routing, &s.routing.transaction, found.unit
	if transaction.undetermined != nil && !transaction.undetermined.isSource() {
		if err := s.determineBinding(); err != nil {
			return err
		}
	}
	chosen := destination{side: s.proxy.sourceSide, binds: true}
	switch isConcurrent := slices.Contains(found.text.Names, "concurrently"); {
	case s.newDecider().isBoundToShard():
		return route.ErrTwoSides
	case isConcurrent && slices.Contains(found.text.Names, "unique") && routing.ownership.IsDivided:
		return errConcurrentUniqueIndex
	case isConcurrent && slices.Contains(found.text.Names, "index") && len(found.query.Statements) == 1:
		// It cannot share a transaction with the proxy's queries.
		routing.hasChangedDefinition = true
		return s.sendUnit(found, chosen)
	case !u.has(executeStep):
		return errUncheckedDDL
	}
	if transaction.definition == nil {
		if transaction.definition, err = s.readDefinition(); err != nil {
			return err
		}
	}
	needsSync := u.needsSync
	u.needsSync = false
	err = s.sendUnit(found, chosen)
	if u.needsSync = needsSync; err != nil {
		return err
	}
	if err := s.awaitReplies(); err != nil || transaction.isFailed {
		return err
	}
	changed, err := s.readDefinition()
	if err != nil {
		return err
	}
	wasDropped := func(identity string) bool {
		column, isOfMainTable := strings.CutPrefix(identity, s.proxy.options.Table+".")
		return isOfMainTable && s.proxy.options.Migrator.WasDropped(column)
	}
	change := findUnsupportedChange(transaction.definition, changed, routing.ownership.IsDivided, wasDropped)
	if change != "" {
		return &route.Refusal{Reason: "the statement " + change + ", which the split cannot follow", Fix: migrationFix}
	}
	routing.hasChangedDefinition = true
	return nil
}

var errUncheckedDDL = &route.Refusal{
	Reason: "the proxy cannot check this change of a table that is being split",
	Fix:    "Send it apart from COPY, and with its Execute right after its Bind, or run it with `tablesplit migrate`.",
}

// followCommit precedes the reply to a commit, and runs without the session's mutex. It returns once the shards have
// what the transaction has changed on the source, or with a warning for the client. After an error the client must not
// get the reply.
func (s *session) followCommit(hasChangedDefinition, hasChangedReferences bool) (notice []byte, err error) {
	p := s.proxy
	if hasChangedDefinition {
		if err := p.options.Migrator.Migrate(p.lifetime); err != nil {
			p.options.Logger.Warn("the source has a change, but `tablesplit migrate` has yet to succeed", "error", err)
			const warningCode = "01000"
			notice = pgwire.AppendError(nil, "WARNING", pgwire.NewError(warningCode,
				"the transaction has not reached every shard; `tablesplit status` and the proxy's log have the cause"))
			notice[0] = pgwire.NoticeResponse
		}
		p.source.Catalog.RecordChange()
	}
	if _, hasLease := p.source.Ownership.GetLast(); hasChangedReferences && !hasLease {
		return notice, s.awaitCommittedReferences()
	}
	return notice, nil
}
