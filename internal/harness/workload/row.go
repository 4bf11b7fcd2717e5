package workload

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"strconv"
	"time"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/harness/history"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// The column indexes of the default schema.
const (
	shipmentIDColumn = iota
	accountIDColumn
	statusColumn
	carrierColumn
	originColumn
	destinationColumn
	trackingNumberColumn
	descriptionColumn
	weightColumn
	createdAtColumn
	updatedAtColumn
	detailsColumn
	columnCount
)

const (
	// indexedRowBytes is about the encoded size of a row without its details.
	indexedRowBytes = 120
	rowSizeSigma    = 0.5
	maxWeightGrams  = 500_000
	// preloadInterval is the time between the created_at values of preloaded rows.
	preloadInterval = time.Second
	// detailsRunBytes is the length of the random runs in details, between which Spec.Compressibility adds repetitions.
	detailsRunBytes = 48
	statusCount     = 8
)

var (
	// firstWriteTime plus a write's id in microseconds is the timestamp that the write
	// stores, so that even a search hit names the writes that produced it.
	firstWriteTime = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

	statuses = (&[statusCount]string{
		"delivered", "in_transit", "created", "picked_up", "out_for_delivery", "held", "returned", "lost",
	})[:]
	carriers = []string{"northline", "bluewater", "redrail", "skyhaul", "overland", "coastal", "alpine", "metro"}
	cities   = []string{
		"Rotterdam", "Shanghai", "Hamburg", "Singapore", "Antwerp", "Chicago", "Busan", "Valencia", "Santos", "Dubai", "Felixstowe", "Mumbai",
		"Gdansk", "Oakland", "Durban", "Osaka", "Lyon", "Toronto", "Sydney", "Lagos", "Bergen", "Callao", "Izmir", "Tallinn",
	}
	words = []string{
		"pallet", "carton", "crate", "drum", "reel", "sack", "tote", "bundle", "fragile", "chilled", "frozen", "bonded", "oversize", "stackable", "sealed", "urgent",
		"steel", "paper", "textile", "coffee", "timber", "glass", "cable", "resin", "pumps", "valves", "filters", "bearings", "lamps", "tiles", "spares", "samples",
	}
	patchedColumns = []bool{statusColumn: true, updatedAtColumn: true, columnCount - 1: false}
)

// rowCodec derives rows from (seed, key, write id) and recognizes them again.
// Its results are valid until the next call.
type rowCodec struct {
	spec   *Spec
	keys   *KeySpace
	schema *client.Schema

	cells, decoded    [][]byte
	arena, key, value []byte
}

func newRowCodec(spec *Spec, keys *KeySpace, table *client.Schema) *rowCodec {
	return &rowCodec{spec: spec, keys: keys, schema: table, cells: make([][]byte, columnCount)}
}

// setCell makes the bytes that arena has beyond r.arena the cell of column.
func (r *rowCodec) setCell(column int, arena []byte) {
	r.cells[column], r.arena = arena[len(r.arena):], arena
}

func (r *rowCodec) encodeKey(key uint32) []byte {
	return r.encodeIDs(r.keys.GetShipmentID(key), r.keys.GetAccountID(key))
}

func (r *rowCodec) encodeIDs(shipmentID, accountID int64) []byte {
	r.arena = r.arena[:0]
	r.setCell(shipmentIDColumn, schema.AppendInt64(r.arena, shipmentID))
	r.setCell(accountIDColumn, schema.AppendInt64(r.arena, accountID))
	r.key = r.schema.AppendKey(r.key[:0], r.cells)
	return r.key
}

// listAccountShards returns the shard of each account_id. It depends on nothing else, so one hash serves every key.
func (r *rowCodec) listAccountShards() []uint16 {
	shards := make([]uint16, r.spec.Accounts.Count+1)
	for account := range shards {
		shards[account] = uint16(r.schema.ComputeShard(r.encodeIDs(0, int64(account)), r.spec.Shards))
	}
	return shards
}

func (r *rowCodec) encodePatch(key, writeID uint32) []byte {
	r.arena = r.arena[:0]
	r.fillPatchedCells(key, writeID)
	r.value = r.schema.AppendPatch(r.value[:0], r.cells, patchedColumns)
	return r.value
}

func (r *rowCodec) encodeValue(key uint32, value history.Value) []byte {
	r.fillCells(key, value, false)
	r.value = r.schema.AppendValue(r.value[:0], r.cells)
	return r.value
}

// pickSkewedIndex returns an index below count, the lower ones more often.
func pickSkewedIndex(source *random, count int) int {
	return min(source.nextBelow(count), source.nextBelow(count))
}

func pickSkewed(source *random, values []string) string {
	return values[pickSkewedIndex(source, len(values))]
}

func (r *rowCodec) getStatusIndex(key, writeID uint32) int {
	return pickSkewedIndex(new(newRandom(r.spec.Seed, uint64(key), uint64(writeID)<<1|1)), statusCount)
}

func (r *rowCodec) getStatus(key, writeID uint32) string {
	return statuses[r.getStatusIndex(key, writeID)]
}

func (r *rowCodec) getTimestamp(key, writeID uint32) time.Time {
	if writeID == 0 {
		return firstWriteTime.Add(-time.Duration(r.spec.Rows-int(key)) * preloadInterval)
	}
	return firstWriteTime.Add(time.Duration(writeID) * time.Microsecond)
}

func (r *rowCodec) fillPatchedCells(key, writeID uint32) {
	r.setCell(statusColumn, append(r.arena, r.getStatus(key, writeID)...))
	r.setCell(updatedAtColumn, schema.AppendTimestamp(r.arena, r.getTimestamp(key, writeID)))
}

func appendTrackingNumber(buffer []byte, seed uint64, key uint32) []byte {
	return strconv.AppendUint(append(buffer, "RV"...), 1e11+mix(seed, uint64(key))%9e11, 10)
}

// fillCells sets the cells outside the key.
func (r *rowCodec) fillCells(key uint32, value history.Value, isProjection bool) {
	r.arena = r.arena[:0]
	r.fillPatchedCells(key, value.Last)
	source := newRandom(r.spec.Seed, uint64(key), uint64(value.Base)<<1)
	r.setCell(carrierColumn, append(r.arena, pickSkewed(&source, carriers)...))
	r.setCell(originColumn, append(r.arena, pickSkewed(&source, cities)...))
	r.setCell(destinationColumn, append(r.arena, pickSkewed(&source, cities)...))
	r.setCell(trackingNumberColumn, appendTrackingNumber(r.arena, r.spec.Seed, key))
	description := append(r.arena, pickSkewed(&source, words)...)
	for range 2 + source.nextBelow(3) {
		description = append(append(description, ' '), pickSkewed(&source, words)...)
	}
	r.setCell(descriptionColumn, description)
	r.setCell(weightColumn, schema.AppendInt64(r.arena, int64(1+source.nextBelow(maxWeightGrams))))
	r.setCell(createdAtColumn, schema.AppendTimestamp(r.arena, r.getTimestamp(key, value.Base)))
	r.cells[detailsColumn] = nil
	if isProjection {
		return
	}
	// The sum of three uniform values has variance 1/4, and is close enough to normal.
	normal := 2 * (source.nextFloat() + source.nextFloat() + source.nextFloat() - 1.5)
	rowBytes := float64(r.spec.RowBytes.Mean) * math.Exp(rowSizeSigma*normal-rowSizeSigma*rowSizeSigma/2)
	if length := min(int(rowBytes), r.spec.RowBytes.Max) - indexedRowBytes; length > 0 {
		r.setCell(detailsColumn, appendDetails(r.arena, &source, length, r.spec.Compressibility))
	}
}

// appendDetails appends length bytes of text, of which an LZ compressor can remove the fraction compressibility.
func appendDetails(buffer []byte, source *random, length int, compressibility float64) []byte {
	repeatedBytes := int(math.Round(detailsRunBytes * compressibility / (1 - compressibility)))
	end := len(buffer) + length
	for len(buffer) < end {
		for range detailsRunBytes / 8 {
			// Each byte is one of the 64 characters from '0'.
			buffer = binary.LittleEndian.AppendUint64(buffer, source.next()&0x3f3f3f3f3f3f3f3f+0x3030303030303030)
		}
		for remaining := repeatedBytes; remaining > 0; remaining -= detailsRunBytes {
			buffer = append(buffer, buffer[len(buffer)-detailsRunBytes:][:min(remaining, detailsRunBytes)]...)
		}
	}
	return buffer[:end]
}

func decodeWriteID(cell []byte) uint32 {
	return uint32(max(0, schema.DecodeTimestamp(cell).Sub(firstWriteTime).Microseconds()))
}

// identifyRow returns the key of row and the writes that produced it, or an error
// if any column differs from what those writes stored.
func (r *rowCodec) identifyRow(row *client.EncodedRow, from history.Copy) (key uint32, value history.Value, err error) {
	if r.decoded, err = r.schema.DecodeCells(r.decoded[:0], row.Key, row.Value); err != nil {
		return 0, value, fmt.Errorf("row %s in %v cannot be decoded: %w", r.schema.FormatKey(row.Key), from, err)
	}
	key, isKnown := r.keys.FindKey(schema.DecodeInt64(r.decoded[shipmentIDColumn]), schema.DecodeInt64(r.decoded[accountIDColumn]))
	if !isKnown || r.decoded[createdAtColumn] == nil || r.decoded[updatedAtColumn] == nil {
		return 0, value, fmt.Errorf("row %s in %v was not written by this workload", r.schema.FormatKey(row.Key), from)
	}
	value = history.Value{Base: decodeWriteID(r.decoded[createdAtColumn]), Last: decodeWriteID(r.decoded[updatedAtColumn])}
	r.fillCells(key, value, from == history.SearchIndex)
	for column := statusColumn; column < columnCount; column++ {
		if !bytes.Equal(r.decoded[column], r.cells[column]) {
			return key, value, fmt.Errorf("row %s in %v at version %v has %s %.80q: expected %.80q from writes %+v",
				r.schema.FormatKey(row.Key), from, row.Version, r.schema.Columns()[column].Name, r.decoded[column], r.cells[column], value)
		}
	}
	return key, value, nil
}
