package fault

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"math"
	mathrand "math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/platform/wire"
)

func (r *rig) link(link Link, cuts ...Cut) {
	links := []Linkage{{Link: link, Nodes: [2][]string{{"a"}, {"b"}}}}
	r.must(Write(r.path, Rules{Names: map[string]string{r.listener.Addr().String(): "b"}, Links: links, Cuts: cuts}))
}

func (r *rig) takesAtLeast(least time.Duration, what string, do func()) {
	r.t.Helper()
	began := time.Now()
	if do(); time.Since(began) < least {
		r.t.Errorf("%s took %v, want at least %v", what, time.Since(began), least)
	}
}

func TestDelayHoldsEachWayOfAnOpenConnection(t *testing.T) {
	r := newRig(t)
	a, b := r.connect()
	r.link(Link{Delay: moment})
	r.takesAtLeast(moment, "sending", func() { r.send(a, "one"); r.expect(b, "one") })
	r.takesAtLeast(moment, "receiving", func() { r.send(b, "uno"); r.expect(a, "uno") })
	r.takesAtLeast(moment, "closing", func() { a.Close(); r.expectError(b, time.Minute, io.EOF) })
	r.takesAtLeast(2*moment, "dialing", func() { a, b = r.connect() })
	r.takesAtLeast(moment, "being closed", func() { b.Close(); r.expectError(a, time.Minute, io.EOF) })
}

func TestHealingFreesWhatIsUnderWay(t *testing.T) {
	r := newRig(t)
	a, b := r.connect()
	r.link(Link{Delay: time.Hour})
	bulk := string(make([]byte, 8*sendBuffer)) // A delay alone holds no writer up.
	r.send(a, bulk)
	r.send(b, "first")
	r.expectSilence(a) // With no reader at all, even a clear way holds a writer up.
	r.send(b, bulk)
	r.expectSilence(a)
	r.expectSilence(b)
	r.heal()
	r.expect(a, "first"+bulk)
	r.expect(b, bulk)
	for range 2 {
		r.send(b, "x")
		r.expect(a, "x")
	}
	if a.(*conn).diverted {
		t.Error("reads still go through the lane")
	}
}

func TestProcessesShareARate(t *testing.T) {
	const senders, each, rate = 4, 50_000, 4e6
	r := newRig(t)
	r.link(Link{Rate: rate})
	r.takesAtLeast(Rate(rate).timeFor(senders*each), "sending", func() {
		var sending sync.WaitGroup
		for i := range senders {
			injector, err := Watch(t.Context(), r.path) // With a mapping of its own.
			r.must(err)
			self, addr := "a", r.listener.Addr().String()
			a, err := injector.Dialer(self, wire.DialTCP)(t.Context(), addr)
			r.must(err)
			b, err := r.listener.Accept()
			r.must(err)
			sending.Go(func() { a.Write(make([]byte, each)); a.Close() })
			sending.Go(func() {
				if n, err := io.Copy(io.Discard, b); n != each {
					t.Errorf("sender %d got %d bytes through, %v", i, n, err)
				}
			})
		}
		sending.Wait()
	})
}

func TestASmallMessagePassesABacklog(t *testing.T) {
	r := newRig(t)
	hog, drain := r.connect()
	a, b := r.connect()
	r.link(Link{Rate: 100_000})
	go hog.Write(make([]byte, 2*sendBuffer)) // Nearly three minutes of the link's time.
	r.expect(drain, "\x00")
	r.send(a, "renew")
	r.expect(b, "renew")
}

func TestChangingLinksKeepTheStreamIntact(t *testing.T) {
	r := newRig(t)
	a, b := r.connect()
	sent := make([]byte, 16<<20)
	rand.Read(sent)
	go io.Copy(b, b)
	go io.CopyBuffer(a, struct{ io.Reader }{bytes.NewReader(sent)}, make([]byte, 10_000))
	var done atomic.Bool
	var changing sync.WaitGroup
	changing.Go(func() {
		links := []Link{{Delay: time.Millisecond}, {}, {Rate: 1e6}, {Loss: 0.1, Delay: time.Second}, {}, {Rate: 1e9, Loss: 0.01}}
		for i := 0; !done.Load(); i++ {
			r.link(links[i%len(links)], []Cut{{}, {}, {}, {}, isolateA}[i%5])
			time.Sleep(time.Millisecond)
		}
	})
	got, _ := io.ReadAll(io.LimitReader(a, int64(len(sent))))
	done.Store(true)
	changing.Wait()
	if !bytes.Equal(got, sent) {
		t.Fatalf("the echo of %d bytes differs", len(got))
	}
}

func TestANodeDialsFromItsOrigin(t *testing.T) {
	r, origin := newRig(t), netip.MustParseAddr("127.2.0.1")
	r.must(Write(r.path, Rules{Origins: map[string]netip.Addr{"a": origin}}))
	if _, b := r.connect(); netip.MustParseAddrPort(b.RemoteAddr().String()).Addr() != origin {
		t.Fatalf("the call came from %v", b.RemoteAddr())
	}
}

func TestTheLastLinkCounts(t *testing.T) {
	e := &edition{Rules: Rules{Links: []Linkage{
		{Link{Delay: 1}, [2][]string{{"a", "b"}, {"c"}}},
		{Link{Delay: 2}, [2][]string{{"c"}, {"b"}}},
	}}}
	for pair, want := range map[string]string{"ab": "0s 0", "ac": "1ns 0", "ca": "1ns 1", "cb": "2ns 2", "bc": "2ns 3", "cz": "0s 0"} {
		if w := e.way(pair[:1], pair[1:]); fmt.Sprint(w.Delay, w.slot) != want {
			t.Errorf("%s has delay %v in slot %d, want %s", pair, w.Delay, w.slot, want)
		}
	}
}

func TestWhatALossCosts(t *testing.T) {
	const ms = time.Millisecond
	start, w := time.Unix(1, 0), way{Link: Link{Delay: 40 * ms, Loss: 0.01}}
	small, large := make([]byte, 100), make([]byte, 10*packetSize)
	for name, test := range map[string]struct {
		chunks []chunk
		want   time.Duration
	}{
		"not lost":          {[]chunk{{small, start, 0}}, 40 * ms},
		"alone":             {[]chunk{{small, start, 1}}, 320 * ms},
		"amid others":       {[]chunk{{large, start, 1}}, 120 * ms},
		"followed":          {[]chunk{{small, start, 1}, {small, start.Add(10 * ms), 0}}, 130 * ms},
		"lost three times":  {[]chunk{{large, start, 3}}, (120 + 280 + 560) * ms},
		"followed too late": {[]chunk{{small, start, 1}, {small, start.Add(300 * ms), 0}}, 320 * ms},
	} {
		if got := (&lane{chunks: test.chunks}).arrival(w).Sub(start); got != test.want {
			t.Errorf("%s: it takes %v, want %v", name, got, test.want)
		}
	}
}

func TestLossIsForEachPacket(t *testing.T) {
	const draws = 100_000
	random := mathrand.New(mathrand.NewPCG(1, 2))
	for packets, want := range map[int]float64{1: 0.01, 45: 0.364} {
		lost := 0.0
		for range draws {
			lost += float64(min(Loss(0.01).resends(packets*packetSize, random.Float64), 1))
		}
		if math.Abs(lost/draws-want) > want/10 {
			t.Errorf("%v of the chunks of %d packets were held up, want %v", lost/draws, packets, want)
		}
	}
}

func TestALaneThatNobodyReadsTakesNoMore(t *testing.T) {
	start, w := time.Unix(1, 0), way{Link: Link{Delay: time.Second}}
	var l lane
	l.add(chunk{data: make([]byte, sendBuffer), departs: start})
	if n, _ := l.room(start.Add(time.Second), w); n == 0 {
		t.Error("no room while the bytes flow")
	}
	if n, _ := l.room(start.Add(2*time.Second), w); n > 0 {
		t.Errorf("room for %d more", n)
	}
}

func TestRatesAndLossesAsText(t *testing.T) {
	for text, want := range map[string]string{
		"1mbit": "1mbit", "1500Kbit": "1.5mbit", "0": "0", "0.1%": "0.1%", "7%": "7%",
		"1": "", "1mb": "", "1bit": "", "-1mbit": "", "nanbit": "", "100%": "", "-1%": "", "nan%": "",
	} {
		got := ""
		if rate := Rate(0); rate.Set(text) == nil {
			got = rate.String()
		} else if loss := Loss(0); loss.Set(text) == nil {
			got = loss.String()
		}
		if got != want {
			t.Errorf("%q reads as %q, want %q", text, got, want)
		}
	}
}

func BenchmarkLink(b *testing.B) {
	const delay = 40 * time.Millisecond
	for _, link := range []Link{{}, {Delay: delay}, {Delay: delay, Loss: 0.001}, {Delay: delay, Rate: 1e9}, {Rate: 8e7}} {
		for _, direction := range []string{"out", "in"} {
			b.Run(fmt.Sprint(link, direction), func(b *testing.B) {
				r := newRig(b)
				from, to := r.connect()
				if r.link(link); direction == "in" {
					from, to = to, from
				}
				pour(b, from, to)
			})
		}
	}
}

func pour(b *testing.B, from, to net.Conn) {
	chunk := make([]byte, 1<<20)
	b.SetBytes(int64(len(chunk)))
	go func() {
		for range b.N {
			from.Write(chunk)
		}
	}()
	io.CopyN(io.Discard, to, int64(b.N*len(chunk)))
}

func TestALossyNodeLosesPacketsBothWaysAndSparesOthers(t *testing.T) {
	rules := &edition{Rules: Rules{Losses: map[string]Loss{"a": 0.1}}}
	for ends, want := range map[[2]string]Loss{{"a", "b"}: 0.1, {"b", "a"}: 0.1, {"b", "c"}: 0, {"a", "a"}: 0} {
		if got := rules.way(ends[0], ends[1]).Loss; got != want {
			t.Errorf("from %s to %s the loss is %v, want %v", ends[0], ends[1], got, want)
		}
	}
}
