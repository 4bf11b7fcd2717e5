// Package schema describes the table: its columns and types, the binary
// encoding of keys and rows, their text and JSON forms, and the shard hash.
//
// A cell is one column value in canonical bytes. A nil cell is NULL; an empty,
// non-nil cell is the empty string. Slices of cells are indexed by column.
package schema

import (
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Limits of a definition and of its rows.
const (
	MaxColumnCount     = 1600
	MaxNameBytes       = 128
	MaxKeyBytes        = 4096
	DefaultMaxRowBytes = 1 << 20
	// MaxRowBytesLimit is the highest accepted Definition.MaxRowBytes.
	MaxRowBytesLimit = 16 << 20
)

// SearchMode is a kind of query that the search index answers for a column.
type SearchMode string

// The search modes.
const (
	SearchEquality SearchMode = "equality"
	SearchFacet    SearchMode = "facet"
	SearchPrefix   SearchMode = "prefix"
	SearchMatch    SearchMode = "match"
	SearchRange    SearchMode = "range"
	SearchSort     SearchMode = "sort"
)

// Column is one column of the table. Columns outside the key are nullable.
type Column struct {
	Name   string       `json:"name" yaml:"name"`
	Type   Type         `json:"type" yaml:"type"`
	Search []SearchMode `json:"search,omitempty" yaml:"search,omitempty,flow"`
	// Default is the text form of the column's value in a row that does not set it. Nil means NULL.
	Default *string `json:"default,omitempty" yaml:"default,omitempty"`
}

// HasMode reports whether the column is indexed for mode.
func (c Column) HasMode(mode SearchMode) bool { return slices.Contains(c.Search, mode) }

// Definition is the schema as it appears in configuration.
type Definition struct {
	Table      string   `json:"table" yaml:"table"`
	Columns    []Column `json:"columns" yaml:"columns"`
	PrimaryKey []string `json:"primary_key" yaml:"primary_key,flow"`
	ShardKey   string   `json:"shard_key" yaml:"shard_key"`
	// MaxRowBytes limits the encoded key plus value. Zero means DefaultMaxRowBytes.
	MaxRowBytes int `json:"max_row_bytes,omitempty" yaml:"max_row_bytes,omitempty"`
}

// DefinitionError is a mistake in a Definition. Path is the configuration key,
// such as "columns[2].type", from which a caller can find the line.
type DefinitionError struct {
	Path    string
	Message string
}

func (e *DefinitionError) Error() string { return e.Path + ": " + e.Message }

func newDefinitionError(path, format string, args ...any) error {
	return &DefinitionError{Path: path, Message: fmt.Sprintf(format, args...)}
}

// DefaultDefinition returns the shipments table.
func DefaultDefinition() Definition {
	return Definition{
		Table: "shipments",
		Columns: []Column{
			{Name: "shipment_id", Type: Int64, Search: []SearchMode{SearchEquality}},
			{Name: "account_id", Type: Int64, Search: []SearchMode{SearchEquality}},
			{Name: "status", Type: String, Search: []SearchMode{SearchEquality, SearchFacet}},
			{Name: "carrier", Type: String, Search: []SearchMode{SearchEquality, SearchFacet}},
			{Name: "origin", Type: String, Search: []SearchMode{SearchEquality, SearchFacet}},
			{Name: "destination", Type: String, Search: []SearchMode{SearchEquality, SearchFacet}},
			{Name: "tracking_number", Type: String, Search: []SearchMode{SearchEquality, SearchPrefix}},
			{Name: "description", Type: String, Search: []SearchMode{SearchMatch}},
			{Name: "weight_grams", Type: Int64, Search: []SearchMode{SearchRange, SearchSort}},
			{Name: "created_at", Type: Timestamp, Search: []SearchMode{SearchRange, SearchSort}},
			{Name: "updated_at", Type: Timestamp, Search: []SearchMode{SearchRange, SearchSort}},
			{Name: "details", Type: String},
		},
		PrimaryKey: []string{"shipment_id", "account_id"},
		ShardKey:   "account_id",
	}
}

// Schema is a validated Definition. It is immutable and safe for concurrent
// use; callers must not modify the slices that its methods return.
type Schema struct {
	// definition has every column at its index, and visible leaves out the dropped ones.
	definition, visible Definition
	// originalCount is the number of columns before the first migration. fieldColumns are those outside the key.
	originalCount int
	fieldColumns  []int
	dropped       map[int]bool
	migrations    []Migration
	lineage       *lineage

	defaults       [][]byte
	indexByName    map[string]int
	keyColumns     []int
	valueColumns   []int
	isKey          []bool
	widths         []int // fixed cell width per column, or 0
	shardKeyColumn int

	// keyPrefix starts each key, and layout each value, of a member of a Group. Both are empty for the main table.
	keyPrefix, layout []byte
}

// New validates definition. Its errors are of type *DefinitionError.
func New(definition Definition) (*Schema, error) {
	definition.Columns = slices.Clone(definition.Columns)
	definition.PrimaryKey = slices.Clone(definition.PrimaryKey)
	if definition.MaxRowBytes == 0 {
		definition.MaxRowBytes = DefaultMaxRowBytes
	}
	if definition.MaxRowBytes < 0 || definition.MaxRowBytes > MaxRowBytesLimit {
		return nil, newDefinitionError("max_row_bytes", "%d is outside 1 to %d", definition.MaxRowBytes, MaxRowBytesLimit)
	}
	if err := validateName("table", definition.Table); err != nil {
		return nil, err
	}
	s := &Schema{definition: definition, originalCount: len(definition.Columns)}
	if err := s.indexDefinition(); err != nil {
		return nil, err
	}
	s.lineage = &lineage{original: s}
	s.lineage.latest.Store(s)
	return s, nil
}

func (s *Schema) indexDefinition() error {
	s.indexByName, s.visible = map[string]int{}, s.definition
	s.visible.Columns = nil
	if err := s.indexColumns(); err != nil {
		return err
	}
	return s.indexKey()
}

// Default returns the schema of DefaultDefinition.
func Default() *Schema {
	s, err := New(DefaultDefinition())
	if err != nil {
		panic(err)
	}
	return s
}

func validateName(path, name string) error {
	switch {
	case name == "":
		return newDefinitionError(path, "a name is required")
	case len(name) > MaxNameBytes:
		return newDefinitionError(path, "the name has %d bytes; the limit is %d", len(name), MaxNameBytes)
	case !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl) || strings.TrimSpace(name) != name:
		return newDefinitionError(path, "name %q has control characters, invalid UTF-8 or surrounding spaces", name)
	case name[0] == '-':
		return newDefinitionError(path, "name %q starts with \"-\", which marks a descending sort", name)
	}
	return nil
}

func (s *Schema) indexColumns() error {
	columns := s.definition.Columns
	if len(columns) == 0 || len(columns) > MaxColumnCount {
		return newDefinitionError("columns", "the table has %d columns; expected 1 to %d", len(columns), MaxColumnCount)
	}
	for index, column := range columns {
		path := fmt.Sprintf("columns[%d]", index)
		if err := validateName(path+".name", column.Name); err != nil {
			return err
		}
		if _, isDuplicate := s.indexByName[column.Name]; isDuplicate {
			return newDefinitionError(path+".name", "column %q is defined twice", column.Name)
		}
		if !slices.Contains(Types, column.Type) {
			return newDefinitionError(path+".type", "column %q has unknown type %q; expected one of %v", column.Name, column.Type, Types)
		}
		for _, mode := range column.Search {
			if supported := column.Type.searchModes(); !slices.Contains(supported, mode) {
				return newDefinitionError(path+".search", "column %q has search mode %q; type %s supports %v", column.Name, mode, column.Type, supported)
			}
		}
		cell, err := parseDefault(column)
		if err != nil {
			return newDefinitionError(path+".default", "column %q: %v", column.Name, err)
		}
		if !s.dropped[index] {
			s.indexByName[column.Name], s.visible.Columns = index, append(s.visible.Columns, column)
		}
		s.widths, s.defaults = append(s.widths, column.Type.Width()), append(s.defaults, cell)
	}
	return nil
}

func (s *Schema) indexKey() error {
	if len(s.definition.PrimaryKey) == 0 {
		return newDefinitionError("primary_key", "at least one column is required")
	}
	s.isKey = make([]bool, len(s.definition.Columns))
	for position, name := range s.definition.PrimaryKey {
		path := fmt.Sprintf("primary_key[%d]", position)
		index, exists := s.indexByName[name]
		if !exists {
			return newDefinitionError(path, "%q is not a column", name)
		}
		if s.isKey[index] {
			return newDefinitionError(path, "column %q is listed twice", name)
		}
		if columnType := s.definition.Columns[index].Type; columnType == Decimal || columnType == Float64 || columnType == JSON {
			return newDefinitionError(path, "column %q has type %s, whose equal values can differ in encoding, so it cannot be in the key", name, columnType)
		}
		if s.defaults[index] != nil {
			return newDefinitionError(path, "column %q has a default, so it cannot be in the key", name)
		}
		s.isKey[index] = true
		s.keyColumns = append(s.keyColumns, index)
	}
	for index, isKey := range s.isKey {
		if !isKey {
			s.valueColumns = append(s.valueColumns, index)
		}
		if !isKey && !s.IsAdded(index) {
			s.fieldColumns = append(s.fieldColumns, index)
		}
	}
	index, exists := s.indexByName[s.definition.ShardKey]
	if !exists || !s.isKey[index] {
		return newDefinitionError("shard_key", "%q is not a column of primary_key %v", s.definition.ShardKey, s.definition.PrimaryKey)
	}
	s.shardKeyColumn = index
	return nil
}

// Definition returns the definition with defaults filled in, and without the dropped columns.
func (s *Schema) Definition() Definition { return s.visible }

// Columns returns all columns by index, including those for which IsDropped holds.
func (s *Schema) Columns() []Column { return s.definition.Columns }

// ColumnIndex returns the index of the column called name.
func (s *Schema) ColumnIndex(name string) (int, bool) {
	index, exists := s.indexByName[name]
	return index, exists
}

// KeyColumns returns the column indexes of the primary key, in key order.
func (s *Schema) KeyColumns() []int { return s.keyColumns }

// ValueColumns returns the indexes of the columns outside the key, ascending.
func (s *Schema) ValueColumns() []int { return s.valueColumns }

// IsKeyColumn reports whether the column at index is in the primary key.
func (s *Schema) IsKeyColumn(index int) bool { return s.isKey[index] }

// ShardKeyColumn returns the column index of the shard key.
func (s *Schema) ShardKeyColumn() int { return s.shardKeyColumn }

// ColumnError is an invalid value for a named column.
type ColumnError struct {
	Column string
	Err    error
}

func (e *ColumnError) Error() string { return fmt.Sprintf("column %q: %v", e.Column, e.Err) }
func (e *ColumnError) Unwrap() error { return e.Err }

func (s *Schema) newColumnError(index int, err error) error {
	return &ColumnError{Column: s.definition.Columns[index].Name, Err: err}
}
