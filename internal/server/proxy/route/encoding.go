package route

import (
	"slices"
	"unicode/utf8"
)

// In these client encodings a character's second byte can be an ASCII symbol, such as a backslash. The server converts
// a text before it lexes it.
var (
	shiftJISEncodings   = []string{"SJIS", "SHIFT_JIS_2004"}
	doubleByteEncodings = []string{"BIG5", "GBK", "GB18030", "UHC", "JOHAB"}
)

// maskTrailingBytes returns text with each such byte replaced by one that the lexer takes for a letter.
func maskTrailingBytes(text, encoding string) string {
	const firstKatakana, lastKatakana = 0xa1, 0xdf
	isShiftJIS := slices.Contains(shiftJISEncodings, encoding)
	if !isShiftJIS && !slices.Contains(doubleByteEncodings, encoding) {
		return text
	}
	masked := []byte(text)
	for index := 0; index+1 < len(masked); index++ {
		if first := masked[index]; first < utf8.RuneSelf || isShiftJIS && first >= firstKatakana && first <= lastKatakana {
			continue
		}
		if index++; masked[index] >= '@' && !isLetter(masked[index]) {
			masked[index] |= utf8.RuneSelf
		}
	}
	return string(masked)
}
