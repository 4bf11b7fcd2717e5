package route

import (
	"strings"
	"unicode/utf8"
)

type tokenKind uint8

const (
	endToken tokenKind = iota
	// wordToken is a keyword, or an identifier without quotes.
	wordToken
	quotedToken
	parameterToken
	symbolToken
	// The kinds from stringToken on are holes, which a shape leaves out.
	stringToken
	numberToken
	commentToken
)

// token is a span of a text. It has no copy, because a text is divided at each execution.
type token struct {
	kind       tokenKind
	start, end int32
}

// lexer finds the same strings, numbers and comments as PostgreSQL's. An operator is a symbolToken per character.
type lexer struct {
	text                string
	offset              int
	hasBackslashEscapes bool
}

const maxNameBytes = 63

func isDigit(c byte) bool     { return c-'0' <= 9 }
func isLetter(c byte) bool    { return (c|0x20)-'a' < 26 || c == '_' || c >= utf8.RuneSelf }
func isSpace(c byte) bool     { return c == ' ' || c-'\t' <= '\r'-'\t' }
func isLineBreak(c byte) bool { return c == '\n' || c == '\r' }

// getByte returns 0 past the end.
func (l *lexer) getByte(index int) byte {
	if index < len(l.text) {
		return l.text[index]
	}
	return 0
}

func (l *lexer) readToken() token {
	start := l.offset
	for start < len(l.text) && isSpace(l.text[start]) {
		start++
	}
	kind, end := l.findToken(start)
	l.offset = end
	return token{kind, int32(start), int32(end)}
}

func (l *lexer) findToken(start int) (kind tokenKind, end int) {
	switch first, second := l.getByte(start), l.getByte(start+1); {
	case start == len(l.text):
		return endToken, start
	case first|0x20 == 'e' && second == '\'':
		return stringToken, l.findStringEnd(start+1, true)
	case isLetter(first):
		for end = start + 1; end < len(l.text); end++ {
			if c := l.text[end]; !isLetter(c) && !isDigit(c) && c != '$' {
				break
			}
		}
		return wordToken, end
	case first == '"':
		return quotedToken, l.findQuoteEnd(start, false)
	case first == '\'':
		return stringToken, l.findStringEnd(start, l.hasBackslashEscapes)
	case isDigit(first) || first == '.' && isDigit(second):
		return numberToken, l.findNumberEnd(start)
	case first == '$' && isDigit(second):
		for end = start + 1; isDigit(l.getByte(end)); end++ {
		}
		return parameterToken, end
	case first == '$':
		return l.findDollarString(start)
	case first == '-' && second == '-':
		return commentToken, l.findLineEnd(start)
	case first == '/' && second == '*':
		return commentToken, l.findBlockCommentEnd(start)
	}
	return symbolToken, start + 1
}

func (l *lexer) findLineEnd(index int) int {
	for index < len(l.text) && !isLineBreak(l.text[index]) {
		index++
	}
	return index
}

func (l *lexer) findQuoteEnd(start int, hasEscapes bool) int {
	quote := l.text[start]
	for index := start + 1; index < len(l.text); index++ {
		switch c := l.text[index]; {
		case c == quote && l.getByte(index+1) != quote:
			return index + 1
		case c == quote || c == '\\' && hasEscapes:
			index++
		}
	}
	return len(l.text)
}

func (l *lexer) findStringEnd(start int, hasEscapes bool) int {
	for {
		end := l.findQuoteEnd(start, hasEscapes)
		if start = l.findContinuation(end); start < 0 {
			return end
		}
	}
}

// findContinuation returns the index of a quote that continues a string on another line, or -1.
func (l *lexer) findContinuation(index int) int {
	for hasLineBreak := false; ; {
		switch c := l.getByte(index); {
		case isSpace(c):
			hasLineBreak = hasLineBreak || isLineBreak(c)
			index++
		case c == '-' && l.getByte(index+1) == '-':
			index = l.findLineEnd(index)
		case c == '\'' && hasLineBreak:
			return index
		default:
			return -1
		}
	}
}

// findNumberEnd includes trailing letters, which are either part of the number or an error on the server.
func (l *lexer) findNumberEnd(start int) int {
	isHexadecimal := l.getByte(start+1)|0x20 == 'x'
	for end := start + 1; ; end++ {
		c := l.getByte(end)
		isExponentSign := (c == '+' || c == '-') && l.text[end-1]|0x20 == 'e' && !isHexadecimal &&
			isDigit(l.getByte(end+1))
		if !isDigit(c) && !isLetter(c) && c != '.' && !isExponentSign {
			return end
		}
	}
}

func (l *lexer) findDollarString(start int) (tokenKind, int) {
	end := start + 1
	for isLetter(l.getByte(end)) || isDigit(l.getByte(end)) {
		end++
	}
	if l.getByte(end) != '$' {
		return symbolToken, start + 1
	}
	tag := l.text[start : end+1]
	length := strings.Index(l.text[end+1:], tag)
	if length < 0 {
		return stringToken, len(l.text)
	}
	return stringToken, end + 1 + length + len(tag)
}

func (l *lexer) findBlockCommentEnd(start int) int {
	depth := 0
	for index := start; index+1 < len(l.text); index++ {
		switch l.text[index : index+2] {
		case "/*":
			depth++
			index++
		case "*/":
			depth--
			index++
		}
		if depth == 0 {
			return index + 1
		}
	}
	return len(l.text)
}

// decodeName returns the identifier that a wordToken or quotedToken spells.
func decodeName(text string) string {
	if strings.HasPrefix(text, `"`) {
		return truncateName(strings.ReplaceAll(strings.TrimSuffix(text[1:], `"`), `""`, `"`))
	}
	folded := []byte(text)
	for i, c := range folded {
		if c-'A' < 26 {
			folded[i] += 'a' - 'A'
		}
	}
	return truncateName(string(folded))
}

func truncateName(name string) string {
	if len(name) <= maxNameBytes {
		return name
	}
	length := maxNameBytes
	for length > 0 && !utf8.RuneStart(name[length]) {
		length--
	}
	return name[:length]
}

// decodeString returns the value of a stringToken. It fails for a numeric escape, which no driver writes for a key.
func decodeString(text string, hasEscapes bool) (value string, isDecoded bool) {
	if text[0] == '$' {
		tag := text[:strings.IndexByte(text[1:], '$')+2]
		return strings.TrimSuffix(text[len(tag):], tag), true
	}
	if text[0] != '\'' {
		text, hasEscapes = text[1:], true
	}
	if content := strings.TrimSuffix(text[1:], "'"); !strings.ContainsAny(content, `'\`) {
		return content, true
	}
	l := lexer{text: text}
	var decoded []byte
	for index := 1; index < len(text); index++ {
		c, next := text[index], l.getByte(index+1)
		switch {
		case c == '\'' && next != '\'':
			if index = l.findContinuation(index + 1); index < 0 {
				return string(decoded), true
			}
			continue
		case c == '\'':
			index++
		case c == '\\' && hasEscapes:
			if strings.IndexByte("01234567xuUv", next) >= 0 {
				return "", false
			}
			c = next
			if letterIndex := strings.IndexByte("bfnrt", next); letterIndex >= 0 {
				c = "\b\f\n\r\t"[letterIndex]
			}
			index++
		}
		decoded = append(decoded, c)
	}
	return "", false
}
