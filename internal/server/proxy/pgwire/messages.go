package pgwire

import (
	"bytes"
	"encoding/binary"

	"github.com/jackc/pgx/v5/pgproto3"
)

// The types of the messages that a client sends.
const (
	Bind         = 'B'
	Close        = 'C'
	CopyData     = 'd'
	CopyDone     = 'c'
	CopyFail     = 'f'
	Describe     = 'D'
	Execute      = 'E'
	Flush        = 'H'
	FunctionCall = 'F'
	Parse        = 'P'
	Password     = 'p'
	Query        = 'Q'
	Sync         = 'S'
	Terminate    = 'X'
)

// The types of the messages that a server sends.
const (
	Authentication       = 'R'
	BackendKeyData       = 'K'
	BindComplete         = '2'
	CloseComplete        = '3'
	CommandComplete      = 'C'
	CopyInResponse       = 'G'
	CopyOutResponse      = 'H'
	DataRow              = 'D'
	EmptyQueryResponse   = 'I'
	ErrorResponse        = 'E'
	NoData               = 'n'
	NoticeResponse       = 'N'
	NotificationResponse = 'A'
	ParameterDescription = 't'
	ParameterStatus      = 'S'
	ParseComplete        = '1'
	PortalSuspended      = 's'
	ReadyForQuery        = 'Z'
	RowDescription       = 'T'
)

const (
	// StatementTarget marks a Describe or Close of a prepared statement, and not of a portal.
	StatementTarget = 'S'
	// StatusIdle is the status in ReadyForQuery outside a transaction block.
	StatusIdle = 'I'
	// StatusInTransaction is the status in a transaction block that has not failed.
	StatusInTransaction = 'T'
)

// Fields decodes a message's body in place. After a read past its end, IsInvalid is true and all results are empty.
type Fields struct {
	Rest      []byte
	IsInvalid bool
}

// ReadString returns the next string without its terminator.
func (f *Fields) ReadString() []byte {
	value := f.ReadBytes(bytes.IndexByte(f.Rest, 0))
	f.ReadBytes(1)
	return value
}

// ReadBytes returns the next length bytes.
func (f *Fields) ReadBytes(length int) []byte {
	if length < 0 || length > len(f.Rest) {
		f.Rest, f.IsInvalid = nil, true
		return nil
	}
	value := f.Rest[:length]
	f.Rest = f.Rest[length:]
	return value
}

// ReadCount returns the next unsigned 16-bit integer.
func (f *Fields) ReadCount() int {
	value := f.ReadBytes(2)
	if f.IsInvalid {
		return 0
	}
	return int(binary.BigEndian.Uint16(value))
}

// ReadValue returns the next parameter or column, which is nil for NULL.
func (f *Fields) ReadValue() []byte {
	header := f.ReadBytes(4)
	if f.IsInvalid {
		return nil
	}
	length := int32(binary.BigEndian.Uint32(header))
	if length == -1 {
		return nil
	}
	return f.ReadBytes(int(length))
}

// FindBindParameter returns a parameter from the part of a Bind that follows the statement's name, or nil.
func FindBindParameter(arguments []byte, index int) []byte {
	fields := Fields{Rest: arguments}
	fields.ReadBytes(2 * fields.ReadCount())
	if index < 0 || index >= fields.ReadCount() {
		return nil
	}
	for range index {
		fields.ReadValue()
	}
	return fields.ReadValue()
}

// AppendEncoded appends a message that the proxy has built.
func AppendEncoded(output []byte, messages ...pgproto3.Message) []byte {
	for _, message := range messages {
		encoded, err := message.Encode(output)
		if err != nil {
			panic(err) // Only a message of over 1 GB, or of over 65,535 fields, cannot be encoded.
		}
		output = encoded
	}
	return output
}

// AppendHeader starts a message whose body has bodyLength bytes.
func AppendHeader(output []byte, messageType byte, bodyLength int) []byte {
	return binary.BigEndian.AppendUint32(append(output, messageType), uint32(bodyLength+4))
}

// AppendParse appends a Parse. parameterTypes is encoded as in that message, with its count.
func AppendParse(output []byte, name, text, parameterTypes string) []byte {
	output = AppendHeader(output, Parse, len(name)+len(text)+len(parameterTypes)+2)
	output = append(append(output, name...), 0)
	output = append(append(output, text...), 0)
	return append(output, parameterTypes...)
}

// AppendStatementMessage appends a Describe or Close of a prepared statement.
func AppendStatementMessage(output []byte, messageType byte, name string) []byte {
	output = append(AppendHeader(output, messageType, len(name)+2), StatementTarget)
	return append(append(output, name...), 0)
}

// AppendRenamedBind appends the first frame of a valid Bind, with another statement name.
func AppendRenamedBind(output []byte, frame Frame, name string) []byte {
	fields := Fields{Rest: frame.GetBody()}
	portal, oldName := fields.ReadString(), fields.ReadString()
	bodyLength := int(binary.BigEndian.Uint32(frame.Bytes[1:])) - 4
	output = AppendHeader(output, Bind, bodyLength-len(oldName)+len(name))
	output = append(append(output, portal...), 0)
	output = append(append(output, name...), 0)
	return append(output, fields.Rest...)
}
