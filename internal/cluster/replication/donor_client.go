package replication

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
	"github.com/tablesplit/tablesplit/internal/system/admission"
)

// errRoundFinished ends the call that keeps a donor's Export open.
var errRoundFinished = errors.New("the round is finished")

// fetchItems calls a method of donor.go, and passes each item that has the right checksum to receive.
func (g *Group) fetchItems(
	ctx context.Context, donor *peer, method string, request donorRequest, receive func([]byte) error,
) error {
	options := &g.host.options
	request.node = options.NodeName
	_, err := options.Pool.Stream(ctx, options.ResolveAddress(donor.name), g.id, method, wire.Marshal(&request),
		func(item []byte) error {
			data, isValid := stripChecksum(item)
			if !isValid {
				return failure.New(failure.Unavailable, "checksum mismatch in the answer of node %s to %s", donor.name,
					method)
			}
			g.restoredBytes.Add(int64(len(data)))
			g.host.metrics.restoredBytes.Add(float64(len(data)))
			if !request.isOverdue {
				if err := admission.AdmitTransfer(ctx, admission.Urgent, len(data)); err != nil {
					return err
				}
			}
			return receive(data)
		})
	return err
}

// useDonor calls runRound while an Export is open on node.
func (g *Group) useDonor(
	ctx context.Context, node *peer, plan *restorePlan, runRound func(context.Context, Donor) error,
) error {
	ctx, cancel := watchPeer(ctx, node)
	defer cancel()
	var roundErr error
	hasRun := false
	request := donorRequest{generation: plan.generation}
	err := g.fetchItems(ctx, node, methodOpenExport, request, func(item []byte) error {
		in := wire.NewReader(item)
		donor := &remoteDonor{group: g, node: node, plan: plan, exportID: in.Uvarint(), index: in.Uvarint()}
		if err := in.Finish(); err != nil {
			return err
		}
		// The applier never repeats an entry, and a partial state may have been opened with an index above the base.
		if minIndex := max(plan.baseIndex, g.applier.appliedIndex.Load()); donor.index < minIndex {
			return failure.New(failure.Unavailable, "its state is at index %d, expected %d or later", donor.index, minIndex)
		}
		hasRun, roundErr = true, runRound(ctx, donor)
		return errRoundFinished
	})
	if hasRun {
		return roundErr
	}
	return failure.New(failure.Unavailable, "open an export: %v", err)
}

// remoteDonor implements Donor.
type remoteDonor struct {
	group           *Group
	node            *peer
	plan            *restorePlan
	exportID, index uint64
}

func (d *remoteDonor) NodeName() string { return d.node.name }

func (d *remoteDonor) Index() uint64 { return d.index }

func (d *remoteDonor) RoundDuration() time.Duration { return d.plan.roundDuration }

func (d *remoteDonor) Fetch(ctx context.Context, body []byte, receive func([]byte) error) error {
	if d.plan.isContinuation {
		// A full disk would stop every group of the node.
		if err := d.group.checkDiskReserve(0); err != nil {
			return err
		}
	}
	request := donorRequest{
		generation: d.plan.generation,
		exportID:   d.exportID,
		isOverdue:  d.plan.isOverdue,
		body:       body,
	}
	return d.group.fetchItems(ctx, d.node, methodFetchExport, request, receive)
}

// ReadSummary asks every donor, because a summary depends only on the log.
func (d *remoteDonor) ReadSummary(ctx context.Context, after uint64) (summary []byte, through uint64, err error) {
	request := donorRequest{generation: d.plan.generation, after: after, through: d.index}
	err = tryDonors(d.plan.donors, func(node *peer) error {
		return d.group.fetchItems(ctx, node, methodFetchSummary, request, func(item []byte) error {
			in := wire.NewReader(item)
			through, summary = in.Bounded(d.index), bytes.Clone(in.Rest())
			return in.Err()
		})
	})
	return summary, through, err
}
