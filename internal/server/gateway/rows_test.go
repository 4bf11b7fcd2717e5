package gateway

import (
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/table/schema"
	"github.com/tablesplit/tablesplit/internal/table/schema/schematest"
)

func TestEveryTypeAndKeyIsExact(t *testing.T) {
	table, random := schematest.NewSchema(), rand.New(rand.NewPCG(1, 0))
	f := newFixture(t, table)
	for range 500 {
		cells := schematest.GenerateCells(random, table)
		path := " /v1/rows/" + string(schema.UUID.AppendText(nil, cells[1])) + "/" + url.PathEscape(string(cells[0]))
		expected := string(table.AppendRowJSON(nil, cells, false))
		written := f.expectStatus(201, "PUT"+path, expected)
		if read := f.expectStatus(200, "GET"+path, ""); read.body != expected || read.etag != written.etag {
			t.Fatalf("GET%s returns %+v; expected %s with ETag %s", path, read, expected, written.etag)
		}
	}
}

func TestEscapedSlashStaysInItsKeyColumn(t *testing.T) {
	columns := []schema.Column{{Name: "tenant", Type: schema.String}, {Name: "id", Type: schema.String}}
	table, err := schema.New(schema.Definition{Table: "files", Columns: columns, PrimaryKey: []string{"tenant", "id"}, ShardKey: "tenant"})
	if err != nil {
		t.Fatal(err)
	}
	f := newFixture(t, table)
	f.expectStatus(201, "PUT /v1/rows/a/b|é", "{}")
	f.expectStatus(400, "DELETE /v1/rows/a%2Fb|é", "")
	f.expectStatus(201, "PUT /v1/rows/a%2Fb/c|é", "{}")
	if read := f.expectStatus(200, "GET /v1/rows/a%2Fb/c%7C%C3%A9", ""); read.body != `{"tenant":"a/b","id":"c|é"}` {
		t.Fatalf("the row is %s", read.body)
	}
}

func TestConditionsAndIdempotency(t *testing.T) {
	f := newFixture(t, schema.Default())
	f.expectStatus(412, "PUT"+rowPath, "{}", "If-Match: *")
	first := f.expectStatus(201, "PUT"+rowPath, `{"status":"new","carrier":"c"}`, "If-None-Match: *", "Idempotency-Key: a")
	// The repeat differs in layout only.
	if repeat := f.expectStatus(201, "PUT"+rowPath, `{"carrier": "c", "status": "new"}`, "If-None-Match: *", "Idempotency-Key: a"); repeat != first {
		t.Errorf("the repeat returns %+v; expected %+v", repeat, first)
	}
	f.expectStatus(400, "PUT"+rowPath, `{"status":"other"}`, "If-None-Match: *", "Idempotency-Key: a")
	f.expectStatus(412, "PUT"+rowPath, "{}", "If-None-Match: *")
	for _, etag := range []string{`"0.0"`, `"abc"`, "W/" + first.etag, `"9.9"`} {
		f.expectStatus(412, "PATCH"+rowPath, "{}", "If-Match: "+etag)
	}
	for _, header := range []string{"If-Match: ", `If-Match: "1.1", "1.2"`, "If-None-Match: " + first.etag} {
		f.expectStatus(400, "PUT"+rowPath, "{}", header)
	}
	f.expectStatus(400, "DELETE"+rowPath, "", "If-None-Match: *")
	f.expectStatus(200, "PATCH"+rowPath, `{"status":"held"}`, "If-Match: "+first.etag)
	if body := f.expectStatus(200, "GET"+rowPath, "").body; !strings.Contains(body, `"status":"held","carrier":"c"`) {
		t.Errorf("after PATCH the row is %s", body)
	}
	f.expectStatus(200, "PUT"+rowPath, `{"status":"lost"}`, "If-Match: *")
	if body := f.expectStatus(200, "GET"+rowPath+"?from=search", "").body; !strings.Contains(body, `"status":"lost","carrier":null`) || strings.Contains(body, "details") {
		t.Errorf("after PUT the indexed row is %s", body)
	}
}

func TestBadRequestsNameTheCauseAndWriteNothing(t *testing.T) {
	f := newFixture(t, schema.Default())
	for _, test := range []struct {
		status              int
		line, body, message string
	}{
		{400, "PUT /v1/rows/1", "{}", "{shipment_id}/{account_id}"},
		{400, "PUT /v1/rows/x/7", "{}", "shipment_id"},
		{400, "PUT" + rowPath, "", "JSON"},
		{400, "PUT" + rowPath, `{"staus":"x"}`, "staus"},
		{400, "PUT" + rowPath, `{"status":"a","status":"b"}`, "twice"},
		{400, "PUT" + rowPath, `{"weight_grams":1.5}`, "weight_grams"},
		{400, "PUT" + rowPath, `{"account_id":8}`, "account_id"},
		{400, "PUT" + rowPath, `{} {}`, "after top-level value"},
		{400, "PUT" + rowPath, `{"status":` + strings.Repeat("[", 100000), "nested"},
		{400, "POST /v1/search", strings.Repeat(`{"filter":`, 100000), "nested"},
		{400, "PUT" + rowPath + "?from=shards", "{}", "from"},
		{400, "GET" + rowPath + "?form=total", "", "form"},
		{400, "GET" + rowPath + "?from=", "", "total, shards and search"},
		{404, "GET /v2/rows", "", "no route"},
		{405, "POST" + rowPath, "{}", "PUT"},
		{413, "PUT" + rowPath, `{"details":"` + strings.Repeat("x", 1<<20) + `"}`, "max_row_bytes"},
		{413, "PUT" + rowPath, strings.Repeat(" ", 4<<20), "limit"},
	} {
		if body := f.expectStatus(test.status, test.line, test.body).body; !strings.Contains(body, test.message) {
			t.Errorf("%s returns %s; expected it to mention %q", test.line, body, test.message)
		}
	}
	f.expectStatus(401, "GET /v2/rows", "", "Authorization: ")
	if f.cluster.GetPosition() != 0 {
		t.Errorf("%d writes reached the store", f.cluster.GetPosition())
	}
}

func TestRouteFollowsHandoff(t *testing.T) {
	f := newFixture(t, schema.Default())
	for _, side := range []string{"total", "shard", "total"} {
		if body := f.expectStatus(200, "GET /v1/route/7", "").body; body != `{"shard":3,"shard_count":4,"write_side":"`+side+`"}` {
			t.Errorf("the route is %s; expected side %s", body, side)
		}
		f.cluster.HandOff(3)
	}
}

func FuzzRequest(f *testing.F) {
	const path = "/v1/rows/00000000000000000000000000000001/a%2Fb"
	f.Add(uint8(0), path, "from=total", "", "")
	f.Add(uint8(1), path, "", "*", `{"a_decimal":1.50,"a_json":{"$json":"null"},"note":"\u00e9"}`)
	f.Add(uint8(2), path, "", `"1.1"`, `{"a_timestamp":"2024-01-01 10:00+02"}`)
	f.Add(uint8(4), "/v1/search", "", "", `{"filter":{"tenant":["a",null]},"limit":1}`)
	fixture := newFixture(f, schematest.NewSchema())
	f.Fuzz(func(t *testing.T, methodIndex uint8, path, query, ifMatch, body string) {
		request := newRequest([]string{"GET", "PUT", "PATCH", "DELETE", "POST"}[methodIndex%5]+" /", strings.NewReader(body))
		var err error
		if request.URL, err = url.ParseRequestURI(path + "?" + query); err != nil || !strings.HasPrefix(path, "/v1/") {
			return
		}
		if ifMatch != "" {
			request.Header.Set("If-Match", ifMatch)
		}
		if actual := fixture.serve(request); actual.status >= http.StatusInternalServerError || !json.Valid([]byte(actual.body)) {
			t.Fatalf("the response is %+v", actual)
		}
	})
}
