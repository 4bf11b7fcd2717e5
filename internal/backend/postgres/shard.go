package postgres

import (
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// Shard is the table of one shard, which tablesplit creates from the source's definition.
type Shard struct {
	*logTable
	*referenceCopy
}

// OpenShard returns a Shard without connecting. If source is nil, the table is created from options.Schema.
// It ignores the Log and the Source of options.
func OpenShard(shard int, options Options, source *Source) (*Shard, error) {
	options.Log = change.LogID(shard)
	store, err := openLogTable(options, source)
	if err != nil {
		return nil, err
	}
	if source != nil {
		source.shardWitnesses = append(source.shardWitnesses, store.confirmer.Witness)
	}
	return &Shard{store, store.openReferenceCopy(source)}, nil
}
