package record

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/checker/internal/history"
)

// openTable connects to the fleet that CELLSTONE_ADDR and CELLSTONE_TOKEN name.
func openTable(name string) (*client.Table, error) {
	c, err := client.New(client.Config{Addrs: strings.Split(os.Getenv("CELLSTONE_ADDR"), ","), Token: os.Getenv("CELLSTONE_TOKEN")})
	if err != nil {
		return nil, err
	}
	return c.Table(name), nil
}

// ServesMain writes 256 keys all over a table, with a new client, and fails unless each is acknowledged.
func ServesMain(args []string) error {
	fs := flag.NewFlagSet("serves", flag.ExitOnError)
	wait := fs.Bool("wait", false, "wait for the standby")
	except := fs.String("except", "", "leave out the keys within these `FIRST-LAST,...`")
	fs.Parse(args[1:])
	table, err := openTable(args[0])
	if err != nil {
		return err
	}
	var (
		wg      sync.WaitGroup
		mu      sync.Mutex
		answers = map[string]int{}
	)
	for i := range 256 {
		key := fmt.Sprint("probe-", i)
		if position := fmt.Sprintf("%016x", client.Position(key)); slices.ContainsFunc(strings.Split(*except, ","), func(bounds string) bool {
			first, last, _ := strings.Cut(bounds, "-")
			return first <= position && position <= last
		}) {
			continue
		}
		wg.Go(func() {
			res := viaGo(table, request{ops: []op{{kind: "put", key: key, value: []byte("1")}}, wait: *wait, limit: 3 * time.Second})
			mu.Lock()
			defer mu.Unlock()
			answers[strings.TrimSpace(string(res.outcome)+" "+res.code)]++
		})
	}
	wg.Wait()
	if fmt.Println(history.Now(), "serves", args[0], answers); len(answers) != 1 || answers[string(history.OK)] == 0 {
		return errors.New("some keys take no write")
	}
	return nil
}

// BulkMain writes or deletes many keys, off the record. It ends when all are done, or after 8 s without progress, and prints how many it tried.
func BulkMain(args []string) error {
	fs := flag.NewFlagSet("bulk", flag.ExitOnError)
	keys := fs.Int64("keys", 40, "how many")
	size := fs.Int("size", client.MaxValueSize, "bytes in a value")
	wait := fs.Bool("wait", false, "wait for the standby")
	middle := fs.String("middle", "", "give all the keys one tag, just before the middle of `FIRST-LAST`")
	fs.Parse(args[1:])
	table, err := openTable("default")
	if err != nil {
		return err
	}
	prefix := "bulk-"
	if a, b, ok := strings.Cut(*middle, "-"); ok {
		first, _ := strconv.ParseUint(a, 16, 64)
		last, _ := strconv.ParseUint(b, 16, 64)
		for i := 0; i == 0 || first+(last-first)/2-uint64(client.Position(prefix)) > (last-first)/1000; i++ {
			prefix = fmt.Sprintf("{bulk-%d}", i)
		}
	}
	var (
		wg                   sync.WaitGroup
		next, done, progress atomic.Int64
	)
	progress.Store(int64(history.Now()))
	for range min(32, 1 + (2<<20) / *size) {
		wg.Go(func() {
			for i := next.Add(1); i <= *keys; i = next.Add(1) {
				o := op{kind: args[0], key: fmt.Sprint(prefix, i), value: noise(i, *size)}
				for viaGo(table, request{ops: []op{o}, wait: *wait, limit: 4 * time.Second}).outcome != history.OK {
					if time.Sleep(200 * time.Millisecond); history.Now() > history.Time(progress.Load())+8*history.Second {
						return
					}
				}
				done.Add(1)
				progress.Store(int64(history.Now()))
			}
		})
	}
	wg.Wait()
	if fmt.Println(min(next.Load(), *keys)); done.Load() < *keys {
		return fmt.Errorf("only %d of %d were acknowledged", done.Load(), *keys)
	}
	return nil
}
