package sqltext

import (
	"slices"
	"strings"
)

const (
	// maxListLength limits the settings of a text or a session, and is the length from which Names has an index.
	maxListLength = 256
	// maxNestingDepth limits the strings within strings that are read as code.
	maxNestingDepth = 3
)

// Classify returns the classification of text.
func Classify(text string) *Statement {
	statement := classify(text, 0)
	statement.ApplicationNameResets = findApplicationNameResets(statement)
	return statement
}

// ClassifyRoutine is Classify for the body of a function, whose strings can be dynamic SQL.
func ClassifyRoutine(body string) *Statement { return classify(body, 1) }

func classify(text string, depth int) *Statement {
	c := classifier{statement: &Statement{Text: text, Names: make([]string, 0, 8)}}
	c.readCode(text, depth)
	c.finishSetConfig(depth)
	// Where a backslash ends a string depends on the session's settings and encoding.
	if strings.Contains(text, `\`) {
		c.statement.Flags |= MayUseTables
		c.statement.MayHideCommands = true
	}
	return c.statement
}

type classifier struct {
	statement *Statement
	// seenNames indexes a long Statement.Names and CalledNames.
	seenNames map[seenName]bool
	// localParameters is Statement.SettingParameters for the calls that change only their transaction.
	localParameters []int
}

type seenName struct {
	name     string
	isCalled bool
}

// readCode reads commands. A depth above 0 means procedural code, where a command can also follow a keyword.
func (c *classifier) readCode(text string, depth int) {
	l := lexer{rest: text}
	hasDynamicSQL := depth > 0 && strings.Contains(strings.ToLower(text), "execute")
	var command, previous token
	for current := l.readToken(); current.kind != endOfText; previous, current = current, l.readToken() {
		switch {
		case current.isSymbol(";"):
			command = token{}
			continue
		case command.kind == endOfText || depth > 0 && precedesCommand(previous):
			command = current
			c.readCommand(command, l, depth)
		case command.isWord("select") && !isConstantToken(current):
			c.statement.Flags |= MayUseTables
		}
		if current.kind == stringLiteral && depth == 0 && isAnalyzedCommand(command) {
			c.statement.ResolvesLiterals = true
		}
		switch {
		case current.isName():
			c.statement.Names = c.addName(c.statement.Names, seenName{name: current.text})
			if depth > 0 && (current.text == "commit" || current.text == "rollback") {
				c.statement.Flags |= MayCommit
			}
			c.readName(previous, current.text, l, depth)
			if depth == 0 && command.isWord("select") && current.isWord("into") {
				// The table can be temporary by search_path.
				c.statement.Flags |= MayChangeSession
			}
		case current.isSymbol("(") && previous.isName():
			c.statement.CalledNames = c.addName(c.statement.CalledNames, seenName{name: previous.text, isCalled: true})
		case current.kind != stringLiteral:
		case namesCurrentTime(current.text):
			c.statement.Flags |= MayNameCurrentTime
		case depth < maxNestingDepth && (command.isWord("do") || hasDynamicSQL && !previous.isSymbol("|")):
			// A string that is appended to another does not begin a command.
			c.readCode(current.text, depth+1)
		}
	}
}

// isAnalyzedCommand omits CALL and CREATE, which can require that no other command precedes them in their batch.
func isAnalyzedCommand(command token) bool {
	switch command.text {
	case "select", "insert", "update", "delete", "merge", "with", "values", "table", "explain", "declare", "(":
		return true
	default:
		return false
	}
}

func namesCurrentTime(literal string) bool {
	const maxLength = 32
	if len(literal) > maxLength {
		return false
	}
	first, _, _ := strings.Cut(strings.TrimSpace(literal), " ")
	return slices.ContainsFunc([]string{"now", "today", "tomorrow", "yesterday"}, func(name string) bool {
		return strings.EqualFold(first, name)
	})
}

func precedesCommand(previous token) bool {
	return previous.kind == word && slices.Contains([]string{"begin", "then", "else", "loop", "atomic"}, previous.text)
}

// isConstantToken reports whether a SELECT of only such tokens is one like a health check's SELECT 1.
func isConstantToken(current token) bool {
	return current.kind == number || current.kind == stringLiteral || current.isSymbol(",")
}

func (c *classifier) addName(names []string, entry seenName) []string {
	if len(names) < maxListLength {
		if slices.Contains(names, entry.name) {
			return names
		}
		return append(names, entry.name)
	}
	if c.seenNames[entry] {
		return names
	}
	if c.seenNames == nil {
		c.seenNames = map[seenName]bool{}
	}
	c.seenNames[entry] = true
	return append(names, entry.name)
}

// readCommand takes the first token of a command, and the lexer behind it.
func (c *classifier) readCommand(command token, l lexer, depth int) {
	flags := MayUseTables
	if command.kind != word {
		command.text = ""
	}
	switch command.text {
	case "select", "begin", "start", "commit", "end", "rollback", "abort", "savepoint", "release":
		flags = 0
	case "show":
		flags = 0
		c.addReadSetting(readSettingName(l.readToken(), l))
	case "set":
		flags = 0
		if l.rest != "" {
			c.readSet(l)
		}
	case "reset":
		name := l.readToken()
		flags = MayChangeSession | ChangesSettings
		if name.isWord("all") {
			flags |= ChangesLiteralSettings | UsesUnlistedSetting
		} else if setting := readSettingName(name, l); setting != "" {
			c.addSetting(setting, false)
		}
	case "listen", "unlisten", "close":
		flags = MayChangeSession
	case "discard", "deallocate":
		flags = MayChangeSession | Deallocates
		c.readDeallocate(command, l, depth)
	case "prepare":
		flags |= MayChangeSession | DefersCode | MayPrepare
	case "declare", "open":
		if (depth == 0) == (command.text == "declare") {
			flags |= DefersCode
		}
	case "fetch", "move":
		flags |= RunsDeferredCode
	case "do":
		flags |= RunsRoutine
		c.statement.MayHideCommands = true
	case "load":
		if l.readToken().kind == stringLiteral {
			flags |= PinsSession
		}
	case "grant", "revoke", "reassign":
		flags |= MayRunDDL
	case "copy":
		flags |= MayCopy | MayWrite
	case "create", "alter", "drop":
		// The object can be temporary by search_path, or a function that the same transaction calls.
		flags |= MayRunDDL | ChangesCatalog | MayChangeSession
	}
	c.statement.Flags |= flags
}

func (c *classifier) readDeallocate(command token, l lexer, depth int) {
	if depth > 0 && command.text == "deallocate" {
		// The server reports no command tag from which the proxy could tell which statements are gone.
		c.statement.Flags |= PinsSession
		return
	}
	name, next := l.readToken(), l.readToken()
	if name.isWord("prepare") && next.isName() {
		name = next
	}
	if command.text == "deallocate" && !name.isWord("all") {
		c.statement.DeallocatedNames = append(c.statement.DeallocatedNames, name.text)
	}
}

// readName takes a keyword or an identifier, and the lexer behind it.
func (c *classifier) readName(previous token, name string, l lexer, depth int) {
	switch name {
	case "insert", "update", "delete", "merge", "truncate", "nextval", "setval", "call":
		c.statement.Flags |= MayWrite
	case "pg_advisory_lock", "pg_advisory_lock_shared", "pg_try_advisory_lock", "pg_try_advisory_lock_shared",
		"pg_advisory_unlock", "pg_advisory_unlock_shared", "pg_advisory_unlock_all", "pg_temp":
		c.statement.Flags |= MayChangeSession
	case "setseed":
		c.statement.Flags |= PinsSession | SetsSeed
	case "random", "random_normal", "array_shuffle", "array_sample":
		if l.readToken().isSymbol("(") {
			c.statement.Flags |= UsesSeed
		}
	case "dblink_connect", "dblink_connect_u":
		c.statement.Flags |= PinsSession
	case "currval", "lastval":
		c.statement.Flags |= ReadsSequenceState
	case "temp", "temporary", "hold", "pg_settings":
		if slices.Contains([]string{"create", "replace", "local", "global", "into", "with", "update"}, previous.text) ||
			name == "pg_settings" && c.statement.Flags&MayWrite != 0 {
			c.statement.Flags |= MayChangeSession
		}
		if name == "pg_settings" && c.statement.Flags&MayWrite != 0 {
			c.statement.Flags |= ChangesSettings
		}
	case "execute":
		c.readExecute(l, depth)
	case "set_config":
		c.readSetConfig(l)
	case "current_setting":
		if name, isCall := readFirstArgument(l); isCall && name.kind == stringLiteral {
			c.addReadSetting(name.text)
		} else if isCall {
			c.addReadSetting("")
		}
	default:
		if depth > 0 && dependsOnSession(name) {
			c.statement.Flags |= DependsOnSession
		}
	}
}

// dependsOnSession takes a name in a routine. A FROM can read a table, whose rows depend on the role.
func dependsOnSession(name string) bool {
	return name == "from" || name == "user" || name == "table" || strings.HasSuffix(name, "_user") ||
		slices.ContainsFunc([]string{"current_", "has_", "pg_", "inet_client"}, func(prefix string) bool {
			return strings.HasPrefix(name, prefix) && name != "pg_catalog"
		})
}
