package pgtable

import "github.com/jackc/pgx/v5/pgtype"

// isVaryingText reports whether typeOID is text or varchar, which have the same values and formats.
func isVaryingText(typeOID uint32) bool {
	return typeOID == pgtype.TextOID || typeOID == pgtype.VarcharOID
}

// IsWidenedBy reports whether other has another type that accepts every value of c unchanged, and to which ALTER TABLE
// therefore converts without a rewrite.
func (c *Column) IsWidenedBy(other *Column) bool {
	if !c.hasFormatOf(other.TypeOID) || c.SQLType == other.SQLType {
		return false
	}
	isUnlimited, isRaised := other.TypeModifier < 0, c.TypeModifier >= 0 && other.TypeModifier > c.TypeModifier
	typeOID := c.TypeOID
	if c.IsArray {
		typeOID, isRaised = c.ElementOID, false // The server rewrites an array for any other limit than none.
	}
	switch typeOID {
	case pgtype.TextOID, pgtype.VarcharOID, pgtype.VarbitOID:
		return isUnlimited || isRaised
	case pgtype.NumericOID:
		// The upper 16 bits of the modifier are the precision, and the lower the scale.
		return isUnlimited || isRaised && uint16(c.TypeModifier) == uint16(other.TypeModifier)
	case pgtype.TimestampOID, pgtype.TimestamptzOID, pgtype.TimeOID, pgtype.TimetzOID:
		const maxPrecision = 6
		return isUnlimited || isRaised || !c.IsArray && other.TypeModifier == maxPrecision
	}
	return false
}

// hasFormatOf reports whether c can read the values that the log has from before or after a widening to typeOID.
func (c *Column) hasFormatOf(typeOID uint32) bool {
	return c.TypeOID == typeOID || isVaryingText(c.TypeOID) && isVaryingText(typeOID)
}
