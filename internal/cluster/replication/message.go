package replication

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// A packet is protocolVersion, the sender's node name, from cluster version 3 the recipient's Raft ID, and then messages
// or, for a ping, reports.
const protocolVersion = 1

type messageKind byte

const (
	kindRaft messageKind = iota + 1
	// kindProbe asks a member for its term, log and membership.
	kindProbe
	kindProbeReply
	// kindResetProgress tells the leader that it credits the sender with entries of an earlier process.
	kindResetProgress
	// kindVoteCheck asks a voter for a kindVoteConfirmation; see voteQuorum. Both need cluster version 3.
	kindVoteCheck
	kindVoteConfirmation
)

// message is addressed to one group on one node.
type message struct {
	kind  messageKind
	group uint32
	raft  *pb.Message
	probe *probe
}

// probe is the body of kindProbe, kindVoteCheck and their replies. It describes its sender.
type probe struct {
	// nonce belongs to the asking replica instance and proves that a reply is newer than its start.
	nonce     uint64
	term      uint64
	last      entryID
	isTrusted bool
	committed membership
	logged    membership
	// commit is the commit index, or 0 before cluster version 3.
	commit uint64
	// isInRecoveringMajority means that the sender has seen a majority recover, itself included. It needs cluster version 3.
	isInRecoveringMajority bool
	// isAfterVoteExpiry is not encoded. The receiver sets it if no vote of an earlier process can still count.
	isAfterVoteExpiry bool
}

func (p *probe) Encode(w *wire.Writer) {
	w.Uint64(p.nonce)
	w.Uvarint(p.term)
	w.Uvarint(p.last.term)
	w.Uvarint(p.last.index)
	w.Bool(p.isTrusted)
	p.committed.Encode(w)
	p.logged.Encode(w)
	if w.Extension("commit", p.commit != 0) {
		w.Uvarint(p.commit)
	}
	w.Extension("recovering_majority", p.isInRecoveringMajority)
}

func (p *probe) Decode(r *wire.Reader) {
	*p = probe{nonce: r.Uint64(), term: r.Uvarint(), last: entryID{term: r.Uvarint(), index: r.Uvarint()}, isTrusted: r.Bool()}
	p.committed.Decode(r)
	p.logged.Decode(r)
	if r.Extension("commit") {
		p.commit = r.Uvarint()
	}
	p.isInRecoveringMajority = r.Extension("recovering_majority")
}

func (m message) encode(w *wire.Writer) {
	w.Byte(byte(m.kind))
	w.Uvarint(uint64(m.group))
	switch m.kind {
	case kindRaft:
		w.Byte(byte(m.raft.GetType()))
		w.Uvarint(m.raft.GetTerm())
		w.Uvarint(m.raft.GetLogTerm())
		w.Uvarint(m.raft.GetIndex())
		w.Uvarint(m.raft.GetCommit())
		w.Uvarint(m.raft.GetRejectHint())
		w.Bool(m.raft.GetReject())
		w.Bytes(m.raft.Context)
		encodeEntries(w, m.raft.Entries, nil)
	case kindProbe, kindProbeReply, kindVoteCheck, kindVoteConfirmation:
		m.probe.Encode(w)
	case kindResetProgress:
	}
}

func decodeMessage(r *wire.Reader, from, to uint64) message {
	m := message{kind: messageKind(r.Byte()), group: readUint32(r)}
	switch m.kind {
	case kindRaft:
		m.raft = decodeRaftMessage(r, from, to)
	case kindProbe, kindProbeReply, kindVoteCheck, kindVoteConfirmation:
		m.probe = &probe{}
		m.probe.Decode(r)
	case kindResetProgress:
	default:
		r.Fail()
	}
	return m
}

// decodeRaftMessage allocates the message together with the values of its pointer fields.
func decodeRaftMessage(r *wire.Reader, from, to uint64) *pb.Message {
	block := &struct {
		message                                            pb.Message
		from, to, term, logTerm, index, commit, rejectHint uint64
		messageType                                        pb.MessageType
		reject                                             bool
	}{
		from: from, to: to, messageType: pb.MessageType(r.Byte()),
		term: r.Uvarint(), logTerm: r.Uvarint(), index: r.Uvarint(), commit: r.Uvarint(), rejectHint: r.Uvarint(), reject: r.Bool(),
	}
	m := &block.message
	m.Type, m.From, m.To, m.Term, m.LogTerm = &block.messageType, &block.from, &block.to, &block.term, &block.logTerm
	m.Index, m.Commit, m.RejectHint, m.Reject = &block.index, &block.commit, &block.rejectHint, &block.reject
	m.Context = r.Bytes()
	m.Entries = decodeEntries(r, nil)
	return m
}

type role byte

const (
	roleNone role = iota
	roleIsolated
	roleCandidate
	roleLeader
	// roleFollower means a follower of the ping's recipient.
	roleFollower
)

// report is one group's part of a ping. It stands in for a Raft heartbeat or its response.
type report struct {
	group uint32
	role  role
	// isEligible means that the sender can take over the leadership.
	isEligible bool
	// isRestoring describes the sender. isRecipientBehind is a leader's assessment of the recipient's applied index.
	isRestoring, isRecipientBehind bool
	term                           uint64
	// index is the recipient's retainIndex for roleLeader, and otherwise the applied index.
	index uint64
}

// behindFlag and restoringFlag share a report's byte with the role.
const behindFlag = 0x40

func encodeFlag(isSet bool, flag byte) byte {
	if isSet {
		return flag
	}
	return 0
}

func (p report) encode(w *wire.Writer) {
	w.Uvarint(uint64(p.group))
	w.Byte(byte(p.role) | encodeFlag(p.isRestoring, restoringFlag) | encodeFlag(p.isRecipientBehind, behindFlag))
	w.Bool(p.isEligible)
	w.Uvarint(p.term)
	w.Uvarint(p.index)
}

func decodeReport(r *wire.Reader) report {
	group, flags := readUint32(r), r.Byte()
	decoded := report{
		group: group, role: role(flags &^ (restoringFlag | behindFlag)),
		isRestoring: flags&restoringFlag != 0, isRecipientBehind: flags&behindFlag != 0,
		isEligible: r.Bool(), term: r.Uvarint(), index: r.Uvarint(),
	}
	if decoded.role > roleFollower {
		r.Fail()
	}
	return decoded
}

type packet struct {
	sender   string
	messages []message
	reports  []report
}

func encodePacketHeader(sender string) []byte {
	w := wire.Writer{Buffer: []byte{protocolVersion}}
	w.String(sender)
	return w.Buffer
}

// appendRecipient returns header with the recipient, whose address may meanwhile belong to another node.
func appendRecipient(header []byte, recipient string) []byte {
	w := wire.Writer{Buffer: slices.Clone(header)}
	w.Extension("recipient", true)
	w.Uint64(computeRaftID(recipient))
	return w.Buffer
}

var errWrongRecipient = failure.New(failure.Unavailable, "the packet is addressed to another node")

// decodePacket decodes a packet addressed to Raft ID to. The result aliases data.
func decodePacket(data []byte, to uint64, isPing bool) (packet, error) {
	r := wire.NewReader(data)
	if version := r.Byte(); version != protocolVersion {
		return packet{}, failure.New(failure.Invalid, "replication protocol version %d is not supported; expected %d", version, protocolVersion)
	}
	decoded := packet{sender: r.String()}
	if r.Extension("recipient") && r.Uint64() != to && r.Err() == nil {
		return packet{}, errWrongRecipient
	}
	from := computeRaftID(decoded.sender)
	for r.Len() > 0 && r.Err() == nil {
		if isPing {
			decoded.reports = append(decoded.reports, decodeReport(r))
		} else {
			decoded.messages = append(decoded.messages, decodeMessage(r, from, to))
		}
	}
	return decoded, r.Err()
}
