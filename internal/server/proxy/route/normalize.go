package route

import (
	"cmp"
	"encoding/hex"
	"math/big"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgtype"
)

// validity is the outcome of converting a constant to a column's canonical text.
type validity uint8

const (
	valid validity = iota
	// invalid means that the server rejects the constant, or that no row can have it.
	invalid
	// unknown means that the planner cannot tell the value.
	unknown
)

// firstUserOID is the lowest OID of a type that initdb has not created, such as an enum or a domain.
const firstUserOID = 16384

// DecodeKey returns the canonical text of a shard key that EncodeText or RowLookup.BuildQuery has selected.
func (c *Catalog) DecodeKey(encoded string) (key string, isValid bool) {
	text, err := hex.DecodeString(encoded)
	if err != nil {
		return "", false
	}
	return c.NormalizeKey(string(text))
}

// NormalizeKey returns the canonical text of a shard key, or false if text is not one.
func (c *Catalog) NormalizeKey(text string) (key string, isValid bool) {
	if c.keyColumn == nil || c.keyColumn.Type == OtherType {
		return "", false
	}
	key, result := normalizeDatum(datum{text: text}, c.keyColumn)
	return key, result == valid
}

func normalizeDatum(constant datum, column *Column) (string, validity) {
	if constant.typeOID == pgtype.UnknownOID || constant.typeOID == column.DomainOID {
		constant.typeOID = 0
	}
	typeOID := cmp.Or(constant.typeOID, column.TypeOID)
	if printed := printedColumns[typeOID]; printed != nil && column.Type == TextType {
		return normalizeDatum(constant, printed)
	}
	if !acceptsType(column, typeOID) {
		return "", unknown
	}
	text := constant.text
	if constant.isBinary {
		var result validity
		if text, result = decodeBinary(text, typeOID, column); result != valid {
			return "", result
		}
	}
	switch column.Type {
	case IntegerType, NumericType:
		return normalizeNumber(text, typeOID, column)
	case CharType:
		return strings.TrimRight(text, " "), valid
	case UUIDType:
		return normalizeUUID(text)
	case BooleanType:
		return normalizeBoolean(text)
	case DateType:
		return normalizeDate(text)
	case timestampType:
		return normalizeTimestamp(text, column)
	case networkType:
		return normalizeNetwork(text)
	case hardwareAddressType:
		return normalizeHardwareAddress(text, column)
	case TextType, EnumType, OtherType:
	}
	return text, valid
}

// printedColumns has the types whose canonical text is the result of their cast to text.
var printedColumns = map[uint32]*Column{
	pgtype.Int2OID: {Type: IntegerType, TypeOID: pgtype.Int2OID}, pgtype.Int4OID: {Type: IntegerType, TypeOID: pgtype.Int4OID},
	pgtype.Int8OID: {Type: IntegerType, TypeOID: pgtype.Int8OID}, pgtype.UUIDOID: {Type: UUIDType, TypeOID: pgtype.UUIDOID},
}

// acceptsType reports whether a constant of a type equals a value of column only if its text does.
func acceptsType(column *Column, typeOID uint32) bool {
	switch typeOID {
	case column.TypeOID:
		return true
	case pgtype.TextOID, pgtype.VarcharOID:
		return true // A cast in the statement converts it, or the server finds no operator.
	case pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID, pgtype.NumericOID:
		return column.Type == IntegerType || column.Type == NumericType
	case pgtype.Float4OID, pgtype.Float8OID:
		return column.Type == IntegerType
	}
	// An enum's OID differs between servers.
	return column.Type == EnumType && typeOID >= firstUserOID && typeOID != UnsupportedOID
}

// decodeBinary converts from the binary format to the text format.
func decodeBinary(data string, typeOID uint32, column *Column) (string, validity) {
	switch {
	case typeOID == pgtype.Int2OID, typeOID == pgtype.Int4OID, typeOID == pgtype.Int8OID:
		if len(data) != 2 && len(data) != 4 && len(data) != 8 {
			return "", unknown
		}
		number := int64(int8(data[0]))
		for _, next := range []byte(data[1:]) {
			number = number<<8 | int64(next)
		}
		return strconv.FormatInt(number, 10), valid
	case typeOID == pgtype.UUIDOID:
		return hex.EncodeToString([]byte(data)), valid
	case typeOID == pgtype.TextOID, typeOID == pgtype.VarcharOID, typeOID == pgtype.BPCharOID,
		column.Type == EnumType, column.TypeName == "citext":
		return data, valid
	}
	types := typeMaps.Get().(*pgtype.Map)
	defer typeMaps.Put(types)
	known, isKnown := types.TypeForOID(typeOID)
	if _, isArray := cmp.Or(known, &pgtype.Type{}).Codec.(*pgtype.ArrayCodec); !isKnown || isArray {
		return "", unknown
	}
	decoded, err := known.Codec.DecodeValue(types, typeOID, pgtype.BinaryFormatCode, []byte(data))
	if err != nil {
		return "", unknown
	}
	text, err := types.Encode(typeOID, pgtype.TextFormatCode, decoded, []byte{})
	if err != nil {
		return "", unknown
	}
	return string(text), valid
}

const spaces = " \t\n\r\f\v"

var (
	integerPattern = regexp.MustCompile(`^[+-]?(\d+(_\d+)*|0[xX](_?[0-9a-fA-F])+|0[oO](_?[0-7])+|0[bB](_?[01])+)$`)
	// The exponent is short, because the number is expanded.
	decimalPattern = regexp.MustCompile(`^[+-]?(\d+\.?\d*|\.\d+)([eE][+-]?\d{1,3})?$`)
)

func normalizeNumber(text string, typeOID uint32, column *Column) (string, validity) {
	const maxLength, maxExactFloat4, maxExactFloat8 = 2000, 1 << 24, 1 << 53
	isFloat := typeOID == pgtype.Float4OID || typeOID == pgtype.Float8OID
	if integer, err := strconv.ParseInt(text, 10, 64); err == nil && column.Type == IntegerType && !isFloat {
		if text[0] > '0' {
			return text, valid
		}
		return strconv.FormatInt(integer, 10), valid
	}
	text = strings.Trim(text, spaces)
	// A string is not always read as the column's type: beside 1.0 in a list, '2.0' is a numeric.
	if len(text) > maxLength || !integerPattern.MatchString(text) && !decimalPattern.MatchString(text) {
		if column.Type == IntegerType && len(text) <= maxLength && !isFloat &&
			(text == "" || strings.Trim(text, "0123456789+-._eE") != "") {
			return "", invalid
		}
		return "", unknown
	}
	number, isParsed := new(big.Rat).SetString(strings.ReplaceAll(text, "_", ""))
	if !isParsed {
		return "", unknown
	}
	// An insert rounds a value with more digits, and a comparison does not.
	isInteger := typeOID == pgtype.Int2OID || typeOID == pgtype.Int4OID || typeOID == pgtype.Int8OID
	if digitCount, _ := number.FloatPrec(); digitCount > column.Scale || digitCount > 0 && isInteger {
		return "", unknown
	}
	limit := map[uint32]int64{pgtype.Float4OID: maxExactFloat4, pgtype.Float8OID: maxExactFloat8}[typeOID]
	if isFloat && number.Num().CmpAbs(big.NewInt(limit)) >= 0 {
		return "", unknown
	}
	if column.Type == IntegerType && !number.Num().IsInt64() {
		return "", invalid
	}
	return number.FloatString(column.Scale), valid
}

// normalizeUUID accepts hyphens in more positions than the server does, which then rejects the statement.
func normalizeUUID(text string) (string, validity) {
	digits := strings.ToLower(strings.ReplaceAll(strings.Trim(text, "{}"), "-", ""))
	if len(digits) != 32 || strings.Trim(digits, "0123456789abcdef") != "" {
		return "", invalid
	}
	return digits[:8] + "-" + digits[8:12] + "-" + digits[12:16] + "-" + digits[16:20] + "-" + digits[20:], valid
}

func normalizeBoolean(text string) (string, validity) {
	switch text = strings.ToLower(strings.Trim(text, spaces)); {
	case text == "":
	case text == "1", text == "on", strings.HasPrefix("true", text), strings.HasPrefix("yes", text):
		return "true", valid
	case text == "0", text == "of", text == "off", strings.HasPrefix("false", text), strings.HasPrefix("no", text):
		return "false", valid
	}
	return "", invalid
}

// JDBC appends the time zone to a date, and node-postgres a time too. A date's input ignores both.
var datePattern = regexp.MustCompile(`^(\d{4}-\d\d-\d\d)([ T]\d\d:[\d:.]+)? ?(Z|[+-][\d:]+)?$`)

// normalizeDate accepts only ISO 8601, whose meaning does not depend on DateStyle.
func normalizeDate(text string) (string, validity) {
	match := datePattern.FindStringSubmatch(text)
	if match == nil {
		return "", unknown
	}
	if _, err := time.Parse(time.DateOnly, match[1]); err != nil {
		return "", invalid
	}
	return match[1], valid
}
