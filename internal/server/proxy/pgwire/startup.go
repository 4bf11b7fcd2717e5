package pgwire

import (
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"strings"
)

// The codes that begin the first packet of a connection. Any other is a protocol version.
const (
	CancelRequestCode = 80877102
	sslRequestCode    = 80877103
	gssRequestCode    = 80877104
)

const (
	// ALPNProtocol is what a client that begins with TLS must offer.
	ALPNProtocol = "postgresql"
	// MaxLoginMessageLength is PostgreSQL's limit of a startup packet.
	MaxLoginMessageLength = 10000
	tlsHandshakeRecord    = 0x16
)

// Startup is a StartupMessage or a CancelRequest.
type Startup struct {
	Code uint32
	Body []byte
}

// prefixedConnection returns the bytes that were read to detect TLS, and then those of Conn.
type prefixedConnection struct {
	net.Conn
	prefix []byte
}

func (c *prefixedConnection) Read(buffer []byte) (int, error) {
	if len(c.prefix) == 0 {
		return c.Conn.Read(buffer)
	}
	byteCount := copy(buffer, c.prefix)
	c.prefix = c.prefix[byteCount:]
	return byteCount, nil
}

// AcceptStartup negotiates encryption with a client, and returns the connection to continue on, also after an error.
// Nothing is read ahead, so plaintext that follows an SSLRequest fails the handshake.
func AcceptStartup(connection net.Conn, tlsConfig *tls.Config) (net.Conn, Startup, error) {
	var requestedCodes []uint32
	for {
		header := make([]byte, 8)
		if _, err := io.ReadFull(connection, header); err != nil {
			return connection, Startup{}, err
		}
		if header[0] == tlsHandshakeRecord && tlsConfig != nil && len(requestedCodes) == 0 {
			encrypted := tls.Server(&prefixedConnection{Conn: connection, prefix: header}, tlsConfig)
			if err := encrypted.Handshake(); err != nil {
				return encrypted, Startup{}, err
			}
			if encrypted.ConnectionState().NegotiatedProtocol != ALPNProtocol {
				return encrypted, Startup{}, NewError(ProtocolViolation, "direct TLS needs ALPN %q", ALPNProtocol)
			}
			connection, requestedCodes = encrypted, []uint32{sslRequestCode, gssRequestCode}
			continue
		}
		length, code := binary.BigEndian.Uint32(header), binary.BigEndian.Uint32(header[4:])
		if length < 8 || length > MaxLoginMessageLength || slices.Contains(requestedCodes, code) {
			return connection, Startup{}, NewError(ProtocolViolation, "invalid startup packet of length %d", length)
		}
		if code != sslRequestCode && code != gssRequestCode {
			body := make([]byte, length-8)
			_, err := io.ReadFull(connection, body)
			return connection, Startup{Code: code, Body: body}, err
		}
		requestedCodes = append(requestedCodes, code)
		answer := []byte("N")
		if code == sslRequestCode && tlsConfig != nil {
			answer = []byte("S")
		}
		if _, err := connection.Write(answer); err != nil {
			return connection, Startup{}, err
		}
		if answer[0] == 'S' {
			connection = tls.Server(connection, tlsConfig)
		}
	}
}

// RequestTLS sends an SSLRequest, and completes the handshake.
func RequestTLS(connection net.Conn, tlsConfig *tls.Config) (net.Conn, error) {
	packet := binary.BigEndian.AppendUint32([]byte{0, 0, 0, 8}, sslRequestCode)
	if _, err := connection.Write(packet); err != nil {
		return nil, err
	}
	if _, err := io.ReadFull(connection, packet[:1]); err != nil {
		return nil, err
	}
	if packet[0] != 'S' {
		return nil, NewError(ConnectionFailure, "the server at %s does not accept TLS", connection.RemoteAddr())
	}
	encrypted := tls.Client(connection, tlsConfig)
	return encrypted, encrypted.Handshake()
}

// Encode returns the packet.
func (s Startup) Encode() []byte {
	packet := binary.BigEndian.AppendUint32(nil, uint32(len(s.Body)+8))
	return append(binary.BigEndian.AppendUint32(packet, s.Code), s.Body...)
}

// Parameter is a setting's name and value.
type Parameter struct{ Name, Value string }

// DecodeParameters returns the parameters of a StartupMessage, in their order.
func (s Startup) DecodeParameters() ([]Parameter, error) {
	var parameters []Parameter
	fields := Fields{Rest: s.Body}
	for name := fields.ReadString(); len(name) > 0; name = fields.ReadString() {
		parameters = append(parameters, Parameter{Name: string(name), Value: string(fields.ReadString())})
	}
	if fields.IsInvalid || len(fields.Rest) > 0 {
		return nil, NewError(ProtocolViolation, "invalid startup packet layout: expected a terminator as the last byte")
	}
	return parameters, nil
}

// EncodeParameters returns parameters as in a StartupMessage, without its terminator.
func EncodeParameters(parameters ...Parameter) string {
	var encoded strings.Builder
	for _, parameter := range parameters {
		encoded.WriteString(parameter.Name + "\x00" + parameter.Value + "\x00")
	}
	return encoded.String()
}

// ReadLoginMessage reads one message of a login, and nothing beyond it.
func ReadLoginMessage(connection io.Reader) (messageType byte, body []byte, err error) {
	header := make([]byte, HeaderLength)
	if _, err := io.ReadFull(connection, header); err != nil {
		return 0, nil, err
	}
	length := binary.BigEndian.Uint32(header[1:])
	if length < 4 || length > MaxLoginMessageLength {
		return 0, nil, NewError(ProtocolViolation, "invalid length %d of message type %q in a login", length, header[0])
	}
	body = make([]byte, length-4)
	_, err = io.ReadFull(connection, body)
	return header[0], body, err
}
