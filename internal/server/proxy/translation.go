package proxy

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
	"github.com/tablesplit/tablesplit/internal/server/proxy/source"
)

// The client sees only the source's names and OIDs. A shard's connection translates them in both directions.

const firstUserOID = 16384

// getRenamedSchema returns the schema that the connection's statements have to name, or "".
func (c *serverConnection) getRenamedSchema() string {
	if c.side == nil || !c.side.renamesSchema {
		return ""
	}
	return c.side.schema
}

// appendParse appends a client's statement for the connection's side.
func (c *serverConnection) appendParse(name, text, parameterTypes string) {
	if schema := c.getRenamedSchema(); schema != "" && c.query != nil {
		text = string(c.query.AppendText(nil, schema))
	}
	c.output = pgwire.AppendParse(c.output, name, text, c.localizeTypes(parameterTypes))
}

// translateOID replaces the type OID at the start of encoded, in place, and returns the one that was there.
func translateOID(encoded []byte, pairs map[source.ObjectID]source.ObjectID) uint32 {
	oid := binary.BigEndian.Uint32(encoded)
	if oid < firstUserOID {
		return oid
	}
	if paired, isPaired := pairs[source.ObjectID{OID: oid}]; isPaired {
		binary.BigEndian.PutUint32(encoded, paired.OID)
	}
	return oid
}

// translateTypes takes a count and type OIDs, as in a Parse or a ParameterDescription.
func translateTypes(encoded []byte, pairs map[source.ObjectID]source.ObjectID) {
	for offset := 2; offset+4 <= len(encoded); offset += 4 {
		translateOID(encoded[offset:], pairs)
	}
}

// translateArray replaces the element type in an array's binary format. The text format starts with a bracket.
func translateArray(value []byte, pairs map[source.ObjectID]source.ObjectID) {
	const elementTypeOffset = 8
	if len(value) >= elementTypeOffset+4 && value[0] == 0 {
		translateOID(value[elementTypeOffset:], pairs)
	}
}

func (c *serverConnection) localizeTypes(parameterTypes string) string {
	if c.description == nil || len(parameterTypes) <= 2 {
		return parameterTypes
	}
	encoded := []byte(parameterTypes)
	translateTypes(encoded, c.description.FromSource)
	return string(encoded)
}

// localizeBind returns a Bind whose arrays have the element types of the connection's database.
func (c *serverConnection) localizeBind(frame pgwire.Frame, parameterTypes string) pgwire.Frame {
	if c.description == nil {
		return frame
	}
	isCopied := false
	for offset := 2; offset+4 <= len(parameterTypes); offset += 4 {
		oid := binary.BigEndian.Uint32([]byte(parameterTypes[offset : offset+4]))
		if oid < firstUserOID || !c.description.ArrayTypes[c.description.FromSource[source.ObjectID{OID: oid}].OID] {
			continue
		}
		if !isCopied {
			frame.Bytes, isCopied = slices.Clone(frame.Bytes), true
		}
		fields := pgwire.Fields{Rest: frame.GetBody()}
		fields.ReadString()
		fields.ReadString()
		translateArray(pgwire.FindBindParameter(fields.Rest, offset/4), c.description.FromSource)
	}
	return frame
}

// describeUnknownColumns follows a Bind. Only a named statement has been described for its arrayColumns.
func (c *serverConnection) describeUnknownColumns(bind pgwire.Frame) {
	_, names := decodeStep(bind)
	if c.description == nil || len(names.statement) > 0 || c.isSkipping {
		return
	}
	c.output = pgwire.AppendEncoded(c.output, &pgproto3.Describe{ObjectType: portalTarget, Name: string(names.portal)})
	c.expect(request{messageType: pgwire.Describe, origin: forClient})
}

// translateReply gives the first frame of a reply the source's OIDs, in place.
func (c *serverConnection) translateReply(frame pgwire.Frame) {
	if c.description == nil {
		return
	}
	switch frame.Type {
	case pgwire.ParameterDescription:
		translateTypes(frame.GetBody(), c.description.ToSource)
	case pgwire.RowDescription:
		c.translateColumns(frame.GetBody())
	case pgwire.NoData, pgwire.ReadyForQuery:
		c.arrayColumns = nil
	case pgwire.DataRow:
		if len(c.arrayColumns) > 0 {
			c.translateRow(frame.GetBody())
		}
	}
}

func (c *serverConnection) translateColumns(body []byte) {
	const attributesLength, numberOffset, typeOffset = 18, 4, 6
	pairs, fields := c.description.ToSource, pgwire.Fields{Rest: body}
	c.arrayColumns = nil
	for index := range fields.ReadCount() {
		fields.ReadString()
		attributes := fields.ReadBytes(attributesLength)
		if fields.IsInvalid {
			return
		}
		origin := source.ObjectID{
			OID: binary.BigEndian.Uint32(attributes), Column: int16(binary.BigEndian.Uint16(attributes[numberOffset:])),
		}
		if origin.OID >= firstUserOID {
			// A column that the source lacks has no origin.
			paired := pairs[origin]
			binary.BigEndian.PutUint32(attributes, paired.OID)
			binary.BigEndian.PutUint16(attributes[numberOffset:], uint16(paired.Column))
		}
		if oid := translateOID(attributes[typeOffset:], pairs); oid >= firstUserOID && c.description.ArrayTypes[oid] {
			c.arrayColumns = append(c.arrayColumns, index)
		}
	}
}

func (c *serverConnection) translateRow(body []byte) {
	fields := pgwire.Fields{Rest: body}
	for index := range fields.ReadCount() {
		if value := fields.ReadValue(); slices.Contains(c.arrayColumns, index) {
			translateArray(value, c.description.ToSource)
		}
	}
}

// appendSourceError appends an ErrorResponse of a shard's schema as the source would have sent it. It omits the
// position, which is in the rewritten text.
func appendSourceError(output []byte, frame pgwire.Frame, shardSchema, sourceSchema string) []byte {
	const positionField, schemaField, messageField = 'P', 's', 'M'
	var body []byte
	for field := range bytes.SplitSeq(frame.GetBody(), []byte{0}) {
		switch {
		case len(field) == 0 || field[0] == positionField:
			continue
		case field[0] == schemaField && string(field[1:]) == shardSchema:
			field = append([]byte{schemaField}, sourceSchema...)
		case field[0] == messageField:
			field = bytes.ReplaceAll(field, []byte(shardSchema+"."), []byte(sourceSchema+"."))
		}
		body = append(append(body, field...), 0)
	}
	return append(append(pgwire.AppendHeader(output, pgwire.ErrorResponse, len(body)+1), body...), 0)
}
