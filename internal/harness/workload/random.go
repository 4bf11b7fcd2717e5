package workload

import "math/bits"

// The streams that share a seed and a key. Those below 2^33 belong to write ids.
const (
	accountStream = 1<<40 + iota
	writeStream
	readStream
	sinkReadStream
	searchStream
	routeStream
)

// random is a SplitMix64 generator. Seeding one is nearly free, which lets each
// row and each operation be derived from its own identity.
type random uint64

func newRandom(seed, index, stream uint64) random { return random(mix(mix(seed, index), stream)) }

func mix(a, b uint64) uint64 {
	generator := random(a*0xd6e8feb86659fd93 + b*0xa0761d6478bd642f)
	return generator.next()
}

func (r *random) next() uint64 {
	*r += 0x9e3779b97f4a7c15
	value := uint64(*r)
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// nextFloat returns a value in [0, 1).
func (r *random) nextFloat() float64 { return float64(r.next()>>11) / (1 << 53) }

// nextBelow returns a value in [0, limit), or 0 if limit is 0.
func (r *random) nextBelow(limit int) int {
	high, _ := bits.Mul64(r.next(), uint64(limit))
	return int(high)
}
