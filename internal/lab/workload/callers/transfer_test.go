//go:build e2e

package callers

import (
	"bufio"
	"bytes"
	"context"
	"encoding/hex"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/lab/workload/checkout"
	"github.com/cellstone/cellstone/internal/lab/workload/checkout/celltarget"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

var rows = flag.Int("rows", 600_000, "how many rows BenchmarkTransfer and BenchmarkRows import")

// BenchmarkTransfer times `import` and `export` on an idle cell, and then checkout at -rate, alone and beside each.
func BenchmarkTransfer(b *testing.B) {
	cell, dir := startCell(b, 3, false), b.TempDir()
	files := map[string]string{"import": filepath.Join(dir, "in.jsonl"), "export": filepath.Join(dir, "out.jsonl")}
	run := func(ctx context.Context, args ...string) { mustRun(ctx, b, cell, args...) }
	run(b.Context(), "table", "create", "orders")
	writeRows(files["import"])
	for _, command := range []string{"import", "export"} {
		b.Run(command, func(b *testing.B) {
			for b.Loop() {
				run(b.Context(), command, files[command], "--table", "orders")
			}
			b.ReportMetric(float64(b.N**rows)/b.Elapsed().Seconds(), "rows/s")
		})
	}
	if !slices.EqualFunc(sortedLines(files["import"]), sortedLines(files["export"]), bytes.Equal) {
		b.Fatal("the export differs from the file that was imported")
	}
	b.Run("checkout", func(b *testing.B) { sellBeside(b, cell, func(ctx context.Context) { <-ctx.Done() }) })
	for _, command := range []string{"export", "import"} {
		b.Run("checkout-beside-"+command, func(b *testing.B) {
			sellBeside(b, cell, func(ctx context.Context) {
				began := time.Now()
				if run(ctx, command, files[command], "--table", "orders"); ctx.Err() == nil {
					b.Logf("%.0f rows/s", float64(*rows)/time.Since(began).Seconds())
				}
			})
		})
	}
}

// BenchmarkBesideBackups measures checkout at -rate on a table with a feed, alone and beside incremental backups that follow
// each other at once.
func BenchmarkBesideBackups(b *testing.B) {
	cell, backups := startCell(b, 3, false), b.TempDir()
	mustRun(b.Context(), b, cell, "table", "alter", "default", "--feed", "1h")
	backUp := func(ctx context.Context) { mustRun(ctx, b, cell, "backup", "create", backups, "--incremental") }
	backUp(b.Context())
	for range 2 {
		b.Run("checkout", func(b *testing.B) { sellBeside(b, cell, func(ctx context.Context) { <-ctx.Done() }) })
		b.Run("checkout-beside-incremental", func(b *testing.B) { sellBeside(b, cell, func(context.Context) { backUp(b.Context()) }) })
	}
}

// writeRows writes values of 20 to 300 bytes.
func writeRows(path string) {
	file, random := must(os.Create(path)), rand.NewChaCha8([32]byte{})
	defer file.Close()
	w, value := bufio.NewWriter(file), make([]byte, 150)
	for n := range *rows {
		random.Read(value)
		fmt.Fprintf(w, "{\"key\":\"order:%d\",\"value\":%q}\n", n, hex.EncodeToString(value[:10+random.Uint64()%141]))
	}
	must(0, w.Flush())
}

func sortedLines(path string) [][]byte {
	return slices.SortedFunc(bytes.Lines(must(os.ReadFile(path))), bytes.Compare)
}

// sellBeside repeats some work for as long as checkout is measured.
func sellBeside(b *testing.B, cell adminapi.Finder, work func(context.Context)) {
	defer debug.SetGCPercent(debug.SetGCPercent(checkout.GCPercent))
	target := must(celltarget.Dial(b.Context(), client.Config{Addrs: cell.Addrs, Token: cell.Token}, "default"))
	defer target.Close()
	for b.Loop() {
		var working sync.WaitGroup
		selling, stop := context.WithCancel(b.Context())
		cfg := checkout.DefaultConfig()
		cfg.Mode, cfg.Rate, cfg.Duration, cfg.Items = checkout.Blocking, float64(*rate), 8*time.Second, 100_000
		cfg.OnProgress = func(p checkout.Progress) {
			if p.Stage == checkout.Selling && p.Elapsed == 0 {
				working.Go(func() {
					for selling.Err() == nil && !b.Failed() {
						work(selling)
					}
				})
			} else if p.Stage == checkout.Auditing {
				stop()
			}
		}
		result, err := checkout.Run(b.Context(), target, cfg)
		stop()
		if working.Wait(); err != nil || !result.Correct {
			b.Fatal(result, err)
		}
		b.ReportMetric(result.WritesPerS, "writes/s")
		b.ReportMetric(result.P50Ms, "p50-ms")
		b.ReportMetric(result.P99Ms, "p99-ms")
		b.ReportMetric(float64(result.CallerErrors), "errors")
	}
}
