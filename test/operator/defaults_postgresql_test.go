package operator

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestRowAPIKeepsTheMeaningOfPostgreSQLColumns(t *testing.T) {
	s, source, _ := startSessionOnPostgreSQL(t)
	source.runSQL("ALTER TABLE shipments ALTER status SET DEFAULT 'new', ALTER weight_grams SET DEFAULT 3 + 4")
	s.callGateway(http.MethodPut, "/v1/rows/1/1", `{"weight_grams": 1}`)
	s.callGateway(http.MethodPut, "/v1/rows/1001/1", `{"status": null}`)
	file := filepath.Join(t.TempDir(), "rows.csv")
	if err := os.WriteFile(file, []byte("shipment_id,account_id,weight_grams\n1002,1,2\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	s.run(0, "", "import "+file)
	actual, err := source.trySQL(`SELECT string_agg(concat_ws(' ', status, weight_grams), ', ' ORDER BY shipment_id)
		FROM shipments WHERE account_id = 1`)
	if expected := "new 1, 7, new 2"; err != nil || actual != expected {
		t.Errorf("the rows are %q with error %v, expected %q", actual, err, expected)
	}

	token, url := must(s.cluster.Config.ReadAdminToken()), s.getGatewayURL()+"/v1/rows/1/1"
	status, body := s.sendRequest(token, http.MethodPatch, url, `{"created_at": "2024-03-10T12:00:00.123456789Z"}`)
	if status != http.StatusBadRequest || !strings.Contains(body, "created_at") {
		t.Errorf("a time with nanoseconds returned %d %s, expected 400 with the column's name", status, body)
	}
}
