package segment

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"
)

const (
	initialSlotCount = 1024
	sampleInterval   = 256
)

// dictionary is sorted, distinct terms.
type dictionary struct {
	storedStrings
	// samples has the term after each sampleInterval terms, so that a search reads one or two blocks.
	// It is resident, and empty in FormatV1.
	samples storedStrings
}

func countSamples(termCount int) int { return max(0, termCount-1) / sampleInterval }

func parseDictionary(in *sectionParser, format Format) dictionary {
	parsed := dictionary{storedStrings: parseStrings(in)}
	if format == FormatV2 {
		parsed.samples = parseStrings(newResidentParser(in.Reader))
	}
	return parsed
}

// findTerm returns the ordinal of the first term that is not below target, and whether it equals target.
func (d *dictionary) findTerm(r *Reader, target []byte) (int, bool) {
	if d.samples.count == 0 {
		return d.search(r, target, 0, d.count)
	}
	sample, isFound := d.samples.search(r, target, 0, d.samples.count)
	if end := min((sample+1)*sampleInterval, d.count); !isFound {
		return d.search(r, target, sample*sampleInterval, end)
	}
	return (sample + 1) * sampleInterval, true
}

// findNearbyTerm is findTerm among the terms from first on. The end of a narrow interval is one of the next few.
func (d *dictionary) findNearbyTerm(r *Reader, target []byte, first int) (uint64, bool) {
	const nearbyTermCount = 4
	for ordinal := first; ordinal < first+nearbyTermCount; ordinal++ {
		if ordinal == d.count {
			return uint64(ordinal), false
		} else if order := bytes.Compare(d.get(r, ordinal), target); order >= 0 {
			return uint64(ordinal), order == 0
		}
	}
	ordinal, isFound := d.findTerm(r, target)
	return uint64(ordinal), isFound
}

// dictionaryBuilder numbers distinct terms in order of first appearance, and then sorts them.
type dictionaryBuilder struct {
	terms, sorted, samples stringList
	// slots is an open-addressing table. A slot holds 32 bits of the hash above the term's number plus one.
	slots, spareSlots     []uint64
	entries, spareEntries []sortEntry
	ordinals              []uint32
}

type sortEntry struct {
	// prefix is the first eight bytes after those that all terms share.
	prefix uint64
	number uint32
}

func resize[T any](list []T, length int) []T { return slices.Grow(list[:0], length)[:length] }

func (d *dictionaryBuilder) reset() {
	d.terms.reset()
	d.slots = resize(d.slots, initialSlotCount)
	clear(d.slots)
}

// add returns the number of term.
func (d *dictionaryBuilder) add(term []byte) uint32 {
	hash, mask := xxh3.Hash(term)>>32, uint64(len(d.slots)-1)
	i := hash & mask
	for ; d.slots[i] != 0; i = (i + 1) & mask {
		if slot := d.slots[i]; slot>>32 == hash && bytes.Equal(d.terms.get(int(uint32(slot)-1)), term) {
			return uint32(slot) - 1
		}
	}
	d.terms.add(term)
	count := d.terms.getCount()
	d.slots[i] = hash<<32 | uint64(count)
	if 2*count > len(d.slots) {
		d.growTable()
	}
	return uint32(count - 1)
}

func (d *dictionaryBuilder) growTable() {
	grown := resize(d.spareSlots, 4*len(d.slots))
	clear(grown)
	mask := uint64(len(grown) - 1)
	for _, slot := range d.slots {
		if slot != 0 {
			i := slot >> 32 & mask
			for grown[i] != 0 {
				i = (i + 1) & mask
			}
			grown[i] = slot
		}
	}
	d.slots, d.spareSlots = grown, d.slots
}

// write writes the sorted terms, and returns the ordinal of each term's number.
func (d *dictionaryBuilder) write(out sectionWriter, format Format) []uint32 {
	d.sortTerms()
	d.sorted.reset()
	d.ordinals = resize(d.ordinals, len(d.entries))
	for ordinal, entry := range d.entries {
		d.sorted.add(d.terms.get(int(entry.number)))
		d.ordinals[entry.number] = uint32(ordinal)
	}
	d.sorted.write(out)
	if format == FormatV2 {
		d.samples.reset()
		for i := range countSamples(len(d.entries)) {
			d.samples.add(d.sorted.get((i + 1) * sampleInterval))
		}
		d.samples.write(sectionWriter{out.Writer, out.Writer})
	}
	return d.ordinals
}

func (d *dictionaryBuilder) sortTerms() {
	count := d.terms.getCount()
	d.entries, d.spareEntries = resize(d.entries, count), resize(d.spareEntries, count)
	if count == 0 {
		return
	}
	shared := d.terms.get(0)
	for i := 1; i < count && len(shared) > 0; i++ {
		term, length := d.terms.get(i), 0
		for length < min(len(shared), len(term)) && shared[length] == term[length] {
			length++
		}
		shared = shared[:length]
	}
	for i := range d.entries {
		var padded [8]byte
		copy(padded[:], d.terms.get(i)[len(shared):])
		d.entries[i] = sortEntry{binary.BigEndian.Uint64(padded[:]), uint32(i)}
	}
	d.sortPrefixes()
	for start, end := 0, 1; start < count; start, end = end, end+1 {
		for end < count && d.entries[end].prefix == d.entries[start].prefix {
			end++
		}
		if end-start > 1 {
			slices.SortFunc(d.entries[start:end], func(a, b sortEntry) int {
				return bytes.Compare(d.terms.get(int(a.number)), d.terms.get(int(b.number)))
			})
		}
	}
}

// sortPrefixes is a least-significant-digit radix sort that skips the bytes in which all prefixes agree.
func (d *dictionaryBuilder) sortPrefixes() {
	var varying uint64
	for _, entry := range d.entries {
		varying |= entry.prefix ^ d.entries[0].prefix
	}
	for shift := 0; shift < 64; shift += 8 {
		if byte(varying>>shift) == 0 {
			continue
		}
		var starts [256]uint32
		for _, entry := range d.entries {
			starts[byte(entry.prefix>>shift)]++
		}
		var total uint32
		for digit, count := range starts {
			starts[digit], total = total, total+count
		}
		for _, entry := range d.entries {
			start := &starts[byte(entry.prefix>>shift)]
			d.spareEntries[*start] = entry
			*start++
		}
		d.entries, d.spareEntries = d.spareEntries, d.entries
	}
}
