package route

import (
	"regexp"
	"slices"
	"strings"
)

// Event is a use of a name that runs code.
type Event uint8

// The values of Event. A write of a relation is an OnRead of it too.
const (
	OnCall Event = iota
	OnRead
	OnInsert
	OnUpdate
	OnDelete
	// OnOperator is a use of an operator, whose name is its symbol.
	OnOperator
)

// Code is a function, an operator, a type's constraint or cast, or a view, rule, policy, trigger, default, constraint or
// cascade of a relation outside the co-located tables. Those have TableCode instead.
type Code struct {
	// Name has no schema, so objects of one name share their reach.
	Name  string
	Event Event
	// Body is SQL or a procedural language. Only the names in it, and the words before them, are interpreted.
	Body string
	// IsReadOnly marks a function that is not VOLATILE.
	IsReadOnly bool
}

type codeKey struct {
	name  string
	event Event
}

// reach is what code may do. Its ReadsShard is a read that the planner cannot confine to a shard.
type reach = Flags

const writeFlags = WritesShard | LocksShard | WritesReference | WritesSource

// opaqueReach is that of code whose statements are unknown. The source's fence refuses its writes of co-located tables.
const opaqueReach = ReadsShard | NeedsSource | WritesSource | RunsUnknownCode

// summary has the names that a body uses, and the flags that follow from its words alone.
type summary struct {
	uses  []codeKey
	flags Flags
	// hasLockingClause and hasDDL apply to any table in uses.
	hasLockingClause, hasDDL bool
	// lockingTexts has the words of each string with a locking clause.
	lockingTexts [][]string
}

var lockingClausePattern = regexp.MustCompile(`(?i)\bfor\s+(no\s+key\s+update|key\s+share|update|share)\b`)

// summarize may report more than a body does. It may miss a write, which the fence then refuses, but no read.
func summarize(body lexemes) (result summary) {
	for i, current := range body {
		previous := body.get(i - 1)
		switch {
		case current.kind == stringToken:
			// Another language has its SQL in strings.
			words := strings.FieldsFunc(current.text, isNotInName)
			if lockingClausePattern.MatchString(current.text) {
				result.lockingTexts = append(result.lockingTexts, words)
			}
			for _, word := range words {
				result.uses = append(result.uses, codeKey{word, OnRead}, codeKey{decodeName(word), OnRead})
			}
		case current.matches("execute") && !body.get(i+1).matches("function", "procedure", "on"),
			current.kind == quotedToken && previous.matches("&"):
			result.flags |= opaqueReach
		case current.matches("update", "share") && previous.matches("for", "key"), current.matches("lock"):
			result.hasLockingClause = true
		case current.matches("set") && body.get(i+1).matches("local", "role", "session"):
			result.flags |= CallsSetConfig
		case body.mentionsStartTime(i):
			result.flags |= UsesStartTime
		case current.matches("xmin", "ctid"):
			result.flags |= ReadsSystemColumn
		case current.matches("alter", "create", "drop"):
			result.hasDDL = true
			result.flags |= NeedsSource | WritesSource
		}
		if symbol := body.readOperator(i); symbol != "" {
			// The server divides a+-1 before the sign.
			result.uses = append(result.uses, codeKey{symbol, OnOperator}, codeKey{strings.TrimRight(symbol, "+-"), OnOperator})
		}
		if !current.isName() || previous.matches(".") && body.get(i-2).matches("new", "old") {
			continue
		}
		result.uses = append(result.uses, codeKey{current.text, OnRead})
		if body.get(i + 1).matches("(") {
			result.uses = append(result.uses, codeKey{current.text, OnCall})
		}
		if event := findWriteEvent(body, i); event != OnRead {
			result.uses = append(result.uses, codeKey{current.text, event})
		}
	}
	return result
}

// readOperator returns the operator that starts at index, or "".
func (l lexemes) readOperator(index int) (symbol string) {
	isOperatorPart := func(current lexeme) bool {
		return current.kind == symbolToken && strings.Contains("+-*/<>=~!@#%^&|`?", current.text)
	}
	if previous := l.get(index - 1); isOperatorPart(previous) && previous.end == l[index].start {
		return ""
	}
	for end := index; isOperatorPart(l.get(end)) && (end == index || l[end-1].end == l[end].start); end++ {
		if symbol += l[end].text; len(symbol) > maxNameBytes {
			break
		}
	}
	return symbol
}

func isNotInName(r rune) bool { return !isNotASCII(r) && !isLetter(byte(r)) && !isDigit(byte(r)) }

// findWriteEvent returns the write whose target is the name at index, or OnRead.
func findWriteEvent(body lexemes, index int) Event {
	if body.get(index+1).matches(".") || body[index].matches("only", "table", "set", "of") {
		return OnRead
	}
	if index--; body.get(index).matches(".") {
		index -= 2
	}
	for body.get(index).matches("only", "table") {
		index--
	}
	switch command, previous := body.get(index), body.get(index-1); {
	case command.matches("into") && previous.matches("insert", "merge"), command.matches("copy"):
		return OnInsert
	case command.matches("update") && !previous.matches("for", "key", "on", "or"):
		return OnUpdate
	case command.matches("from") && previous.matches("delete"), command.matches("truncate"):
		return OnDelete
	}
	return OnRead
}

func (c *Catalog) computeReach(code []Code, signatures Signatures) {
	c.reach = map[codeKey]reach{}
	summaries := make([]summary, len(code))
	for i := range code {
		summaries[i] = summarize(readLexemes(lexer{text: code[i].Body}, nil, len(code[i].Body)))
	}
	c.findUsedByGroup(code, summaries)
	c.propagateReach(code, summaries)
	c.findMissingOverloads(signatures)
	c.propagateReach(code, summaries)
}

func (c *Catalog) propagateReach(code []Code, summaries []summary) {
	for hasChanged := true; hasChanged; {
		hasChanged = false
		for i, current := range code {
			added := c.evaluateSummary(summaries[i])
			if current.IsReadOnly {
				added &^= writeFlags
			}
			if key := (codeKey{current.Name, current.Event}); added&^c.reach[key] != 0 {
				c.reach[key], hasChanged = c.reach[key]|added, true
			}
		}
	}
}

// findUsedByGroup follows the bodies of functions, for which PostgreSQL records no dependencies.
func (c *Catalog) findUsedByGroup(code []Code, summaries []summary) {
	c.usedByGroup = map[codeKey]bool{}
	for previousCount := -1; len(c.usedByGroup) > previousCount; {
		previousCount = len(c.usedByGroup)
		for i, current := range code {
			isInGroup := slices.ContainsFunc(c.objects[objectKey{Function, current.Name}],
				func(object Object) bool { return object.IsInGroup })
			if current.Event != OnCall || !isInGroup && !c.usedByGroup[codeKey{current.Name, OnCall}] {
				continue
			}
			for _, use := range summaries[i].uses {
				c.usedByGroup[use] = true
			}
		}
	}
}

// isUsedByGroup reports whether name may be a function, which need not exist yet, or a type that usedByGroup has.
func (c *Catalog) isUsedByGroup(name string) bool {
	isType := slices.ContainsFunc(c.objects[objectKey{Type, name}], func(object Object) bool {
		return object.Schema != systemSchema
	})
	return len(c.objects[objectKey{Relation, name}]) == 0 &&
		(c.usedByGroup[codeKey{name, OnCall}] && !c.isBuiltin(name) || c.usedByGroup[codeKey{name, OnRead}] && isType)
}

func (c *Catalog) evaluateSummary(body summary) reach {
	result := body.flags
	for _, use := range body.uses {
		flags := c.getReach(use)
		if body.hasLockingClause && use.event == OnRead {
			flags |= getLockFlags(flags)
		}
		result |= flags
	}
	for _, words := range body.lockingTexts {
		var named reach
		for _, word := range words {
			named |= c.getReach(codeKey{decodeName(word), OnRead})
		}
		// A text that names no table gets one at run time.
		if body.flags&RunsUnknownCode != 0 && (named&ReadsShard != 0 || named&(NeedsSource|ReadsReference) == 0) {
			result |= MayLockShard
		}
	}
	if result&ReadsShard == 0 {
		result &^= ReadsSystemColumn
	}
	return result
}

// getReach returns what a use of any object with the name may do.
func (c *Catalog) getReach(use codeKey) reach {
	if use.event == OnCall {
		return c.reach[use] | c.getBuiltinFlags(use.name)
	}
	if use.event == OnOperator {
		return c.reach[use]
	}
	if table := c.tables[use.name]; table != nil {
		return c.reach[use] | table.getFlags(use.event)
	}
	if use.event != OnRead {
		return c.reach[use] | NeedsSource | WritesSource
	}
	if slices.ContainsFunc(c.objects[objectKey{Relation, use.name}], func(object Object) bool {
		return !object.IsInGroup && object.Schema != "information_schema" // Its names are common words.
	}) {
		return c.reach[use] | NeedsSource
	}
	return c.reach[use]
}

func (t *Table) getFlags(event Event) Flags {
	switch {
	case t.ShardKey != "" && event == OnRead:
		return ReadsShard
	case t.ShardKey != "":
		return ReadsShard | WritesShard
	case event == OnRead:
		return ReadsReference
	}
	return ReadsReference | WritesReference | WritesSource
}

// getLockFlags returns the flags of a locking clause on relations whose read has readFlags.
func getLockFlags(readFlags Flags) (flags Flags) {
	if readFlags&ReadsShard != 0 {
		flags |= LocksShard
	}
	// A lock on a shard's copy of a reference table would exclude no writer.
	if readFlags&(ReadsReference|NeedsSource) != 0 {
		flags |= WritesSource
	}
	return flags
}

// getImplicitReach returns what a read of a reference table, or a use of a type, may do to the co-located tables. The
// shards have the rest of such code, or else the name needs the source anyway.
func (c *Catalog) getImplicitReach(name string) reach {
	if flags := c.reach[codeKey{name, OnRead}]; flags&(ReadsShard|UsesAdvisoryLock) != 0 {
		return flags | NeedsSource
	}
	return 0
}

// getWriteReach returns the reach of statement's write of a relation outside the co-located tables.
func (c *Catalog) getWriteReach(name string, event Event, statement lexemes) reach {
	flags := c.reach[codeKey{name, event}]
	if event == OnUpdate && slices.ContainsFunc(statement, func(l lexeme) bool { return l.matches("default") }) {
		flags |= c.reach[codeKey{name, OnInsert}] & ReadsShard
	}
	return flags
}
