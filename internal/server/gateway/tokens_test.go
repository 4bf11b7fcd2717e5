package gateway

import (
	"net/http"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/table/query"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

func TestNodeTokenIsRefusedOverHTTPS(t *testing.T) {
	f := newFixture(t, schema.Default())
	const url = "https://gateway/v1/rows/1/7"
	f.expectStatus(http.StatusCreated, "PUT "+url, "{}", "Authorization: Bearer admin")
	for _, method := range []string{"GET ", "PUT ", "DELETE "} {
		f.expectStatus(http.StatusUnauthorized, method+url, "{}", "Authorization: Bearer node")
	}
}

func TestCursorDoesNotCountTowardTheSearchRequestLimit(t *testing.T) {
	f, padding := newFixture(t, schema.Default()), strings.Repeat("A", query.MaxRequestBytes)
	if actual := f.expectStatus(http.StatusBadRequest, "POST /v1/search", `{"cursor":"`+padding+`"}`); !strings.Contains(actual.body, "not a cursor") {
		t.Errorf("the response is %.200s, expected an error about the cursor's content", actual.body)
	}
	f.expectStatus(http.StatusRequestEntityTooLarge, "POST /v1/search", `{"filter":{"status":"`+padding+`"}}`)
}
