package gateway

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// getMaxRowBodyBytes leaves room for column names, and for JSON's \uXXXX escapes of non-ASCII text.
func (g *Gateway) getMaxRowBodyBytes() int {
	return 3*g.options.Client.Schema().Definition().MaxRowBytes + 256<<10
}

// parseKey sets e.key and the builder's key columns from the path. A key column that the body has set must agree with the path.
func (g *Gateway) parseKey(e *exchange) (err error) {
	table, rest := e.client.Schema(), e.pathParameter
	if strings.Count(rest, "/") != len(table.KeyColumns())-1 {
		return newInvalidError("the path must be /v1/rows/{%s}, with any \"/\" in a value written as %%2F", strings.Join(table.Definition().PrimaryKey, "}/{"))
	}
	for _, index := range table.KeyColumns() {
		var segment string
		segment, rest, _ = strings.Cut(rest, "/")
		if segment, err = url.PathUnescape(segment); err != nil {
			return newInvalidError("the path is malformed: %v", err)
		}
		isInBody, bodyCell := e.builder.IsSet(index), e.builder.Cells()[index]
		if err := e.builder.SetText(index, []byte(segment)); err != nil {
			return convertSchemaError(err)
		}
		if isInBody && (bodyCell == nil || !bytes.Equal(bodyCell, e.builder.Cells()[index])) {
			return newInvalidError("key column %q differs between the path and the body; a key cannot be updated", table.Columns()[index].Name)
		}
	}
	if e.key, err = e.builder.AppendKey(e.key[:0]); err != nil {
		return convertSchemaError(err)
	}
	return nil
}

// refreshSchema gives e every migration that was complete before the call, if the gateway follows migrations.
func (g *Gateway) refreshSchema(e *exchange) (err error) {
	if g.options.RefreshSchema != nil {
		err = g.options.RefreshSchema(e.request.Context())
	}
	e.useLatestSchema()
	return err
}

// parseRow reads the body and the key into the builder, and returns the identity of a write with an idempotency key.
func (g *Gateway) parseRow(e *exchange, form schema.WriteForm) (identity []byte, err error) {
	body, err := e.readBody(g.getMaxRowBodyBytes())
	if err != nil {
		return nil, err
	}
	e.builder.Reset()
	err = e.builder.SetJSONObject(body)
	if errors.Is(err, schema.ErrNoColumn) && g.options.RefreshSchema != nil {
		// This gateway may have missed a migration, and another one may already have saved the write.
		if refreshErr := g.refreshSchema(e); refreshErr != nil {
			return nil, newUnavailableError(fmt.Errorf("%w, unless a migration has added it: %w", err, refreshErr))
		}
		e.builder.Reset()
		err = e.builder.SetJSONObject(body)
	}
	if err != nil {
		return nil, newInvalidError("the body must be a JSON object of columns: %v", err)
	}
	if e.request.Header.Get("Idempotency-Key") != "" {
		identity = e.client.Schema().EncodeJSONIdentity(body, form)
	}
	return identity, g.parseKey(e)
}

func (g *Gateway) serveGetRow(e *exchange) (err error) {
	e.builder.Reset()
	if err := g.parseKey(e); err != nil {
		return err
	}
	var from client.Copy
	if e.query.Has("from") {
		if from, err = client.ParseCopy(e.query.Get("from")); err != nil {
			return err
		}
	}
	row, err := e.client.GetEncoded(e.request.Context(), e.key, client.From(from))
	for err == nil && e.client.Schema().HasUnknownColumn(row.Value) {
		// Without that column under the row's ETag, a conditional PUT of the response would erase its value.
		revision := e.client.Schema().GetRevision()
		if err := g.refreshSchema(e); err != nil || e.client.Schema().GetRevision() == revision {
			return newUnavailableError(errors.Join(schema.ErrUnknownColumn, err))
		}
		row, err = e.client.GetEncoded(e.request.Context(), e.key, client.From(from))
	}
	if err != nil {
		return err
	}
	table := e.client.Schema()
	var storage [32][]byte
	cells, err := table.DecodeCells(storage[:0], row.Key, row.Value)
	if err != nil {
		return err
	}
	e.setETag(row.Version)
	return e.writeRows(table.AppendRowJSON(slices.Grow(e.response[:0], len(row.Value)+1024), cells, from == client.Search, row.OmittedColumns...))
}

func (g *Gateway) servePutRow(e *exchange) error {
	if e.request.Header.Get("If-Match") == "*" {
		return g.replaceExistingRow(e)
	}
	identity, err := g.parseRow(e, schema.FormValue)
	if err != nil {
		return err
	}
	operation := client.OperationPut
	if e.request.Header.Get("If-None-Match") == "*" {
		operation = client.OperationInsert
	}
	e.value = e.builder.AppendValue(e.value[:0])
	return g.sendWrite(e, operation, e.value, identity, e.builder.ListOmitted())
}

// replaceExistingRow serves a PUT with "If-Match: *" as an update of every column.
func (g *Gateway) replaceExistingRow(e *exchange) error {
	identity, err := g.parseRow(e, schema.FormReplacement)
	if err != nil {
		return err
	}
	omitted := e.builder.ListOmitted()
	for index, cell := range e.builder.Cells() {
		e.builder.SetCell(index, cell)
	}
	e.value = e.builder.AppendPatch(e.value[:0])
	err = g.sendWrite(e, client.OperationUpdate, e.value, identity, omitted)
	if errors.Is(err, client.ErrNotFound) {
		return newPreconditionError("If-Match is * and there is no row")
	}
	return err
}

func (g *Gateway) serveUpdateRow(e *exchange) error {
	identity, err := g.parseRow(e, schema.FormPatch)
	if err != nil {
		return err
	}
	e.value = e.builder.AppendPatch(e.value[:0])
	return g.sendWrite(e, client.OperationUpdate, e.value, identity, nil)
}

func (g *Gateway) serveDeleteRow(e *exchange) error {
	e.builder.Reset()
	if err := g.parseKey(e); err != nil {
		return err
	}
	return g.sendWrite(e, client.OperationDelete, nil, nil, nil)
}

func (g *Gateway) sendWrite(e *exchange, operation client.Operation, value, identity []byte, omitted []int) error {
	condition, err := parseCondition(e.request.Header, operation)
	if err != nil {
		return err
	}
	idempotencyKey := client.IdempotencyKey(e.request.Header.Get("Idempotency-Key"))
	result, err := e.client.WriteEncoded(e.request.Context(), operation, e.key, value,
		condition, idempotencyKey, client.EncodedIdentity(identity), client.OmitColumns(omitted))
	if err != nil {
		return err
	}
	status := http.StatusOK
	if result.Created {
		status = http.StatusCreated
	}
	field := `{"version":`
	if !result.Version.IsOrdered() {
		field = `{"etag":`
	}
	e.writeBody(status, append(append(append(e.response[:0], field...), e.setETag(result.Version)...), '}'))
	return nil
}

func newPreconditionError(format string, args ...any) error {
	return newAPIError(http.StatusPreconditionFailed, "precondition_failed", format, args...)
}

// parseCondition reads If-Match. It refuses any condition that it cannot evaluate, since ignoring one would lose an update.
func parseCondition(header http.Header, operation client.Operation) (none client.WriteOption, err error) {
	ifMatch, ifNoneMatch := header["If-Match"], header["If-None-Match"]
	switch {
	case len(ifNoneMatch) > 0 && (operation != client.OperationInsert || len(ifNoneMatch) > 1 || len(ifMatch) > 0):
		return none, newInvalidError("If-None-Match is supported only as \"If-None-Match: *\" on a PUT without If-Match")
	case len(ifMatch) == 0:
		return none, nil
	case len(ifMatch) > 1 || ifMatch[0] == "" || strings.Contains(ifMatch[0], ","):
		return none, newInvalidError("If-Match must hold exactly one ETag, or *")
	case ifMatch[0] == "*":
		return none, nil
	}
	version, err := client.ParseVersion(strings.Trim(ifMatch[0], `"`))
	if err != nil || version.IsZero() {
		return none, newPreconditionError("If-Match %.100s is not the ETag of any row", ifMatch[0])
	}
	return client.IfVersion(version), nil
}

// setETag sets the header and returns its value, which is also a JSON string.
func (e *exchange) setETag(version client.Version) string {
	etag := `"` + version.String() + `"`
	e.writer.Header().Set("ETag", etag)
	return etag
}
