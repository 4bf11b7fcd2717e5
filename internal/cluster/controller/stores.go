package controller

import (
	"context"

	"github.com/tablesplit/tablesplit/internal/split/lifecycle"
)

// applyStoreRecords keeps State.Stores only during a split, because the next one may use other databases.
func (c *Command) applyStoreRecords(state *State) {
	if !state.IsStarted {
		state.Stores = nil
		return
	}
	for name, record := range c.RaiseStores {
		state.Stores = cloneMap(state.Stores)
		state.Stores[name] = state.Stores[name].Merge(record)
	}
}

// RaiseStore merges record into the entry of State.Stores with that name. Without a split it does nothing.
func (c *Client) RaiseStore(ctx context.Context, name string, record lifecycle.StoreRecord) error {
	if state, _ := c.GetState(); state.Revision != 0 && !state.IsStarted {
		return nil
	}
	return c.Submit(ctx, Command{RaiseStores: map[string]lifecycle.StoreRecord{name: record}})
}

// ReadStores returns the controller's current State.Stores. The caller must not modify them.
func (c *Client) ReadStores(ctx context.Context) (map[string]lifecycle.StoreRecord, error) {
	description, err := c.Describe(ctx, 0)
	if err != nil {
		return nil, err
	}
	return description.State.Stores, nil
}
