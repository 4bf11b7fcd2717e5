package sqltext

import "strings"

type tokenKind uint8

const (
	endOfText tokenKind = iota
	// word is a keyword, or an identifier without quotes. Its text is in lower case.
	word
	quotedIdentifier
	// stringLiteral has the text between the quotes.
	stringLiteral
	number
	// parameter has the digits after the dollar sign.
	parameter
	symbol
)

type token struct {
	kind tokenKind
	text string
}

func (t token) isWord(text string) bool   { return t.kind == word && t.text == text }
func (t token) isSymbol(text string) bool { return t.kind == symbol && t.text == text }
func (t token) isName() bool              { return t.kind == word || t.kind == quotedIdentifier }

// lexer divides SQL into tokens as PostgreSQL does with standard_conforming_strings. A copy of it looks ahead.
type lexer struct{ rest string }

func isDigit(character byte) bool { return character >= '0' && character <= '9' }

func isLetter(character byte) bool {
	return character|0x20 >= 'a' && character|0x20 <= 'z' || character == '_' || character >= 0x80
}

func (l *lexer) take(length int) string {
	text := l.rest[:length]
	l.rest = l.rest[length:]
	return text
}

// skipWhile returns the index of the first byte from start on that does not match.
func (l *lexer) skipWhile(start int, matches func(byte) bool) int {
	for start < len(l.rest) && matches(l.rest[start]) {
		start++
	}
	return start
}

func (l *lexer) readToken() token {
	l.skipSpace()
	if l.rest == "" {
		return token{}
	}
	switch first := l.rest[0]; {
	case first == '\'':
		return token{stringLiteral, l.readQuoted(false)}
	case first == '"':
		return token{quotedIdentifier, l.readQuoted(false)}
	case first|0x20 == 'e' && strings.HasPrefix(l.rest[1:], "'"):
		l.take(1)
		return token{stringLiteral, l.readQuoted(true)}
	case isLetter(first):
		length := l.skipWhile(1, func(next byte) bool { return isLetter(next) || isDigit(next) || next == '$' })
		return token{word, foldCase(l.take(length))}
	case isDigit(first):
		return token{number, l.take(l.skipWhile(1, isDigit))}
	case first == '$':
		return l.readDollarToken()
	default:
		return token{symbol, l.take(1)}
	}
}

// foldCase changes only ASCII letters, as PostgreSQL does. It allocates nothing for a common keyword.
func foldCase(text string) string {
	var buffer [64]byte
	folded := append(buffer[:0], text...)
	for i, character := range folded {
		if character >= 'A' && character <= 'Z' {
			folded[i] += 'a' - 'A'
		}
	}
	if string(folded) == text {
		return text
	}
	if keyword, isKeyword := commonKeywords[string(folded)]; isKeyword {
		return keyword
	}
	return string(folded)
}

var commonKeywords = func() map[string]string {
	keywords := map[string]string{}
	for keyword := range strings.FieldsSeq(`and as asc begin by commit delete desc end from group in inner insert into
		is join left limit not null on or order returning rollback select set update values where`) {
		keywords[keyword] = keyword
	}
	return keywords
}()

func (l *lexer) skipSpace() {
	for l.rest != "" {
		switch {
		case l.rest[0] <= ' ':
			l.take(1)
		case strings.HasPrefix(l.rest, "--"):
			l.take(l.skipWhile(2, func(next byte) bool { return next != '\n' && next != '\r' }))
		case strings.HasPrefix(l.rest, "/*"):
			l.skipBlockComment()
		default:
			return
		}
	}
}

func (l *lexer) skipBlockComment() {
	l.take(2)
	for depth := 1; depth > 0 && l.rest != ""; {
		switch {
		case strings.HasPrefix(l.rest, "/*"):
			depth++
			l.take(2)
		case strings.HasPrefix(l.rest, "*/"):
			depth--
			l.take(2)
		default:
			l.take(1)
		}
	}
}

func (l *lexer) readQuoted(hasEscapes bool) string {
	quote := l.take(1)
	length := 0
	for ; length < len(l.rest); length++ {
		isQuote := l.rest[length] == quote[0]
		if isQuote && !strings.HasPrefix(l.rest[length+1:], quote) {
			break
		}
		if isQuote || hasEscapes && l.rest[length] == '\\' {
			length++
		}
	}
	text := l.take(min(length, len(l.rest)))
	l.rest = strings.TrimPrefix(l.rest, quote)
	if !strings.Contains(text, quote) {
		return text
	}
	return strings.ReplaceAll(text, quote+quote, quote)
}

func (l *lexer) readDollarToken() token {
	if length := l.skipWhile(1, isDigit); length > 1 {
		return token{parameter, l.take(length)[1:]}
	}
	tagLength := l.skipWhile(1, func(next byte) bool { return isLetter(next) || isDigit(next) })
	if !strings.HasPrefix(l.rest[tagLength:], "$") {
		return token{symbol, l.take(1)}
	}
	tag := l.take(tagLength + 1)
	text, rest, _ := strings.Cut(l.rest, tag)
	l.rest = rest
	return token{stringLiteral, text}
}
