package workload

import (
	"math"
	"sort"
	"strconv"
)

// The values of Spec.KeyDistribution.
const (
	SequentialKeys = "sequential" // 1, 2, 3, ...
	SparseKeys     = "sparse"     // rising, in dense runs that are separated by large gaps
	RandomKeys     = "random"     // uniform over the non-negative int64 values
)

const (
	sparseRunBits = 10
	sparseGapBits = 20

	// accountBucketCount is a power of two, so that the bounds of the buckets are exact.
	accountBucketCount = 1 << 15

	idMask = 1<<63 - 1
	// Multiplication by an odd constant permutes the integers modulo 2^63.
	idMultiplier        = 0x9e3779b97f4a7c15
	idMultiplierInverse = 0xf1de83e19937733d
)

// KeySpace maps key indexes to primary keys and back. Index order is insertion order.
type KeySpace struct {
	seed         uint64
	distribution string
	hotShare     float64
	accountCDF   []float64
	// firstRanks has the index in accountCDF at which each of accountBucketCount equal parts of the distribution starts.
	firstRanks [accountBucketCount + 1]int32
}

// NewKeySpace returns the key space of spec.
func NewKeySpace(spec *Spec) *KeySpace {
	cdf, sum := make([]float64, spec.Accounts.Count), 0.0
	for rank := range cdf {
		sum += math.Pow(float64(rank+1), -spec.Accounts.Zipf)
		cdf[rank] = sum
	}
	k := &KeySpace{seed: spec.Seed, distribution: spec.KeyDistribution, hotShare: spec.Accounts.HotShare, accountCDF: cdf}
	for bucket := range k.firstRanks {
		k.firstRanks[bucket] = int32(sort.SearchFloat64s(cdf, float64(bucket)/accountBucketCount*sum))
	}
	return k
}

// GetShipmentID returns the shipment_id of key.
func (k *KeySpace) GetShipmentID(key uint32) int64 {
	index := uint64(key)
	switch k.distribution {
	case SparseKeys:
		run := index >> sparseRunBits
		gap := mix(k.seed, run) % (1 << sparseGapBits)
		return int64((run<<sparseGapBits|gap)<<sparseRunBits | index%(1<<sparseRunBits))
	case RandomKeys:
		return int64((index + 1) * idMultiplier & idMask)
	default:
		return int64(index + 1)
	}
}

// GetAccountID returns the account_id of key. Account 1 is the largest, and the hot one.
func (k *KeySpace) GetAccountID(key uint32) int64 {
	random := newRandom(k.seed, uint64(key), accountStream)
	if random.nextFloat() < k.hotShare {
		return 1
	}
	quantile := random.nextFloat()
	bucket := int(quantile * accountBucketCount)
	first, last := k.firstRanks[bucket], k.firstRanks[bucket+1]
	offset := sort.SearchFloat64s(k.accountCDF[first:last], quantile*k.accountCDF[len(k.accountCDF)-1])
	return int64(first) + int64(offset) + 1
}

// FindKey returns the index of a primary key, or false if no index maps to it.
func (k *KeySpace) FindKey(shipmentID, accountID int64) (uint32, bool) {
	id := uint64(shipmentID)
	var key uint32
	switch k.distribution {
	case SparseKeys:
		key = uint32(id>>(sparseRunBits+sparseGapBits)<<sparseRunBits | id%(1<<sparseRunBits))
	case RandomKeys:
		key = uint32(id*idMultiplierInverse - 1)
	default:
		key = uint32(id - 1)
	}
	return key, k.GetShipmentID(key) == shipmentID && k.GetAccountID(key) == accountID
}

// FormatKey returns "SHIPMENT_ID/ACCOUNT_ID".
func (k *KeySpace) FormatKey(key uint32) string {
	return strconv.FormatInt(k.GetShipmentID(key), 10) + "/" + strconv.FormatInt(k.GetAccountID(key), 10)
}

// SplitShipmentIDs returns rising boundaries that divide the first keyCount keys into about partCount equal parts.
func (k *KeySpace) SplitShipmentIDs(keyCount uint32, partCount int) []int64 {
	var boundaries []int64
	for part := 1; part < partCount && partCount <= int(keyCount); part++ {
		if k.distribution == RandomKeys {
			boundaries = append(boundaries, idMask/int64(partCount)*int64(part))
		} else {
			boundaries = append(boundaries, k.GetShipmentID(keyCount/uint32(partCount)*uint32(part)))
		}
	}
	return boundaries
}
