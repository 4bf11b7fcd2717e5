// Package client reads and writes a tablesplit table. It sends each request
// straight to the current write side of the row's shard, and retries so that a
// failover, cutover or rollback is a short delay instead of an error.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

const (
	// DefaultTimeout applies when Options.Timeout is zero.
	DefaultTimeout = 10 * time.Second
	// MaxTimeout keeps every retry inside the time for which stores remember a write's result.
	MaxTimeout = change.ReceiptWindow - time.Minute
)

// Options configures Connect.
type Options struct {
	// Addresses are the RPC addresses (host:port) of one or more nodes.
	Addresses []string
	Token     string
	// TLS is nil for clear text.
	TLS *tls.Config
	// Timeout limits each call with its retries. A shorter context deadline takes precedence.
	Timeout time.Duration
	// Name identifies the client on its connections. The default is "client".
	Name string
}

// Schema describes the table, and converts between rows and their encoding.
type Schema = schema.Schema

// Row maps column names to values; nil is NULL. docs/schema.md lists the Go type of each column type.
type Row map[string]any

// EncodedRow is a row in the binary encoding of the Schema. It avoids the allocations of a Row.
type EncodedRow struct {
	// Shard and Version are ignored in a write.
	Shard      int
	Key, Value []byte
	Version    Version
	// OmittedColumns is as for OmitColumns in a write, and as for GetEncoded in a read.
	OmittedColumns []int
}

// Client is safe for concurrent use. One per process is enough: its calls share one connection per node.
type Client struct {
	router        *routing.Router
	schema        *Schema
	shownColumns  []int
	timeout       time.Duration
	owners        []ownerCache
	batchSessions sessionPool
	writeCount    atomic.Uint64
	scratch       sync.Pool
	sharedTimeout atomic.Pointer[timeoutContext]
	lags          lagCache
}

// Connect reads the schema and the routes from the first address that answers.
func Connect(ctx context.Context, options Options) (*Client, error) {
	pool := rpc.NewPool(rpc.PoolOptions{Caller: cmp.Or(options.Name, "client"), Token: options.Token, TLS: options.TLS})
	router, err := routing.Connect(ctx, pool, options.Addresses)
	if err != nil {
		pool.Close()
		return nil, classifyReadError(ctx, err)
	}
	client, err := NewWithRouter(router, options.Timeout)
	if err != nil {
		pool.Close()
	}
	return client, err
}

// NewWithRouter returns a Client on the connections of a node's own router. Applications use Connect.
func NewWithRouter(router *routing.Router, timeout time.Duration) (*Client, error) {
	if timeout < 0 || timeout > MaxTimeout {
		return nil, newInvalidError(fmt.Errorf("timeout %v is outside 0 to %v", timeout, MaxTimeout))
	}
	var definition schema.Definition
	if err := json.Unmarshal(router.Routes().Schema, &definition); err != nil {
		return nil, fmt.Errorf("decode the cluster's schema: %w", err)
	}
	table, err := schema.New(definition)
	if err == nil {
		table, err = table.DecodeMigrations(router.Routes().Migrations)
	}
	if err != nil {
		return nil, fmt.Errorf("the cluster's schema is not supported by this client: %w", err)
	}
	owners := make([]ownerCache, router.Routes().ShardCount)
	client := &Client{
		router: router, timeout: cmp.Or(timeout, DefaultTimeout), owners: owners,
	}
	return client.WithSchema(table), nil
}

// WithSchema returns a Client on the same connections for another revision of the table's schema. A gateway uses it
// after a migration. An application connects again instead.
func (c *Client) WithSchema(table *Schema) *Client {
	client := &Client{router: c.router, schema: table, shownColumns: table.ListShownColumns(false), timeout: c.timeout, owners: c.owners}
	client.lags.requestedAt = time.Now()
	client.scratch.New = func() any { return &scratch{builder: table.NewRowBuilder()} }
	return client
}

// Close ends the connections and the calls in progress.
func (c *Client) Close() { c.router.Pool().Close() }

// Schema returns the table's schema as it was at Connect.
func (c *Client) Schema() *Schema { return c.schema }

// ShardCount returns the number of shards.
func (c *Client) ShardCount() int { return len(c.owners) }

// EncodeRow returns the encoding of row. A column that row omits gets its default, or NULL.
func (c *Client) EncodeRow(row Row) (EncodedRow, error) {
	buffers := c.getScratch()
	defer c.scratch.Put(buffers)
	if err := buffers.encodeKey(row); err != nil {
		return EncodedRow{}, err
	}
	buffers.value = buffers.builder.AppendValue(buffers.value[:0])
	keyLength := len(buffers.key)
	encoded := append(append(make([]byte, 0, keyLength+len(buffers.value)), buffers.key...), buffers.value...)
	return EncodedRow{Key: encoded[:keyLength:keyLength], Value: encoded[keyLength:], OmittedColumns: buffers.builder.ListOmitted()}, nil
}

// DecodeRow returns every column of an encoded row. The result does not alias it.
func (c *Client) DecodeRow(encoded EncodedRow) (Row, error) {
	encoded.OmittedColumns = nil
	return c.decodeRow(encoded, false)
}

// decodeRow leaves out the OmittedColumns, and with isProjection, the columns that the search index does not hold.
func (c *Client) decodeRow(encoded EncodedRow, isProjection bool) (Row, error) {
	var storage [32][]byte
	cells, err := c.schema.DecodeCells(storage[:0], encoded.Key, encoded.Value)
	if err != nil {
		return nil, fmt.Errorf("decode row %s: %w", c.schema.FormatKey(encoded.Key), err)
	}
	row := make(Row, len(cells))
	for index, column := range c.schema.Columns() {
		if !c.schema.IsDropped(index) && (!isProjection || c.schema.IsProjected(index)) && !slices.Contains(encoded.OmittedColumns, index) {
			row[column.Name] = column.Type.DecodeValue(cells[index])
		}
	}
	return row, nil
}

// scratch is the reusable storage of one call.
type scratch struct {
	builder             *schema.RowBuilder
	key, value, request []byte
}

func (c *Client) getScratch() *scratch { return c.scratch.Get().(*scratch) }

// encodeKey loads row into the builder and sets key.
func (s *scratch) encodeKey(row Row) (err error) {
	s.builder.Reset()
	if err = s.builder.SetValues(row); err == nil {
		s.key, err = s.builder.AppendKey(s.key[:0])
	}
	return newInvalidError(err)
}
