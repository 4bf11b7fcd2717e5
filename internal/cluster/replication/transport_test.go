package replication

import (
	"bytes"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

func TestBacklogIsSentInPacketsOfWholeMessages(t *testing.T) {
	const messageBytes = maxMessageBytes - 1
	q := &sendQueue{limit: maxQueuedMessageBytes}
	var buffer []byte
	for _, messageCount := range []int{maxInflightBytes / maxMessageBytes, 0, 1, 3} {
		var expected, sent []byte
		for i := range messageCount {
			encoded := bytes.Repeat([]byte{byte(i)}, messageBytes)
			expected = append(expected, encoded...)
			q.enqueue(func(w *wire.Writer) { w.Raw(encoded) })
		}
		var err error
		buffer, err = q.sendPackets(buffer, func(packet []byte) error {
			if len(packet) == 0 || len(packet)%messageBytes != 0 || len(packet) > fullPacketBytes+maxMessageBytes {
				t.Errorf("a packet has %d bytes, expected 1 to 3 messages of %d", len(packet), messageBytes)
			}
			sent = append(sent, packet...)
			return nil
		})
		if err != nil || !bytes.Equal(sent, expected) {
			t.Fatalf("%d bytes were sent with error %v, expected the %d queued ones in order", len(sent), err, len(expected))
		}
	}
}
