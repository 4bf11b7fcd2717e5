package placement

import (
	"slices"
	"sync"
	"time"
)

const (
	// IdleWeight is the weight of an item without traffic, in requests per second. It spreads idle items by count.
	IdleWeight = 20

	sampleDuration = 5 * time.Second
	// A weight rises once riseSampleCount samples in a row exceed it, and falls once fallSampleCount are below it.
	// A shorter burst or lull moves nothing, and an item that is busy every few minutes keeps its weight.
	riseSampleCount = 3
	fallSampleCount = 60
	// weightBand is the factor by which the samples must differ from the weight.
	weightBand = 1.25
)

// Counter is a reading of an item's request count. Readings of different terms are not comparable.
type Counter struct {
	Term  uint64 `json:"term"`
	Count uint64 `json:"count"`
}

// Meters turns each item's counter into a weight that changes rarely: IdleWeight plus the sustained requests
// per second. The zero value is ready, and safe for concurrent use.
type Meters[Key comparable] struct {
	mutex  sync.Mutex
	meters map[Key]*meter
}

// Observe takes a reading of the item, and returns its weight, or 0 before riseSampleCount samples.
func (m *Meters[Key]) Observe(key Key, now time.Time, counter Counter) int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.meters == nil {
		m.meters = map[Key]*meter{}
	}
	if m.meters[key] == nil {
		m.meters[key] = &meter{}
	}
	m.meters[key].observe(now, counter)
	if len(m.meters[key].samples) < riseSampleCount {
		return 0
	}
	return int(m.meters[key].weight)
}

// GetWeights returns the weight of every observed item.
func (m *Meters[Key]) GetWeights() map[Key]int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	weights := make(map[Key]int, len(m.meters))
	for key, meter := range m.meters {
		weights[key] = int(meter.weight)
	}
	return weights
}

// Restore discards every reading, and continues from an earlier result of GetWeights.
func (m *Meters[Key]) Restore(weights map[Key]int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.meters = map[Key]*meter{}
	for key, weight := range weights {
		m.meters[key] = &meter{weight: float64(weight)}
	}
}

type meter struct {
	last     Counter
	lastTime time.Time
	// count and elapsed are the sample in progress.
	count   uint64
	elapsed time.Duration
	samples []float64
	weight  float64
}

func (m *meter) observe(now time.Time, counter Counter) {
	if !m.lastTime.IsZero() && counter.Term == m.last.Term && counter.Count >= m.last.Count {
		m.count, m.elapsed = m.count+counter.Count-m.last.Count, m.elapsed+now.Sub(m.lastTime)
	}
	m.last, m.lastTime = counter, now
	if m.elapsed >= sampleDuration {
		m.addSample(IdleWeight + float64(m.count)/m.elapsed.Seconds())
		m.count, m.elapsed = 0, 0
	}
}

func (m *meter) addSample(sample float64) {
	m.samples = append(m.samples[max(0, len(m.samples)+1-fallSampleCount):], sample)
	if len(m.samples) < riseSampleCount {
		return
	}
	if recent := slices.Sorted(slices.Values(m.samples[len(m.samples)-riseSampleCount:])); recent[0] > m.weight*weightBand {
		// The minimum would be biased low, and noise would later raise the weight again.
		m.weight = recent[riseSampleCount/2]
	} else if peak := m.findSustainedPeak(); len(m.samples) == fallSampleCount && peak < m.weight/weightBand {
		m.weight = peak
	}
}

// findSustainedPeak returns the highest rate that riseSampleCount consecutive samples reached.
func (m *meter) findSustainedPeak() (peak float64) {
	for end := riseSampleCount; end <= len(m.samples); end++ {
		peak = max(peak, slices.Min(m.samples[end-riseSampleCount:end]))
	}
	return peak
}
