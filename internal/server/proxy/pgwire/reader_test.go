package pgwire

import (
	"bytes"
	"math/rand/v2"
	"net"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"golang.org/x/sync/semaphore"
)

const testBudgetBytes = 400_000

// readMessages feeds input in pieces of random lengths, and returns the complete messages before the first error.
func readMessages(t *testing.T, input []byte, random *rand.Rand) (messages [][]byte, err error) {
	budget := semaphore.NewWeighted(testBudgetBytes)
	reader := NewReader(ReaderOptions{BufferLength: 64, WholeTypes: "Q", MaxWholeLength: testBudgetBytes / 2, Budget: budget})
	defer func() {
		reader.ReleaseBuffer()
		if !budget.TryAcquire(testBudgetBytes) {
			t.Error("the reader has not returned its budget")
		}
	}()
	var current []byte
	for {
		frame, isComplete, err := reader.Next()
		switch {
		case err != nil || !isComplete && len(input) == 0:
			return messages, err
		case !isComplete:
			space, err := reader.GetSpace()
			if err != nil || len(space) == 0 {
				t.Fatalf("got %d bytes of space, and the error %v", len(space), err)
			}
			byteCount := copy(space, input[:min(len(input), 1+random.IntN(1<<random.IntN(18)))])
			input = input[byteCount:]
			reader.Fill(byteCount)
			continue
		case frame.IsContinuation != (current != nil), frame.IsPartial && frame.Type == Query,
			frame.IsPartial && !frame.IsContinuation && len(frame.Bytes) < 32:
			t.Fatalf("unexpected frame of type %q and length %d", frame.Type, len(frame.Bytes))
		}
		reader.IsSyncNext()
		current = append(current, frame.Bytes...)
		if !frame.IsPartial {
			messages, current = append(messages, current), nil
		}
	}
}

func TestReaderReturnsTheMessagesOfAnyDivisionOfItsInput(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var expected [][]byte
		for range 20 {
			body := make([]byte, random.IntN(1<<random.IntN(18)))
			_, _ = rand.NewChaCha8([32]byte{byte(random.Uint32())}).Read(body)
			expected = append(expected, append(AppendHeader(nil, "QBdS"[random.IntN(4)], len(body)), body...))
		}
		actual, err := readMessages(t, slices.Concat(expected...), random)
		if err != nil || !slices.EqualFunc(actual, expected, bytes.Equal) {
			t.Fatalf("seed %d: got %d of %d messages, or other ones, and the error %v", seed, len(actual), len(expected), err)
		}
	}
}

func TestReadersShareOneBudget(t *testing.T) {
	options := ReaderOptions{BufferLength: 64, WholeTypes: "Q", MaxWholeLength: testBudgetBytes, Budget: semaphore.NewWeighted(testBudgetBytes)}
	for _, expectedCode := range []string{"", OutOfMemory} {
		reader := NewReader(options)
		space, _ := reader.GetSpace()
		reader.Fill(copy(space, AppendHeader(nil, Query, testBudgetBytes/2)))
		_, _, _ = reader.Next()
		if _, err := reader.GetSpace(); GetCode(err) != expectedCode {
			t.Fatalf("got the error %v, expected the code %q", err, expectedCode)
		}
	}
}

func TestBindAgreesWithPgproto3(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 1000 {
		bind := pgproto3.Bind{
			DestinationPortal: "portal"[:random.IntN(7)], PreparedStatement: "name"[:random.IntN(5)],
			ParameterFormatCodes: make([]int16, random.IntN(3)), ResultFormatCodes: make([]int16, random.IntN(3)),
		}
		for range random.IntN(5) {
			bind.Parameters = append(bind.Parameters, [][]byte{nil, {}, {0}, []byte("value")}[random.IntN(4)])
		}
		frame := Frame{Bytes: AppendEncoded(nil, &bind)}
		fields := Fields{Rest: frame.GetBody()}
		fields.ReadString()
		fields.ReadString()
		for index, expected := range append(bind.Parameters, nil) {
			if actual := FindBindParameter(fields.Rest, index); !bytes.Equal(actual, expected) || (actual == nil) != (expected == nil) {
				t.Fatalf("parameter %d of %v is %q", index, bind, actual)
			}
		}
		bind.PreparedStatement = "other"
		if actual := AppendRenamedBind(nil, frame, "other"); !bytes.Equal(actual, AppendEncoded(nil, &bind)) {
			t.Fatalf("%v is encoded as %q", bind, actual)
		}
	}
}

func FuzzReader(f *testing.F) {
	f.Add(AppendEncoded(nil, &pgproto3.Query{String: "SELECT 1"}, &pgproto3.Bind{Parameters: [][]byte{{1}}}, &pgproto3.Sync{}), uint64(1))
	f.Add([]byte("Q\x7f\xff\xff\xff"), uint64(2))
	f.Fuzz(func(t *testing.T, input []byte, seed uint64) {
		messages, _ := readMessages(t, input, rand.New(rand.NewPCG(seed, 0)))
		if !bytes.HasPrefix(input, slices.Concat(messages...)) {
			t.Fatalf("the messages %q are not a prefix of the input", messages)
		}
		for _, message := range messages {
			FindBindParameter(message[HeaderLength:], int(seed%4))
			_ = DecodeError(message[HeaderLength:])
		}
	})
}

// scriptedConnection reads fixed input, and discards what is written.
type scriptedConnection struct {
	net.Conn
	input *bytes.Reader
}

func (c scriptedConnection) Read(buffer []byte) (int, error) { return c.input.Read(buffer) }
func (c scriptedConnection) Write(data []byte) (int, error)  { return len(data), nil }

func FuzzStartup(f *testing.F) {
	packet := Startup{Code: pgproto3.ProtocolVersion30, Body: []byte("user\x00name\x00\x00")}.Encode()
	f.Add(packet)
	f.Add(slices.Concat(Startup{Code: gssRequestCode}.Encode(), Startup{Code: sslRequestCode}.Encode(), packet))
	f.Fuzz(func(t *testing.T, input []byte) {
		_, startup, err := AcceptStartup(scriptedConnection{input: bytes.NewReader(input)}, nil)
		if err != nil {
			return
		}
		if !bytes.Contains(input, startup.Encode()) {
			t.Fatalf("the input lacks the packet %v", startup)
		}
		parameters, err := startup.DecodeParameters()
		if err == nil && EncodeParameters(parameters...)+"\x00" != string(startup.Body) {
			t.Fatalf("the parameters %q differ from the body %q", parameters, startup.Body)
		}
	})
}
