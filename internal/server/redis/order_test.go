package redis_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

// race runs a reader again and again, for as long as a writer runs and once more.
func race(write func(), read func() (ok bool)) {
	var done atomic.Bool
	var writer sync.WaitGroup
	writer.Go(func() { write(); done.Store(true) })
	for last := false; !last; {
		last = done.Load()
		last = !read() || last
	}
	writer.Wait()
}

func TestPipelinesKeepTheirOrderAcrossTags(t *testing.T) {
	r, data, flag := newRig(t, patience), unique(), unique()
	writer, reader := r.connect(t), r.connect(t)
	race(func() {
		for i := 1; i <= 100; i++ { // The data take longer, so the flag is stored first.
			writer.pipeline("APPEND {"+data+"}log x", fmt.Sprint("SET ", data, " ", i), fmt.Sprint("SET ", flag, " ", i))
		}
	}, func() bool {
		if seen := reader.pipeline("GET "+flag, "GET "+data); numberIn(seen[0]) > numberIn(seen[1]) {
			t.Errorf("the flag was %s, and then the data only %s", seen[0], seen[1])
		}
		return !t.Failed()
	})
}

func TestMGETSeesOneMomentOfAnotherListenersWrites(t *testing.T) {
	r, first, second := newRig(t, patience), unique(), unique()
	writer, reader, crowd := newRig(t, patience).connect(t), r.connect(t), r.connect(t)
	race(func() {
		for range 100 {
			writer.do("INCR " + first)
			writer.do("INCR " + second)
		}
	}, func() bool {
		var jam sync.WaitGroup // It makes the second tag's reads late.
		defer jam.Wait()
		jam.Go(func() {
			crowd.pipeline(slices.Repeat([]string{"APPEND {" + second + "}jam x", "DEL {" + second + "}jam"}, 3)...)
		})
		seen := strings.Split(strings.Trim(reader.do("MGET "+first+" "+second), "[]"), ", ")
		if len(seen) != 2 || numberIn(seen[0]) < numberIn(seen[1]) || numberIn(seen[0]) > numberIn(seen[1])+1 {
			t.Errorf("the keys were never %s", seen)
		}
		return !t.Failed()
	})
}

func TestNoUpdateIsLostBetweenListeners(t *testing.T) {
	const listeners, callers, rounds = 2, 3, 10
	tag := "{" + unique() + "}"
	var sold atomic.Int64
	var all sync.WaitGroup
	judge := newRig(t, patience).connect(t)
	judge.expect("SET "+tag+"stock 25", "+OK")
	for range listeners {
		r := newRig(t, patience)
		for range callers {
			c := r.connect(t)
			all.Go(func() {
				for range rounds {
					take := "CELLSTONE.TAKE " + tag + "stock 1 " + unique()
					replies := c.pipeline("INCR "+tag+"count", "APPEND "+tag+"log x", "INCR "+tag+"log", "INCRBYFLOAT "+tag+"count 1", take)
					if strings.HasPrefix(replies[4], "[:1") {
						sold.Add(1)
					}
					if again := c.do(take); again != replies[4] {
						t.Errorf("a take got %s, and its retry %s", replies[4], again)
					}
					incrementByWatch(c, tag+"watched")
				}
			})
		}
	}
	all.Wait()
	const n = listeners * callers * rounds
	judge.expect(fmt.Sprintf("MGET %[1]scount %[1]swatched %[1]sstock %[1]slog", tag), fmt.Sprintf(`["%d", "%d", "0", "%s"]`, 2*n, n, strings.Repeat("x", n)))
	if sold.Load() != 25 {
		t.Errorf("sold %d of 25", sold.Load())
	}
}

func incrementByWatch(c *caller, key string) {
	for reply := "nil array"; reply == "nil array"; {
		seen := c.pipeline("WATCH "+key, "GET "+key)[1]
		reply = c.pipeline("MULTI", fmt.Sprint("SET ", key, " ", numberIn(seen)+1), "EXEC")[2]
	}
}
