package transfer

import (
	"errors"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/tablesplit/tablesplit/internal/table/schema"
)

func newNotes(t testing.TB) *memoryTable {
	return newTable(t, []schema.Column{
		{Name: "id", Type: schema.String}, {Name: "note", Type: schema.String},
		{Name: "data", Type: schema.Bytes}, {Name: "count", Type: schema.Int64},
	})
}

func TestFieldWithTwoReadingsNamesTheOptionThatReadsIt(t *testing.T) {
	const tabs, commas, quoted = "id\tnote\tdata\tcount\n", "id,note,data,count\n", `"id","note","data","count"` + "\n"
	backslash, none := ImportOptions{Escapes: EscapesBackslash}, ImportOptions{Escapes: EscapesNone}
	mysql := ImportOptions{Escapes: EscapesBackslash, NullText: "NULL", Bytes: BytesRaw}
	for name, test := range map[string]struct {
		// refusal is expected in the error without options. If it is empty, no option is needed.
		input, refusal string
		options        ImportOptions
		expected       string
	}{
		"COPY":                 {tabs + `a\\b` + "\t" + `x\ny\tz` + "\t" + `\\x01` + "\t\\N\n", "--escapes", backslash, "\"a\\b\",\"x\ny\tz\",\\x01,"},
		"COPY quotes":          {tabs + "a\t\"x\"\t\\N\t1\n", "--escapes", backslash, `a,"""x""",,1`},
		"COPY empty text":      {tabs + "a\t\t\\N\t1\n", "", backslash, `a,"",,1`},
		"COPY null text":       {"id\tnote\na\t\\N\n", "", backslash, `a,,,`},
		"COPY commas":          {commas + `a,x\,y,\N,1` + "\n", "--escapes", backslash, `a,"x,y",,1`},
		"mysql batch":          {tabs + "a\tx\\ty\r\t\\0\xff\tNULL\n", "--escapes", mysql, "a,\"x\ty\r\",\\x00ff,"},
		"mysql batch NULL":     {tabs + "a\tNULL\tNULL\t1\n", "--null NULL", mysql, "a,,,1"},
		"OUTFILE":              {tabs + "a\tx\\\ny\\\tz\t\\N\t1\n", "--escapes", backslash, "a,\"x\ny\tz\",,1"},
		"OUTFILE quoted":       {quoted + `"a","say \"x\"",\N,"1"` + "\n", "--escapes", backslash, `a,"say ""x""",,1`},
		"OUTFILE quoted pair":  {quoted + `"a\\b","","","1"` + "\n", "--escapes", backslash, `"a\b","","",1`},
		"CSV backslash N":      {commas + `a,\N,,1` + "\n", "--escapes none", none, `a,"\N",,1`},
		"CSV path":             {commas + `a,C:\new,AQ==,1` + "\n", "", none, `a,"C:\new",\x01,1`},
		"spreadsheet path":     {tabs + "a\t" + `C:\Users\new` + "\t\t1\n", "", none, `a,"C:\Users\new",,1`},
		"NULL in every column": {commas + "a,NULL,NULL,NULL\n", "--null NULL", ImportOptions{NullText: "NULL"}, "a,,,"},
		"NULL bytes":           {commas + "a,x,NULL,1\n", "", none, "a,x,,1"},
		"hexadecimal":          {commas + "a,x,deadbeef,1\n", "--bytes hex", ImportOptions{Bytes: BytesHex}, `a,x,\xdeadbeef,1`},
		"hexadecimal after 0x": {commas + "a,x,0x01AB02,1\n", "--bytes hex", ImportOptions{Bytes: BytesHex}, `a,x,\x01ab02,1`},
		"base64":               {commas + "a,x,AAAB,1\n", "--bytes base64", ImportOptions{Bytes: BytesBase64}, `a,x,\x000001,1`},
		"JSON hexadecimal":     {`{"id":"a","data":"0123456789abcdef"}`, "--bytes hex", ImportOptions{Bytes: BytesHex}, `a,,\x0123456789abcdef,`},
	} {
		for _, options := range []*ImportOptions{{}, &test.options} {
			table := newNotes(t)
			_, err := Import(t.Context(), table, strings.NewReader(test.input), *options)
			actual := table.exportText(t, ExportOptions{Format: FormatCSV})
			if options != &test.options && test.refusal != "" {
				if err == nil || !strings.Contains(err.Error(), test.refusal) || actual != commas {
					t.Errorf("%s without options: the table is %q, and the error is %v", name, actual, err)
				}
			} else if err != nil || actual != commas+test.expected+"\n" {
				t.Errorf("%s with %+v: the table is %q, and the error is %v", name, *options, actual, err)
			}
		}
	}
}

func checkEscapedRoundTrip(t *rapid.T) {
	values := rapid.SliceOfN(rapid.StringOf(rapid.SampledFrom([]rune("\\\t\n\r\x00\"Nn0 é"))), 1, 4).Draw(t, "values")
	writer := rapid.SampledFrom([]*strings.Replacer{
		strings.NewReplacer(`\`, `\\`, "\t", `\t`, "\n", `\n`, "\r", `\r`),
		strings.NewReplacer(`\`, `\\`, "\t", "\\\t", "\n", "\\\n", "\x00", `\0`),
	}).Draw(t, "writer")
	var escaped []string
	for _, value := range values {
		escaped = append(escaped, writer.Replace(value))
	}
	record, syntax := []byte(strings.Join(escaped, "\t")+"\n"), csvSyntax{separator: '\t', isEscaped: true}
	fields := syntax.splitRecord(nil, record)
	if len(fields) != len(values) || syntax.measureRecord(append(record, 'x'), false) != len(record) {
		t.Fatalf("%q has %d fields, or another length", record, len(fields))
	}
	for index, field := range fields {
		if actual := string(appendUnescaped(nil, field.text)); actual != values[index] {
			t.Fatalf("field %d of %q is %q", index, record, actual)
		}
	}
}

func TestEscapedRecordRoundTrips(t *testing.T) { rapid.Check(t, checkEscapedRoundTrip) }
func FuzzEscapedRecord(f *testing.F)           { f.Fuzz(rapid.MakeFuzz(checkEscapedRoundTrip)) }

func TestBytesThatAreInvalidInTheEncodingAreRefused(t *testing.T) {
	_, err := Import(t.Context(), newNotes(t), strings.NewReader("id,note\na,\x81 \n"), ImportOptions{Encoding: "shift_jis"})
	if err == nil || !strings.Contains(err.Error(), "line 2: the row has bytes that are invalid in --encoding shift_jis") {
		t.Fatalf("the error is %v", err)
	}
}

func TestResumedImportKeepsNewerWritesToSavedRows(t *testing.T) {
	table := newOrders(t)
	result, err := Import(t.Context(), table, strings.NewReader(header+"1,\"a\nb\",1,\n2,b,bad,\n3,c,3,\n"), ImportOptions{})
	if err == nil || result.ResumeLine != 4 || result.SentLine != 4 {
		t.Fatalf("Import returns %+v, %v", result, err)
	}
	if _, err := Import(t.Context(), table, strings.NewReader(header+"1,newer,1,\n"), ImportOptions{}); err != nil {
		t.Fatal(err)
	}
	corrected := header + "1,\"a\nb\",1,\n2,b,2,\n3,c,3,\n"
	_, err = Import(t.Context(), table, strings.NewReader(corrected), ImportOptions{FromLine: result.ResumeLine})
	if actual := table.exportText(t, ExportOptions{Format: FormatCSV}); err != nil || actual != header+"1,newer,1,\n2,b,2,\n3,c,3,\n" {
		t.Fatalf("the table is %q, and the error is %v", actual, err)
	}
	table.writeErr = errors.New("injected")
	if result, _ := Import(t.Context(), table, strings.NewReader(corrected), ImportOptions{FromLine: 4}); result.ResumeLine != 4 || result.SentLine != 6 {
		t.Fatalf("after a write error, Import returns %+v", result)
	}
}
