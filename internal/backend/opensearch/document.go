package opensearch

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/table/query"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// The indexed fields of a document, besides those of its columns.
const (
	keyField     = "key"
	shardField   = "shard"
	deletedField = "deleted"
	rankField    = "rank"
	// writeBulk adds these two. See seal.
	generationField     = "generation"
	basisField          = "basis"
	sequenceNumberField = "_seq_no"
	// facetSuffix ends the name of a column's second term, if it hasFacetText.
	facetSuffix = "_text"
)

const (
	// An external version has 63 bits: 15 for the epoch and 48 for the position.
	maxEpoch    = 1<<15 - 1
	maxPosition = 1<<48 - 1
	// maxIDKeyBytes keeps an id within OpenSearch's 512 bytes.
	maxIDKeyBytes = 256
	// maxTermBytes keeps a term within Lucene's 32,766 bytes.
	maxTermBytes = 32000
	// maxPrefixBytes is the longest prefix that Lucene compiles to an automaton.
	maxPrefixBytes = 1000
)

// computeRank returns the external version that orders documents as version orders changes.
func computeRank(version change.Version) int64 {
	return int64(min(version.Epoch, maxEpoch))<<48 | int64(min(version.Position, maxPosition))
}

func formatID(key []byte) string {
	if len(key) > maxIDKeyBytes {
		hash := sha256.Sum256(key)
		return "sha256." + hex.EncodeToString(hash[:])
	}
	return base64.RawURLEncoding.EncodeToString(key)
}

// document is a row or its tombstone.
type document struct {
	// Key is hexadecimal, which keeps its order.
	Key     string         `json:"key"`
	Shard   int            `json:"shard"`
	Deleted bool           `json:"deleted"`
	Version change.Version `json:"version"`
	Rank    int64          `json:"rank"`
	// Row has the text of each projected column that is not NULL, by name. It is not indexed.
	Row map[string]string `json:"row,omitempty"`
	// Terms and Words are derived from Row and are indexed, by getFieldName. Terms compare as the cells do,
	// which OpenSearch's own types would not for decimals, NaN or timestamps outside 1970 to 2262.
	Terms map[string]string   `json:"terms,omitempty"`
	Words map[string][]string `json:"words,omitempty"`
}

// documentCodec converts between rows and documents.
type documentCodec struct{ schema *schema.Schema }

func newDocumentCodec(table *schema.Schema) *documentCodec { return &documentCodec{table} }

// derive returns the codec for the revision of the schema that has migrations.
func (c *documentCodec) derive(migrations []byte) (*documentCodec, error) {
	if latest := c.schema.GetLatest(); bytes.Equal(latest.EncodeMigrations(), migrations) {
		return newDocumentCodec(latest), nil
	}
	table, err := c.schema.DecodeMigrations(migrations)
	return newDocumentCodec(table), err
}

// getStoredName returns the key of a column in document.Row. An added column may have the name of a dropped one.
func (c *documentCodec) getStoredName(index int) string {
	if c.schema.IsAdded(index) {
		return "-" + getFieldName(index)
	}
	return c.schema.Columns()[index].Name
}

// getFieldName does not use the column's name, in which OpenSearch would read a dot as a path.
func getFieldName(column int) string { return "c" + strconv.Itoa(column) }

func getTermField(column int) string { return "terms." + getFieldName(column) }

func getWordField(column int) string { return "words." + getFieldName(column) }

func hasTerm(column schema.Column) bool {
	return slices.ContainsFunc(column.Search, func(mode schema.SearchMode) bool { return mode != schema.SearchMatch })
}

// hasFacetText reports whether a column's facet counts its text, because a term has lost the scale of a decimal.
func hasFacetText(column schema.Column) bool {
	return column.Type == schema.Decimal && column.HasMode(schema.SearchFacet)
}

func (c *documentCodec) getMappings() object {
	terms, words := object{}, object{}
	for index, column := range c.schema.Columns() {
		if hasTerm(column) {
			terms[getFieldName(index)] = object{"type": "keyword", "doc_values": column.HasMode(schema.SearchFacet) || column.HasMode(schema.SearchSort)}
		}
		if hasFacetText(column) {
			terms[getFieldName(index)+facetSuffix] = object{"type": "keyword", "index": false}
		}
		if column.HasMode(schema.SearchMatch) {
			words[getFieldName(index)] = object{"type": "keyword", "doc_values": false}
		}
	}
	return object{"dynamic": "strict", "properties": object{
		keyField: object{"type": "keyword"}, shardField: object{"type": "integer"}, deletedField: object{"type": "boolean"}, rankField: object{"type": "long"},
		generationField: object{"type": "long"}, basisField: object{"type": "long"},
		"version": object{"type": "keyword", "index": false, "doc_values": false}, "row": object{"type": "object", "enabled": false},
		"terms": object{"type": "object", "properties": terms}, "words": object{"type": "object", "properties": words},
	}}
}

// formatTerm returns the keyword of a query term, in the same byte order: a string itself, and otherwise hexadecimal digits.
func formatTerm(columnType schema.Type, term []byte) string {
	return shortenTerm(formatWholeTerm(columnType, term))
}

func formatWholeTerm(columnType schema.Type, term []byte) string {
	if columnType == schema.String {
		return string(term)
	}
	return hex.EncodeToString(term)
}

// parseTerm is the inverse of formatWholeTerm.
func parseTerm(columnType schema.Type, keyword string) ([]byte, error) {
	if columnType == schema.String {
		return append([]byte{}, keyword...), nil
	}
	return hex.AppendDecode([]byte{}, []byte(keyword))
}

func formatCell(columnType schema.Type, cell []byte) string {
	return formatTerm(columnType, query.NewTerm(columnType, cell))
}

// shortenTerm replaces the end of a term above maxTermBytes with a hash, which keeps equality exact.
func shortenTerm(term string) string {
	if len(term) <= maxTermBytes {
		return term
	}
	hash := sha256.Sum256([]byte(term))
	return strings.ToValidUTF8(term[:maxTermBytes], "") + hex.EncodeToString(hash[:])
}

// A PostgreSQL table can have times outside the years 1 to 9999, whose text cannot be parsed. They are stored as rawTimePrefix and the cell's hexadecimal digits.
const rawTimePrefix = "0x"

func isTime(columnType schema.Type) bool {
	return columnType == schema.Timestamp || columnType == schema.Date
}

func formatStoredText(columnType schema.Type, cell []byte) string {
	if isTime(columnType) && columnType.ValidateCell(cell) != nil {
		return rawTimePrefix + hex.EncodeToString(cell)
	}
	return string(columnType.AppendText(nil, cell))
}

func parseStoredText(columnType schema.Type, text string) ([]byte, error) {
	if digits, isRaw := strings.CutPrefix(text, rawTimePrefix); isRaw && isTime(columnType) && len(digits) == 2*columnType.Width() {
		return hex.DecodeString(digits)
	}
	// The cell of these types is the text. PostgreSQL accepts some that ParseText does not, such as deeper JSON.
	if columnType == schema.JSON || columnType == schema.String {
		return append([]byte{}, text...), nil
	}
	return columnType.ParseText(nil, []byte(text))
}

func (c *documentCodec) newDocument(row *change.Row, rank int64) (*document, error) {
	result := &document{Key: hex.EncodeToString(row.Key), Shard: row.Shard, Deleted: row.Deleted, Version: row.Version, Rank: rank}
	if row.Deleted {
		return result, nil
	}
	cells, err := c.schema.DecodeCells(nil, row.Key, row.Value)
	if err != nil {
		return nil, failure.New(failure.Invalid, "row %s: %v", c.schema.FormatKey(row.Key), err)
	}
	result.Row, result.Terms, result.Words = map[string]string{}, map[string]string{}, map[string][]string{}
	for index, column := range c.schema.Columns() {
		cell := cells[index]
		if cell == nil || !c.schema.IsProjected(index) {
			continue
		}
		result.Row[c.getStoredName(index)] = formatStoredText(column.Type, cell)
		if hasTerm(column) {
			result.Terms[getFieldName(index)] = formatCell(column.Type, cell)
		}
		if hasFacetText(column) {
			result.Terms[getFieldName(index)+facetSuffix] = shortenTerm(result.Row[c.getStoredName(index)])
		}
		if column.HasMode(schema.SearchMatch) {
			for _, word := range query.SplitWords(cell) {
				result.Words[getFieldName(index)] = append(result.Words[getFieldName(index)], shortenTerm(string(word)))
			}
		}
	}
	return result, nil
}

func (c *documentCodec) appendDocument(dst []byte, row *change.Row, rank int64) ([]byte, error) {
	created, err := c.newDocument(row, rank)
	if err != nil {
		return dst, err
	}
	encoded, err := json.Marshal(created)
	return append(dst, encoded...), err
}

// decodeRow returns the document's row, whose Value is the search projection.
func (c *documentCodec) decodeRow(stored *document) (change.Row, error) {
	key, err := hex.DecodeString(stored.Key)
	row := change.Row{Shard: stored.Shard, Key: key, Version: stored.Version, Deleted: stored.Deleted}
	if err != nil || stored.Deleted {
		return row, wrapDecodeError(stored, err)
	}
	cells := make([][]byte, len(c.schema.Columns()))
	for _, index := range c.schema.ValueColumns() {
		column := c.schema.Columns()[index]
		if text, isSet := stored.Row[c.getStoredName(index)]; isSet {
			if cells[index], err = parseStoredText(column.Type, text); err != nil {
				return row, wrapDecodeError(stored, fmt.Errorf("column %s: %w", column.Name, err))
			}
		}
	}
	row.Value = c.schema.AppendProjectedCells(nil, cells)
	return row, nil
}

func wrapDecodeError(stored *document, err error) error {
	if err == nil {
		return nil
	}
	return failure.New(failure.Corrupt, "opensearch: the document with key %s is malformed: %v", stored.Key, err)
}

// computeFingerprint hashes the document's row. The hash is that of no row if the document cannot be decoded,
// or if its indexed fields are not the row's, since searches would then be wrong although the row is right.
func (c *documentCodec) computeFingerprint(stored *document) change.Fingerprint {
	row, err := c.decodeRow(stored)
	fingerprint := change.Fingerprint{Shard: row.Shard, Key: row.Key, Version: row.Version, Hash: change.HashRow(row.Key, row.Value)}
	var expected *document
	if err == nil {
		expected, err = c.newDocument(&row, stored.Rank)
	}
	if err != nil || !maps.Equal(expected.Row, stored.Row) || !maps.Equal(expected.Terms, stored.Terms) || !maps.EqualFunc(expected.Words, stored.Words, slices.Equal) {
		fingerprint.Hash++
	}
	return fingerprint
}
