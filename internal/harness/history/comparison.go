package history

import (
	"math/bits"
	"sync/atomic"
)

// keyBlockLength is the number of consecutive keys that share a keyBlock.
const keyBlockLength = 4096

// StoredRow is an exported row whose columns are those that the writes in Value produce.
type StoredRow struct {
	Key     uint32
	Value   Value
	Version Version
}

// Comparison compares one complete copy of the table with the Model. Its rows
// may be added concurrently and in any order.
type Comparison struct {
	model     *Model
	name      string
	anomalies *Anomalies
	// seenKeys is a bitmap.
	seenKeys []atomic.Uint64
	blocks   []keyBlock
}

// keyBlock stands for the preloaded rows without operations in a run of keys. No response has revealed their versions,
// so the copies only have to agree on them, and a digest shows that without a version per key.
type keyBlock struct {
	versionDigest atomic.Uint64
	// hasAnomaly is set if one of the rows is wrong or missing, so that versionDigest lacks it.
	hasAnomaly atomic.Bool
}

// NewComparison starts the comparison of the copy that messages call name.
func (m *Model) NewComparison(name string, anomalies *Anomalies) *Comparison {
	return &Comparison{
		model: m, name: name, anomalies: anomalies,
		seenKeys: make([]atomic.Uint64, len(m.recordedKeys)), blocks: make([]keyBlock, len(m.versionDigests)),
	}
}

// hashVersion is a bijection of the version for each key, so one wrong version always changes a sum of hashes.
func hashVersion(row *StoredRow) uint64 {
	hash := (uint64(row.Key)*0x9e3779b97f4a7c15 + uint64(row.Version)) * 0xbf58476d1ce4e5b9
	hash = (hash ^ hash>>32) * 0x94d049bb133111eb
	return hash ^ hash>>29
}

// AddRows checks rows of the copy, which were read from replica.
func (c *Comparison) AddRows(replica string, rows []StoredRow) {
	table := &c.model.table
	var blockIndex uint32
	var digest uint64
	for index := range rows {
		row := &rows[index]
		key, bit := row.Key, uint64(1)<<(row.Key%64)
		switch {
		case key >= table.KeyCount:
			c.anomalies.Add(ExtraRow, "%s on %s holds key %s, which no client wrote", c.name, replica, table.FormatKey(key))
		case c.seenKeys[key/64].Or(bit)&bit != 0:
			c.anomalies.Add(ExtraRow, "%s on %s lists key %s a second time", c.name, replica, table.FormatKey(key))
		case row.Value != Value{} || key >= table.PreloadedCount || c.model.HasOperations(key):
			c.checkRow(replica, row)
		case key/keyBlockLength == blockIndex:
			digest += hashVersion(row)
		default:
			c.blocks[blockIndex].versionDigest.Add(digest)
			blockIndex, digest = key/keyBlockLength, hashVersion(row)
		}
	}
	c.blocks[blockIndex].versionDigest.Add(digest)
}

// checkRow checks any row but an unchanged preloaded one without operations.
func (c *Comparison) checkRow(replica string, row *StoredRow) {
	model, key := c.model, row.Key
	expected, isPresent := model.Get(key)
	expectedVersion, hasOpaqueVersion := Version(0), model.table.HasOpaqueVersions
	if model.HasOperations(key) {
		rank := model.getRank(key)
		version := &model.rows[rank].version
		if version.Load() == 0 && isPresent && row.Value == expected {
			// No response revealed the version, so the copies must agree on it.
			version.CompareAndSwap(0, uint64(row.Version))
		}
		expectedVersion, hasOpaqueVersion = Version(version.Load()), hasOpaqueVersion || model.hasOpaqueVersion[rank]
	} else {
		c.blocks[key/keyBlockLength].hasAnomaly.Store(true)
	}
	var kind AnomalyKind
	var expectation string
	switch {
	case expected == deletedValue:
		kind, expectation = Resurrection, "it was deleted"
	case !isPresent:
		kind, expectation = ExtraRow, "it was never inserted"
	case row.Value != expected:
		kind, expectation = LostWrite, "its last write differs"
	case row.Version != expectedVersion && !hasOpaqueVersion:
		kind, expectation = AppliedTwice, "its version differs"
	default:
		return
	}
	c.anomalies.Add(kind,
		"%s on %s ends with key %s in shard %d as %+v at version %v, but %s: expected %+v at version %v%s",
		c.name, replica, model.table.FormatKey(key), model.table.ComputeShard(key), row.Value, row.Version,
		expectation, expected, expectedVersion, model.describeWrite(key, row.Value.Last))
}

// Finish reports the rows that the copy lacks, and the versions in which it differs from an earlier copy.
func (c *Comparison) Finish() {
	table := &c.model.table
	for index := range c.seenKeys {
		for unseen := ^c.seenKeys[index].Load(); unseen != 0; unseen &= unseen - 1 {
			key := uint32(index*64 + bits.TrailingZeros64(unseen))
			if value, isPresent := c.model.Get(key); isPresent {
				c.blocks[key/keyBlockLength].hasAnomaly.Store(true)
				c.anomalies.Add(LostWrite, "%s ends without key %s in shard %d: expected %+v",
					c.name, table.FormatKey(key), table.ComputeShard(key), value)
			}
		}
	}
	for index := range c.blocks {
		if table.HasOpaqueVersions || c.blocks[index].hasAnomaly.Load() {
			continue
		}
		digest, expected := c.blocks[index].versionDigest.Load(), &c.model.versionDigests[index]
		if first := uint32(index * keyBlockLength); !expected.CompareAndSwap(0, digest) && expected.Load() != digest {
			c.anomalies.Add(AppliedTwice, "%s ends with a preloaded row from key %s to %s at another version than another copy",
				c.name, table.FormatKey(first), table.FormatKey(min(first+keyBlockLength, table.PreloadedCount)-1))
		}
	}
}
