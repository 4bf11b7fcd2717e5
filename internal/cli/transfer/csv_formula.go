package transfer

import (
	"bytes"

	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// formulaGuard makes a spreadsheet read the field after it as text.
const formulaGuard = '\''

// needsFormulaGuard reports whether a spreadsheet would evaluate text once its
// leading guards are removed. Counting those too makes the guard reversible.
func needsFormulaGuard(text []byte) bool {
	for len(text) > 0 && (text[0] == formulaGuard || text[0] == ' ' || text[0] == '\t' || text[0] == '\r' || text[0] == '\n') {
		text = text[1:]
	}
	if len(text) < 2 {
		return false
	}
	isSigned := text[0] == '+' || text[0] == '-'
	return text[0] == '=' || text[0] == '@' || (isSigned && len(bytes.TrimLeft(text[1:], "0123456789.")) > 0)
}

// addFormulaGuards returns the text of a string or JSON column with a guard wherever a formula could start.
func addFormulaGuards(columnType schema.Type, text []byte) []byte {
	text = editInnerFormulas(columnType, text, appendWithGuard)
	if columnType == schema.String && needsFormulaGuard(text) {
		return appendWithGuard(nil, text)
	}
	return text
}

// removeFormulaGuards is the inverse of addFormulaGuards.
func removeFormulaGuards(columnType schema.Type, text []byte) []byte {
	if columnType == schema.String && needsFormulaGuard(text) && text[0] == formulaGuard {
		text = text[1:]
	}
	return editInnerFormulas(columnType, text, appendWithoutGuard)
}

// editInnerFormulas returns text with each formula that starts inside it passed through edit. For a spreadsheet that
// splits at semicolons or tabs, a field's opening quote is not at the start of a cell, and so protects nothing.
func editInnerFormulas(columnType schema.Type, text []byte, edit func(dst, cell []byte) []byte) []byte {
	separators := ";\t\r\n"
	if columnType == schema.JSON {
		separators = ";" // The others occur only outside strings, where a guard would make the value invalid.
	}
	start := bytes.IndexAny(text, separators)
	if start < 0 {
		return text
	}
	edited := append(make([]byte, 0, len(text)), text[:start]...)
	for rest := text[start:]; len(rest) > 0; {
		cell := rest[1:]
		if end := bytes.IndexAny(cell, separators); end >= 0 {
			cell = cell[:end]
		}
		edited, rest = append(edited, rest[0]), rest[1+len(cell):]
		if isInnerFormula(cell) {
			edited = edit(edited, cell)
		} else {
			edited = append(edited, cell...)
		}
	}
	return edited
}

// isInnerFormula is needsFormulaGuard for a cell that starts inside a field. A spreadsheet removes its leading quotes,
// and continues the last one with the rest of the row.
func isInnerFormula(cell []byte) bool {
	cell = bytes.TrimLeft(cell, `'" `)
	return string(cell) == "=" || needsFormulaGuard(cell)
}

func appendWithGuard(dst, cell []byte) []byte { return append(append(dst, formulaGuard), cell...) }

func appendWithoutGuard(dst, cell []byte) []byte {
	return append(dst, bytes.TrimPrefix(cell, []byte{formulaGuard})...)
}
