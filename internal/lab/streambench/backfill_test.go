//go:build e2e

package streambench

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

var (
	spanMiB   = flag.Int("mib", 4096, "the size of the span that is backfilled")
	valueSize = flag.Int("value-size", 4096, "the mean size of its values, which do not compress")
	interrupt = flag.String("interrupt", "", "pause or restart the new standby's cell for 20 s, once the backfill is 10 s old")
	alongside = flag.Int("rate-alongside", 0, "checkout's writes a second, for -duration from the start of the backfill")
)

// BenchmarkBackfill fills one span, fails its home over, and times the backfill of its new standby. It then reads every
// row from both copies.
func BenchmarkBackfill(tb *testing.B) {
	b := newBench(tb, 3)
	span := b.awaitSpan(func(s adminapi.SpanStatus) bool { return s.Home == "east-1" && s.Standby == "west-1" })
	b.eachTag(span, func(keys []string, values [][]byte) error {
		var puts []client.Op
		for i, key := range keys {
			puts = append(puts, client.Put(key, values[i]))
		}
		_, err := b.table.Txn(b.Context(), puts, client.WaitRemote())
		return err
	})
	b.setDistance("west-1", "north-1")
	b.must(b.fleet.Kill("east-1"))
	go b.admin.Failover(b.Context(), adminapi.FailoverRequest{Cell: "east-1", MaxLoss: time.Hour})

	b.awaitSpan(func(s adminapi.SpanStatus) bool { return s.ID == span.ID && s.Incoming == "north-1" })
	began := time.Now()
	finish, awaitProfiles := func() {}, func() {}
	if *alongside > 0 {
		finish = b.sell(*alongside, "--remote-reads=0")
	}
	if *profiles != "" {
		time.Sleep(warmUp)
		awaitProfiles = b.profileIfAsked("north-1", "west-1")
	}
	b.interruptIfAsked("north-1")
	span = b.awaitSpan(func(s adminapi.SpanStatus) bool { return s.ID == span.ID && s.Standby != "" })
	took := time.Since(began).Seconds()
	b.ReportMetric(float64(*spanMiB)/took, "MiB/s")
	b.Logf("%d MiB took %.1f s, and will now be read back", *spanMiB, took)
	awaitProfiles()
	finish()

	b.eachTag(span, func(keys []string, values [][]byte) error {
		var gets []client.Op
		for _, key := range keys {
			gets = append(gets, client.Get(key))
		}
		for _, where := range [][]client.Option{nil, {client.Remote()}} { // Balancing may have made the new copy the home.
			result, err := b.table.Txn(b.Context(), gets, where...)
			if err != nil {
				return err
			}
			for i, item := range result.Items {
				if !bytes.Equal(item.Value, values[i]) {
					return fmt.Errorf("a copy has another value for %s", keys[i])
				}
			}
		}
		return nil
	})
}

func (b *bench) interruptIfAsked(cell string) {
	stop, start := b.fleet.Pause, b.fleet.Resume
	switch *interrupt {
	case "":
		return
	case "restart":
		stop, start = b.fleet.Kill, b.fleet.Restart
	}
	time.Sleep(10 * time.Second)
	b.must(stop(cell))
	time.Sleep(20 * time.Second)
	b.must(start(cell))
}

// eachTag visits the same rows of a span every time, one tag in each call. A tag has from 1 to 31 rows.
func (b *bench) eachTag(span adminapi.SpanStatus, visit func(keys []string, values [][]byte) error) {
	const meanRows = 16
	first, err := strconv.ParseUint(span.First, 16, 64)
	b.must(err)
	last, err := strconv.ParseUint(span.Last, 16, 64)
	b.must(err)
	visits, failed := errgroup.WithContext(b.Context())
	visits.SetLimit(min(4096, (96<<20)/(meanRows**valueSize)+1))
	for tag, left := uint64(0), *spanMiB<<20; left > 0 && failed.Err() == nil; tag++ {
		name, rows := fmt.Sprintf("{tag-%d}", tag), 1+int(tag%(2*meanRows-1))
		if p := client.Position(name); p < first || p > last {
			continue
		}
		left -= rows * *valueSize
		visits.Go(func() error {
			var seed [32]byte
			binary.LittleEndian.PutUint64(seed[:], tag)
			noise := rand.NewChaCha8(seed)
			keys, values := make([]string, rows), make([][]byte, rows)
			for i := range rows {
				keys[i], values[i] = name+strconv.Itoa(i), make([]byte, 1+rand.New(noise).IntN(2**valueSize-1))
				noise.Read(values[i])
			}
			return visit(keys, values)
		})
	}
	b.must(visits.Wait())
}
