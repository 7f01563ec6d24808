package cli

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/cellstone/cellstone/internal/lab/testcell"
)

func TestBadBenchmarks(t *testing.T) {
	for line, want := range map[string]string{
		"checkout --rate=10 --find-max":                 "find-max",
		"checkout --rate=0":                             "rate",
		"checkout --ids=mine":                           "dated or own",
		"checkout --processes=0":                        "between 1 and",
		"checkout --processes=2 --find-max":             "processes",
		"checkout --run={x}":                            "name",
		"checkout --copies=2":                           "run name",
		"checkout --copies=2 --run=x":                   "--out",
		"checkout --copies=2 --run=x --copy=3":          "number of copies",
		"checkout --copies=2 --run=x --find-max":        "fixed rate",
		"checkout --out=" + os.DevNull + "/result.json": "result.json",
		"merge " + os.DevNull:                           "not a result",
	} {
		expectError(t, exitInvalid, "bad_usage", want, "", strings.Fields("bench "+line)...)
	}
	expectError(t, exitRefused, "unreachable", "refused", "", "bench", "checkout", nowhere, "--timeout=500ms")
}

func TestBenchmarkOnACell(t *testing.T) {
	addr := "--addr=" + testcell.New(t).Addrs[0]
	cellstone := func(wantExit int, line string) (object map[string]any) {
		var stdout, stderr strings.Builder
		exit := Run(t.Context(), append(strings.Fields(line), addr, "--json"), nil, &stdout, &stderr)
		if err := json.Unmarshal([]byte(stdout.String()), &object); err != nil || exit != wantExit {
			t.Errorf("%s: exit %d, %v\n%s%s", line, exit, err, &stdout, &stderr)
		}
		return object
	}
	const small = "bench checkout --rate=200 --duration=2s --items=100 --flash-share=0.2 --duplicates=0.2 "

	t.Run("copies merge into the promised fields", func(t *testing.T) {
		dir := t.TempDir()
		files := []string{filepath.Join(dir, "1"), filepath.Join(dir, "2")}
		var copies sync.WaitGroup
		for i, file := range files {
			copies.Go(func() { cellstone(exitDone, fmt.Sprintf(small+"--run=pair --copies=2 --copy=%d --out=%s", i+1, file)) })
		}
		copies.Wait()
		cellstone(exitInvalid, "bench merge "+files[0])
		merged := cellstone(exitDone, "bench merge "+strings.Join(files, " "))
		for _, field := range []string{"writes_per_s", "p50_ms", "p99_ms", "p999_ms", "longest_stall_ms", "writes_per_core_s"} {
			if n, _ := merged[field].(float64); n <= 0 || merged["correct"] != true {
				t.Errorf("%s in %v", field, merged)
			}
		}
	})
	t.Run("a wrong stock fails", func(t *testing.T) {
		cellstone(exitDone, "put tampered/item/99 123456")
		if report := cellstone(exitFailed, small+"--run=tampered"); report["correct"] != false {
			t.Errorf("got %v", report)
		}
	})
	t.Run("bad input", func(t *testing.T) {
		cellstone(exitDone, "put used/joined/1 before")
		cellstone(exitInvalid, small+"--run=used")
		cellstone(exitInvalid, small+"--table=none")
	})
}
