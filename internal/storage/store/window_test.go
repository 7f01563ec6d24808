package store

import (
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

var (
	windowScale = flag.Int("scale", 500, "how many times smaller than a node's are the window and the memory of BenchmarkOwnIDWindow")
	windowRate  = flag.Int("rate", 40_000, "the writes a second with which that node fills its window")
)

// BenchmarkOwnIDWindow stores callers' own IDs, and nothing else, in a store that holds a whole window of them. The IDs and
// the default --memory are scaled down alike, so the filters have as little room for each as at full size. It measures the third
// and the fourth slot to fill. "keys" gives Pebble a key for each ID, as a snapshot does. Use -benchtime=1x.
func BenchmarkOwnIDWindow(b *testing.B) {
	b.Run("runs", func(b *testing.B) { fillWindow(b, 0) })
	b.Run("keys", func(b *testing.B) { fillWindow(b, math.MaxInt) })
}

func fillWindow(b *testing.B, bulkSize int) {
	const idsInSpill, askedInSpill, slotSeconds = 4000, 100, 13 * 3600 / 2
	runtime.LockOSThread()
	o, memory := options(vfs.Default), 2<<30 / *windowScale
	o.Dir, o.CacheSize, o.MemTableSize, o.BulkSize = b.TempDir(), int64(memory/3), uint64(max(memory/16, 1<<20)), bulkSize
	r, dice := openWith(b, o), rand.New(rand.NewPCG(1, 2))
	defer r.close()
	state, spills := r.created(1), *windowRate*slotSeconds / *windowScale / idsInSpill
	var cpu, asking time.Duration
	var written, reads int64
	for i := range 4 * spills {
		if i == 2*spills {
			cpu, written, asking, reads = -processCPU(), -ioCount(b, "self", "wchar"), 0, 0
		}
		e := eval.Effects{ClearOwnIDSlot: i%spills == 0}
		for n := range idsInSpill {
			e.Retries = append(e.Retries, checkoutRecord(dice, i*idsInSpill+n))
		}
		r.spillEntry(state, turnTo(eval.Slots+i/spills%eval.Slots, e))
		if i%4 == 3 {
			r.must(errors.Join(r.Flush(), r.Tend(b.Context())))
		}
		for r.Debt() > 0 {
			time.Sleep(10 * time.Millisecond)
		}
		reads -= ioCount(b, "thread-self", "syscr")
		began := time.Now()
		for range askedInSpill {
			id := checkoutRecord(dice, 0)
			r.must(r.Fetch(r.Misses(slices.Values([]Key{{Table: 1, Position: id.Position, ID: id.ID}}))))
			if _, found, err := r.Retry(1, id.Position, id.ID); found || err != nil {
				b.Fatalf("a new ID is found: %v", err)
			}
		}
		asking += time.Since(began)
		reads += ioCount(b, "thread-self", "syscr")
		if _, found, err := r.Retry(1, e.Retries[0].Position, e.Retries[0].ID); !found {
			b.Fatalf("a stored ID is not found: %v", err)
		}
	}
	ids, asked := float64(2*spills*idsInSpill), float64(2*spills*askedInSpill)
	b.ReportMetric(float64(cpu+processCPU()-asking)/ids, "store-ns/id")
	b.ReportMetric(float64(written+ioCount(b, "self", "wchar"))/ids, "written-B/id")
	b.ReportMetric(float64(bytesIn(o.Dir))/float64(eval.Slots*spills*idsInSpill), "disk-B/id")
	b.ReportMetric(float64(reads)/asked, "reads/lookup")
	b.ReportMetric(float64(asking)/asked, "lookup-ns")
}

// checkoutRecord is like the record of the nth decrement of an item: a fingerprint, two dates, a version and a number.
func checkoutRecord(dice *rand.Rand, n int) eval.Retry {
	date := uint64(1_800_000_000_000_000 + 25*n)
	record := append(codec.AppendWord(make([]byte, 0, 48), dice.Uint64()), 13)
	record = codec.AppendUint(append(codec.AppendWord(codec.AppendWord(record, date), date), 0, 1, 7), date)
	return eval.Retry{
		Position: keyspace.Position(uint64(math.Pow(shopItems, dice.Float64())) * 0x9e3779b97f4a7c15),
		ID:       kv.RequestID{Session: dice.Uint64(), Seq: dice.Uint64()},
		Record:   codec.AppendUint(record, dice.Uint64N(1e6)),
	}
}

func processCPU() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// ioCount returns one of the kernel's counts of a process's or a thread's reads and writes.
func ioCount(b *testing.B, whose, name string) (count int64) {
	counts, err := os.ReadFile("/proc/" + whose + "/io")
	_, rest, _ := strings.Cut(string(counts), name+":")
	if _, unread := fmt.Sscan(rest, &count); err != nil || unread != nil {
		b.Fatal(err, unread)
	}
	return count
}

// bytesIn skips any file that a compaction deletes meanwhile.
func bytesIn(dir string) (size int64) {
	filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			size += info.Size()
		}
		return nil
	})
	return size
}
