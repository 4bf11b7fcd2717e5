package transfer

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// TimestampFormat is the Parquet type of timestamp columns. Neither numeric
// type holds every timestamp, and an export fails rather than change one.
type TimestampFormat string

// The timestamp formats.
const (
	// TimestampNanos holds the years 1678 to 2261.
	TimestampNanos TimestampFormat = "nanos"
	// TimestampMicros holds every year, and six fractional digits.
	TimestampMicros TimestampFormat = "micros"
	// TimestampText is RFC 3339, and holds every timestamp.
	TimestampText TimestampFormat = "text"
)

const (
	// rowGroupBytes bounds the memory of a Parquet export.
	rowGroupBytes = 64 << 20
	// ParquetPositionsKey names the file metadata that holds the export's positions as JSON.
	ParquetPositionsKey = "tablesplit.positions"
)

// orderedGroup keeps the table's column order; parquet.Group sorts its fields by name.
type orderedGroup struct {
	parquet.Group
	fields []parquet.Field
}

func (g orderedGroup) Fields() []parquet.Field { return g.fields }

type parquetEncoder struct {
	schema     *schema.Schema
	columns    []int
	timestamps TimestampFormat
	writer     *parquet.GenericWriter[any]
	rows       [1]parquet.Row
	text       []byte
	groupBytes int
}

func newParquetEncoder(table *schema.Schema, columns []int, output io.Writer, timestamps TimestampFormat) (*parquetEncoder, error) {
	e := &parquetEncoder{schema: table, columns: columns, timestamps: cmp.Or(timestamps, TimestampNanos)}
	if !slices.Contains([]TimestampFormat{TimestampNanos, TimestampMicros, TimestampText}, e.timestamps) {
		return nil, fmt.Errorf("timestamp format %q is not one of nanos, micros and text", timestamps)
	}
	root := orderedGroup{Group: parquet.Group{}}
	options := []parquet.WriterOption{parquet.Compression(&parquet.Snappy)}
	for _, index := range columns {
		column := table.Columns()[index]
		// Plain is the one encoding that every reader supports.
		node := parquet.Encoded(e.selectNode(column.Type), &parquet.Plain)
		if !table.IsKeyColumn(index) {
			node = parquet.Optional(node)
		}
		root.Group[column.Name] = node
		root.fields = append(root.fields, parquet.Group{column.Name: node}.Fields()[0])
		if !table.IsProjected(index) && column.Type.Width() == 0 {
			// The footer would otherwise hold two whole values of a large column per row group.
			options = append(options, parquet.SkipPageBounds(column.Name), parquet.SkipPageStatistics(column.Name))
		}
	}
	e.writer = parquet.NewGenericWriter[any](output, append(options, parquet.NewSchema(table.Definition().Table, root))...)
	return e, nil
}

// selectNode maps decimal to a string, because a Parquet decimal has one scale per column.
func (e *parquetEncoder) selectNode(columnType schema.Type) parquet.Node {
	switch {
	case columnType == schema.Int64:
		return parquet.Int(64)
	case columnType == schema.Float64:
		return parquet.Leaf(parquet.DoubleType)
	case columnType == schema.Bool:
		return parquet.Leaf(parquet.BooleanType)
	case columnType == schema.UUID:
		return parquet.UUID()
	case columnType == schema.Date:
		return parquet.Date()
	case columnType == schema.Bytes:
		return parquet.Leaf(parquet.ByteArrayType)
	case columnType == schema.JSON:
		return parquet.JSON()
	case columnType == schema.Timestamp && e.timestamps == TimestampNanos:
		return parquet.Timestamp(parquet.Nanosecond)
	case columnType == schema.Timestamp && e.timestamps == TimestampMicros:
		return parquet.Timestamp(parquet.Microsecond)
	default:
		return parquet.String()
	}
}

func (e *parquetEncoder) writeRow(cells [][]byte) error {
	e.rows[0], e.text = e.rows[0][:0], e.text[:0]
	for position, index := range e.columns {
		column, value, definitionLevel := &e.schema.Columns()[index], parquet.NullValue(), 0
		if cells[index] != nil {
			var err error
			if value, err = e.convertCell(column.Type, cells[index]); err != nil {
				return &schema.ColumnError{Column: column.Name, Err: err}
			}
			if !e.schema.IsKeyColumn(index) {
				definitionLevel = 1
			}
		}
		e.rows[0] = append(e.rows[0], value.Level(0, definitionLevel, position))
		e.groupBytes += len(cells[index]) + 4
	}
	if _, err := e.writer.WriteRows(e.rows[:]); err != nil || e.groupBytes < rowGroupBytes {
		return err
	}
	e.groupBytes = 0
	return e.writer.Flush()
}

func (e *parquetEncoder) convertCell(columnType schema.Type, cell []byte) (parquet.Value, error) {
	switch columnType {
	case schema.Int64:
		return parquet.Int64Value(schema.DecodeInt64(cell)), nil
	case schema.Float64:
		return parquet.DoubleValue(schema.DecodeFloat64(cell)), nil
	case schema.Bool:
		return parquet.BooleanValue(cell[0] != 0), nil
	case schema.UUID:
		return parquet.FixedLenByteArrayValue(cell), nil
	case schema.Date:
		if sign := columnType.GetInfinitySign(cell); sign != 0 {
			return parquet.Int32Value(int32(sign) * math.MaxInt32), nil
		}
		return parquet.Int32Value(int32(schema.DecodeInt64(cell))), nil
	case schema.Timestamp:
		return e.convertTimestamp(cell)
	default:
		return parquet.ByteArrayValue(cell), nil
	}
}

func (e *parquetEncoder) convertTimestamp(cell []byte) (parquet.Value, error) {
	value, infinitySign := schema.DecodeTimestamp(cell), schema.Timestamp.GetInfinitySign(cell)
	switch {
	case e.timestamps == TimestampText:
		start := len(e.text)
		e.text = schema.Timestamp.AppendText(e.text, cell)
		return parquet.ByteArrayValue(e.text[start:]), nil
	case infinitySign != 0:
		return parquet.Int64Value(int64(infinitySign) * math.MaxInt64), nil
	case e.timestamps == TimestampNanos && time.Unix(0, value.UnixNano()).Equal(value):
		return parquet.Int64Value(value.UnixNano()), nil
	case e.timestamps == TimestampMicros && time.UnixMicro(value.UnixMicro()).Equal(value):
		return parquet.Int64Value(value.UnixMicro()), nil
	default:
		return parquet.Value{}, fmt.Errorf("%s does not fit a Parquet timestamp in %s; --parquet-timestamps micros holds every year, nanos holds every digit, and text holds both",
			value.Format(time.RFC3339Nano), e.timestamps)
	}
}

func (e *parquetEncoder) finish(result *ExportResult) error {
	positions, err := json.Marshal(result.Positions)
	if err != nil {
		return err
	}
	e.writer.SetKeyValueMetadata(ParquetPositionsKey, string(positions))
	return e.writer.Close()
}
