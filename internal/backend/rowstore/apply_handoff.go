package rowstore

import (
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

func (a *applier) applyHandoff(steps *handoffList) ([]byte, error) {
	for _, step := range *steps {
		if a.state.FindShard(step.Shard) == nil {
			return nil, newForeignShardError(a.id, step.Shard)
		}
	}
	owners := make(ownershipList, len(*steps))
	for i, step := range *steps {
		if record, ok := a.state.ApplyHandoff(step); ok {
			a.log.Append(&record)
		}
		owners[i] = a.state.FindShard(step.Shard).Ownership
	}
	return wire.Marshal(&owners), nil
}

func (a *applier) applyRelease(released *ownershipList) ([]byte, error) {
	for _, owner := range *released {
		a.state.ApplyRelease(owner)
	}
	return nil, nil
}
