package query

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

const maxRequestDepth = schema.MaxJSONDepth + 3

// Parse returns the query in the body of POST /v1/search. An empty body matches every row.
// Its errors are Invalid or TooLarge, and name the cause.
func Parse(table *schema.Schema, body []byte) (*Query, error) {
	p := parser{table: table, query: &Query{SortColumn: KeyOrder, Limit: DefaultLimit}}
	var err error
	if len(body) <= GetMaxBodyBytes(table) {
		err = p.parseRequest(bytes.TrimSpace(bytes.TrimPrefix(body, []byte("\ufeff"))))
	}
	if len(body)-len(p.cursor) > MaxRequestBytes {
		return nil, failure.New(failure.TooLarge, "the search request has %d bytes; the limit is %d", len(body), MaxRequestBytes)
	}
	if err != nil {
		return nil, failure.New(failure.Invalid, "%v", err)
	}
	if err := p.query.Validate(table); err != nil {
		return nil, err
	}
	return p.query, nil
}

type parser struct {
	table  *schema.Schema
	query  *Query
	cursor string
}

func (p *parser) parseRequest(body []byte) error {
	if len(body) == 0 {
		return nil
	}
	if err := schema.ValidateJSON(body, maxRequestDepth); err != nil {
		return fmt.Errorf("the search request is not valid JSON: %w", err)
	}
	if err := visitMembers(body, p.parseField); err != nil {
		return err
	}
	if p.cursor == "" {
		return nil
	}
	return p.query.parseCursor(p.cursor)
}

// visitMembers is schema.VisitJSONMembers that refuses a repeated name, and prefixes an error with the member's name.
func visitMembers(object []byte, visit func(name string, value []byte) error) error {
	if object[0] != '{' {
		return errors.New("expected a JSON object")
	}
	isSeen := map[string]bool{}
	return schema.VisitJSONMembers(object, func(name, value []byte) error {
		if isSeen[string(name)] {
			return fmt.Errorf("%.64q is given twice", name)
		}
		isSeen[string(name)] = true
		if err := visit(string(name), value); err != nil {
			return fmt.Errorf("%.64q: %w", name, err)
		}
		return nil
	})
}

func decodeJSON(value []byte, target any, expected string) error {
	if json.Unmarshal(value, target) != nil {
		return fmt.Errorf("expected %s, not %.64s", expected, value)
	}
	return nil
}

func (p *parser) parseField(name string, value []byte) error {
	switch name {
	case "filter":
		if schema.IsJSONNull(value) {
			return nil
		}
		return visitMembers(value, p.parseFilter)
	case "sort":
		return p.parseSort(value)
	case "limit":
		return decodeJSON(value, &p.query.Limit, "an integer")
	case "cursor":
		return decodeJSON(value, &p.cursor, "the cursor string of the previous page")
	case "facets":
		return p.parseFacets(value)
	default:
		return errors.New("unknown field; expected filter, sort, limit, cursor or facets")
	}
}

func (p *parser) findColumn(name string) (int, error) {
	column, exists := p.table.ColumnIndex(name)
	if !exists {
		return 0, fmt.Errorf("table %q has no column %.64q", p.table.Definition().Table, name)
	}
	return column, nil
}

func (p *parser) parseSort(value []byte) (err error) {
	var name string
	if err := decodeJSON(value, &name, `a column name, with "-" before it for descending order`); err != nil || name == "" {
		return err
	}
	name, p.query.Descending = strings.CutPrefix(name, "-")
	p.query.SortColumn, err = p.findColumn(name)
	return err
}

func (p *parser) parseFacets(value []byte) error {
	var names []string
	if err := decodeJSON(value, &names, "a list of column names"); err != nil {
		return err
	}
	for _, name := range names {
		column, err := p.findColumn(name)
		if err != nil {
			return err
		}
		if !slices.Contains(p.query.Facets, column) {
			p.query.Facets = append(p.query.Facets, column)
		}
	}
	return nil
}

func (p *parser) parseFilter(name string, value []byte) error {
	column, err := p.findColumn(name)
	if err != nil {
		return err
	}
	elements := []json.RawMessage{value}
	switch value[0] {
	case '{':
		return p.parseOperators(column, value)
	case '[':
		elements = nil
		if err := decodeJSON(value, &elements, "a list of values"); err != nil {
			return err
		}
	}
	condition := Condition{Column: column, Operator: OperatorIn}
	for _, element := range elements {
		var cell []byte
		if !schema.IsJSONNull(element) {
			if cell, err = p.table.Columns()[column].Type.ParseJSON([]byte{}, element); err != nil {
				return err
			}
		}
		condition.Values = append(condition.Values, cell)
	}
	p.query.Conditions = append(p.query.Conditions, condition)
	return nil
}

func (p *parser) parseOperators(column int, object []byte) error {
	const operatorNames = "gte, gt, lte, lt, prefix or match"
	var conditions []Condition
	bounds := Condition{Column: column, Operator: OperatorRange}
	err := visitMembers(object, func(name string, value []byte) error {
		switch name {
		case "gte", "gt":
			return p.parseBound(&bounds.Lower, column, value, name == "gt")
		case "lte", "lt":
			return p.parseBound(&bounds.Upper, column, value, name == "lt")
		case "prefix", "match":
			if value[0] != '"' {
				return fmt.Errorf("expected a string, not %.64s", value)
			}
			text, err := schema.String.ParseJSON([]byte{}, value)
			condition := Condition{Column: column, Operator: OperatorPrefix, Values: [][]byte{text}}
			if name == "match" {
				condition.Operator, condition.Values = OperatorMatch, SplitWords(text)
			}
			conditions = append(conditions, condition)
			return err
		default:
			return errors.New("unknown operator; expected " + operatorNames)
		}
	})
	if bounds.Lower.Cell != nil || bounds.Upper.Cell != nil {
		conditions = append(conditions, bounds)
	}
	if err == nil && len(conditions) == 0 {
		return errors.New("the object is empty; expected " + operatorNames)
	}
	p.query.Conditions = append(p.query.Conditions, conditions...)
	return err
}

func (p *parser) parseBound(bound *Bound, column int, value []byte, isExclusive bool) (err error) {
	switch {
	case bound.Cell != nil:
		return errors.New("this end of the range already has a bound")
	case schema.IsJSONNull(value):
		return errors.New("a bound cannot be null; leave it out for an open range")
	}
	bound.IsExclusive = isExclusive
	bound.Cell, err = p.table.Columns()[column].Type.ParseJSON([]byte{}, value)
	return err
}
