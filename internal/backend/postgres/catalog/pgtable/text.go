package pgtable

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// TextSettings make the text format of every value exact, and the same on every server.
// Any session parses that text to the same value, so only sessions that read need them.
var TextSettings = map[string]string{
	"DateStyle":          "ISO",
	"IntervalStyle":      "postgres",
	"TimeZone":           "UTC",
	"extra_float_digits": "3",
	"bytea_output":       "hex",
}

// FormatTextSettings applies format to the name and the value of each of TextSettings, and concatenates the results.
func FormatTextSettings(format string) string {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(TextSettings)) {
		fmt.Fprintf(&text, format, name, TextSettings[name])
	}
	return text.String()
}

// decodeText is decode for a field in text format, written under TextSettings.
func (c *cellCodec) decodeText(arena, field []byte) (cell, grownArena []byte, err error) {
	start := len(arena)
	switch c.cellType {
	case schema.String, schema.Decimal, schema.JSON:
		if !c.isJSONArray() {
			return c.trimPadding(field), arena, nil
		}
		arena, err = c.appendJSONArray(arena, field)
	case schema.Float64:
		var value float64
		value, err = strconv.ParseFloat(string(field), 8*c.width)
		arena = schema.AppendFloat64(arena, value)
	case schema.Date, schema.Timestamp:
		arena, err = appendTimeCell(arena, c.cellType, field)
	default:
		arena, err = c.cellType.ParseText(arena, field)
	}
	return arena[start:], arena, err
}

// encodeText appends the text format of a cell.
func (c *cellCodec) encodeText(dst, cell []byte) ([]byte, error) {
	if c.cellType == schema.Int64 || c.cellType == schema.Float64 {
		if _, err := c.encode(dst, cell); err != nil { // It checks the range.
			return dst, err
		}
	}
	switch c.cellType {
	case schema.String:
		return append(dst, cell...), validateText(cell)
	case schema.JSON:
		if c.isJSONArray() {
			return c.appendArrayLiteral(dst, cell)
		}
		return append(dst, cell...), nil
	case schema.Float64:
		return strconv.AppendFloat(dst, schema.DecodeFloat64(cell), 'g', -1, 8*c.width), nil
	case schema.Date, schema.Timestamp:
		return appendTimeText(dst, c.cellType, cell), nil
	case schema.Bytes:
		return hex.AppendEncode(append(dst, `\x`...), cell), nil
	default:
		return c.cellType.AppendText(dst, cell), nil
	}
}

// appendTimeCell parses a date or a timestamp in UTC. time.Parse accepts neither BC nor a year above 9999.
func appendTimeCell(dst []byte, cellType schema.Type, text []byte) ([]byte, error) {
	switch string(text) {
	case "infinity":
		return append(dst, cellType.EncodeInfinity(1)...), nil
	case "-infinity":
		return append(dst, cellType.EncodeInfinity(-1)...), nil
	}
	text, isBC := bytes.CutSuffix(text, []byte(" BC"))
	const separators = "-- ::."
	var parts [len(separators) + 1]int
	index, nanosecondsPerUnit := 0, int(time.Second)
	for _, character := range bytes.TrimSuffix(text, []byte("+00")) {
		switch {
		case character >= '0' && character <= '9':
			parts[index] = 10*parts[index] + int(character-'0')
			if index == len(separators) {
				nanosecondsPerUnit /= 10
			}
		case index < len(separators) && character == separators[index]:
			index++
		default:
			return dst, errMalformedField
		}
	}
	if isBC {
		parts[0] = 1 - parts[0]
	}
	value := time.Date(parts[0], time.Month(parts[1]), parts[2], parts[3], parts[4], parts[5],
		parts[6]*nanosecondsPerUnit, time.UTC)
	if cellType == schema.Date {
		return schema.AppendDate(dst, value), nil
	}
	return schema.AppendTimestamp(dst, value), nil
}

func appendTimeText(dst []byte, cellType schema.Type, cell []byte) []byte {
	switch cellType.GetInfinitySign(cell) {
	case 1:
		return append(dst, "infinity"...)
	case -1:
		return append(dst, "-infinity"...)
	}
	value, layout := schema.DecodeDate(cell), "-01-02"
	if cellType == schema.Timestamp {
		value, layout = schema.DecodeTimestamp(cell), "-01-02 15:04:05.999999-07"
	}
	year, era := value.Year(), ""
	if year < 1 {
		year, era = 1-year, " BC"
	}
	return append(value.AppendFormat(fmt.Appendf(dst, "%04d", year), layout), era...)
}
