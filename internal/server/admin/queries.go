package admin

import (
	"cmp"
	"context"
	"slices"
	"time"
)

const (
	// MethodQueries takes a QueriesRequest, and returns the QueryReport of all proxies.
	MethodQueries = "admin.queries"
	// MethodClearQueries takes a ClearQueriesRequest.
	MethodClearQueries = "admin.clear_queries"
	// MethodProxyQueries and MethodProxyClearQueries are the same for one proxy, which serves them.
	MethodProxyQueries      = "proxy.queries"
	MethodProxyClearQueries = "proxy.clear_queries"
)

// QueriesRequest asks for a QueryReport.
type QueriesRequest struct {
	// MaxRefusedCount, if positive, limits each list to that many shapes, all of them refused.
	MaxRefusedCount int `json:"max_refused_count,omitempty"`
}

// ClearQueriesRequest removes the shapes that no client has sent for IdleSeconds.
type ClearQueriesRequest struct {
	IdleSeconds float64 `json:"idle_seconds"`
}

// QueryShape is a statement without its values, or a transaction of several, with one of the routes that it has taken.
type QueryShape struct {
	// ID is the same for all routes of a shape.
	ID string `json:"id"`
	// Statements has each distinct statement of a transaction, in the order of first use.
	Statements []string `json:"statements"`
	Route      string   `json:"route"`
	Count      int64    `json:"count"`
	// Share is the fraction of all statements, or of all transactions of several statements.
	Share    float64   `json:"share"`
	LastSeen time.Time `json:"last_seen"`
	// Reason and Fix are set if IsRefused.
	IsRefused bool   `json:"refused"`
	Reason    string `json:"reason,omitempty"`
	Fix       string `json:"fix,omitempty"`
}

// QueryList has shapes with the refused ones first, and then by their count.
type QueryList struct {
	// Count includes the executions of shapes that are not listed.
	Count  int64        `json:"count"`
	Shapes []QueryShape `json:"shapes"`
}

// QueryReport says how the traffic that the proxies have seen since they started runs after a cutover.
type QueryReport struct {
	Statements   QueryList `json:"statements"`
	Transactions QueryList `json:"transactions"`
	// UnreachableProxies are missing from the report.
	UnreachableProxies []string `json:"unreachable_proxies,omitempty"`
}

// ListRefused returns the refused statements, and then the refused transactions.
func (r *QueryReport) ListRefused() []QueryShape {
	all := slices.Concat(r.Statements.Shapes, r.Transactions.Shapes)
	return slices.DeleteFunc(all, func(shape QueryShape) bool { return !shape.IsRefused })
}

// Add merges other into l, sets the shares, and applies QueriesRequest.MaxRefusedCount.
func (l *QueryList) Add(other QueryList, maxRefusedCount int) {
	l.Count += other.Count
	merged, indexes := []QueryShape{}, map[[3]string]int{}
	for _, shape := range slices.Concat(l.Shapes, other.Shapes) {
		key := [3]string{shape.ID, shape.Route, shape.Reason}
		index, isKnown := indexes[key]
		switch {
		case maxRefusedCount > 0 && !shape.IsRefused:
			continue
		case !isKnown:
			index, indexes[key], merged = len(merged), len(merged), append(merged, shape)
		default:
			merged[index].Count += shape.Count
			if shape.LastSeen.After(merged[index].LastSeen) {
				merged[index].LastSeen = shape.LastSeen
			}
		}
		merged[index].Share = float64(merged[index].Count) / float64(max(l.Count, 1))
	}
	slices.SortFunc(merged, func(a, b QueryShape) int {
		return cmp.Or(cmp.Compare(min(len(b.Reason), 1), min(len(a.Reason), 1)), cmp.Compare(b.Count, a.Count),
			cmp.Compare(a.ID, b.ID))
	})
	if l.Shapes = merged; maxRefusedCount > 0 {
		l.Shapes = merged[:min(len(merged), maxRefusedCount)]
	}
}

// ListQueries returns the report of all proxies.
func (c *Client) ListQueries(ctx context.Context) (QueryReport, error) {
	return call[QueryReport](ctx, c, MethodQueries, QueriesRequest{}, nil)
}

// ClearQueries removes the shapes that no client has sent for idleTime.
func (c *Client) ClearQueries(ctx context.Context, idleTime time.Duration) error {
	return c.sendCommand(ctx, MethodClearQueries, ClearQueriesRequest{IdleSeconds: idleTime.Seconds()})
}
