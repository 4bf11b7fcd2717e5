package replication

import (
	"errors"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

func TestPacketForAnotherNodeIsDropped(t *testing.T) {
	w := wire.Writer{Buffer: appendRecipient(encodePacketHeader("sender"), "recipient")}
	message{kind: kindResetProgress, group: 7}.encode(&w)
	if decoded, err := decodePacket(w.Buffer, computeRaftID("recipient"), false); err != nil || len(decoded.messages) != 1 {
		t.Fatalf("the recipient got %+v and error %v, expected one message", decoded, err)
	}
	if _, err := decodePacket(w.Buffer, computeRaftID("other"), false); !errors.Is(err, errWrongRecipient) {
		t.Fatalf("another node got error %v, expected %v", err, errWrongRecipient)
	}
}
