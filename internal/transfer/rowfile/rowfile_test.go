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
	pieces := strings.Split("a|é|'|\"|,|;|\t|\r|\n|\x00|\xff|%|%41|=|-|5| |\\|\ufeff|\ufffd|\u2028", "|")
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
		for _, format := range []rowfile.Format{rowfile.JSONLines, rowfile.CSV} {
			file := write(t, format, rows...)
			if got, err := read(format, file); err != nil || !slices.Equal(got, want) {
				t.Fatalf("%q was read as %q, and %v", file, got, err)
			}
		}
	})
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
			"\ufeffKey, Value\r\na,1\r\nb,\"x,\"\"y\"\"\r\nz\"\r\n",
			"\"key\";\"value\"\na;1\nb;" + quoted,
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

func TestABadFileIsRefusedWithItsLine(t *testing.T) {
	const header, good = "key,value\n", `{"key":"a","value":"1"}` + "\n"
	for format, files := range map[rowfile.Format]map[string]string{
		rowfile.CSV: {
			"a,1\n":                       "line 1: the first line must name",
			"key,value,price\n":           `"price" is none of them`,
			"key,value,KEY\n":             "two columns are called key",
			"key,value\ra,1\r":            "bare carriage return",
			"PK\x03\x04\x14\x00":          "line 1: it is not UTF-8",
			header + "a,\"1\n2\"\nb,\xe9": "line 4: it is not UTF-8",
			header + "a,1,50":             "line 2: field 3 is in no column",
			header + "\na":                "line 3: it has no value",
			header + ",1":                 "line 2: the key is empty",
			header + "a,\"1\nb,2\n":       "line 2: extraneous or missing",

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
