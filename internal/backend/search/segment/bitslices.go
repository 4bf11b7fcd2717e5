package segment

import (
	"encoding/binary"
	"math/bits"
)

// A column with few terms has bit slices in FormatV2: one bitmap of the rows for each bit of the codes.
// A facet over many rows is limited by the bytes that it reads, and three slices replace the postings of eight terms.
const (
	minSlicedTerms, maxSlicedTerms = 4, 16
	// slicesPerPass is the number of slices whose combinations one pass over the rows counts.
	slicesPerPass = 3
)

func countSlices(format Format, termCount int) int {
	if format == FormatV1 || termCount < minSlicedTerms || termCount > maxSlicedTerms {
		return 0
	}
	return max(slicesPerPass, bits.Len(uint(termCount-1)))
}

func writeSlices(out sectionWriter, codes []uint64, sliceCount int) {
	size := computeBitmapSize(len(codes))
	data := out.allocateSection(sliceCount * size)
	clear(data)
	for start := 0; start < len(codes) && sliceCount > 0; start += 8 {
		var packed uint64
		for i, code := range codes[start:min(start+8, len(codes))] {
			packed |= code << (8 * i & 63)
		}
		for slice := range sliceCount {
			// The product has the lowest bit of each byte in its highest byte.
			data[slice*size+start/8] = byte((packed >> slice & 0x0101010101010101) * 0x0102040810204080 >> 56)
		}
	}
}

// countBySlices sets counts, which is by code, for rows. It modifies rows and scratch.
func countBySlices(counts []int32, slices []byte, rows, scratch Bitset) {
	if highest := storedBitset(slices[slicesPerPass*8*len(rows):]); len(highest) > 0 {
		copy(scratch, rows)
		highest.removeFrom(rows)
		scratch.subtract(rows)
		countLowBits(counts[1<<slicesPerPass:], slices, scratch)
	}
	countLowBits(counts, slices, rows)
}

// countLowBits sets up to eight counts, by the lowest three bits of the codes of rows.
func countLowBits(counts []int32, slices []byte, rows Bitset) {
	size := 8 * len(rows)
	first, second, third := slices[:size], slices[size:2*size], slices[2*size:3*size]
	// supersets[bits] counts the rows whose code has at least those bits.
	var supersets [1 << slicesPerPass]int
	for i, word := range rows {
		a, b := word&binary.LittleEndian.Uint64(first[8*i:]), word&binary.LittleEndian.Uint64(second[8*i:])
		c := word & binary.LittleEndian.Uint64(third[8*i:])
		supersets[0] += bits.OnesCount64(word)
		supersets[1] += bits.OnesCount64(a)
		supersets[2] += bits.OnesCount64(b)
		supersets[3] += bits.OnesCount64(a & b)
		supersets[4] += bits.OnesCount64(c)
		supersets[5] += bits.OnesCount64(a & c)
		supersets[6] += bits.OnesCount64(b & c)
		supersets[7] += bits.OnesCount64(a & b & c)
	}
	for bit := 1; bit < len(supersets); bit <<= 1 {
		for code := range supersets {
			if code&bit == 0 {
				supersets[code] -= supersets[code|bit]
			}
		}
	}
	for code := range min(len(counts), len(supersets)) {
		counts[code] = int32(supersets[code])
	}
}
