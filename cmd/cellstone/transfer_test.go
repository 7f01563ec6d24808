//go:build e2e

package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// sampleRows returns lines as `export` writes them, in order.
func sampleRows(orders int) []string {
	lines := []string{
		`{"key":"=sum","value":"a,\"b\"\r\nc"}`, `{"key":"empty","value":""}`, `{"key_base64":"/wA=","value_base64":"/g=="}`,
		`{"key":"{cart}:1","value":"mug","expires":"2100-01-02T03:04:05.000006Z"}`, `{"key":"{cart}:2","value":"-5"}`,
	}
	for i := range orders {
		lines = append(lines, fmt.Sprintf(`{"key":"order:%d","value":"paid"}`, i))
	}
	slices.Sort(lines)
	return lines
}

func (sh shell) fileOf(name string, lines ...string) string {
	path := filepath.Join(sh.t.TempDir(), name)
	if err := os.WriteFile(path, []byte(strings.Join(lines, "\n")), 0o600); err != nil {
		sh.t.Fatal(err)
	}
	return path
}

func (sh shell) mustExport(want []string, flags ...string) {
	sh.t.Helper()
	got := strings.Fields(sh.text(append([]string{"export", "-"}, flags...)...).exits(0).stdout)
	if slices.Sort(got); !slices.Equal(got, want) {
		sh.t.Fatalf("the export has %d rows, and not %d: %.900s", len(got), len(want), fmt.Sprint(got))
	}
}

func exportAndImport(sh shell) {
	rows := sampleRows(1500)
	sh.ok("table", "create", "source")
	sh.ok("table", "create", "target")
	sh.ok("import", sh.fileOf("rows.jsonl", rows...), "--table=source").has(`{"rows": %d}`, len(rows))
	spreadsheet := sh.fileOf("rows.csv", "an earlier export")
	sh.run("export", spreadsheet, "--table=missing").fails(2, "unknown_table")
	if kept, _ := os.ReadFile(spreadsheet); string(kept) != "an earlier export" {
		sh.t.Fatalf("an export that failed left %q", kept)
	}
	sh.ok("export", spreadsheet, "--table=source").has(`{"rows": %d}`, len(rows))

	sh.run("import", sh.fileOf("bad.csv", "key,value", "a,1", "b"), "--table=target").fails(2, "bad_file").says("ine 3")
	sh.run("import", spreadsheet, "--table=missing").fails(2, "unknown_table")
	sh.ok("import", spreadsheet, "--table=target")
	sh.mustExport(rows, "--table=target")
	sh.mustExport([]string{`{"key":"{cart}:2","value":"-5"}`}, "--table=target", "--prefix={cart}:2")

	sh.withStdin("key,value\nnew,1\nempty,2\n").ok("import", "-", "--format=csv", "--table=target", "--if-absent").has(`{"rows": 1, "kept": 1}`)
	sh.withStdin("key,value\nnew,2\nnew,3\nnew,4\nbad\n").run("import", "-", "--format=csv", "--table=target").
		fails(1, "bad_file").says("after at least 3 rows")
	sh.mustExport([]string{`{"key":"new","value":"4"}`}, "--table=target", "--prefix=new")

	cursor := sh.ok("scan", "", "--all", "--limit=1", "--table=source").object()["cursor"].(string)
	sh.run("scan", "", "--all", "--after", cursor[:len(cursor)-1], "--table=source").fails(2, "bad_request").says("cursor")
	if listed := sh.countOverJSON("source", "order:"); listed != 1500 {
		sh.t.Fatalf("the JSON listener lists %d orders", listed)
	}
}

func (sh shell) countOverJSON(table, prefix string) (listed int) {
	endpoints := sh.ok("endpoints").object()
	url := strings.TrimSuffix(endpoints["metrics"].(string), "metrics") + "cellstone.v1.StoreService/Scan"
	for cursor := ""; ; {
		body := fmt.Sprintf(`{"table":%q,"prefix":%q,"all":true,"cursor":%q}`, table, prefix, cursor)
		req, _ := http.NewRequest(http.MethodPost, url, strings.NewReader(body))
		req.Header.Set("Authorization", "Bearer "+endpoints["token"].(string))
		req.Header.Set("Content-Type", "application/json")
		resp, err := http.DefaultClient.Do(req)
		if err != nil {
			sh.t.Fatal(err)
		}
		var page struct {
			Items  []object
			Cursor string
		}
		err = json.NewDecoder(resp.Body).Decode(&page)
		if resp.Body.Close(); err != nil || resp.StatusCode != http.StatusOK {
			sh.t.Fatal(resp.Status, err)
		}
		if listed, cursor = listed+len(page.Items), page.Cursor; cursor == "" {
			return listed
		}
	}
}

func TestACursorOutlivesADrainAKillAndAFailover(t *testing.T) {
	const orders = 1200
	sh := newCells(t)
	rows := sampleRows(orders)
	sh.ok("import", sh.fileOf("rows.jsonl", rows...), "--wait-remote")
	sh.mustExport(rows, "--remote")

	listed, cursor := map[string]bool{}, ""
	scanOn := func(limit int) {
		page := sh.ok("scan", "order:", "--all", "--after", cursor, "--limit", fmt.Sprint(limit), "--timeout=1m")
		for _, item := range page.list("items") {
			key := item["key"].(string)
			if listed[key] {
				t.Fatalf("%s is listed twice", key)
			}
			listed[key] = true
		}
		cursor = page.object()["cursor"].(string)
	}
	scanOn(250)
	sh.ok("cell", "drain", "west-1")
	scanOn(250)
	sh.ok("dev", "kill", "north-1-n1")
	scanOn(250)
	sh.ok("dev", "kill", "east-1")
	sh.ok("cell", "failover", "east-1", "--max-loss=1h")
	if scanOn(0); len(listed) != orders || cursor != "" {
		t.Fatalf("the scan listed %d orders, and ended at %q", len(listed), cursor)
	}
}
