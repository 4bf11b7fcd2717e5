package routing

import (
	"strings"
	"time"
)

// MethodLags takes nothing and returns Lags as JSON. Every node serves it, from its copy of the controller's state.
const MethodLags = "routing.lags"

// AllSinks is the key in Lags of the time for which some log has had no reader.
const AllSinks = "*"

// Lags has the lag of each sink that is more than about a second behind, by the sink's name.
type Lags map[string]time.Duration

// FindMax returns the highest lag of the sink called name, and of those called name/N.
func (l Lags) FindMax(name string) time.Duration {
	highest := max(l[AllSinks], l[name])
	for sink, lag := range l {
		if kind, _, _ := strings.Cut(sink, "/"); kind == name {
			highest = max(highest, lag)
		}
	}
	return highest
}
