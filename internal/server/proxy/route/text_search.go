package route

// IsMissingTextSearch takes a qualified name as the server prints it, and reports whether the shards lack that
// text search configuration.
func (c *Catalog) IsMissingTextSearch(qualifiedName string) bool {
	var names []string
	for _, part := range readLexemes(lexer{text: qualifiedName}, nil, len(qualifiedName)) {
		if part.isName() {
			names = append(names, part.text)
		}
	}
	schema, name := splitName(names)
	if schema == systemSchema {
		return false
	}
	found, _ := c.findObject(TextSearchObject, []string{schema}, name)
	return found == nil || c.isMissingObject(*found)
}
