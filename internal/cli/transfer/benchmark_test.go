package transfer

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// BenchmarkFormats times parsing and formatting without a cluster, on rows of about 750 bytes.
func BenchmarkFormats(b *testing.B) {
	const rowCount = 20000
	var input strings.Builder
	for index := range rowCount {
		fmt.Fprintf(&input, `{"shipment_id":%d,"account_id":%d,"status":"in_transit","carrier":"northline","origin":"Hamburg","destination":"Lyon","tracking_number":"RV%010[1]d",`+
			`"description":"pallet of machine parts","weight_grams":%[2]d,"created_at":"2024-03-14T10:00:00Z","updated_at":"2024-03-15T10:00:00.123456Z","details":"%s"}`+"\n",
			index, index%5000, strings.Repeat("dock 17 gate 4 ", 40))
	}
	table := newMemoryTable(schema.Default())
	if _, err := Import(b.Context(), table, strings.NewReader(input.String()), ImportOptions{}); err != nil {
		b.Fatal(err)
	}
	runBenchmark := func(name string, run func() error) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if err := run(); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*rowCount), "ns/row")
		})
	}
	for _, format := range []Format{FormatJSONLines, FormatCSV, FormatParquet} {
		runBenchmark("export "+string(format), func() error {
			_, err := Export(b.Context(), table, io.Discard, ExportOptions{Format: format})
			return err
		})
		if text := table.exportText(b, ExportOptions{Format: format}); format != FormatParquet {
			runBenchmark("import "+string(format), func() error {
				_, err := Import(b.Context(), table, strings.NewReader(text), ImportOptions{DryRun: true})
				return err
			})
		}
	}
}
