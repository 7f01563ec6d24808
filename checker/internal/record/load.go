package record

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/cellstone/checker/internal/history"
)

// period returns the time between the calls of each of some workers, which together make a part of the rate.
func (r *recorder) period(part float64, workers int) time.Duration {
	return time.Duration(float64(workers) / (part * r.rate) * float64(time.Second))
}

// startLedgers takes, for each ledger, the client that reaches only its first home.
func (r *recorder) startLedgers(local []int) {
	r.h.Pace = history.FromDuration(r.period(.4, history.Ledgers))
	for k := range history.Ledgers {
		r.every(r.period(.4, history.Ledgers), func() { r.write(goClient(k%history.Roaming), k, false) })
		r.every(r.period(.12, history.Ledgers), func() { r.write(goClient(local[k]), k, false) })
		r.every(r.period(.08, history.Ledgers), func() { r.write(r.anyOf(history.JSON, history.GRPC), k, false) })
		r.every(r.period(.04, history.Ledgers), func() { r.write(r.anyOf(history.Go, history.Go, history.JSON, history.GRPC), k, r.standbys) })
		r.every(r.period(.06, history.Ledgers), func() { r.redisWrite(r.anyOf(history.Redis), k) })
		r.every(r.period(.06, history.Ledgers), func() { r.redisRead(r.anyOf(history.Redis), k) })
		r.every(r.period(.15, history.Ledgers), func() {
			r.read(r.anyOf(history.Go, history.Go, history.Go, history.JSON, history.GRPC), k, history.Read)
		})
		r.every(r.period(.08, history.Ledgers), func() { r.read(goClient(local[k]), k, history.Read) })
		if r.standbys {
			r.every(r.period(.25, history.Ledgers), func() {
				r.read(r.anyOf(history.Go, history.Go, history.Go, history.Go, history.Go, history.Go, history.JSON, history.GRPC), k, history.Remote)
			})
		}
	}
	if r.waitFor > 0 { // These keep coming, however long the earlier ones take.
		for k, by := range []caller{goClient(0), goClient(1), {protocol: history.JSON, client: -1, gateway: r.gateways[0]}} {
			r.every(time.Second/2, func() { r.wg.Go(func() { r.write(by, k, true) }) })
		}
		for k := range history.Ledgers { // Even at a low -rate, the record must show each ledger's home in each epoch.
			r.every(time.Second, func() { r.read(goClient(2), k, history.Read) })
		}
	}
	for i := range history.HotLedgers * 12 {
		r.every(r.period(.25, history.HotLedgers*12), func() { r.write(goClient(i%history.Roaming), i/12, false) })
	}
}

func (r *recorder) startRegisters() {
	for k := range history.Registers {
		var calls atomic.Int64 // A register is given up after 400 calls, so that the search stays short.
		for range 5 {
			var seen int64
			r.every(r.period(.2, history.Registers*5), func() {
				r.register(r.anyOf(history.Go, history.Go, history.Go, history.Go, history.JSON, history.GRPC),
					k+history.Registers*int(calls.Add(1)/400), &seen)
			})
		}
	}
}

// startFlood starts many more writers, for 8 s or 25 writes each.
func (r *recorder) startFlood() {
	end := time.Now().Add(8 * time.Second)
	for i := range r.flood {
		r.wg.Go(func() {
			for n := 0; n < 25 && time.Now().Before(end); n++ {
				if i%50 == 0 {
					r.write(r.anyOf(history.JSON, history.GRPC), i%7, false)
				} else {
					r.write(goClient(i%history.Roaming), i%7, false)
				}
			}
		})
	}
}

// startPolling starts readers that keep asking one node each, for 4 s. They see a wrong state that lasts for a moment.
func (r *recorder) startPolling() {
	end := time.Now().Add(4 * time.Second)
	for i := range 16 * len(r.gateways) {
		by, k := caller{protocol: history.JSON, client: -1, gateway: r.gateways[i/16]}, i%16*history.Ledgers/16
		r.wg.Go(func() {
			for time.Now().Before(end) && r.sleep(30*time.Millisecond) {
				r.call(by, history.Call{Kind: history.Read, Key: k}, request{ops: r.totals(k), limit: 400 * time.Millisecond}, fillLedger)
			}
		})
	}
}

// startVouchers puts vouchers, of which some expire within a second, and some only after a failover has had time to bring them back.
// Others are taken off at once, as from a queue, or much later. Some are deleted again, perhaps in another home.
func (r *recorder) startVouchers() {
	for k := range history.Ledgers {
		r.every(r.period(.2, history.Ledgers), func() {
			ttls := []history.Time{0, 0, history.Second, 40 * history.Second}
			v := history.Voucher{Number: r.ids.Add(1), TTL: ttls[rand.IntN(len(ttls))]}
			r.writeVoucher(k, v)
			r.wg.Go(func() {
				for range rand.IntN(3) {
					if r.sleep(rand.N([]time.Duration{50 * time.Millisecond, 30 * time.Second}[rand.IntN(2)])) {
						r.writeVoucher(k, history.Voucher{Number: v.Number, Delete: true})
					}
				}
			})
		})
	}
}

// writeVoucher adds to the stock, so that the guard cannot fail.
func (r *recorder) writeVoucher(k int, v history.Voucher) {
	c := history.Call{Kind: history.Write, Key: k, ID: r.ids.Add(1), Arg: 1, Voucher: v}
	r.persist(r.anyOf(history.Go, history.Go, history.JSON, history.GRPC), c, r.opsOf(c), fillLedger)
}
