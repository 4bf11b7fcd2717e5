package query

import (
	"unicode"
	"unicode/utf8"
)

// Tokenizer splits text into words: maximal runs of Unicode letters, marks and numbers, with the letter case folded.
// Stored indexes depend on this definition. The zero value is ready to use.
type Tokenizer struct {
	text   []byte
	folded []byte
}

// asciiFolded maps an ASCII letter or digit to its lower case, and every other byte to 0.
var asciiFolded = func() (table [256]byte) {
	for character := range rune(utf8.RuneSelf) {
		if isWordRune(character) {
			table[character] = byte(unicode.ToLower(character))
		}
	}
	return table
}()

func isWordRune(character rune) bool { return unicode.In(character, unicode.L, unicode.M, unicode.N) }

// Reset starts on text.
func (t *Tokenizer) Reset(text []byte) { t.text = text }

// NextWord returns the next word, which is valid until the next call, or nil at the end of the text.
func (t *Tokenizer) NextWord() []byte {
	// Most words need no folding and end at an ASCII separator, so they need no copy.
	text, end := t.text, 0
	for end < len(text) && text[end] != 0 && asciiFolded[text[end]] == text[end] {
		end++
	}
	if end > 0 && (end == len(text) || text[end] < utf8.RuneSelf && asciiFolded[text[end]] == 0) {
		t.text = text[min(end+1, len(text)):]
		return text[:end]
	}
	word, i := append(t.folded[:0], text[:end]...), end
	for i < len(text) {
		if folded := asciiFolded[text[i]]; folded != 0 {
			word = append(word, folded)
			i++
			continue
		}
		character, size := utf8.DecodeRune(text[i:])
		i += size
		if size > 1 && isWordRune(character) {
			// The round trip through upper case also unites variants such as the two lower-case sigmas.
			word = utf8.AppendRune(word, unicode.ToLower(unicode.ToUpper(character)))
		} else if len(word) > 0 {
			break
		}
	}
	t.text, t.folded = text[i:], word
	if len(word) == 0 {
		return nil
	}
	return word
}

// SplitWords returns the words of text in order, repetitions included.
func SplitWords(text []byte) [][]byte {
	var words [][]byte
	tokenizer := Tokenizer{text: text}
	for word := tokenizer.NextWord(); word != nil; word = tokenizer.NextWord() {
		words = append(words, append([]byte(nil), word...))
	}
	return words
}
