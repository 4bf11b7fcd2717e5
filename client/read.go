package client

import (
	"context"
	"fmt"

	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// Copy names a copy of the table.
type Copy string

// The copies. Search holds only the key and the indexed columns.
const (
	Total  Copy = "total"
	Shards Copy = "shards"
	Search Copy = "search"
)

// ParseCopy returns the Copy called name.
func ParseCopy(name string) (Copy, error) {
	if parsed := Copy(name); parsed == Total || parsed == Shards || parsed == Search {
		return parsed, nil
	}
	return "", fmt.Errorf("%w: copy %q is not one of total, shards and search", ErrInvalid, name)
}

// findGroup returns the replication group that holds shard in a copy.
func (c *Client) findGroup(from Copy, shard int) (uint32, error) {
	if _, err := ParseCopy(string(from)); err != nil {
		return 0, err
	}
	if from == Search {
		return routing.SearchGroup(shard % c.router.Routes().SearchPartitionCount), nil
	}
	return selectGroup(shard, from == Shards), nil
}

// ReadOption selects the copy that a read uses. The zero value selects the write side.
type ReadOption struct{ from Copy }

// From reads one copy, which may lag the write side but never goes backward.
func From(from Copy) ReadOption { return ReadOption{from: from} }

func selectCopy(options []ReadOption) (from Copy) {
	for _, option := range options {
		if option.from != "" {
			from = option.from
		}
	}
	return from
}

// Record is a row and its version.
type Record struct {
	Row     Row     `json:"row"`
	Version Version `json:"version"`
}

// Get returns the row with the key columns of key, or ErrNotFound. Without From it is linearizable.
func (c *Client) Get(ctx context.Context, key Row, options ...ReadOption) (Record, error) {
	buffers := c.getScratch()
	defer c.scratch.Put(buffers)
	if err := buffers.encodeKey(key); err != nil {
		return Record{}, err
	}
	from := selectCopy(options)
	encoded, err := c.sendRead(ctx, buffers, buffers.key, from)
	if err != nil {
		return Record{}, err
	}
	row, err := c.decodeRow(encoded, from == Search)
	return Record{Row: row, Version: encoded.Version}, err
}

// GetEncoded is Get in the Schema's encoding. The result's Key aliases key.
// Its OmittedColumns are the columns of the Schema that the copy lacks because of a migration.
func (c *Client) GetEncoded(ctx context.Context, key []byte, options ...ReadOption) (EncodedRow, error) {
	buffers := c.getScratch()
	defer c.scratch.Put(buffers)
	return c.sendRead(ctx, buffers, key, selectCopy(options))
}

func (c *Client) sendRead(ctx context.Context, buffers *scratch, key []byte, from Copy) (EncodedRow, error) {
	request := wire.Writer{Buffer: buffers.request[:0]}
	read := change.Read{Key: key, OwnerOnly: from == "", NeedsValidator: from != Search && c.router.Routes().HasValidators}
	read.ExpectedColumns = c.shownColumns
	if from == Search {
		read.ExpectedColumns = c.schema.ListShownColumns(true)
	}
	read.Encode(&request)
	buffers.request = request.Buffer
	shard := c.schema.ComputeShard(key, c.ShardCount())

	ctx, cancel := c.limitDuration(ctx)
	defer cancel()
	var reply ownerReply
	var err error
	if from == "" {
		reply, err = c.callOwner(ctx, shard, key, change.MethodRead, request.Buffer)
	} else {
		var group uint32
		if group, err = c.findGroup(from, shard); err != nil {
			return EncodedRow{}, err
		}
		reply.body, err = c.router.Call(ctx, group, change.MethodRead, request.Buffer)
	}
	if err != nil {
		return EncodedRow{}, classifyReadError(ctx, err)
	}
	var result change.ReadResult
	reader := wire.NewReader(reply.body)
	if result.Decode(reader); reader.Finish() != nil {
		return EncodedRow{}, wrapError(ctx, ErrUnavailable, reader.Finish())
	}
	if result.Version.IsZero() {
		return EncodedRow{}, ErrNotFound
	}
	version := c.convertVersion(from, change.ETag{Version: result.Version, Validator: result.Validator})
	return EncodedRow{Shard: shard, Key: key, Value: result.Value, Version: version, OmittedColumns: result.AbsentColumns}, nil
}
