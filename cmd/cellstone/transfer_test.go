//go:build e2e

package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/lab/testjob"
	"github.com/cellstone/cellstone/internal/transfer"
	"github.com/cellstone/cellstone/internal/transfer/rowfile"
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

	sh.withStdin("key,value,expires\nnew,old,2001-01-01T00:00:00Z\ngone,old,2001-01-01T00:00:00Z\n").
		ok("import", "-", "--format=csv", "--table=target").has(`{"rows": 0, "expired": 2}`)
	sh.mustExport([]string{`{"key":"new","value":"4"}`}, "--table=target", "--prefix=new")
	sh.run("import", sh.fileOf("empty.jsonl"), "--table=missing").fails(2, "unknown_table")
	if got := sh.text("export", "/dev/stdout", "--table=target", "--prefix=new").exits(0).stdout; got != `{"key":"new","value":"4"}`+"\n" {
		sh.t.Errorf("an export to /dev/stdout gave %q", got)
	}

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

func TestWorkOfManyRequestsStaysWithItsTable(t *testing.T) {
	for kind, start := range map[string]func(*testing.T) (shell, []string){
		"in a cell that stands alone": func(t *testing.T) (shell, []string) { return newFleet(t, "--nodes=3", "--batch=0"), nil },
		"in a fleet":                  func(t *testing.T) (shell, []string) { return newCells(t), []string{"--spans=own"} },
		"that is shared":              func(t *testing.T) (shell, []string) { return newCells(t), []string{"--spans=shared"} },
	} {
		t.Run(kind, func(t *testing.T) {
			testjob.Separate(t)
			sh, flags := start(t)
			rows := sh.fileOf("rows.jsonl", sampleRows(5)...)
			create := func(table string) {
				sh.okOnceTheDirectoryAnswers(append([]string{"table", "create", table, "--feed=1h"}, flags...)...)
				sh.ok("import", rows, "--table", table)
			}
			create("prices")
			create("other")
			scanCursor := sh.ok("scan", "", "--all", "--limit=1", "--table=prices").cursor()
			feedCursor := sh.ok("changes", "--table=prices").cursor()
			sh.run("scan", "", "--all", "--after", scanCursor, "--table=other").fails(2, "bad_request").says("another table's")
			sh.run("changes", "--after", feedCursor, "--table=other").fails(2, "cursor_too_old")

			replace := func() {
				sh.okOnceTheDirectoryAnswers("table", "drop", "prices", "--yes")
				create("prices")
			}
			work := transfer.Transfer{Table: sh.table("prices"), Rate: 1000, Counts: new(transfer.Counts)}
			mustFail := func(what string, err error) {
				if failure, ok := errors.AsType[*client.Error](err); !ok || failure.Code != "unknown_table" {
					t.Errorf("%s that outlived its table ended with %v", what, err)
				}
			}
			mustFail("an import", work.Import(t.Context(), func(yield func(rowfile.Row, error) bool) {
				row := rowfile.Row{Key: "half", Value: []byte("1")}
				yield(row, nil)
				sh.eventually("the first row is written", func() bool { return work.Counts.Copied.Load() == 1 })
				replace()
				yield(row, nil)
			}))
			sh.mustExport(nil, "--table=prices", "--prefix=half")
			sh.run("scan", "", "--all", "--after", scanCursor, "--table=prices").fails(2, "unknown_table")
			sh.run("changes", "--after", feedCursor, "--table=prices").fails(2, "cursor_too_old")

			work.Rate = 1 // Its pages are a second apart.
			file, exported := heldWriter{rowfile.JSONLines.NewWriter(io.Discard), make(chan struct{}, 1), make(chan struct{})}, make(chan error, 1)
			go func() { exported <- work.Export(t.Context(), "", file) }()
			select {
			case err := <-exported:
				t.Fatalf("the export wrote no row, and ended with %v", err)
			case <-file.reached:
			}
			replace()
			close(file.released)
			mustFail("an export", <-exported)
		})
	}
}

// okOnceTheDirectoryAnswers repeats only the refusal that a starved directory causes, which changes nothing.
func (sh shell) okOnceTheDirectoryAnswers(args ...string) {
	sh.t.Helper()
	var r reply
	sh.eventually("the directory answers", func() bool {
		r = sh.run(args...)
		return r.exit != 3 || !strings.Contains(r.stderr, "(no_directory)")
	})
	r.exits(0)
}

// A heldWriter writes no row until it is released.
type heldWriter struct {
	rowfile.Writer
	reached, released chan struct{}
}

func (w heldWriter) Write(row rowfile.Row) error {
	select {
	case w.reached <- struct{}{}:
	default:
	}
	<-w.released
	return w.Writer.Write(row)
}
