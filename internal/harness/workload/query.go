package workload

import (
	"bytes"
	"fmt"
	"strings"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

const (
	// AllAccounts is the Key of a history.Search operation without an account filter. Otherwise its Key is the account.
	AllAccounts = 0
	// One search in globalSearchDivisor covers all accounts.
	globalSearchDivisor = 10
	searchLimit         = 50
)

// filterForm is a filter that a dashboard sends, beside the one on the account.
type filterForm uint8

const (
	noFilter filterForm = iota
	statusFilter
	carrierAndWeightFilter
	trackingPrefixFilter
	wordFilter
	filterFormCount
)

// dashboardQuery is a search request that can evaluate its filter without the index's code.
type dashboardQuery struct {
	Account    int64
	Form       filterForm
	Operands   [2]string
	MinWeight  int64
	SortColumn int // descending
}

// drawQuery returns a random query. Large accounts search more often.
func (g *Generator) drawQuery(source *random) dashboardQuery {
	key := g.selection.pickKey(source)
	drawn := dashboardQuery{Account: g.keys.GetAccountID(key), SortColumn: createdAtColumn}
	if source.nextBelow(globalSearchDivisor) == 0 {
		drawn.Account = AllAccounts
	}
	switch drawn.Form = filterForm(source.nextBelow(int(filterFormCount))); drawn.Form {
	case noFilter:
		drawn.SortColumn = updatedAtColumn
	case statusFilter:
		drawn.Operands = [2]string{statuses[source.nextBelow(len(statuses))], statuses[source.nextBelow(len(statuses))]}
	case carrierAndWeightFilter:
		drawn.Operands[0], drawn.MinWeight = pickSkewed(source, carriers), int64(source.nextBelow(maxWeightGrams))
		drawn.SortColumn = weightColumn
	case trackingPrefixFilter:
		drawn.Operands[0] = string(appendTrackingNumber(nil, g.spec.Seed, key)[:7])
	default:
		drawn.Operands[0] = words[source.nextBelow(len(words))]
	}
	return drawn
}

func (q *dashboardQuery) formatRequest(table *client.Schema) []byte {
	var filters []string
	if q.Account != AllAccounts {
		filters = append(filters, fmt.Sprintf(`"account_id":%d`, q.Account))
	}
	switch q.Form {
	case statusFilter:
		filters = append(filters, fmt.Sprintf(`"status":[%q,%q]`, q.Operands[0], q.Operands[1]))
	case carrierAndWeightFilter:
		filters = append(filters, fmt.Sprintf(`"carrier":%q,"weight_grams":{"gte":%d}`, q.Operands[0], q.MinWeight))
	case trackingPrefixFilter:
		filters = append(filters, fmt.Sprintf(`"tracking_number":{"prefix":%q}`, q.Operands[0]))
	case wordFilter:
		filters = append(filters, fmt.Sprintf(`"description":{"match":%q}`, q.Operands[0]))
	}
	return fmt.Appendf(nil, `{"filter":{%s},"sort":"-%s","limit":%d,"facets":["status"]}`,
		strings.Join(filters, ","), table.Columns()[q.SortColumn].Name, searchLimit)
}

// matchesCells evaluates the filter on the columns outside the key.
func (q *dashboardQuery) matchesCells(cells [][]byte) bool {
	switch q.Form {
	case statusFilter:
		return string(cells[statusColumn]) == q.Operands[0] || string(cells[statusColumn]) == q.Operands[1]
	case carrierAndWeightFilter:
		return string(cells[carrierColumn]) == q.Operands[0] && schema.DecodeInt64(cells[weightColumn]) >= q.MinWeight
	case trackingPrefixFilter:
		return bytes.HasPrefix(cells[trackingNumberColumn], []byte(q.Operands[0]))
	case wordFilter:
		for word := range bytes.FieldsSeq(cells[descriptionColumn]) {
			if string(word) == q.Operands[0] {
				return true
			}
		}
		return false
	default:
		return true
	}
}

func (q *dashboardQuery) matchesRow(cells [][]byte) bool {
	return (q.Account == AllAccounts || schema.DecodeInt64(cells[accountIDColumn]) == q.Account) && q.matchesCells(cells)
}
