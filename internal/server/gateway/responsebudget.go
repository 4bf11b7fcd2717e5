package gateway

import (
	"slices"
	"sync"
	"time"
)

// slowResponseAge is how long a client has to receive a large response before another one can take its memory.
const slowResponseAge = time.Second

// responseBudget bounds the memory of the large responses that are being sent. It is apart from the budget of request
// bodies, and aborts the slowest responses when it is full, so that clients which do not read hold up nobody else.
type responseBudget struct {
	mutex     sync.Mutex
	freeBytes int64
	// pending is in order of age.
	pending []*pendingResponse
}

type pendingResponse struct {
	byteCount int64
	startTime time.Time
	abort     func()
}

// reserveBytes returns nil if there is no room. abort must make the response's write fail without waiting for it.
// It is not called after releaseBytes.
func (b *responseBudget) reserveBytes(byteCount int64, abort func()) *pendingResponse {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	availableBytes, slowCount := b.freeBytes, 0
	for ; availableBytes < byteCount; slowCount++ {
		if slowCount == len(b.pending) || time.Since(b.pending[slowCount].startTime) < slowResponseAge {
			return nil
		}
		availableBytes += b.pending[slowCount].byteCount
	}
	for _, slow := range b.pending[:slowCount] {
		slow.abort()
	}
	response := &pendingResponse{byteCount, time.Now(), abort}
	b.freeBytes, b.pending = availableBytes-byteCount, append(slices.Delete(b.pending, 0, slowCount), response)
	return response
}

func (b *responseBudget) releaseBytes(response *pendingResponse) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if i := slices.Index(b.pending, response); i >= 0 {
		b.freeBytes, b.pending = b.freeBytes+response.byteCount, slices.Delete(b.pending, i, i+1)
	}
}
