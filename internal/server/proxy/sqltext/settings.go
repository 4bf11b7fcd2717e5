package sqltext

import (
	"slices"
	"strconv"
	"strings"
)

// LiteralSettings has the settings by which a Parse gives a string literal its value.
var LiteralSettings = []string{
	"timezone", "timezone_abbreviations", "datestyle", "intervalstyle", "lc_monetary", "array_nulls", "xmloption",
	"client_encoding", "standard_conforming_strings",
}

// literalSettingKeywords has the first words of SET TIME ZONE, SET NAMES and SET XML OPTION.
var literalSettingKeywords = []string{"time", "names", "xml"}

func (c *classifier) readSet(l lexer) {
	part := l.readToken()
	ahead := l
	hasDot := ahead.readToken().isSymbol(".")
	isLocal := !hasDot && part.isWord("local")
	switch {
	case hasDot:
	case part.isWord("transaction"), part.isWord("constraints"):
		return
	case isLocal, part.isWord("session"):
		part = l.readToken()
	}
	c.addSetting(readSettingName(part, l), isLocal)
}

// readSettingName takes the first part of a name, and the lexer behind it. It returns "" if dynamic SQL computes it.
func readSettingName(part token, l lexer) string {
	var name strings.Builder
	for ; part.isName(); part = l.readToken() {
		name.WriteString(part.text)
		if strings.HasPrefix(l.rest, "%") {
			break
		}
		if !l.readToken().isSymbol(".") {
			return name.String()
		}
		name.WriteByte('.')
	}
	return ""
}

// addReadSetting takes "" for a name that is unknown.
func (c *classifier) addReadSetting(name string) {
	written := GetSettingEffects(name)
	read := Effects{Flags: DependsOnSession, ReadSettings: written.CustomSettings}
	if written.Flags&SetsUnlistedSetting != 0 {
		read.Flags |= UsesUnlistedSetting
	}
	c.statement.Add(read)
}

// addSetting takes "" for a name that is unknown.
func (c *classifier) addSetting(name string, isLocal bool) {
	effects := GetSettingEffects(name)
	if isLocal && effects.Flags&SetsSeed == 0 {
		effects.Flags &^= MayChangeSession | PinsSession
	}
	c.statement.Add(effects)
}

const unlistedSessionFlags = SetsUnlistedSetting | PinsSession | MayChangeSession | ChangesSettings

// GetSettingEffects returns the effects of changing a setting for the session.
func GetSettingEffects(name string) Effects {
	const flags = MayChangeSession | ChangesSettings
	name = foldCase(name)
	isUnusual := func(character rune) bool { return character <= ' ' || character > '~' || character == ',' }
	switch {
	case name == "" || len(name) > maxListLength || strings.ContainsFunc(name, isUnusual):
		return Effects{Flags: unlistedSessionFlags | ChangesLiteralSettings}
	case name == "seed":
		return Effects{Flags: PinsSession | SetsSeed}
	case strings.Contains(name, "."):
		return Effects{Flags: flags, CustomSettings: []string{strings.Clone(name)}}
	case slices.Contains(LiteralSettings, name) || slices.Contains(literalSettingKeywords, name):
		return Effects{Flags: flags | ChangesLiteralSettings}
	default:
		return Effects{Flags: flags}
	}
}

// readFirstArgument takes the lexer before a call's arguments. It returns no token unless the argument is a single
// one, with or without a cast.
func readFirstArgument(l lexer) (argument token, isCall bool) {
	if !l.readToken().isSymbol("(") {
		return token{}, false
	}
	argument, next := l.readToken(), l.readToken()
	if next.isSymbol(":") && l.readToken().isSymbol(":") && l.readToken().isName() {
		next = l.readToken()
	}
	if !next.isSymbol(",") && !next.isSymbol(")") {
		return token{}, true
	}
	return argument, true
}

// readSetConfig takes the lexer before the arguments.
func (c *classifier) readSetConfig(l lexer) {
	name, isCall := readFirstArgument(l)
	if !isCall {
		return
	}
	l.readToken()
	isLocal, parameters := isLocalSetConfig(l), &c.statement.SettingParameters
	if isLocal {
		parameters = &c.localParameters
	}
	switch {
	case name.kind == stringLiteral:
		c.addSetting(name.text, isLocal)
	case name.kind == parameter && len(*parameters) < maxListLength:
		parameterNumber, _ := strconv.Atoi(name.text) // 0 is out of range.
		*parameters = append(*parameters, parameterNumber-1)
		c.statement.Flags |= ChangesSettings | ChangesLiteralSettings
	default:
		c.addSetting("", isLocal)
	}
}

// finishSetConfig follows the last token of the text.
func (c *classifier) finishSetConfig(depth int) {
	statement := c.statement
	statement.IsConstant = statement.Flags&(ChangesSettings|PinsSession|MayNameCurrentTime) == ChangesSettings &&
		!slices.ContainsFunc(statement.Names, isVariableName) && !slices.ContainsFunc(statement.CalledNames, isVariableCall)
	switch {
	case depth > 0 && len(statement.SettingParameters) > 0:
		c.addSetting("", false)
	case depth > 0 && len(c.localParameters) > 0:
		c.addSetting("", true)
	case !statement.IsConstant || slices.Contains(statement.Names, "from"):
		// The names of a constant call are not needed, because another connection runs the call itself.
		statement.SettingParameters = append(statement.SettingParameters, c.localParameters...)
	}
}

// constantCalls can precede a parenthesis in a query that has one result on every server.
var constantCalls = strings.Fields(`and any array as cast coalesce concat concat_ws count else format from in
	json_array_elements json_array_elements_text json_each json_each_text jsonb_array_elements jsonb_array_elements_text
	jsonb_each jsonb_each_text lower nullif or replace select set_config then unnest upper values varchar when where`)

func isVariableCall(name string) bool { return !slices.Contains(constantCalls, name) }

// isVariableName is true for a value or a type that can depend on the time or on the database.
func isVariableName(name string) bool {
	return name != "current_user" && slices.ContainsFunc(
		[]string{"current_", "localtime", "date", "time", "reg"}, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
}

// isLocalSetConfig reports whether the last of the arguments is the constant true. It reads a bounded number of bytes,
// so that nested calls do not take quadratic time.
func isLocalSetConfig(l lexer) bool {
	const maxArgumentsLength = 2048
	l.rest = l.rest[:min(len(l.rest), maxArgumentsLength)]
	var last, beforeLast token
	for depth := 1; ; {
		current := l.readToken()
		switch {
		case current.kind == endOfText:
			return false
		case current.isSymbol("("):
			depth++
		case current.isSymbol(")"):
			depth--
		}
		if depth == 0 {
			return beforeLast.isSymbol(",") && last.text == "true" && last.kind != quotedIdentifier
		}
		beforeLast, last = last, current
	}
}
