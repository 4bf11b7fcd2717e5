package replication

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

type generator struct{ *rand.Rand }

func newGenerator(seed uint64) generator { return generator{rand.New(rand.NewPCG(seed, 0))} }

func (g generator) generateNumber() uint64 { return g.Uint64() >> (1 + g.IntN(64)) }

func (g generator) generateBytes() (data []byte) {
	for range g.IntN(3) * g.IntN(100) {
		data = append(data, byte(g.Uint32()))
	}
	return data
}

func (g generator) generateEntries() (entries []*pb.Entry) {
	firstIndex := g.generateNumber()
	for i := range g.Uint64N(4) {
		entries = append(entries, newEntry(firstIndex+i, g.generateNumber(), pb.EntryType(g.IntN(2)), g.generateBytes()))
	}
	return entries
}

func (g generator) generateMembership() membership {
	generated := membership{index: g.generateNumber()}
	for range g.IntN(5) {
		generated.members = append(generated.members, Member{Node: string(g.generateBytes()), Learner: g.IntN(2) == 0})
	}
	for range g.IntN(3) {
		id := entryID{g.generateNumber(), g.generateNumber()}
		generated.branches = append(generated.branches, branch{id, g.generateNumber(), g.Uint64(), g.generateNumber()})
	}
	return generated
}

func (g generator) generateMessage(from, to uint64) message {
	m := message{kind: kindRaft + messageKind(g.IntN(4)), group: g.Uint32()}
	switch m.kind {
	case kindRaft:
		m.raft = &pb.Message{
			Type: pb.MessageType(g.IntN(20)).Enum(), From: &from, To: &to, Term: new(g.generateNumber()), LogTerm: new(g.generateNumber()),
			Index: new(g.generateNumber()), Commit: new(g.generateNumber()), RejectHint: new(g.generateNumber()), Reject: new(g.IntN(2) == 0),
			Context: g.generateBytes(), Entries: g.generateEntries(),
		}
	case kindProbe, kindProbeReply:
		m.probe = &probe{
			nonce: g.Uint64(), term: g.generateNumber(), last: entryID{g.generateNumber(), g.generateNumber()}, isTrusted: g.IntN(2) == 0,
			committed: g.generateMembership(), logged: g.generateMembership(), commit: g.generateNumber(),
			isInRecoveringMajority: g.IntN(2) == 0,
		}
	case kindResetProgress:
	}
	return m
}

func (g generator) generateRecord() record {
	c := record{
		kind: recordAppend + recordKind(g.IntN(5)), group: g.Uint32(), entries: g.generateEntries(),
		hardState: hardState{g.generateNumber(), g.Uint64(), g.generateNumber()},
	}
	if c.hasBase() {
		c.base, c.baseMembership = entryID{g.generateNumber(), g.generateNumber()}, g.generateMembership()
	}
	return c
}

func encodePacket(original packet) []byte {
	w := &wire.Writer{Buffer: encodePacketHeader(original.sender)}
	for _, m := range original.messages {
		m.encode(w)
	}
	for _, p := range original.reports {
		p.encode(w)
	}
	return w.Buffer
}

func isEqualPacket(a, b packet) bool {
	return a.sender == b.sender && slices.Equal(a.reports, b.reports) && slices.EqualFunc(a.messages, b.messages, func(a, b message) bool {
		return a.kind == b.kind && a.group == b.group && proto.Equal(a.raft, b.raft) && reflect.DeepEqual(a.probe, b.probe)
	})
}

func TestPacketsRoundTrip(t *testing.T) {
	for seed := range uint64(1000) {
		g, isPing := newGenerator(seed), seed%4 == 0
		original := packet{sender: string(g.generateBytes())}
		for range 1 + g.IntN(4) {
			if isPing {
				original.reports = append(original.reports, report{
					g.Uint32(), role(g.IntN(5)), g.IntN(2) == 0, g.IntN(2) == 0, g.IntN(2) == 0,
					g.generateNumber(), g.generateNumber(),
				})
			} else {
				original.messages = append(original.messages, g.generateMessage(computeRaftID(original.sender), seed))
			}
		}
		data := encodePacket(original)
		if decoded, err := decodePacket(data, seed, isPing); err != nil || !isEqualPacket(decoded, original) {
			t.Fatalf("seed %d: got %+v, %v; expected %+v", seed, decoded, err, original)
		}
		if _, err := decodePacket(data[:len(data)-1], seed, isPing); err == nil {
			t.Fatalf("seed %d: a truncated packet was accepted", seed)
		}
	}
}

func TestRecordsRoundTripWithTheirDataOffsets(t *testing.T) {
	for seed := range uint64(1000) {
		original, w := newGenerator(seed).generateRecord(), &wire.Writer{}
		var encodedOffsets, decodedOffsets []int
		original.encode(w, func(entry *pb.Entry, offset int) {
			encodedOffsets = append(encodedOffsets, offset)
			if !bytes.HasPrefix(w.Buffer[offset:], entry.Data) {
				t.Fatalf("seed %d: the data is not at offset %d", seed, offset)
			}
		})
		var decoded record
		r := wire.NewReader(w.Buffer)
		decoded.decode(r, func(distance int) { decodedOffsets = append(decodedOffsets, len(w.Buffer)-distance) })
		if err := r.Finish(); err != nil || !reflect.DeepEqual(decoded, original) || !slices.Equal(encodedOffsets, decodedOffsets) {
			t.Fatalf("seed %d: got %+v at %v, %v; expected %+v at %v", seed, decoded, decodedOffsets, err, original, encodedOffsets)
		}
	}
}

func FuzzPacket(f *testing.F) {
	for seed := range uint64(8) {
		f.Add(encodePacket(packet{sender: "n0", messages: []message{newGenerator(seed).generateMessage(1, 2)}}), false)
	}
	f.Fuzz(func(t *testing.T, data []byte, isPing bool) {
		if decoded, err := decodePacket(data, 2, isPing); err == nil {
			if again, err := decodePacket(encodePacket(decoded), 2, isPing); err != nil || !isEqualPacket(again, decoded) {
				t.Fatalf("got %+v, %v after encoding %+v", again, err, decoded)
			}
		}
	})
}

func FuzzReplayRecords(f *testing.F) {
	for seed := range uint64(8) {
		w := &wire.Writer{}
		c := newGenerator(seed).generateRecord()
		c.encode(w, nil)
		f.Add(w.Buffer)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		stored := storedState{logs: map[uint32]*groupLog{}, tombstones: map[uint32]tombstone{}}
		if stored.replayRecords(data, 1<<32) != nil || stored.validate("") != nil {
			return
		}
		for _, log := range stored.logs {
			if term, err := log.getTerm(log.getLastIndex()); err != nil || term != log.getLastID().term {
				t.Fatalf("the last entry of %+v has term %d, %v", log, term, err)
			}
		}
	})
}
