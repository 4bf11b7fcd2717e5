package sqltext

import (
	"slices"
	"strings"
)

// CommandEnd locates a command in a text.
type CommandEnd struct {
	// Index counts the commands that are not empty, each of which gets one CommandComplete.
	Index int
	// Offset is that of the byte after the command's last token.
	Offset int
}

var applicationNameResets = []string{
	"reset all", "reset application_name", "set application_name to default", "set application_name = default",
	"set session application_name to default", "set session application_name = default",
}

// findApplicationNameResets returns the commands that give application_name its default.
func findApplicationNameResets(statement *Statement) (resets []CommandEnd) {
	// A semicolon may not end a command in DDL, or after a backslash.
	if statement.Flags&(MayChangeSession|ChangesCatalog) != MayChangeSession || strings.Contains(statement.Text, `\`) {
		return nil
	}
	const maxTokenCount = 6
	var end CommandEnd
	var words []string
	for l := (lexer{rest: statement.Text}); ; {
		current := l.readToken()
		if current.kind != endOfText && !current.isSymbol(";") {
			end.Offset = len(statement.Text) - len(l.rest)
			if current.kind != word && current.kind != symbol {
				current.text = "?"
			}
			words = append(words[:min(len(words), maxTokenCount)], current.text)
			continue
		}
		if slices.Contains(applicationNameResets, strings.Join(words, " ")) && len(resets) < maxListLength {
			resets = append(resets, end)
		}
		if current.kind == endOfText {
			return resets
		}
		if len(words) > 0 {
			end.Index++
		}
		words = words[:0]
	}
}
