package rowfile_test

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/cellstone/cellstone/internal/transfer/rowfile"
)

func show(row rowfile.Row) string {
	if row.Expires.IsZero() {
		return row.Key + "=" + string(row.Value)
	}
	return fmt.Sprintf("%s=%s until %d", row.Key, row.Value, row.Expires.UnixMicro())
}

func read(format rowfile.Format, text string) (rows []string, _ error) {
	for row, err := range format.Read(strings.NewReader(text)) {
		if err != nil {
			return rows, err
		}
		rows = append(rows, show(row))
	}
	return rows, nil
}

func write(t rapid.TB, format rowfile.Format, rows ...rowfile.Row) string {
	var file bytes.Buffer
	w := format.NewWriter(&file)
	for _, row := range rows {
		if err := w.Write(row); err != nil {
			t.Fatal(err)
		}
	}
	if err := w.Flush(); err != nil {
		t.Fatal(err)
	}
	return file.String()
}

func TestAnyRowsSurviveTheRoundTrip(t *testing.T) {
	pieces := strings.Split("a|é|'|\"|,|;|\t|\r|\n|\x00|\xff|%|%41|=|-|5| |\\|\ufeff|\ufffd|\u2028|\\N|n|# |--|key|value|\u00a0", "|")
	text := rapid.Map(rapid.SliceOfN(rapid.SampledFrom(pieces), 0, 5), func(parts []string) string { return strings.Join(parts, "") })
	anyRow := rapid.Custom(func(t *rapid.T) rowfile.Row {
		row := rowfile.Row{Key: text.Filter(func(s string) bool { return s != "" }).Draw(t, "key"), Value: []byte(text.Draw(t, "value"))}
		if rapid.Bool().Draw(t, "expires") {
			row.Expires = time.UnixMicro(rapid.Int64Range(1, 1<<52).Draw(t, "time"))
		}
		return row
	})
	rapid.Check(t, func(t *rapid.T) {
		rows := rapid.SliceOfN(anyRow, 0, 100).Draw(t, "rows")
		var want []string
		for _, row := range rows {
			want = append(want, show(row))
		}
		for _, format := range []rowfile.Format{rowfile.JSONLines, rowfile.CSV, rowfile.TSV} {
			file := write(t, format, rows...)
			if got, err := read(format, file); err != nil || !slices.Equal(got, want) {
				t.Fatalf("%q was read as %q, and %v", file, got, err)
			}
		}
	})
}

func TestAValueThatOnlyResemblesANullSurvivesTheRoundTrip(t *testing.T) {
	row := rowfile.Row{Key: "a", Value: []byte(`\N `)}
	if got, err := read(rowfile.CSV, write(t, rowfile.CSV, row)); err != nil || !slices.Equal(got, []string{show(row)}) {
		t.Errorf("it was read as %q, and %v", got, err)
	}
}

func TestNoFieldOfACSVFileIsAFormula(t *testing.T) {
	for text, want := range map[string]string{
		"=1+1": "'=1+1", "+1 555": "'+1 555", "-1+A1": "'-1+A1", "@SUM(A1)": "'@SUM(A1)", " =1": "' =1", "\t=1": "'%09=1", "＝1": "'＝1",
		"-5": "-5", "a=b": "a=b", "50%": "50%",
	} {
		records, err := csv.NewReader(strings.NewReader(write(t, rowfile.CSV, rowfile.Row{Key: text, Value: []byte(text)}))).ReadAll()
		if err != nil || records[1][0] != want || records[1][1] != want {
			t.Errorf("%q is written as %q, and %v", text, records, err)
		}
	}
}

func TestFilesAreReadAsPeopleSaveThem(t *testing.T) {
	want := []string{"a=1", "b=x,\"y\"\nz"}
	inUTF16 := func(ascii string) string { return "\xff\xfe" + strings.Join(strings.Split(ascii, ""), "\x00") + "\x00" }
	const quoted, secondLine = "\"x,\"\"y\"\"\nz\"", `{"key":"b","value":"x,\"y\"\nz"}`
	for format, files := range map[rowfile.Format][]string{
		rowfile.CSV: {
			"key,value\na,1\nb," + quoted,
			"\ufeffKey, Value\r\na,1\r\nb,\"x,\"\"y\"\"\nz\"\r\n",
			"key,value\r\r\na,1\r\r\n   \r\r\n\t\r\r\nb," + quoted,
			"value, key\n1,   a\n" + quoted + ", b\n",
			"key  | value\na    | 1\nb    | " + quoted,
			"\"key\";\"value\"\na;1\nb;" + quoted,
			",key,value\n0,a,1\n1,b," + quoted,
			"\"\",\"key\",\"value\"\n\"1\",\"a\",1\n\"2\",\"b\"," + quoted,
			"#TYPE System.Management.Automation.PSCustomObject\r\n\"key\",\"value\"\r\n\"a\",\"1\"\r\n\"b\"," + quoted,
			"sep=;\nkey;value\na;1\nb;" + quoted,
			"value,key,,\n1,a,,\n,,,\n\n" + quoted + ",b,,\n,,,\n",
			"key,value,expires\na,1\nb," + quoted + ",",
			inUTF16("key\tvalue\r\na\t1\r\nb\t" + quoted),
		},
		rowfile.JSONLines: {
			"\ufeff" + `{"key":"a","value":1,"expires":null}` + "\r\n\r\n" + secondLine,
			`{"version":7,"found":true,"value_base64":"MQ==", "key":"\u0061"}` + "\n" + secondLine + "\n",
			inUTF16(`{"key":"a","value":"1"}` + "\r\n" + secondLine),
		},
	} {
		for _, file := range files {
			if got, err := read(format, file); err != nil || !slices.Equal(got, want) {
				t.Errorf("%q was read as %q, and %v", file, got, err)
			}
		}
	}
	if got, _ := read(rowfile.CSV, "key,value\n'tis,'=100%41"); !slices.Equal(got, []string{"'tis='=100%41"}) {
		t.Errorf("a row that is not marked as escaped was read as %q", got)
	}
}

func TestAFieldHasExactlyTheBytesThatItsWriterMeant(t *testing.T) {
	for file, want := range map[string]string{
		"key,value\r\na,\"1\r\n2\r3\"\r\n":     "a=1\r\n2\r3",
		"key,value\n a , 1 \n":                 " a = 1 ",
		"key, value\na, \" 1 \"\n":             "a= 1 ",
		"key,value\n24\",5\"\"x\n":             `24"=5""x`,
		"key,value\na,\"1\nb,2\"\n":            "a=1\nb,2",
		"key,value\n#fff,C:\\new\n":            `#fff=C:\new`,
		"key\tvalue\na\t\"1, 2\"\n":            "a=1, 2",
		"\"key\"\t\"value\"\n\"a\"\t\"1\"\n":   "a=1",
		"key,value,expires\nkey,value,\n":      "key=value",
		"key\tvalue\na\t{\"b\":\"C:\\Users\"}": `a={"b":"C:\Users"}`,

		"key,value,expires\na,1,2030-01-02 15:04:05.5+01":  "a=1 until 1893593045500000",
		"key,value,expires\na,1,2030-01-02 14:04:05.5 UTC": "a=1 until 1893593045500000",
	} {
		if got, err := read(rowfile.CSV, file); err != nil || !slices.Equal(got, []string{want}) {
			t.Errorf("%q was read as %q, and %v", file, got, err)
		}
	}
}

func TestAFilesNameSuggestsItsFormat(t *testing.T) {
	for name, want := range map[string]rowfile.Format{"a.CSV": rowfile.CSV, "a.tsv": rowfile.TSV, "a.json": rowfile.JSONLines, "csv": rowfile.JSONLines} {
		if got := rowfile.FormatOf(name); got != want {
			t.Errorf("%s is taken for %s", name, got)
		}
	}
}

func TestABadFileIsRefusedWithItsLine(t *testing.T) {
	const header, good = "key,value\n", `{"key":"a","value":"1"}` + "\n"
	for format, files := range map[rowfile.Format]map[string]string{
		rowfile.CSV: {
			"a,1\n":                       "line 1: the first line must name",
			"key,value,price\n":           `"price" is none of them`,
			",key,value\na,1,2\n":         "line 2: field 1 is in no column",
			"key,value,KEY\n":             "two columns are called key",
			"key,value\ra,1\r":            "bare carriage return",
			"PK\x03\x04\x14\x00":          "line 1: it is not UTF-8",
			header + "a,\"1\n2\"\nb,\xe9": "line 4: it is not UTF-8",
			header + "a,1,50":             "line 2: field 3 is in no column",
			header + "\na":                "line 3: it has no value",
			header + ",1":                 "line 2: the key is empty",
			header + "a,\"1\nb,2\n":       "line 2: a quote is never closed",

			header + "a,\"1\"2":                       "line 2: text follows a closing quote",
			header + "a, \"1\"":                       "line 2: field 2 has spaces outside its quotes",
			header + "a,1\rb":                         "line 2: it has a bare carriage return",
			header + "a,1\nValue,Key\n":               "line 3: it names the columns again",
			header + "a,1\n\ufeff\"key\",\"value\"\n": "line 3: it names the columns again",
			header + "a,1\n\ufeffb,2\n":               "line 3: it begins with a byte order mark",
			header + "# prices, in cents\n":           "line 2: it looks like a comment",
			header + "---,-----\na,1\n":               "line 2: it is a rule",
			header + "a,\\N":                          "line 2: field 2 is \\N",
			"key, value\na , 1":                       "line 2: field 1 has spaces that may be padding",
			"key\tvalue\na\t\"big\nb\t1\nc\t24\"\n":   "line 2: a quote here is closed in a later line",
			"key\tvalue\na\t\"yes\"\n":                "line 2: field 2 needs no quotes",
			"key\tvalue\na\t1\\n2\n":                  "line 2: field 2 has a backslash",

			header + "a,\"" + strings.Repeat("b,2\n", 2<<20): "line 2: its row goes on",
			header + "a," + strings.Repeat("v", 1<<20+1):     "line 2: the value has 1048577 bytes",
			"key,value,expires\na,1,2/1/2030":                "line 2: expires must be a time",
			"key,value,escaped\na,'5%,yes":                   "line 2: in an escaped field",
		},
		rowfile.JSONLines: {
			"[\n" + good:                                      "line 1: each line must be one JSON object",
			good + `{"key":"b","val`:                          "line 2: each line",
			good + `{"key":"b","value":"1"}{}`:                "line 2: each line",
			good + `{"key":"b","key":"c","value":"1"}`:        "line 2: each line",
			good + `{"key":"b","value":"\ud800"}`:             "line 2: each line",
			good + `{"key":"b","value":null}`:                 `line 2: it has no "value"`,
			good + `{"key":"b","value":"1","ttl":5}`:          `line 2: "ttl" is unknown`,
			good + "{\"key\":\"b\",\"value\":\"\xe9\"}":       "line 2: it is not UTF-8",
			good + `{"key":"b","value_base64":"*"}`:           "line 2: value_base64",
			good + `{"key":"b","value":"","value_base64":""}`: "line 2: it has both",
			good + `{"key":"` + strings.Repeat("k", 8<<20):    "line 2: its row goes on",
		},
	} {
		for file, want := range files {
			if _, err := read(format, file); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("%.60q gave %v, and not %q", file, err, want)
			}
		}
	}
}
