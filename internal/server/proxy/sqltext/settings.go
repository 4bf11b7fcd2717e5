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
	var name strings.Builder
	for part.isName() {
		name.WriteString(part.text)
		if !l.readToken().isSymbol(".") {
			c.addSetting(name.String(), isLocal)
			return
		}
		name.WriteByte('.')
		part = l.readToken()
	}
	// Dynamic SQL computes the name.
	c.addSetting("", isLocal)
}

// addSetting takes "" for a name that is unknown.
func (c *classifier) addSetting(name string, isLocal bool) {
	effects := GetSettingEffects(name)
	if isLocal {
		effects.Flags &= ChangesLiteralSettings
	}
	c.statement.Add(effects)
}

// GetSettingEffects returns the effects of changing a setting for the session.
func GetSettingEffects(name string) Effects {
	name = foldCase(name)
	isUnusual := func(character rune) bool { return character <= ' ' || character > '~' || character == ',' }
	switch {
	case name == "" || name == "seed" || len(name) > maxListLength || strings.ContainsFunc(name, isUnusual):
		return Effects{Flags: PinsSession}
	case strings.Contains(name, "."):
		return Effects{Flags: MayChangeSession, CustomSettings: []string{strings.Clone(name)}}
	case slices.Contains(LiteralSettings, name) || slices.Contains(literalSettingKeywords, name):
		return Effects{Flags: MayChangeSession | ChangesLiteralSettings}
	default:
		return Effects{Flags: MayChangeSession}
	}
}

// readSetConfig takes the lexer before the arguments.
func (c *classifier) readSetConfig(l lexer) {
	if !l.readToken().isSymbol("(") {
		return
	}
	isLocal := isLocalSetConfig(l)
	name, next := l.readToken(), l.readToken()
	if next.isSymbol(":") && l.readToken().isSymbol(":") && l.readToken().isName() {
		next = l.readToken()
	}
	parameterNumber, _ := strconv.Atoi(name.text) // 0 is out of range.
	switch {
	case next.isSymbol(",") && name.kind == stringLiteral:
		c.addSetting(name.text, isLocal)
	case isLocal:
		c.statement.Flags |= ChangesLiteralSettings
	case next.isSymbol(",") && name.kind == parameter && len(c.statement.SettingParameters) < maxListLength:
		c.statement.SettingParameters = append(c.statement.SettingParameters, parameterNumber-1)
	default:
		c.statement.Flags |= PinsSession
	}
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
