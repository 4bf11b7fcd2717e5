package replication

import (
	"slices"

	"github.com/zeebo/xxh3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// phantomID is a Raft ID that no node has. Messages to it are dropped.
const phantomID = 1

// Member is one replica of a group. A learner does not vote, and is promoted
// automatically once it has caught up.
type Member struct {
	Node    string `json:"node"`
	Learner bool   `json:"learner,omitempty"`
}

// computeRaftID avoids 0, phantomID and the values that Raft reserves near the maximum.
func computeRaftID(node string) uint64 { return xxh3.HashString(node)>>2 + 2 }

// membership is the complete member list as of a log index, preferred leader first. It is immutable.
type membership struct {
	index   uint64
	members []Member
	// branches has the last ones of the history, oldest first; see divergence.go.
	branches []branch
}

func newInitialMembership(nodes []string) membership {
	initial := membership{index: bootstrapID.index}
	for _, node := range nodes {
		initial.members = append(initial.members, Member{Node: node})
	}
	return initial
}

func (m *membership) Encode(w *wire.Writer) {
	w.Uvarint(m.index)
	w.Int(len(m.members))
	for _, member := range m.members {
		w.String(member.Node)
		w.Bool(member.Learner)
	}
	if w.Extension("branches", len(m.branches) > 0) {
		wire.EncodeList(w, m.branches)
	}
}

func (m *membership) Decode(r *wire.Reader) {
	m.index = r.Uvarint()
	m.members, m.branches = nil, nil
	for range r.Count(2) {
		m.members = append(m.members, Member{Node: r.String(), Learner: r.Bool()})
	}
	if r.Extension("branches") {
		m.branches = wire.DecodeList[branch](r, nil)
	}
}

// findMember returns the index of node in m.members, or -1.
func (m *membership) findMember(node string) int {
	return slices.IndexFunc(m.members, func(member Member) bool { return member.Node == node })
}

func (m *membership) isVoter(node string) bool { return slices.Contains(m.members, Member{Node: node}) }

func (m *membership) countVoters() int {
	count := 0
	for _, member := range m.members {
		if !member.Learner {
			count++
		}
	}
	return count
}

func (m *membership) buildConfState() *pb.ConfState {
	state := &pb.ConfState{AutoLeave: new(false)}
	for _, member := range m.members {
		if member.Learner {
			state.Learners = append(state.Learners, computeRaftID(member.Node))
		} else {
			state.Voters = append(state.Voters, computeRaftID(member.Node))
		}
	}
	return state
}

// buildEntry returns the log entry that makes m the membership. Raft only looks at its type.
func (m *membership) buildEntry() *pb.Entry {
	data, err := proto.Marshal(&pb.ConfChange{Context: wire.Marshal(m)})
	if err != nil {
		panic(err)
	}
	return &pb.Entry{Type: pb.EntryConfChange.Enum(), Data: data}
}

func decodeMembershipEntry(index uint64, data []byte) (membership, error) {
	var change pb.ConfChange
	var decoded membership
	if err := proto.Unmarshal(data, &change); err != nil {
		return decoded, err
	}
	err := wire.Unmarshal(change.GetContext(), &decoded)
	decoded.index = index
	return decoded, err
}
