package transfer

import (
	"io"
	"strings"
	"testing"
)

func TestInputWithTwoReadingsIsRefusedBeforeAWrongRowIsSaved(t *testing.T) {
	const tabs, semicolons = "id\tname\tprice\n", "id;name;price\n"
	beyondSample := strings.Repeat("9,"+strings.Repeat("x", 500)+",1\n", sampleBytes/500)
	for name, test := range map[string]struct {
		input, refusal string
		options        ImportOptions
	}{
		"COPY text with a comma in quotes": {input: tabs + "1\t\"Smith, John\"\t\\N\n", refusal: "--escapes"},
		"COPY text with a lone quote":      {input: "id\tprice\tname\n1\t1\t\"\n2\t1\tx\n3\t1\t12\"\n", refusal: "--escapes"},
		"lone quote in an ignored column":  {input: "id\textra\n1\t\"\n2\t12\"\n", refusal: "--escapes", options: ImportOptions{IgnoreUnknownColumns: true}},
		"COPY text with bars":              {input: "id|name\n1|\"Rex\"\n", refusal: "--escapes"},
		"COPY text with commas":            {input: "id,name\n1,first\\nsecond\n", refusal: "--escapes"},
		"NULL marker after the sample":     {input: "id,name,price\n1,,1\n" + beyondSample + "2,b,\\N\n", refusal: "--escapes"},
		"enclosed text, plain header":      {input: "id,name\n1,\"a\"\n", refusal: "quote each name", options: ImportOptions{Escapes: EscapesBackslash}},
		"formula guard with tabs":          {input: tabs + "1\t'=1+1\t1\n", refusal: "--raw-text"},
		"split number in every row":        {input: "id,price,name\n1,1,234.50,\n", refusal: "quote any field"},
		"round integer":                    {input: tabs + "1.000\ta\t1\n", refusal: "--decimal-mark"},
		"round decimals with tabs":         {input: tabs + "1\ta\t2.000\n2\tb\t950\n", refusal: "--decimal-mark"},
		"integer against a decimal comma":  {input: semicolons + "1,500;a;12,5\n", refusal: "--decimal-mark"},
		"integer against a decimal point":  {input: semicolons + "1.500;a;12.5\n", refusal: "--decimal-mark"},
		"decimal comma in a later block":   {input: "id,name,price\n1,a,1.234\n" + beyondSample + "2,b,\"12,5\"\n", refusal: "--decimal-mark"},
		"time window":                      {input: header + "1,a,1,2024-03-31 09:00-11:00\n", refusal: "time window"},
		"rounded decimal":                  {input: header + "1,a,1.23457E+15,\n", refusal: "rounded by a spreadsheet"},
		"unpaired surrogate":               {input: "\xff\xfei\x00d\x00,\x00n\x00a\x00m\x00e\x00\n\x001\x00,\x00\x00\xd8\n\x00", refusal: "UTF-16"},
	} {
		table := newOrders(t)
		test.options.blockBytes = 4096
		_, err := Import(t.Context(), table, strings.NewReader(test.input), test.options)
		if err == nil || !strings.Contains(err.Error(), test.refusal) || len(table.rows) > 0 {
			t.Errorf("%s: %d rows are saved with error %v, expected none and %q", name, len(table.rows), err, test.refusal)
		}
	}
}

func TestInputWithOneReadingNeedsNoOption(t *testing.T) {
	for input, expected := range map[string]string{
		"id\tname\tprice\n1\t'=1+1\t\n":                  "1,=1+1,,\n",
		"id\tname\r\n1\t\"Smith, John\"\r\n":             "1,\"Smith, John\",,\n",
		"id\tname\n1\t\"a\nb\"\n2\t\"12\"\"\"\n":         "1,\"a\nb\",,\n2,\"12\"\"\",,\n",
		"id\tprice\n1\t1.234\n2\t0.5\n":                  "1,,1.234,\n2,,0.5,\n",
		"id\tname\n1,234\ta\n":                           "1234,a,,\n",
		"id,due_at\n1,2024-03-31 03:00:00-05:00\n":       "1,,,2024-03-31T08:00:00Z\n",
		"id,due_at\n1,2024-03-31 9:00-05:00\n":           "1,,,2024-03-31T14:00:00Z\n",
		"id,name,price\n1,a,2,\nid,name,price\n2,b,3,\n": "1,a,2,\n2,b,3,\n",
		"id,name,price,\n1,a,2,\n2,b,3\n":                "1,a,2,\n2,b,3,\n",
		"id,price\n1,1.234\n":                            "1,,1.234,\n",
		"id,price,name\n1,2,a,\n2,3,b,\n":                "1,a,2,\n2,b,3,\n",
		"id,name\n1,\"a\n2,b\"\n":                        "1,\"a\n2,b\",,\n",
		"id,name\r\n1,sales\\nina\r\n":                   "1,\"sales\\nina\",,\n",
		strings.Repeat("title\n", 100) + "id\n1\n":       "1,,,\n",
	} {
		// A pipe cannot be read twice.
		for _, reader := range []io.Reader{strings.NewReader(input), io.MultiReader(strings.NewReader(input))} {
			table := newOrders(t)
			_, err := Import(t.Context(), table, reader, ImportOptions{})
			if actual := table.exportText(t, ExportOptions{Format: FormatCSV, RawText: true}); err != nil || actual != header+expected {
				t.Errorf("%.80q from a %T gives %q and error %v, expected %q", input, reader, actual, err, expected)
			}
		}
	}
}

func TestAmbiguousNumberInAPipeIsNotSaved(t *testing.T) {
	table, input := newOrders(t), io.MultiReader(strings.NewReader("id\tprice\n1\t1.234\n2\t12,5\n"))
	if _, err := Import(t.Context(), table, input, ImportOptions{blockBytes: 1}); err == nil || len(table.rows) > 0 {
		t.Fatalf("%d rows are saved with error %v, expected none and an error", len(table.rows), err)
	}
}

func TestRowWithASurplusEmptyFieldIsRefused(t *testing.T) {
	table := newOrders(t)
	_, err := Import(t.Context(), table, strings.NewReader("id,price,name\n1,980.00,\n2,12,5000,\n"), ImportOptions{})
	if err == nil || !strings.Contains(err.Error(), "line 3: the row has 4 fields instead of 3") || len(table.rows) != 1 {
		t.Fatalf("%d rows are saved with error %v, expected 1 and an error for line 3", len(table.rows), err)
	}
}

func TestRecordThatChangesLaterRowsEndsAnImportThatSkipsBadRows(t *testing.T) {
	for name, input := range map[string]string{
		"reordered header":          "id,price\n1,1\nprice,id\n1,2\n",
		"header in another case":    "id,price\n1,1\n\"Price\",\"ID\"\n1,2\n",
		"header with another key":   "id,price,name\n1,1,a\nprice,number,name\n1,2,b\n",
		"header with other columns": "id,price\n1,1\nid,name\n2,5\n",
		"unclosed quote":            "id,name\n1,a\n2,\"b\n3,c\n4,\"d\"\n5,e\n",
		"unclosed last quote":       "id,name\n1,a\n2,\"b\n3,c\n",
		"unclosed JSON object":      "[\n{\"id\":1},\n{\"id\":2,\n{\"id\":3},\n{\"id\":4}\n]\n]",
	} {
		table := newOrders(t)
		result, err := Import(t.Context(), table, strings.NewReader(input), ImportOptions{OnBadRow: func(*RowError) {}})
		if err == nil || result.ResumeLine != 3 || result.RowCount != 1 {
			t.Errorf("%s: Import returns %+v, %v; expected 1 row and an error for line 3", name, result, err)
		}
	}
	table := newOrders(t)
	if _, err := Import(t.Context(), table, strings.NewReader("id,price\n1,1\nprice,id\n1,2\n"), ImportOptions{FromLine: 4}); err == nil {
		t.Errorf("an import from after the second header saved %d rows without an error", len(table.rows))
	}
}

func TestObjectWithNaNInAnArrayIsOneBadRow(t *testing.T) {
	input := strings.NewReader(`[{"id":1,"price":NaN,"extra":{}},{"id":2}]`)
	result, err := Import(t.Context(), newOrders(t), input, ImportOptions{OnBadRow: func(*RowError) {}})
	if err != nil || result.RowCount != 1 || result.BadRowCount != 1 {
		t.Fatalf("Import returns %+v, %v; expected one saved and one bad row", result, err)
	}
}
