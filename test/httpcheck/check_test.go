// Package httpcheck drives the HTTP API under faults, and checks its own record of the responses.
// It imports only the standard library, so it shares no logic with the product or with bench's checker.
package httpcheck

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"
)

// version is an ETag: the epoch and the position. The zero value means that the row is absent.
type version [2]uint64

// rowState is a row after a write. A delete's has a version, and isAbsent.
type rowState struct {
	version  version
	isAbsent bool
	// author is the write that last replaced the row, and editor the one that last changed it.
	author, editor int64
}

// operation is one request, from its first attempt to its first definite response.
type operation struct {
	method string
	key    int
	// copyName is the from parameter of a read, or empty for the write side.
	copyName string
	writeID  int64
	ifMatch  version
	// ifMatchHeader is the ETag of ifMatch, and etag that of the response.
	ifMatchHeader, etag string
	isInsertOnly        bool
	start, end          time.Duration
	status              int
	// result has the version of a saved write, or the row of a read.
	result rowState
}

func (o *operation) isSavedWrite() bool {
	return o.method != http.MethodGet && o.status < http.StatusMultipleChoices
}

// predictStatus returns the documented response to o on a row in state.
func (o *operation) predictStatus(state rowState) int {
	switch {
	case state.isAbsent && o.method != http.MethodPut:
		return http.StatusNotFound
	case o.ifMatch != version{} && (state.isAbsent || o.ifMatch != state.version), o.isInsertOnly && !state.isAbsent:
		return http.StatusPreconditionFailed
	case state.isAbsent:
		return http.StatusCreated
	default:
		return http.StatusOK
	}
}

// keyHistory is every state of one key. writes[i] produced states[i], and states[0] is the initial absence.
type keyHistory struct {
	states []rowState
	writes []*operation
}

// replayWrites orders a key's saved writes by version, and checks each response against the state before it.
func replayWrites(operations []*operation) (keyHistory, error) {
	saved := slices.DeleteFunc(slices.Clone(operations), func(o *operation) bool { return !o.isSavedWrite() })
	slices.SortFunc(saved, func(a, b *operation) int { return slices.Compare(a.result.version[:], b.result.version[:]) })
	history := keyHistory{states: []rowState{{isAbsent: true}}, writes: []*operation{{}}}
	for _, write := range saved {
		previous := history.states[len(history.states)-1]
		if expected := write.predictStatus(previous); write.status != expected || write.result.version == previous.version {
			return history, fmt.Errorf("write %+v follows state %+v: expected status %d and a higher version", *write, previous, expected)
		}
		next := rowState{version: write.result.version, author: write.writeID, editor: write.writeID}
		switch write.method {
		case http.MethodPatch:
			next.author = previous.author
		case http.MethodDelete:
			next = rowState{version: write.result.version, isAbsent: true}
		}
		history.states, history.writes = append(history.states, next), append(history.writes, write)
	}
	return history, nil
}

// findState returns the lowest index, from floor up, of a state that explains o's response, or -1.
func (h keyHistory) findState(o *operation, floor int) int {
	for index := floor; index < len(h.states); index++ {
		state := h.states[index]
		switch {
		case h.writes[index].start > o.end:
			return -1
		case o.isSavedWrite():
			// The write must follow every state that was seen before it started.
			if h.writes[index] == o && index > floor {
				return index
			}
		case o.predictStatus(state) == o.status && (o.status != http.StatusOK || o.result == state):
			return index
		}
	}
	return -1
}

// checkOrder checks that no operation on one copy saw an older state than one that ended before it started.
// For the write side, which has the writes too, that is linearizability.
func (h keyHistory) checkOrder(operations []*operation) error {
	slices.SortFunc(operations, func(a, b *operation) int { return cmp.Compare(a.end, b.end) })
	// floors[i] is the highest state that the first i operations have seen.
	floors := make([]int, 1, len(operations)+1)
	for i, o := range operations {
		endedCount, _ := slices.BinarySearchFunc(operations[:i], o.start, func(earlier *operation, start time.Duration) int { return cmp.Compare(earlier.end, start) })
		index := h.findState(o, floors[endedCount])
		if index < 0 {
			return fmt.Errorf("no state from %+v on explains %+v", h.states[floors[endedCount]], *o)
		}
		floors = append(floors, max(floors[i], index))
	}
	return nil
}

// measureLag returns for how long a write had been acknowledged that read, which started later, does not show.
func (h keyHistory) measureLag(read *operation) time.Duration {
	for index := len(h.states) - 1; index >= 0; index-- {
		if h.writes[index].start <= read.end && h.findState(read, index) == index {
			if index == len(h.states)-1 {
				return 0
			}
			return max(read.start-h.writes[index+1].end, 0)
		}
	}
	return 0
}

// checkKey returns the history of the key that operations belong to, and its first anomaly.
func checkKey(operations []*operation) (keyHistory, error) {
	history, err := replayWrites(operations)
	operationsByCopy := map[string][]*operation{}
	for _, o := range operations {
		operationsByCopy[o.copyName] = append(operationsByCopy[o.copyName], o)
	}
	for _, observed := range operationsByCopy {
		if err == nil {
			err = history.checkOrder(observed)
		}
	}
	return history, err
}

func TestCheckerReportsEachAnomaly(t *testing.T) {
	inserted := rowState{version: version{1, 1}, author: 1, editor: 1}
	patched := rowState{version: version{2, 1}, author: 1, editor: 2}
	read := func(copyName string, start time.Duration, state rowState) *operation {
		return &operation{method: http.MethodGet, copyName: copyName, start: start, end: start + 1, status: (&operation{}).predictStatus(state), result: state}
	}
	write := func(method string, start time.Duration, status int, saved version) *operation {
		return &operation{method: method, writeID: 9, start: start, end: start + 1, status: status, result: rowState{version: saved}}
	}
	absent := rowState{isAbsent: true}
	for name, operations := range map[string][]*operation{
		"valid lagging sink":    {read("shards", 40, inserted), read("shards", 50, patched), read("shards", 60, absent), read("", 25, patched)},
		"stale read":            {read("", 25, inserted)},
		"lost write":            {read("", 25, absent)},
		"backward sink":         {read("shards", 22, patched), read("shards", 25, inserted)},
		"resurrection":          {read("search", 22, patched), read("search", 40, absent), read("search", 50, patched)},
		"read before the write": {read("total", 15, patched)},
		"wrong column":          {read("total", 25, rowState{version: patched.version, author: 7, editor: 2})},
		"patch of deleted row":  {write(http.MethodPatch, 40, http.StatusOK, version{3, 1})},
		"false refusal":         {write(http.MethodDelete, 25, http.StatusNotFound, version{})},
		"write in an old epoch": {write(http.MethodPut, 25, http.StatusOK, version{1, 2})},
	} {
		_, err := checkKey(append(operations,
			&operation{method: http.MethodPut, writeID: 1, start: 10, end: 11, status: http.StatusCreated, result: inserted},
			&operation{method: http.MethodPatch, writeID: 2, start: 20, end: 21, status: http.StatusOK, result: patched},
			write(http.MethodDelete, 30, http.StatusOK, version{2, 2})))
		if (err == nil) != strings.HasPrefix(name, "valid") {
			t.Errorf("%s: checkKey returned %v", name, err)
		}
	}
}
