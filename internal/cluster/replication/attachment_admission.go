package replication

import (
	"context"
	"encoding/binary"
	"sync"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// An attachment is bulk data that can be sent again later. Every member must store it once it is in the log, so the
// leader asks them first. A member that does not answer has no veto. See journal/copy-backpressure.md.
const (
	// methodAdmitAttachment takes the attachment's size as a uvarint, and returns the error of admitAttachment.
	methodAdmitAttachment = "raft.admit_attachment"
	admissionCallTimeout  = 500 * time.Millisecond
	// maxAdmissionDelay is how long a proposal waits for a restore before it fails with Overloaded.
	maxAdmissionDelay = 2 * time.Second
	// spaceCheckInterval is how long a node's answer holds for its replicas that are not restoring.
	spaceCheckInterval = 250 * time.Millisecond

	// Attachments and restores leave 1/reserveDivisor of a disk free, and at most maxReserveBytes.
	reserveDivisor  = 20
	maxReserveBytes = 2 << 30

	// A restore has to fetch each new attachment's rows too. It admits one byte per restoredBytesPerByte that it has
	// fetched, so they add at most half to its size.
	restoredBytesPerByte = 3
	// maxCreditBytes bounds the restored bytes that count for later attachments.
	maxCreditBytes = 128 << 20
)

// restoreCredit is a token bucket that a restore fills and attachments drain. The zero value is ready.
type restoreCredit struct {
	mutex sync.Mutex
	// requiredBytes is the value of Group.restoredBytes from which the next attachment is admitted.
	requiredBytes int64
}

func (c *restoreCredit) tryReserve(restoredBytes, attachmentBytes int64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if restoredBytes < c.requiredBytes {
		return false
	}
	c.requiredBytes = max(c.requiredBytes, restoredBytes-maxCreditBytes) + restoredBytesPerByte*attachmentBytes
	return true
}

// checkDiskReserve returns Refused if byteCount more bytes of bulk data would leave less than the reserve free.
func (g *Group) checkDiskReserve(byteCount uint64) error {
	options := &g.host.options
	usage, err := options.FS.GetDiskUsage(options.Directory)
	reserveBytes := min(usage.TotalBytes/reserveDivisor, maxReserveBytes)
	if err == nil && usage.AvailBytes < reserveBytes+byteCount {
		return failure.New(failure.Refused,
			"node %s has %d MiB of free disk space and reserves %d MiB for writes: free some space, or drain the node",
			options.NodeName, usage.AvailBytes>>20, reserveBytes>>20)
	}
	return nil
}

// admitAttachment returns Refused if this node's disk is nearly full, and Overloaded if its restore has to go first.
func (g *Group) admitAttachment(byteCount uint64) error {
	if err := g.checkDiskReserve(byteCount); err != nil {
		return err
	}
	if g.applier.isSuspended.Load() && !g.restoreCredit.tryReserve(g.restoredBytes.Load(), int64(byteCount)) {
		return failure.New(failure.Overloaded, "bulk data for group %d waits for the restore of its replica on node %s",
			g.id, g.host.options.NodeName)
	}
	return nil
}

func (h *Host) handleAdmitAttachment(_ context.Context, request rpc.Request) ([]byte, error) {
	byteCount, length := binary.Uvarint(request.Body)
	if length <= 0 {
		return nil, failure.New(failure.Invalid, "the request of %d bytes has no attachment size", len(request.Body))
	}
	g, err := h.Group(request.Group)
	if err != nil {
		return nil, err
	}
	return nil, g.admitAttachment(byteCount)
}

// waitForAdmission returns nil once no live member, learners included, objects to an attachment of byteCount bytes.
func (g *Group) waitForAdmission(ctx context.Context, byteCount uint64) error {
	if err := g.admitAttachment(byteCount); err != nil {
		return err
	}
	checkTimes := &g.host.attachments.spaceCheckTimes
	members, err := callLoop(ctx, g.host.loop, func() (members []*peer, _ error) {
		for _, member := range g.replica.others {
			checkTime, isChecked := checkTimes.Load(member.peer.name)
			isRecent := isChecked && time.Since(checkTime.(time.Time)) < spaceCheckInterval
			if member.peer.isLive() && (member.isRestoring || !isRecent) {
				members = append(members, member.peer)
			}
		}
		return members, nil
	})
	if err != nil {
		return failure.New(failure.Unavailable, "list the members of group %d: %v", g.id, err)
	}
	for _, member := range members {
		if err := g.requestAdmission(ctx, member, byteCount); err != nil {
			return err
		}
		checkTimes.Store(member.name, time.Now())
	}
	return nil
}

func (g *Group) requestAdmission(ctx context.Context, member *peer, byteCount uint64) error {
	options, body := &g.host.options, binary.AppendUvarint(nil, byteCount)
	for start := time.Now(); ; {
		callContext, cancel := context.WithTimeout(ctx, admissionCallTimeout)
		_, err := options.Pool.Call(callContext, options.ResolveAddress(member.name), g.id, methodAdmitAttachment, body)
		cancel()
		switch {
		case failure.Is(err, failure.Refused):
			return err
		case !failure.Is(err, failure.Overloaded):
			return nil
		case time.Since(start) > maxAdmissionDelay || !wait.Sleep(ctx, tickInterval):
			return err
		}
	}
}
