package operator

import (
	"net/http"
	"strings"
	"testing"
)

func TestIdempotencyKeyTellsAnOmittedColumnFromNull(t *testing.T) {
	s, _, _ := startSessionOnPostgreSQL(t)
	s.run(0, "Added column note", "migrate "+s.writeSQL("ALTER TABLE shipments ADD note text;"))
	assertStatus := func(body string, expected int) {
		t.Helper()
		for _, ifMatch := range [][]string{nil, {"*"}} {
			request := must(http.NewRequestWithContext(t.Context(), http.MethodPut, s.getGatewayURL()+"/v1/rows/1/1", strings.NewReader(body)))
			request.Header = http.Header{"Authorization": {"Bearer " + must(s.cluster.Config.ReadAdminToken())},
				"Idempotency-Key": {"key" + strings.Join(ifMatch, "")}, "If-Match": ifMatch}
			response, err := http.DefaultClient.Do(request)
			s.requireNoError(err)
			s.requireNoError(response.Body.Close())
			if response.StatusCode != expected {
				t.Errorf("PUT %s with If-Match %v returned %d, expected %d", body, ifMatch, response.StatusCode, expected)
			}
		}
	}
	assertOnlyRepeatsSucceed := func() {
		t.Helper()
		assertStatus(`{"carrier": null}`, http.StatusOK)
		assertStatus(`{"carrier": null, "status": null}`, http.StatusBadRequest)
		assertStatus(`{"carrier": null, "note": null}`, http.StatusBadRequest)
	}
	assertOnlyRepeatsSucceed()
	s.run(0, "Added column priority", "migrate "+s.writeSQL("ALTER TABLE shipments ADD priority int;"))
	s.run(0, "Dropped column carrier", "migrate "+s.writeSQL("ALTER TABLE shipments DROP carrier;"))
	assertOnlyRepeatsSucceed()
}
