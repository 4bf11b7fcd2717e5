package replication

import (
	"log/slog"
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// electionFixture is four replicas without a loop or a disk, whose messages the test delivers.
type electionFixture struct {
	*testing.T
	replicas        map[string]*replica
	applied, logged membership
}

// startElection makes "a" a candidate. With isPromoting, the promotion of "d" is logged and not yet committed.
func startElection(t *testing.T, isPromoting bool) *electionFixture {
	names := []string{"a", "b", "c", "d"}
	f := &electionFixture{t, map[string]*replica{}, newInitialMembership(names), newInitialMembership(names)}
	f.applied.members[3].Learner = isPromoting
	for _, name := range names {
		f.startEmptyReplica(name)
	}
	f.replicas["a"].stepLocal(pb.MsgHup)
	f.processReady(f.replicas["a"])
	return f
}

func (f *electionFixture) startEmptyReplica(name string) {
	r := &replica{
		host:  &Host{id: computeRaftID(name), options: Options{NodeName: name}},
		loop:  &loop{peers: map[uint64]*peer{}},
		group: &Group{logger: slog.New(slog.DiscardHandler)},
		log:   &groupLog{base: bootstrapID, baseMembership: f.logged}, membership: f.applied,
	}
	for _, member := range f.applied.members {
		if member.Node != name {
			other := &peer{name: member.Node, id: computeRaftID(member.Node), messages: &sendQueue{limit: maxQueuedMessageBytes}}
			r.loop.peers[other.id], r.others = other, append(r.others, &remoteMember{Member: member, peer: other})
		}
	}
	storage := raft.NewMemoryStorage()
	err := storage.ApplySnapshot(&pb.Snapshot{Metadata: &pb.SnapshotMetadata{
		ConfState: f.applied.buildConfState(), Index: new(bootstrapID.index), Term: new(bootstrapID.term),
	}})
	if err == nil {
		r.raft, err = raft.NewRawNode(&raft.Config{
			ID: r.host.id, ElectionTick: electionTicks, HeartbeatTick: 1, Storage: storage, MaxInflightMsgs: 1,
			Logger: raftLogger{r.group.logger},
		})
	}
	if err != nil {
		f.Fatal(err)
	}
	f.replicas[name] = r
}

func (f *electionFixture) processReady(r *replica) {
	for r.raft.HasReady() {
		ready, status := r.raft.Ready(), r.raft.BasicStatus()
		r.log.term, r.log.vote, r.state = status.GetTerm(), status.GetVote(), status.RaftState
		if r.state == raft.StateLeader {
			return
		}
		if ready.SoftState != nil && r.state == raft.StateCandidate {
			r.election.candidacyTime = time.Now().Add(time.Hour) // The candidate's clock is stopped.
			r.requestPromotedVotes()
		}
		for _, m := range ready.Messages {
			r.sendRaftMessage(m)
		}
		r.raft.Advance(ready)
	}
}

func (f *electionFixture) deliverMessages(from, to *replica) {
	queue := from.loop.peers[to.host.id].messages
	in := wire.NewReader(queue.writer.Buffer)
	queue.writer.Buffer = nil
	for in.Len() > 0 && to.state != raft.StateLeader {
		to.handleMessage(to.loop.peers[from.host.id], decodeMessage(in, from.host.id, to.host.id))
		f.processReady(to)
	}
}

// exchangeMessages makes one round trip from the candidate to each of voters, and then checks whether it leads.
func (f *electionFixture) exchangeMessages(expectsLeader bool, voters ...string) {
	f.Helper()
	candidate := f.replicas["a"]
	for _, name := range voters {
		f.deliverMessages(candidate, f.replicas[name])
		f.deliverMessages(f.replicas[name], candidate)
	}
	if isLeader := candidate.state == raft.StateLeader; isLeader != expectsLeader {
		f.Fatalf("after the replies of %v, isLeader = %t, expected %t", voters, isLeader, expectsLeader)
	}
}

func TestConfirmedVotesElectALeader(t *testing.T) {
	startElection(t, false).exchangeMessages(true, "b", "c", "b", "c")
}

func TestForgottenVoteElectsNoLeaderWithAStoppedClock(t *testing.T) {
	f := startElection(t, false)
	f.exchangeMessages(false, "b")
	f.startEmptyReplica("b")
	f.exchangeMessages(false, "c", "b", "c")
}

func TestCandidateNeedsAMajorityOfALoggedPromotion(t *testing.T) {
	f := startElection(t, true)
	f.exchangeMessages(false, "b", "b")
	f.exchangeMessages(true, "d", "b", "d")
}
