package operator

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/client"
)

func newShipmentKey(id int) client.Row { return client.Row{"shipment_id": id, "account_id": id} }

// readVersions returns what a read, an export and a search of from show for the row with id.
func (s *session) readVersions(connection *client.Client, from client.Copy, id int) []client.Version {
	versions := []client.Version{must(connection.Get(s.Context(), newShipmentKey(id), client.From(from))).Version}
	must(connection.Export(s.Context(), client.ExportOptions{From: from}, func(page []client.EncodedRow) error {
		for _, row := range page {
			if must(connection.DecodeRow(row))["shipment_id"] == int64(id) {
				versions = append(versions, row.Version)
			}
		}
		return nil
	}))
	if from == client.Search {
		result := must(connection.Search(s.Context(), client.Query{Filter: map[string]any{"account_id": id}}))
		versions = append(versions, result.Hits[0].Version)
	}
	return versions
}

func TestPostgreSQLShowsOnlyVersionsThatAreOrdered(t *testing.T) {
	const copiedID, plainID, writtenID = 1, 2, 3
	s, source, shards := startSessionOnPostgreSQL(t)
	s.runCommands("start", "wait --until ready")
	connection := s.connect(s.cluster.Config)
	lastVersions := map[int]client.Version{}
	for _, owner := range []client.Copy{client.Total, client.Shards} {
		for _, database := range map[client.Copy][]sqlDatabase{client.Total: {source}, client.Shards: shards}[owner] {
			database.runSQL(fmt.Sprintf("UPDATE shipments SET status = '%s' WHERE shipment_id = %d", owner, plainID))
		}
		written := must(connection.Put(t.Context(), newShipmentKey(writtenID))).Version
		read := must(connection.Get(t.Context(), newShipmentKey(writtenID))).Version
		if written != read || written.IsOrdered() || written.Epoch != 0 || written.Position != 0 {
			t.Fatalf("a write returned %s and a read %s, expected one opaque ETag", written, read)
		}
		s.runCommands("wait --until caught-up")
		for _, id := range []int{copiedID, plainID, writtenID} {
			previous := lastVersions[id]
			for _, from := range []client.Copy{client.Total, client.Shards, client.Search} {
				for _, version := range s.readVersions(connection, from, id) {
					isOrdered := id != copiedID && from != owner
					if version.IsOrdered() != isOrdered || isOrdered && !previous.Less(version) {
						t.Errorf("%s shows %s for row %d after %s, expected IsOrdered = %t",
							from, version, id, previous, isOrdered)
					}
					if version.IsOrdered() {
						lastVersions[id] = version
					}
				}
			}
		}
		if owner == client.Total {
			s.runCommands("cutover")
		}
	}

	var result struct{ Hits []map[string]any }
	body := s.callGateway(http.MethodPost, "/v1/search", fmt.Sprintf(`{"filter": {"account_id": %d}}`, copiedID))
	s.requireNoError(json.Unmarshal([]byte(body), &result))
	if _, hasVersion := result.Hits[0]["version"]; hasVersion {
		t.Errorf("the hit of a copied row is %v, expected no version", result.Hits[0])
	}
	hitETag := fmt.Sprintf("%q", result.Hits[0]["etag"])
	status, etag, body := s.patchIfMatch(copiedID, hitETag)
	if status != http.StatusOK || body != `{"etag":`+etag+"}" {
		t.Errorf("PATCH with the hit's ETag returned %d, ETag %s and body %s, expected 200 and only that ETag",
			status, etag, body)
	}
	if status, _, _ := s.patchIfMatch(copiedID, hitETag); status != http.StatusPreconditionFailed {
		t.Errorf("PATCH with an outdated ETag returned %d, expected 412", status)
	}
}

func (s *session) patchIfMatch(id int, condition string) (status int, etag, body string) {
	url := fmt.Sprintf("%s/v1/rows/%d/%[2]d", s.getGatewayURL(), id)
	patch := strings.NewReader(`{"status": "patched"}`)
	request := must(http.NewRequestWithContext(s.Context(), http.MethodPatch, url, patch))
	request.Header.Set("Authorization", "Bearer "+must(s.cluster.Config.ReadAdminToken()))
	request.Header.Set("If-Match", condition)
	response, err := http.DefaultClient.Do(request)
	s.requireNoError(err)
	defer response.Body.Close()
	return response.StatusCode, response.Header.Get("ETag"), strings.TrimSpace(string(must(io.ReadAll(response.Body))))
}

func TestETagOnPostgreSQLMatchesUntilItsRowIsWritten(t *testing.T) {
	s, source, _ := startSessionOnPostgreSQL(t)
	// The stored row then differs from the request.
	source.runSQL("ALTER TABLE shipments ALTER description SET DEFAULT random()::text")
	s.runCommands("start", "wait --until ready")
	source.runSQL("UPDATE shipments SET carrier = 'hashed'")
	nextID := 0
	for _, commandLines := range [][]string{
		{"migrate " + s.writeSQL("ALTER TABLE shipments DROP carrier")},
		{"migrate " + s.writeSQL("ALTER TABLE shipments ADD priority int DEFAULT 3")},
		{"verify", "cutover", "rollback"},
		{"abort"},
	} {
		connection := s.connect(s.cluster.Config)
		plain, written, changedPlain, changedWritten := nextID+1, nextID+2, nextID+3, nextID+4
		nextID += 4
		etags := map[int]client.Version{}
		put := func(id int) client.Version {
			return must(connection.Put(t.Context(), newShipmentKey(id), client.IdempotencyKey("first"))).Version
		}
		for _, id := range []int{plain, changedPlain} {
			etags[id] = must(connection.Get(t.Context(), newShipmentKey(id))).Version
		}
		for _, id := range []int{written, changedWritten} {
			etags[id] = put(id)
		}
		source.runSQL(fmt.Sprintf("UPDATE shipments SET status = 'changed' WHERE shipment_id IN (%d, %d)",
			changedPlain, changedWritten))
		s.runCommands(commandLines...)
		for id, etag := range etags {
			_, err := connection.Update(t.Context(), newShipmentKey(id), client.IfVersion(etag))
			isChanged := id == changedPlain || id == changedWritten
			if isChanged != errors.Is(err, client.ErrPreconditionFailed) || !isChanged && err != nil {
				t.Errorf("after %q, the update of row %d returned error %v, expected a failed condition = %t",
					commandLines, id, err, isChanged)
			}
		}
		if repeated := put(written); repeated != etags[written] {
			t.Errorf("after %q, a repeated write returned ETag %s, expected %s", commandLines, repeated, etags[written])
		}
	}
}
