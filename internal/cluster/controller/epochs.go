package controller

import (
	"context"
)

// raiseEpochs returns recorded with each shard at least at its entry in epochs, and whether that changes any.
// It does not modify recorded.
func raiseEpochs(recorded, epochs map[int]uint32) (raised map[int]uint32, isChanged bool) {
	raised = recorded
	for shard, epoch := range epochs {
		if epoch <= recorded[shard] {
			continue
		}
		if !isChanged {
			raised, isChanged = cloneMap(recorded), true
		}
		raised[shard] = epoch
	}
	return raised, isChanged
}

// RaiseEpochs raises State.Epochs.
func (c *Client) RaiseEpochs(ctx context.Context, epochs map[int]uint32) error {
	state, _ := c.GetState()
	if _, isChanged := raiseEpochs(state.Epochs, epochs); !isChanged {
		return nil
	}
	return c.Submit(ctx, Command{RaiseEpochs: epochs})
}

// ReadEpochs returns the controller's current State.Epochs. The caller must not modify them.
func (c *Client) ReadEpochs(ctx context.Context) (map[int]uint32, error) {
	description, err := c.Describe(ctx, 0)
	if err != nil {
		return nil, err
	}
	return description.State.Epochs, nil
}
