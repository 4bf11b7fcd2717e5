package rpc

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"testing"
)

func TestFrameScannerIgnoresHowTheBytesAreSplit(t *testing.T) {
	for seed := range uint64(200) {
		source := rand.New(rand.NewPCG(seed, 0))
		var data []byte
		var expected, actual []Frame
		for callID := range uint32(10) {
			body, kind := bytes.Repeat([]byte{byte(callID)}, 1+source.IntN(2<<source.IntN(17))), kindCall+frameKind(source.IntN(6))
			data = append(appendHeader(data, kind, callID, 0, "method", len(body)), body...)
			if len(body) > maxScannedBodyBytes {
				body = nil
			}
			expected = append(expected, Frame{CallID: callID, Method: []byte("method"), Body: body, IsResult: kind == kindResult})
		}
		scanner := NewFrameScanner(func(frame Frame) {
			frame.Method, frame.Body = bytes.Clone(frame.Method), bytes.Clone(frame.Body)
			actual = append(actual, frame)
		})
		for len(data) > 0 {
			count := min(len(data), 1+source.IntN(2<<source.IntN(16)))
			scanner.Scan(data[:count])
			data = data[count:]
		}
		if !reflect.DeepEqual(actual, expected) {
			t.Fatalf("seed %d: the %d scanned frames differ from the %d that were sent", seed, len(actual), len(expected))
		}
	}
}
