package rowfile_test

import (
	"strings"
	"testing"

	"github.com/cellstone/cellstone/internal/transfer/rowfile"
)

func TestACatalogueStoresItsOtherColumnsAsJSON(t *testing.T) {
	for file, want := range map[string]string{
		"name,SKU,price\n\"Mug, \"\"big\"\"\",007,1.10\n": `007={"name":"Mug, \"big\"","price":"1.10"}`,
		"\ufeffsku;key;expires\r\na;b;soon\r\nc;d\r\n":    `a={"key":"b","expires":"soon"} c={"key":"d","expires":""}`,
		",sku,note\n0,a,\"two\nlines\"\n":                 `a={"note":"two\nlines"}`,
		"sku\na\n":                                        `a={}`,
		"key,value\nkey,value\n":                          `line 1: no column is called "sku"; the first line names ["key" "value"]`,
		"sku,name,Name\n":                                 "line 1: two columns are called name",
		"name,sku\nmug,\n":                                "line 2: the key is empty",
		"name,sku\nmug\n":                                 "line 2: it has no sku",
		"sku,name\na,b,c\n":                               "line 2: field 3 is in no column; put quotes around a value that holds the separator",
		"sku,name\nsku,name\n":                            "line 2: it names the columns again, as where two files were joined; remove it, or import each file by itself",
	} {
		var got []string
		for row, err := range (rowfile.Catalogue{KeyColumn: "sku"}).Read(strings.NewReader(file)) {
			if err != nil {
				got = append(got, err.Error())
			} else {
				got = append(got, show(row))
			}
		}
		if strings.Join(got, " ") != want {
			t.Errorf("%q gave\n%s, and not\n%s", file, got, want)
		}
	}
}
