package replication

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

func TestCompressedEntryHasTheSameCommands(t *testing.T) {
	var buffer wire.Writer
	for repeatCount, expectedKind := range map[int]byte{
		1: entryWithCommands, 3: entryWithCompressedCommands, 4 * maxCompressionRatio: entryWithCommands,
	} {
		source, data := rand.NewChaCha8([32]byte{}), wire.Writer{Buffer: []byte{entryWithCommands}}
		expected := make([][]byte, 100)
		for i := range expected {
			part := make([]byte, 50)
			_, _ = source.Read(part)
			expected[i] = bytes.Repeat(part, repeatCount)
			data.Bytes(expected[i])
		}
		entry := compressEntry(&buffer, data.Buffer, len(expected))
		commands, err := appendCommands(nil, entry)
		isEqual := slices.EqualFunc(commands, expected, func(c Command, e []byte) bool {
			return bytes.Equal(c.Data, e)
		})
		if err != nil || !isEqual || entry[0] != expectedKind {
			t.Errorf("%d repeats: kind %d, %d commands and error %v; expected kind %d and equal commands",
				repeatCount, entry[0], len(commands), err, expectedKind)
		}
		if _, err := appendCommands(nil, entry[:len(entry)-1]); err == nil {
			t.Errorf("with %d repeats, a truncated entry was decoded", repeatCount)
		}
	}
}
