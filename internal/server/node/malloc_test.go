//go:build cgo && linux

package node

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"reflect"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// offHeapKiB returns the resident memory of the mappings that malloc uses for small blocks: the process's heap, and
// glibc's further arenas, which it also counts. Each of those is 64 MiB of addresses, of which only a first part is writable.
func offHeapKiB(t *testing.T) (total, arenas int) {
	const arenaSize = 64 << 20
	smaps, err := os.ReadFile("/proc/self/smaps")
	if err != nil {
		t.Fatal(err)
	}
	inGoHeap := uint64(reflect.ValueOf(smaps).Pointer())
	var start, end, lastStart uint64
	var resident int
	var isHeap bool
	for line := range strings.Lines(string(smaps)) {
		switch fields := strings.Fields(line); {
		case !strings.HasSuffix(fields[0], ":"):
			lastStart = start
			fmt.Sscanf(fields[0], "%x-%x", &start, &end)
			isGos := max(start, inGoHeap)-min(start, inGoHeap) < 1<<30 // Its arenas look the same.
			if fields[1] == "---p" && lastStart%arenaSize == 0 && end-lastStart == arenaSize && !isGos {
				total += resident
				arenas++
			}
			isHeap = fields[len(fields)-1] == "[heap]"
		case fields[0] == "Rss:":
			resident, _ = strconv.Atoi(fields[1])
			if isHeap {
				total += resident
			}
		}
	}
	return total, arenas
}

// --memory allows for the block cache once, however many threads have filled it.
func TestABlockCacheThatManyThreadsFillTakesItsMemoryOnlyOnce(t *testing.T) {
	const alone = "CELLSTONE_TEST_ALONE"
	if os.Getenv(alone) == "" { // Other tests' stores would be counted too.
		cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
		cmd.Env = append(cmd.Environ(), alone+"=1")
		output, err := cmd.CombinedOutput()
		t.Logf("%s", output)
		if err != nil {
			t.Fatal(err)
		}
		return
	}
	const cacheSize, rowSize, threads = 24 << 20, 4000, 8
	rows := 2 * cacheSize / rowSize
	if builtWith("-race", "true") {
		rows = 100 // Pebble then uses Go's heap, so only the count of arenas can show anything.
	}
	must := func(err error) {
		if err != nil {
			t.Error(err)
		}
	}
	db, err := pebble.Open("store", &pebble.Options{FS: vfs.NewMem(), CacheSize: cacheSize, DisableWAL: true})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	keyOf := func(row int) []byte { return fmt.Appendf(nil, "%08d", row) }
	for row := range rows {
		must(db.Set(keyOf(row), bytes.Repeat([]byte("v"), rowSize), pebble.NoSync))
	}
	must(db.Compact(t.Context(), keyOf(0), keyOf(rows), false))

	// The threads take turns, and each stays alive, as a node's do.
	var running sync.WaitGroup
	turnOver, measured := make(chan struct{}), make(chan struct{})
	for range threads {
		running.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			for row := range rows {
				_, closer, err := db.Get(keyOf(row))
				if must(err); err == nil {
					must(closer.Close())
				}
			}
			turnOver <- struct{}{}
			<-measured
		})
		<-turnOver
	}
	usedKiB, arenas := offHeapKiB(t)
	used := usedKiB << 10
	close(measured)
	running.Wait()
	t.Logf("a cache of %d MiB takes %d MiB", cacheSize>>20, used>>20)
	if arenas > 0 {
		t.Errorf("malloc has made %d more arenas, each of which can grow to the size of the cache", arenas)
	}
	if used > cacheSize { // Pebble keeps part of that for its memtables, which malloc maps separately.
		t.Error("that is more than its size")
	}
}
