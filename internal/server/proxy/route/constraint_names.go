package route

// ConstraintName is a name in a SET CONSTRAINTS. Schema is "" if it is not qualified.
type ConstraintName struct{ Schema, Name string }

// ParseSetConstraints takes a SET CONSTRAINTS that the planner has accepted. It returns no names for ALL, and the mode
// DEFERRED or IMMEDIATE.
func ParseSetConstraints(text string) (names []ConstraintName, mode string) {
	words := splitStatements(readLexemes(lexer{text: text}, nil, len(text)))[0]
	const firstNameIndex = 2
	for index := firstNameIndex; index < len(words)-1; index++ {
		if !words[index].isName() || words[index].matches("all") || words.get(index+1).matches(".") {
			continue
		}
		name := ConstraintName{Name: words[index].text}
		if words.get(index - 1).matches(".") {
			name.Schema = words[index-2].text
		}
		names = append(names, name)
	}
	if words.get(len(words) - 1).matches("deferred") {
		return names, "DEFERRED"
	}
	return names, "IMMEDIATE"
}
