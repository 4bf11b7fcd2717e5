package workload

import (
	"context"
	"errors"
	"fmt"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/harness/history"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// GeneratedRowsVariable is the environment variable that names the workload file whose rows a source node generates.
const GeneratedRowsVariable = "TABLESPLIT_GENERATED_ROWS"

// InitialRows derives the rows that a Spec has before its load. Its results are valid until the next call.
type InitialRows struct {
	codec           *rowCodec
	shardsByAccount []uint16
}

// NewInitialRows returns the rows of spec in the default schema.
func NewInitialRows(spec *Spec) *InitialRows {
	codec := newRowCodec(spec, NewKeySpace(spec), schema.Default())
	return &InitialRows{codec: codec, shardsByAccount: codec.listAccountShards()}
}

// Clone returns an InitialRows for another goroutine.
func (r *InitialRows) Clone() *InitialRows {
	return &InitialRows{codec: newRowCodec(r.codec.spec, r.codec.keys, r.codec.schema), shardsByAccount: r.shardsByAccount}
}

// GenerateKey returns the encoded key of the row at index, and its shard.
func (r *InitialRows) GenerateKey(index int) (key []byte, shard int) {
	account := r.codec.keys.GetAccountID(uint32(index))
	return r.codec.encodeIDs(r.codec.keys.GetShipmentID(uint32(index)), account), int(r.shardsByAccount[account])
}

// GenerateValue returns the encoded value of the row at index.
func (r *InitialRows) GenerateValue(index int) []byte {
	return r.codec.encodeValue(uint32(index), history.Value{})
}

// RequireGeneratedRows returns an error unless the total table has the last of the Spec's rows, and not the next one.
func (g *Generator) RequireGeneratedRows(ctx context.Context) error {
	codec := g.getCodec()
	defer g.codecs.Put(codec)
	row, err := g.checker.GetEncoded(ctx, codec.encodeKey(uint32(g.spec.Rows-1)))
	if err == nil {
		_, _, err = codec.identifyRow(&row, history.Total)
	}
	if err != nil {
		return fmt.Errorf("generated_rows needs source nodes that are built with -tags generatedrows, "+
			"and started with this workload's file in %s: %w", GeneratedRowsVariable, err)
	}
	if _, err = g.checker.GetEncoded(ctx, codec.encodeKey(uint32(g.spec.Rows))); !errors.Is(err, client.ErrNotFound) {
		return errors.Join(fmt.Errorf("the table must have only its %d generated rows", g.spec.Rows), err)
	}
	return nil
}
