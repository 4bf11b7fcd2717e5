package replication

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// applyJob is committed entries, which are in response, or else a call that needs the state machine to itself.
type applyJob struct {
	response  *pb.Message
	proposals []*proposal
	// hasBacklog means that more committed entries wait for this job's acknowledgement.
	hasBacklog bool
	call       func()
}

// applier is the goroutine that drives one state machine. The state machine
// may be ahead of the log, so entries up to appliedIndex are skipped.
type applier struct {
	group        *Group
	wake         wait.Signal
	stopped      chan struct{}
	appliedIndex atomic.Uint64
	// isSuspended is set while a restorer has the state machine. The entries through skippedIndex then stay in the log.
	isSuspended  atomic.Bool
	skippedIndex uint64

	mutex sync.Mutex
	queue []applyJob

	commands []Command
	// offsets[i] is the index in commands of the first command of the i-th proposal of the batch.
	offsets []int
}

// enqueue does not wake the applier.
func (a *applier) enqueue(job applyJob) {
	a.mutex.Lock()
	a.queue = append(a.queue, job)
	a.mutex.Unlock()
}

func (a *applier) run() {
	defer close(a.stopped)
	context.AfterFunc(a.group.ctx, a.wake.Notify)
	var jobs []applyJob
	for a.group.ctx.Err() == nil {
		<-a.wake
		a.mutex.Lock()
		jobs, a.queue = a.queue, clearSlice(jobs)
		a.mutex.Unlock()
		start := 0
		for i, job := range jobs {
			if job.call != nil {
				if a.applyJobs(jobs[start:i]); a.group.ctx.Err() == nil {
					job.call()
				}
				start = i + 1
			}
		}
		a.applyJobs(jobs[start:])
	}
}

// failQueuedJobs is called after the loop and run have stopped using a.
func (a *applier) failQueuedJobs() {
	a.mutex.Lock()
	jobs := a.queue
	a.queue = nil
	a.mutex.Unlock()
	a.failJobs(jobs)
}

func (a *applier) failJobs(jobs []applyJob) {
	for _, job := range jobs {
		a.group.failProposals(job.proposals, a.group.newOutcomeUnknownError())
	}
}

// applyJobs makes one Apply call for all of jobs.
func (a *applier) applyJobs(jobs []applyJob) {
	g := a.group
	if len(jobs) == 0 || g.ctx.Err() != nil {
		a.failJobs(jobs)
		return
	}
	// The loop needs the acknowledgement urgently only if Raft may be holding entries back.
	last := jobs[len(jobs)-1]
	wake := last.hasBacklog
	if a.isSuspended.Load() {
		a.skippedIndex = last.response.Entries[len(last.response.Entries)-1].GetIndex()
		a.failJobs(jobs)
	} else if byteCount, err := a.executeJobs(jobs); err != nil {
		return
	} else if byteCount > maxApplyingBytes/8 {
		wake = true
	}
	g.host.loop.post(wake, func(events *events) {
		for _, job := range jobs {
			events.applied = append(events.applied, localMessage{g.replica, job.response})
		}
	})
}

// executeJobs returns the size of the entries. An error stops the host.
func (a *applier) executeJobs(jobs []applyJob) (int, error) {
	g := a.group
	lastIndex, byteCount, err := a.decodeJobs(jobs)
	if err == nil && lastIndex > a.appliedIndex.Load() {
		err = g.machine.Apply(a.commands, lastIndex)
	}
	if err != nil {
		g.host.fail(fmt.Errorf("apply entries up to %d of group %d: %w", lastIndex, g.id, err))
		a.failJobs(jobs)
		return 0, err
	}
	a.advance(lastIndex)
	a.completeProposals(jobs)
	a.commands = clearSlice(a.commands)
	return byteCount, nil
}

// applyEntries applies committed entries that do not come from Raft. It requires isSuspended.
func (a *applier) applyEntries(entries []*pb.Entry) error {
	_, err := a.executeJobs([]applyJob{{response: &pb.Message{Entries: entries}}})
	return err
}

// skipThrough treats the entries up to index as empty.
func (a *applier) skipThrough(index uint64) error {
	return a.applyEntries([]*pb.Entry{newEntry(index, 0, pb.EntryNormal, nil)})
}

// resume applies the skipped entries that the state lacks, and ends the suspension.
func (a *applier) resume(ctx context.Context) error {
	if err := a.group.visitCommitted(ctx, a.appliedIndex.Load(), a.skippedIndex, a.applyEntries); err != nil {
		return err
	}
	a.isSuspended.Store(false)
	a.advance(a.skippedIndex)
	return nil
}

func (a *applier) advance(index uint64) {
	a.group.mutex.Lock()
	a.appliedIndex.Store(max(index, a.appliedIndex.Load()))
	a.group.releaseReads()
	a.group.mutex.Unlock()
}

func (a *applier) decodeJobs(jobs []applyJob) (lastIndex uint64, byteCount int, err error) {
	a.offsets = a.offsets[:0]
	applied, attachments := a.appliedIndex.Load(), a.group.host.attachments
	for _, job := range jobs {
		proposals := job.proposals
		for _, entry := range job.response.Entries {
			lastIndex, byteCount = entry.GetIndex(), byteCount+len(entry.Data)
			offset := len(a.commands)
			if lastIndex > applied {
				if a.commands, err = appendEntryCommands(a.commands, entry); err != nil {
					return lastIndex, 0, fmt.Errorf("this release cannot decode the entry: %w", err)
				}
				for i := offset; i < len(a.commands); i++ {
					a.commands[i].Index = lastIndex
				}
				if reference, found := findAttachment(entry); found {
					if a.commands[offset].AttachmentPath, err = attachments.getVerifiedPath(reference); err != nil {
						return lastIndex, 0, err
					}
				}
			}
			if len(proposals) > 0 && proposals[0].id.index == lastIndex {
				if proposals[0].id.term != entry.GetTerm() {
					offset = offsetReplaced
				} else if lastIndex <= applied {
					offset = offsetSkipped
				}
				a.offsets, proposals = append(a.offsets, offset), proposals[1:]
			}
		}
	}
	return lastIndex, byteCount, nil
}

func appendEntryCommands(commands []Command, entry *pb.Entry) ([]Command, error) {
	if entry.GetType() != pb.EntryNormal {
		return commands, nil
	}
	return appendCommands(commands, entry.Data)
}

// Values of applier.offsets for a proposal without commands in the batch.
const (
	// offsetReplaced means that another leader's entry was committed at its index.
	offsetReplaced = -1
	// offsetSkipped means that its effect arrived in a snapshot.
	offsetSkipped = -2
)

func (a *applier) completeProposals(jobs []applyJob) {
	g, offsets := a.group, a.offsets
	for _, job := range jobs {
		for i, p := range job.proposals {
			offset := offsets[0]
			offsets = offsets[1:]
			switch {
			case offset == offsetReplaced:
				g.failProposals(job.proposals[i:i+1], g.newNotLeaderError())
			case offset == offsetSkipped:
				g.failProposals(job.proposals[i:i+1], g.newOutcomeUnknownError())
			case len(p.data.Buffer) == 0: // a membership change
				g.failProposals(job.proposals[i:i+1], nil)
			default:
				for j, done := range p.callbacks {
					done(a.commands[offset+j].Result, a.commands[offset+j].Err)
				}
				g.releaseProposal(p)
			}
		}
	}
}
