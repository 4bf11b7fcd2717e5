package history

import (
	"math"
	"sync/atomic"
)

// Model holds the contents that every copy must have once the clients have
// stopped and the sinks have caught up.
type Model struct {
	table Table
	log   *Log
	rows  []modelRow // indexed by key; the zero modelRow is the key's initial state
	// opaqueKeys is a bitmap of the keys whose final version may differ between the copies.
	opaqueKeys []atomic.Uint32
}

type modelRow struct {
	value   Value
	version atomic.Uint64
}

// deletedValue marks a key whose last write was a delete.
var deletedValue = Value{Last: math.MaxUint32}

func newModel(table Table, log *Log) *Model {
	rows, opaqueKeys := make([]modelRow, table.KeyCount), make([]atomic.Uint32, table.KeyCount/32+1)
	return &Model{table: table, log: log, rows: rows, opaqueKeys: opaqueKeys}
}

func (m *Model) ignoreVersion(key uint32) { m.opaqueKeys[key/32].Or(1 << (key % 32)) }

func (m *Model) hasOpaqueVersion(key uint32) bool {
	return m.table.HasOpaqueVersions || m.opaqueKeys[key/32].Load()&(1<<(key%32)) != 0
}

func (m *Model) set(key uint32, state register) {
	row := &m.rows[key]
	row.value = state.value
	row.version.Store(uint64(state.version))
	if !state.present && (state.version != 0 || key < m.table.PreloadedCount) {
		row.value = deletedValue
	}
}

// Get returns the final contents of key, and whether the row exists.
func (m *Model) Get(key uint32) (Value, bool) {
	if key >= m.table.KeyCount {
		return Value{}, false
	}
	value := m.rows[key].value
	return value, value != deletedValue && (value != Value{} || key < m.table.PreloadedCount)
}

// Comparison compares one complete copy of the table with the Model. Its rows
// may be added concurrently and in any order.
type Comparison struct {
	model     *Model
	name      string
	anomalies *Anomalies
	seen      []atomic.Uint32 // a bitmap of keys
}

// NewComparison starts the comparison of the copy that messages call name.
func (m *Model) NewComparison(name string, anomalies *Anomalies) *Comparison {
	return &Comparison{model: m, name: name, anomalies: anomalies, seen: make([]atomic.Uint32, len(m.rows)/32+1)}
}

// AddRow checks one row of the copy, which was read from replica.
func (c *Comparison) AddRow(replica string, key uint32, value Value, version Version) {
	if key >= c.model.table.KeyCount {
		c.anomalies.Add(ExtraRow, "%s on %s holds key %s, which no client wrote", c.name, replica, c.model.table.FormatKey(key))
		return
	}
	row := &c.model.rows[key]
	expected, present := c.model.Get(key)
	if row.version.Load() == 0 && present && value == expected {
		// No response revealed the version, so the copies must agree on it.
		row.version.CompareAndSwap(0, uint64(version))
	}
	expectedVersion := Version(row.version.Load())
	bit := uint32(1) << (key % 32)
	var kind AnomalyKind
	var expectation string
	switch {
	case c.seen[key/32].Or(bit)&bit != 0:
		kind, expectation = ExtraRow, "it was listed twice"
	case expected == deletedValue:
		kind, expectation = Resurrection, "it was deleted"
	case !present:
		kind, expectation = ExtraRow, "it was never inserted"
	case value != expected:
		kind, expectation = LostWrite, "its last write differs"
	case version != expectedVersion && !c.model.hasOpaqueVersion(key):
		kind, expectation = AppliedTwice, "its version differs"
	default:
		return
	}
	c.anomalies.Add(kind, "%s on %s ends with key %s in shard %d as %+v at version %v, but %s: expected %+v at version %v%s",
		c.name, replica, c.model.table.FormatKey(key), c.model.table.ComputeShard(key), value, version, expectation, expected, expectedVersion,
		c.model.describeWrite(key, value.Last))
}

// describeWrite returns a clause with the record of the write with id, whose outcome tells a late write from a lost or repeated one.
// It is empty for the preloaded row, and for a write of another client machine.
func (m *Model) describeWrite(key, id uint32) string {
	if id == 0 || int(id) > m.log.Len() {
		return ""
	}
	if write := m.log.Get(id); write.Kind.IsWrite() && write.Key == key && write.Value.Last == id {
		return "; the row is from " + write.String()
	}
	return ""
}

// Finish reports the rows that the copy lacks.
func (c *Comparison) Finish() {
	for key := range c.model.table.KeyCount {
		if c.seen[key/32].Load()&(1<<(key%32)) != 0 {
			continue
		}
		if value, present := c.model.Get(key); present {
			c.anomalies.Add(LostWrite, "%s ends without key %s in shard %d: expected %+v at version %v",
				c.name, c.model.table.FormatKey(key), c.model.table.ComputeShard(key), value, Version(c.model.rows[key].version.Load()))
		}
	}
}

// CountKeys returns the number of keys, present or not.
func (m *Model) CountKeys() uint32 { return m.table.KeyCount }
