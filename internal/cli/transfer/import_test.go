package transfer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"
	_ "time/tzdata"

	"golang.org/x/text/encoding/unicode"

	"github.com/tablesplit/tablesplit/internal/table/schema"
)

const (
	header    = "id,name,price,due_at\n"
	cleanRows = "1,Zoë,1234.50,2024-03-14T10:00:00Z\n2,,-3,\n"
	cleanCSV  = header + cleanRows
	firstJSON = `{"id":1,"name":"Zoë","price":1234.50,"due_at":"2024-03-14T10:00:00Z"}`
	lastJSON  = `{"id":2,"price":-3}`
)

func TestSpellingsGiveTheSameRows(t *testing.T) {
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(cleanCSV, ",", "\t"))
	newYork, _ := time.LoadLocation("America/New_York")
	replace := func(pairs ...string) string { return strings.NewReplacer(pairs...).Replace(cleanCSV) }
	const dueAt = "2024-03-14T10:00:00Z"
	for name, test := range map[string]struct {
		input   string
		options ImportOptions
	}{
		"clean":                {input: cleanCSV},
		"byte order mark":      {input: "\ufeff" + cleanCSV},
		"UTF-16 with tabs":     {input: utf16},
		"windows-1252":         {replace("ë", "\xeb"), ImportOptions{Encoding: "windows-1252"}},
		"CRLF":                 {input: replace("\n", "\r\n")},
		"CR":                   {input: replace("\n", "\r")},
		"no final line end":    {input: strings.TrimSpace(cleanCSV)},
		"title and empty rows": {input: "Orders, \"March\n,,,\n\n" + replace("\n2", "\n  \n,,,\n2") + ",,,\n\n"},
		"code fence":           {input: "```csv\n" + cleanCSV + "```\n"},
		"concatenated files":   {input: cleanCSV + "\ufeff" + cleanCSV},
		"header spelling":      {input: "ID,Name ,PRICE,Due At\n" + cleanRows},
		"padding":              {input: replace(",", ", ")},
		"everything quoted":    {input: `"id","name","price","due_at"` + "\n" + `"1","Zoë","1234.50","` + dueAt + `"` + "\n" + `"2","","-3",""`},
		"extra columns":        {input: ",extra," + header + "0,x," + strings.Replace(cleanRows, "\n", ",\n1,y,", 1)},
		"NULL markers":         {replace("2,,-3,", "2,NA,-3,null"), ImportOptions{NullText: "NA"}},
		"backslash NULL":       {input: replace("2,,-3,", `2,\N,-3,\N`)},
		"German":               {input: "sep=;\nid;name;price;due_at\n1;Zoë;1.234,50;14.03.2024 10:00\n2;;−3;\n"},
		"French":               {input: replace("1234.50", "\"1\u202f234,50\"")},
		"full-width digits":    {input: replace("1234.50", "１２３４．５０")},
		"American":             {input: replace("1234.50", `"1,234.50"`, "-3,", "(3),", dueAt, "3/14/2024 10:00 AM")},
		"pandas":               {input: replace("1,Z", "1.0,Z", dueAt, "2024-03-14 11:00:00+01:00")},
		"Go time":              {input: replace(dueAt, "2024-03-14 11:00:00 +0100 CET")},
		"month name":           {input: replace(dueAt, `"Mar 14, 2024 10:00:00 UTC"`)},
		"local time":           {replace(dueAt, "2024-03-14 06:00"), ImportOptions{Location: newYork}},
		"JSON Lines":           {input: "\ufeff" + firstJSON + "\r\n\r\n" + lastJSON},
		"JSON array":           {input: "[" + firstJSON + "," + lastJSON + "]"},
		"indented JSON":        {input: strings.NewReplacer("{", "{\n ", ",", ",\n ").Replace(firstJSON + "\n" + lastJSON)},
		"JSON text values":     {input: firstJSON + "\n" + `{"ID":"2","name":null,"price":"-3","dueAt":"","extra":[1]}`},
	} {
		table := newOrders(t)
		_, err := Import(t.Context(), table, iotest.OneByteReader(strings.NewReader(test.input)), test.options)
		if actual := table.exportText(t, ExportOptions{Format: FormatCSV}); err != nil || actual != cleanCSV {
			t.Errorf("%s: the table is %q, and the error is %v", name, actual, err)
		}
	}
}

func TestAmbiguousOrBadInputNamesTheCause(t *testing.T) {
	berlin, _ := time.LoadLocation("Europe/Berlin")
	for _, test := range []struct {
		input, expected string
		options         ImportOptions
	}{
		{input: "", expected: "the input is empty"},
		{input: "\x1f\x8b\x08", expected: "zcat"},
		{input: cleanRows, expected: `line 1: found no CSV header: it must name the key columns ["id"]`},
		{input: "id,naam,price,due_at\n", expected: `line 1, column 2: table "orders" has no column "naam", and its column "name" is absent`},
		{input: "id,name,Name\n", expected: `fields 2 and 3 of the header both name column "name"`},
		{input: header + "1,\"a\nb\",1,\nx,,,\n", expected: `line 4, column id: "x" is not an integer`},
		{input: header + ",a,1,\n", expected: "line 2, column id: a key column needs a value"},
		{input: header + "1,a\n", expected: "line 2, column price: the row ends after 2 fields"},
		{input: header + "1,a,b,1,2024-01-01\n", expected: "line 2, column 5: the value \"2024-01-01\" has no name"},
		{input: header + "1,\"a,1,\n2,b,1,\n", expected: "line 2, column 2: the quoted field has no closing quote"},
		{input: header + "1,\"a\"b,1,\n", expected: "line 2, column 2: text follows the closing quote"},
		{input: header + "1,\"" + strings.Repeat("x", 5<<20), expected: "line 2: the record is longer than"},
		{input: header + "1," + strings.Repeat("x", 1000) + ",,\n", expected: "max_row_bytes is 1000"},
		{input: header + "1,Zo\xeb,1,\n", expected: "--encoding"},
		{input: header + "10.10.100,a,1,\n", expected: "line 2, column id"},
		{input: header + "1.5,a,1,\n", expected: `"1.5" is not an integer`},
		{input: header + "1.23457E+15,a,1,\n", expected: "rounded by a spreadsheet"},
		{input: header + "1,a,\"1,234\",\n", expected: "--decimal-mark"},
		{input: "id;name;price;due_at\n1;a;1.234;\n", expected: "--decimal-mark"},
		{input: "id\tname\tprice\tdue_at\n1\ta\t1.234\t\n2\tb\t12,5\t\n", expected: `line 2: "1.234" can have a thousands separator, because "12,5" on line 3`},
		{input: header + "1,a,\"1.234,5\",\n2.000,b,1,\n", expected: `line 3: "2.000" can have a thousands separator`, options: ImportOptions{blockBytes: 1}},
		{input: header + "1,a,10³,\n", expected: "is not a number"},
		{input: header + "1,a,1.5,\n", expected: "decimal comma", options: ImportOptions{DecimalMark: ','}},
		{input: header + "1,a,1,01/02/2024\n", expected: "--date-order"},
		{input: header + "1,a,1,14/03/2024\n", expected: "is not a date", options: ImportOptions{DateOrder: "mdy"}},
		{input: header + "1,a,1,3/14/24\n", expected: "four-digit year"},
		{input: header + "1,a,1,2024-03-14 10:00 CST\n", expected: "zone abbreviation"},
		{input: header + "1,a,1,2024-10-27 02:30\n", expected: "occurs 2 times", options: ImportOptions{Location: berlin}},
		{input: header + "1,a,1,2024-03-31 02:30\n", expected: "occurs 0 times", options: ImportOptions{Location: berlin}},
		{input: firstJSON + "\n\n{\"id\":2,", expected: "line 3: invalid JSON"},
		{input: firstJSON + "\n" + `{"id":2,"naam":"x"}`, expected: `line 2: table "orders" has no column "naam"`},
		{input: "[\n" + firstJSON + ",\n" + lastJSON + ",\n", expected: "no closing bracket", options: ImportOptions{blockBytes: 1}},
		{input: `{"id":1,"ID":2}`, expected: "line 1, column id: given twice"},
		{input: "[\n" + firstJSON + ",\n\n{\"id\":\n[]}]", expected: "line 4, column id: "},
	} {
		if _, err := Import(t.Context(), newOrders(t), strings.NewReader(test.input), test.options); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%.80q gives %v; expected %q", test.input, err, test.expected)
		}
	}
}

func TestOptionsResolveAmbiguityAndAssumptionsAreNoted(t *testing.T) {
	table := newOrders(t)
	input := "Orders\nid;name;price;due_at;extra\n1.000; a ;1,234;01/02/2024;x\n2;NULL;1.234;;x\n"
	result, err := Import(t.Context(), table, strings.NewReader(input), ImportOptions{DecimalMark: ',', DateOrder: "dmy"})
	if actual := table.exportText(t, ExportOptions{Format: FormatCSV}); err != nil || actual != header+"2,\"NULL\",1234,\n1000,\" a \",1.234,2024-02-01T00:00:00Z\n" {
		t.Fatalf("the table is %q, and the error is %v", actual, err)
	}
	for index, expected := range []string{"line 1: skipped", `line 2: ignored column "extra"`, "line 3: kept the spaces", "line 3: read timestamps", "line 4: kept NULL"} {
		if len(result.Notes) != 5 || !strings.HasPrefix(result.Notes[index], expected) {
			t.Fatalf("the notes are %q; expected %q at index %d", result.Notes, expected, index)
		}
	}
}

func TestSecondHeaderInAnotherOrderIsRefusedUnlessItIsAnExportedRow(t *testing.T) {
	columns := []schema.Column{{Name: "id", Type: schema.String}, {Name: "name", Type: schema.String}}
	table := newTable(t, columns)
	if _, err := Import(t.Context(), table, strings.NewReader("id,name\na,Ann\nname,id\nBob,b\n"), ImportOptions{}); !errors.Is(err, errReorderedHeader) || len(table.rows) != 1 {
		t.Fatalf("the table has %d rows, and the error is %v", len(table.rows), err)
	}
	if _, err := Import(t.Context(), table, strings.NewReader(`{"id":"name","name":"id"}`), ImportOptions{}); err != nil {
		t.Fatal(err)
	}
	exported, restored := table.exportText(t, ExportOptions{Format: FormatCSV}), newTable(t, columns)
	if _, err := Import(t.Context(), restored, strings.NewReader(exported), ImportOptions{}); err != nil || len(restored.rows) != 2 {
		t.Fatalf("%q restores %d rows, and the error is %v", exported, len(restored.rows), err)
	}
}

func TestDateKeepsTheDayAsWritten(t *testing.T) {
	table := newTable(t, []schema.Column{{Name: "id", Type: schema.Date}})
	_, err := Import(t.Context(), table, strings.NewReader("id\n2024-03-14T00:00:00+01:00\n15 Mar 2024\n2024-03-16T23:00:00-01:00\n"), ImportOptions{})
	if actual := table.exportText(t, ExportOptions{Format: FormatCSV}); actual != "id\n2024-03-14\n2024-03-15\n" || err == nil || !strings.Contains(err.Error(), "time of day") {
		t.Fatalf("the table is %q, and the error is %v", actual, err)
	}
}

// generateOrders returns rows whose id cycles through 0 to 99, whose name is the line number, and with a bad price on badLines.
func generateOrders(lastLine int, badLines ...int) string {
	var text strings.Builder
	text.WriteString(header)
	for line := 2; line <= lastLine; line++ {
		price := "1"
		if slices.Contains(badLines, line) {
			price = "bad"
		}
		fmt.Fprintf(&text, "%d,%d,%s,\r\n", line%100, line, price)
	}
	return text.String()
}

func TestLastRowOfAKeyWinsAndBadRowStopsInOrder(t *testing.T) {
	table := newOrders(t)
	result, err := Import(t.Context(), table, strings.NewReader(generateOrders(40000, 30000, 35000)), ImportOptions{blockBytes: 301})
	if badRow, _ := errors.AsType[*RowError](err); badRow == nil || badRow.Line != 30000 || badRow.Column != "price" || result.RowCount != 29998 {
		t.Fatalf("Import returns %+v, %v", result, err)
	}
	for id, line := range strings.Split(table.exportText(t, ExportOptions{Format: FormatCSV}), "\n")[1:101] {
		if expected := fmt.Sprintf("%d,%d,1,", id, 29900+id); line != expected {
			t.Fatalf("the row is %q; expected %q", line, expected)
		}
	}
}

func TestDryRunListsEveryBadRowAndWritesNothing(t *testing.T) {
	table, expected := newOrders(t), []int{2, 3, 700, 1000}
	var lines []int
	result, err := Import(t.Context(), table, strings.NewReader(generateOrders(1000, expected...)), ImportOptions{
		blockBytes: 301, DryRun: true, OnBadRow: func(badRow *RowError) { lines = append(lines, badRow.Line) },
	})
	if err != nil || !slices.Equal(lines, expected) || result.RowCount != 995 || result.BadRowCount != 4 || len(table.rows) != 0 {
		t.Fatalf("Import returns %+v, %v with bad lines %v and %d stored rows", result, err, lines, len(table.rows))
	}
}

func TestReadAndWriteErrorsEndTheImport(t *testing.T) {
	injected, table := errors.New("injected"), newOrders(t)
	if _, err := Import(t.Context(), table, io.MultiReader(strings.NewReader(generateOrders(40000)), iotest.ErrReader(injected)), ImportOptions{blockBytes: 4096}); !errors.Is(err, injected) {
		t.Errorf("a read error gives %v", err)
	}
	table.writeErr = injected
	if result, err := Import(t.Context(), table, strings.NewReader(generateOrders(100)), ImportOptions{}); !errors.Is(err, injected) || result.RowCount != 0 {
		t.Errorf("a write error gives %+v, %v", result, err)
	}
	idle, writer := io.Pipe()
	defer writer.Close()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := Import(ctx, table, idle, ImportOptions{}); !errors.Is(err, context.Canceled) {
		t.Errorf("cancellation on an idle pipe gives %v", err)
	}
}
