package route

import (
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
)

// structuralWords are those after which a literal in parentheses is part of the shape: the parser or the planner
// needs the length of a type and the name of a sequence.
var structuralWords = []string{"varchar", "varying", "float", "nextval", "currval", "setval", "pg_get_serial_sequence"}

// scanShape appends to shape the text with each hole replaced by its kind, and to holes their spans. Texts of one shape
// have the same tokens apart from their holes, and the planner never sees what is in one.
func scanShape(l lexer, shape []byte, holes []token) ([]byte, []token) {
	var previous, beforePrevious token
	copiedLength := int32(0)
	for current := l.readToken(); current.kind != endToken; current = l.readToken() {
		if current.kind >= stringToken && !isStructural(l.text, beforePrevious, previous, current) {
			shape = append(append(shape, l.text[copiedLength:current.start]...), 0, byte(current.kind))
			holes, copiedLength = append(holes, current), current.end
		}
		if beforePrevious, previous = previous, current; len(holes) > maxLexemeCount {
			break // The text is too large to plan.
		}
	}
	return append(shape, l.text[copiedLength:]...), holes
}

func isStructural(text string, word, parenthesis, literal token) bool {
	if word.kind != wordToken || text[parenthesis.start] != '(' || literal.kind == commentToken {
		return false
	}
	return slices.ContainsFunc(structuralWords, func(structural string) bool {
		return strings.EqualFold(structural, text[word.start:word.end])
	})
}

// position is an offset that is valid in every text of a shape: a distance from the end of a hole.
type position struct{ holeCount, distance int32 }

func (p position) getOffset(holes []token) int {
	if p.holeCount == 0 {
		return int(p.distance)
	}
	return int(holes[p.holeCount-1].end + p.distance)
}

// lexeme is a token other than a comment, with what planning needs.
type lexeme struct {
	token
	// text is the identifier of a wordToken or quotedToken, and otherwise the token as written.
	text string
	// holeCount is the number of holes before the token, and so its own index if it is a hole.
	holeCount int32
	isHole    bool
}

func (l lexeme) isName() bool { return l.kind == wordToken || l.kind == quotedToken }

// matches reports whether the lexeme is one of the given keywords or symbols.
func (l lexeme) matches(texts ...string) bool {
	return (l.kind == wordToken || l.kind == symbolToken) && slices.Contains(texts, l.text)
}

type lexemes []lexeme

// get returns the zero lexeme for an index out of range.
func (l lexemes) get(index int) lexeme {
	if index < 0 || index >= len(l) {
		return lexeme{}
	}
	return l[index]
}

// readLexemes reads at most maxCount lexemes. holes is from scanShape, or nil.
func readLexemes(l lexer, holes []token, maxCount int) lexemes {
	var result lexemes
	holeCount := int32(0)
	for current := l.readToken(); current.kind != endToken && len(result) < maxCount; current = l.readToken() {
		next := lexeme{token: current, text: l.text[current.start:current.end], holeCount: holeCount}
		if next.isHole = int(holeCount) < len(holes) && holes[holeCount] == current; next.isHole {
			holeCount++
		}
		if next.isName() {
			next.text = decodeName(next.text)
		}
		if current.kind != commentToken {
			result = append(result, next)
		}
	}
	return result
}

// splitStatements divides at the semicolons that are outside parentheses and BEGIN ATOMIC, and drops empty statements.
func splitStatements(all lexemes) (statements []lexemes) {
	start, depth, atomicDepth := 0, 0, 0
	for i, current := range all {
		isKeyword := !all.get(i-1).matches(".", "as")
		switch {
		case current.matches("("):
			depth++
		case current.matches(")"):
			depth--
		case current.matches("atomic") && all.get(i-1).matches("begin") && all[start].matches("create") && depth == 0,
			current.matches("case") && atomicDepth > 0 && isKeyword:
			atomicDepth++
		case current.matches("end") && atomicDepth > 0 && isKeyword:
			atomicDepth--
		case current.matches(";") && depth <= 0 && atomicDepth == 0:
			if i > start {
				statements = append(statements, all[start:i])
			}
			start = i + 1
		}
	}
	if start < len(all) || len(statements) == 0 {
		statements = append(statements, all[start:])
	}
	return statements
}

const maxShapeBytes = 2000

// listState has the offsets in a printed shape of the last two elements of a list, and of the end of the first.
type listState struct{ previousStart, previousEnd, start int }

// describeShape sets Plan.Shape and Plan.Fingerprint. It hides Plan.Name where clients generate it.
func (p *Plan) describeShape(text string, statement lexemes) {
	hasGeneratedName := p.Kind == Transaction || p.Kind == Cursor || p.Has(DeclaresCursor)
	var shape []byte
	lists := []listState{{}}
	dropRepetition := func() {
		list := &lists[len(lists)-1]
		if list.previousEnd > 0 && string(shape[list.previousStart:list.previousEnd]) == string(shape[list.start:]) {
			shape, list.start = shape[:list.previousEnd], list.previousStart
		}
	}
	for i, current := range statement {
		previous := statement.get(i - 1)
		if current.matches(",", "or", "when", ")", "]", "else", "end", "on", "returning") {
			dropRepetition()
		}
		if current.matches(")", "]") && len(lists) > 1 {
			lists = lists[:len(lists)-1]
		}
		list, elementEnd := &lists[len(lists)-1], len(shape)
		if i > 0 && !current.matches(",", ")", "]") && !previous.matches("(", "[", ",", "or", "when", "values") &&
			previous.end < current.start {
			shape = append(shape, ' ')
		}
		isConstant := current.matches("null", "true", "false") && !previous.matches("is", "not")
		switch {
		case current.kind >= stringToken || current.kind == parameterToken || isConstant,
			hasGeneratedName && current.isName() && current.text == p.Name:
			shape = append(shape, '?')
		default:
			shape = append(shape, text[current.start:current.end]...)
		}
		switch {
		case current.matches("(", "["):
			lists = append(lists, listState{start: len(shape)})
		case current.matches(",", "or", "when", "values"):
			shape = append(shape, ' ')
			*list = listState{list.start, elementEnd, len(shape)}
		}
	}
	dropRepetition()
	p.Fingerprint = xxh3.Hash(shape)
	if len(shape) > maxShapeBytes {
		shape = append(shape[:maxShapeBytes], "..."...)
	}
	p.Shape = strings.ToValidUTF8(string(shape), "?")
}
