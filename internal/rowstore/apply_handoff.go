package rowstore

import (
	"github.com/tablesplit/tablesplit/internal/wire"
)

func (t *table) applyHandoff(steps *handoffList) ([]byte, error) {
	for _, step := range *steps {
		if t.state.FindShard(step.Shard) == nil {
			return nil, newForeignShardError(t.id, step.Shard)
		}
	}
	owners := make(ownershipList, len(*steps))
	for i, step := range *steps {
		if record, ok := t.state.ApplyHandoff(step); ok {
			t.log.Append(&record)
		}
		owners[i] = t.state.FindShard(step.Shard).Ownership
	}
	return wire.Marshal(&owners), nil
}

func (t *table) applyRelease(released *ownershipList) ([]byte, error) {
	for _, owner := range *released {
		t.state.ApplyRelease(owner)
	}
	return nil, nil
}
