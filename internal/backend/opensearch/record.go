package opensearch

import (
	"reflect"
	"slices"
	"strconv"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

const formatVersion = 1

// record is a partition's state document. OpenSearch has no transactions, so rows are written first,
// and then the record is replaced by compare-and-set. Every row write is idempotent, so a failure between the two is safe.
type record struct {
	FormatVersion int `json:"format_version"`
	// Layout identifies the schema, the shard count and the partition count.
	Layout string `json:"layout"`
	// Migrations are those of the schema that the current index has.
	Migrations []byte `json:"migrations,omitempty"`
	// Family starts the name of the current index. Each index has its own, so a new or restored record never adopts old rows.
	Family string `json:"family"`
	// Generation names the alias through which rows are written. It rises whenever writes in flight must no longer land.
	Generation int `json:"generation"`
	// IndexGeneration is the Generation in which the current index was created.
	IndexGeneration int `json:"index_generation"`
	// History is the history_uuid with which the index was created.
	History      string `json:"history"`
	EncodedState []byte `json:"state"`
	// Ceilings has, for each shard of the state, the highest version that a write may have stored.
	// It is above the checkpoint between a batch's rows and its commit.
	Ceilings []change.ShardVersion `json:"ceilings"`
	// Marker is the latest write of the index's marker by a committed batch. A copy that has it has every committed row.
	Marker writeID `json:"marker"`
	Seal   seal    `json:"seal"`
	// Processes is copyLocations.processes as of the last checkContinuity. Cluster version 1 leaves it empty.
	Processes []string `json:"processes,omitempty"`
	// OverlapTerm, unless 0, is at most the primary term in which a committed row may have lost to an uncommitted one.
	// A failover since then may have taken back both, until the checkpoints pass Ceilings. Cluster version 2 drops it.
	OverlapTerm int64 `json:"overlap_term,omitempty"`

	state *change.State
	codec *documentCodec
	// lastWrite is that of the record itself.
	lastWrite writeID
}

func (r *record) getIndex() string { return r.Family + "-" + strconv.Itoa(r.IndexGeneration) }

func (r *record) getAlias() string { return r.getIndex() + "-write-" + strconv.Itoa(r.Generation) }

func (r *record) clone() *record {
	clone := *r
	clone.state, clone.Ceilings = r.state.Clone(), slices.Clone(r.Ceilings)
	return &clone
}

func (r *record) findCeiling(shard int) *change.ShardVersion {
	return &r.Ceilings[slices.IndexFunc(r.Ceilings, func(c change.ShardVersion) bool { return c.Shard == shard })]
}

// raiseCeilings raises the ceilings to the checkpoints of state.
func (r *record) raiseCeilings(state *change.State) {
	for i := range r.Ceilings {
		if checkpoint := state.GetCheckpoint(&state.Shards[i]); r.Ceilings[i].Version.Less(checkpoint) {
			r.Ceilings[i].Version = checkpoint
		}
	}
}

// reset applies a change.Reset. It starts a generation if that invalidates rows.
func (r *record) reset(reset *change.Reset) error {
	if reset.Action == change.ActionStart {
		return r.start(reset)
	}
	if !reset.Discard && reset.Action != change.ActionRefill {
		return r.state.ApplyReset(reset)
	}
	if r.Generation++; reset.Discard {
		r.replaceIndex()
	}
	return r.state.ApplyReset(reset)
}

func (r *record) replaceIndex() {
	r.IndexGeneration, r.Marker, r.Seal = r.Generation, writeID{}, seal{Generation: r.Generation}
	for i := range r.Ceilings {
		r.Ceilings[i].Version = change.Version{}
	}
}

func (r *record) raiseMarker(marker writeID) {
	if r.Marker.isBefore(marker) {
		r.Marker = marker
	}
}

// recordOverlap follows the commit of items, which were written after admitted was stored.
func (r *record) recordOverlap(admitted *record, items []bulkItem) {
	for _, ceiling := range r.Ceilings {
		isInShard := func(item bulkItem) bool { return item.shard == ceiling.Shard }
		if r.OverlapTerm == 0 && !r.state.HasPassed(ceiling) && slices.ContainsFunc(items, isInShard) {
			r.OverlapTerm = max(1, admitted.Marker.PrimaryTerm)
		}
	}
}

// start applies a change.ActionStart, and replaces the index if the start's schema needs other mappings.
func (r *record) start(reset *change.Reset) error {
	codec, err := r.codec.derive(reset.Migrations)
	if err == nil {
		err = r.state.ApplyReset(reset)
	}
	if err != nil {
		return err
	}
	if !reflect.DeepEqual(codec.getMappings(), r.codec.getMappings()) {
		r.Generation++
		r.replaceIndex()
		r.state.DiscardProjection()
	}
	r.Migrations, r.codec = reset.Migrations, codec
	return nil
}

// announce records that the rows of planned are about to be written.
func (r *record) announce(planned *change.State) {
	r.raiseCeilings(planned)
	for i := range r.state.Shards {
		r.state.Shards[i].HasRows = r.state.Shards[i].HasRows || planned.Shards[i].HasRows
	}
}
