package pgddl

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
)

// expressionList has the parts of a definition that the server prints from a parse tree.
//
// Such text changes when it is parsed and printed again, as it is on the way to a shard or through a dump: the cast of
// an array moves to its elements, and "(a AND b) AND c" loses its parentheses. So two texts that differ are both given
// to one server, as the body of a function that is rolled back, and are equal only if it prints them alike.
type expressionList struct {
	// Expressions are substrings of the definition.
	Expressions []string
	// Scope is a FROM list with the names that Expressions use.
	Scope string
	// Signature is set instead of Scope if Expressions is a routine's body. It follows CREATE, and has
	// scratchPlaceholder.
	Signature string
}

// scratchPlaceholder stands for the schema in which a routine is created to be printed.
const scratchPlaceholder = `"{scratch schema}"`

// maxPrintCount bounds the rounds of parsing and printing. Each round moves one of an array's nested casts.
const maxPrintCount = 4

func (l expressionList) buildFunction() (signature, body string) {
	if l.Signature != "" {
		return l.Signature, l.Expressions[0]
	}
	scope := cmp.Or(l.Scope, "(SELECT) empty")
	body = fmt.Sprintf("BEGIN ATOMIC SELECT ROW(%s) FROM %s; END", strings.Join(l.Expressions, ", "), scope)
	return "FUNCTION " + scratchPlaceholder + ".expressions() RETURNS void", body
}

// alignExpressions rewrites each of actual with the expressions of its counterpart in expected, if they are equal.
// Definitions can then be compared as text. The counterpart of a unique index may have another name.
func (i *Installer) alignExpressions(ctx context.Context, expected, actual []object) error {
	mismatches := findMismatches(expected, actual)
	for index := range actual {
		existing := &actual[index]
		if !slices.ContainsFunc(mismatches, func(m mismatch) bool {
			return m.actual != nil && m.actual.Name == existing.Name
		}) {
			continue
		}
		for _, m := range mismatches {
			if !mayCorrespond(m.expected, existing) {
				continue
			}
			isEqual, err := i.areExpressionsEqual(ctx, m.expected.expressionList, existing.expressionList)
			if err != nil {
				return err
			}
			if isEqual {
				existing.replaceExpressions(m.expected.Expressions)
			}
			if existing.Name == m.expected.Name && existing.Definition == m.expected.Definition {
				break
			}
		}
	}
	return nil
}

func mayCorrespond(expected, existing *object) bool {
	return expected != nil && (expected.Name == existing.Name || isUniqueIndex(expected) && isUniqueIndex(existing))
}

func (o *object) replaceExpressions(replacements []string) {
	var prefix strings.Builder
	remainder := o.Definition
	for index, expression := range o.Expressions {
		before, after, isFound := strings.Cut(remainder, expression)
		if !isFound {
			return
		}
		prefix.WriteString(before + replacements[index])
		remainder = after
	}
	o.Definition, o.Expressions = prefix.String()+remainder, replacements
}

// areExpressionsEqual returns false if the server rejects either list, as for a column that the table lacks.
// The caller uses pgtable.WithPortableOutput.
func (i *Installer) areExpressionsEqual(ctx context.Context, left, right expressionList) (bool, error) {
	if len(left.Expressions) != len(right.Expressions) {
		return false, nil
	}
	if slices.Equal(left.Expressions, right.Expressions) {
		return true, nil
	}
	left.Scope = right.Scope // A renamed index may be on a partition that the table lacks.
	var leftTexts, rightTexts []string
	err := withScratchSchema(ctx, i.Connection, func(schemaName string) (err error) {
		if leftTexts, err = i.printFunction(ctx, schemaName, left); len(leftTexts) == 0 {
			return err
		}
		rightTexts, err = i.printFunction(ctx, schemaName, right)
		return err
	})
	return slices.ContainsFunc(leftTexts, func(text string) bool { return slices.Contains(rightTexts, text) }), err
}

// printFunction returns the texts that list goes through until it no longer changes, or none if the server rejects it.
func (i *Installer) printFunction(
	ctx context.Context, schemaName string, list expressionList,
) (texts []string, err error) {
	signature, body := list.buildFunction()
	signature = strings.Replace(i.resolveSchema(signature), scratchPlaceholder, schemaName, 1)
	for range maxPrintCount {
		results, err := i.Connection.PgConn().Exec(ctx, fmt.Sprintf(`SAVEPOINT printed; CREATE %[2]s %[3]s;
			SELECT pg_get_function_sqlbody(objid) FROM pg_depend WHERE classid = 'pg_proc'::regclass
				AND refclassid = 'pg_namespace'::regclass AND refobjid = '%[1]s'::regnamespace;
			ROLLBACK TO printed; RELEASE printed`, schemaName, signature, i.resolveSchema(body))).ReadAll()
		if cause, isServerError := errors.AsType[*pgconn.PgError](err); isServerError && !isTransient(cause) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		body = string(results[2].Rows[0][0])
		if slices.Contains(texts, body) {
			break
		}
		texts = append(texts, body)
	}
	return texts, nil
}
