package celltarget

import (
	"bufio"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/lab/workload/checkout"
	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

const (
	mockEnv    = "CELLSTONE_TEST_MOCK_NODES"
	mockRanges = 12
	mockDelay  = 2 * time.Millisecond
)

var (
	loadRate     = flag.Float64("load-rate", 400_000, "the writes a second of BenchmarkLoad")
	loadDuration = flag.Duration("load-duration", 5*time.Second, "and for how long")
	loadMode     = flag.String("load-mode", string(checkout.Async), "and in which mode")
)

func TestMain(m *testing.M) {
	if os.Getenv(mockEnv) != "" {
		serveMock()
		return
	}
	os.Exit(m.Run())
}

// BenchmarkLoad measures the generator and the client together. The nodes are a
// map in another process, whose CPU is not counted.
func BenchmarkLoad(b *testing.B) {
	cfg, cpu, frames := checkout.DefaultConfig(), map[checkout.Stage]float64{}, map[checkout.Stage]int64{}
	defer debug.SetGCPercent(debug.SetGCPercent(checkout.GCPercent))
	cfg.Rate, cfg.Duration, cfg.Duplicates = *loadRate, *loadDuration, 0
	cfg.Mode = checkout.Mode(*loadMode)
	target := &Target{poll: new(poll), table: "default", cfg: client.Config{Dial: dialCounted}}
	target.seeds = startMock(b)
	target.nodes.Store(new([]string))
	target.ids.Store(&map[uint64]bool{0: true})
	target.ranges.Store(&[]client.Range{{Last: 1<<64 - 1}})
	cfg.OnProgress = func(p checkout.Progress) {
		if p.Elapsed == 0 {
			cpu[p.Stage], frames[p.Stage] = cpuSeconds(), framesSent.Load()
		}
	}
	for b.Loop() {
		r, err := checkout.Run(b.Context(), target, cfg)
		if err != nil || !r.Correct {
			b.Fatal(r, err)
		}
		var memory runtime.MemStats
		runtime.ReadMemStats(&memory)
		requests := float64(r.Counts.Writes + r.Counts.Reads)
		b.ReportMetric((cpu[checkout.Auditing]-cpu[checkout.Selling])*1e6/requests, "cpu-µs/request")
		b.ReportMetric(requests/float64(frames[checkout.Auditing]-frames[checkout.Selling]), "requests/frame")
		b.ReportMetric(float64(r.Books.Orders+int64(cfg.Items))/r.AuditS, "read-back/s")
		b.ReportMetric(r.WritesPerS, "writes/s")
		b.ReportMetric(r.P50Ms, "p50-ms")
		b.ReportMetric(r.P99Ms, "p99-ms")
		b.ReportMetric(r.LateP99Ms, "late-p99-ms")
		b.ReportMetric(float64(memory.Sys>>20), "MiB")
	}
}

func cpuSeconds() float64 {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}

var framesSent atomic.Int64

type countedConn struct{ net.Conn }

func (c countedConn) Write(b []byte) (int, error) { framesSent.Add(1); return c.Conn.Write(b) }

func dialCounted(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := wire.DialTCP(ctx, addr)
	return countedConn{conn}, err
}

func startMock(b *testing.B) (addrs []string) {
	cmd := exec.Command(os.Args[0])
	cmd.Env = append(os.Environ(), mockEnv+"=1", "GOGC=400")
	stdin, _ := cmd.StdinPipe()
	stdout, _ := cmd.StdoutPipe()
	if err := cmd.Start(); err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { stdin.Close(); cmd.Wait() })
	line, _ := bufio.NewReader(stdout).ReadString('\n')
	return strings.Fields(line)
}

// A mock is three nodes that keep no retry records, and nothing on disk.
type mock struct {
	routes []wire.Route
	shards [1024]struct {
		sync.Mutex
		values map[string][]byte
	}
}

// serveMock prints the nodes' addresses, and serves until its input ends.
func serveMock() {
	m, listeners, replicas := new(mock), []net.Listener{}, []wire.Endpoint{}
	for range 3 {
		l, _ := net.Listen("tcp", "127.0.0.1:0")
		listeners, replicas = append(listeners, l), append(replicas, wire.Endpoint{Name: l.Addr().String(), Addr: l.Addr().String()})
	}
	const width = (1<<64-1)/mockRanges + 1
	for i := range keyspace.Position(mockRanges) {
		bounds := keyspace.Bounds{First: i * width, Last: i*width + min(width-1, ^(i*width))}
		m.routes = append(m.routes, wire.Route{Range: uint64(i), Bounds: bounds, Replicas: replicas, Leader: replicas[i%3].Addr})
	}
	for i := range m.shards {
		m.shards[i].values = map[string][]byte{}
	}
	for _, l := range listeners {
		go func() {
			for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
				go m.serve(conn)
			}
		}()
	}
	fmt.Println(replicas[0].Addr, replicas[1].Addr, replicas[2].Addr)
	io.Copy(io.Discard, os.Stdin)
}

func (m *mock) serve(conn net.Conn) {
	wire.ReadHello(conn)
	wire.Welcome(conn)
	in := bufio.NewReaderSize(conn, 64<<10)
	for kind, body, err := wire.ReadFrame(in); err == nil; kind, body, err = wire.ReadFrame(in) {
		if q := new(wire.Locate); kind == wire.KindLocate && json.Unmarshal(body, q) == nil {
			conn.Write(wire.JSONFrame(wire.KindRoutes, wire.Routes{Call: q.Call, Ranges: m.routes}))
			continue
		}
		reply := wire.StartFrame(make([]byte, 0, len(body)), wire.KindResults)
		for r := codec.NewReader(body); r.More(); {
			call, cmd := wire.ReadCall(r)
			code, item := m.execute(&cmd.Ops[0], cmd.Position())
			reply = wire.AppendAnswer(reply, call, &kv.Result{Code: code, Items: []kv.Item{item}})
		}
		time.AfterFunc(mockDelay, func() { conn.Write(wire.SealFrame(reply)) })
	}
}

func (m *mock) execute(op *kv.Op, p keyspace.Position) (kv.Code, kv.Item) {
	shard := &m.shards[p%1024]
	shard.Lock()
	defer shard.Unlock()
	value, found := shard.values[string(op.Key)]
	switch op.Kind {
	case kv.Put:
		shard.values[string(op.Key)] = slices.Clone(op.Value)
		return kv.OK, kv.Item{Found: true, Version: 1}
	case kv.Add:
		stock, _ := strconv.ParseInt(string(value), 10, 64)
		if stock+op.By < 0 {
			return kv.ConditionFailed, kv.Item{Found: true, Value: value}
		}
		value = strconv.AppendInt(nil, stock+op.By, 10)
		shard.values[string(op.Key)] = value
	}
	return kv.OK, kv.Item{Found: found, Value: value, Version: 1}
}
