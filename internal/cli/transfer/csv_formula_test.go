package transfer

import (
	"encoding/json"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/table/schema"
)

func TestCSVGuardsFormulasInsideFieldsAndRoundTrips(t *testing.T) {
	original := newTable(t, []schema.Column{
		{Name: "id", Type: schema.Int64}, {Name: "note", Type: schema.String}, {Name: "data", Type: schema.JSON},
	})
	const alphabet = ";;\t\r\n''\" ==@+-1x"
	random := rand.New(rand.NewPCG(1, 1))
	var input strings.Builder
	for id := range 5000 {
		text := []byte("x;=1+1")
		if id > 0 {
			text = make([]byte, random.IntN(9))
			for i := range text {
				text[i] = alphabet[random.IntN(len(alphabet))]
			}
		}
		if err := json.NewEncoder(&input).Encode(map[string]any{"id": id, "note": string(text), "data": []string{string(text)}}); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := Import(t.Context(), original, strings.NewReader(input.String()), ImportOptions{}); err != nil {
		t.Fatal(err)
	}
	exported := original.exportText(t, ExportOptions{Format: FormatCSV})
	if formula := regexp.MustCompile(`.*[;\t\r\n][" ]*(=|[@+-]x).*`).FindString(exported); formula != "" {
		t.Fatalf("a cell starts with a formula in %q", formula)
	}
	checkRoundTrip(t, original, 0)
}
