//go:build e2e

package callers

import (
	"bufio"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	pb "github.com/cellstone/cellstone/api/cellstone/v1"
	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

var (
	rate     = flag.Int("rate", 10_000, "the writes a second that a benchmark offers, each with a read")
	profiles = flag.String("node-profiles", "", "a folder in which BenchmarkProtocols saves a CPU profile of one node for each protocol")
)

const floor = -1e12

// A caller takes one unit of a counter under a request ID, and then reads the counter. It returns both answers.
type caller func(ctx context.Context, key, id string) (left, read int64, err error)

// BenchmarkProtocols offers one load through each protocol, with no pipelining, and measures the CPU for a write and its read.
func BenchmarkProtocols(b *testing.B) {
	cell := startCell(b, 3, false)
	for _, protocol := range []struct {
		name string
		open func(*testing.B, adminapi.Finder) func(addr string) caller
	}{{"Go", goCallers}, {"Redis", redisCallers}, {"gRPC", grpcCallers}, {"JSON", jsonCallers}} {
		b.Run(protocol.name, func(b *testing.B) {
			for b.Loop() {
				offer(b, cell, protocol.open(b, cell))
			}
		})
	}
}

func offer(b *testing.B, cell adminapi.Finder, connect func(addr string) caller) {
	const workers, duration = 384, 6 * time.Second
	var callers []caller
	for i := range workers {
		callers = append(callers, connect(cell.Addrs[i%len(cell.Addrs)]))
	}
	nodesBefore, ownBefore := cpuSeconds(b, cell)
	began, gap, latencies := time.Now(), time.Second/time.Duration(*rate), make([][]time.Duration, workers)
	var all sync.WaitGroup
	if *profiles != "" {
		all.Go(func() { saveProfile(b, cell, duration-time.Second) })
	}
	for i, call := range callers {
		all.Go(func() {
			name, counters := rand.Uint64(), map[uint64]int64{}
			items := rand.NewZipf(rand.New(rand.NewPCG(name, 0)), 1.1, 2, 100)
			for due := gap * time.Duration(i); due < duration && time.Since(began) < duration; due += gap * workers {
				time.Sleep(due - time.Since(began))
				item, sent := items.Uint64(), time.Now()
				ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
				left, read, err := call(ctx, fmt.Sprintf("{%x-%d}stock", name, item), fmt.Sprintf("%016x%016x", rand.Uint64(), rand.Uint64()))
				cancel()
				if counters[item]--; err != nil || left != counters[item] || read != left {
					b.Errorf("a counter went to %d and was read as %d, want %d: %v", left, read, counters[item], err)
					return
				}
				latencies[i] = append(latencies[i], time.Since(sent))
			}
		})
	}
	all.Wait()
	if b.Failed() {
		b.FailNow()
	}
	nodes, own := cpuSeconds(b, cell)
	sorted := slices.Sorted(slices.Values(slices.Concat(latencies...)))
	writes := float64(len(sorted))
	b.ReportMetric(writes/time.Since(began).Seconds(), "writes/s")
	b.ReportMetric((nodes-nodesBefore)/writes*1e6, "node-µs/write")
	b.ReportMetric((own-ownBefore)/writes*1e6, "caller-µs/write")
	b.ReportMetric(sorted[len(sorted)/2].Seconds()*1e3, "p50-ms")
}

func saveProfile(b *testing.B, cell adminapi.Finder, duration time.Duration) {
	url := fmt.Sprintf("http://%s/debug/pprof/profile?seconds=%d", cell.Addrs[0], duration/time.Second)
	request := must(http.NewRequestWithContext(b.Context(), http.MethodGet, url, nil))
	request.Header.Set("Authorization", "Bearer "+cell.Token)
	reply := must(new(http.Transport).RoundTrip(request))
	defer reply.Body.Close()
	must(0, os.WriteFile(filepath.Join(*profiles, filepath.Base(b.Name())+".pprof"), must(io.ReadAll(reply.Body)), 0o666))
}

func cpuSeconds(b *testing.B, cell adminapi.Finder) (nodes, own float64) {
	for _, addr := range cell.Addrs {
		nodes += must(adminapi.Client{Addr: addr, Token: cell.Token}.Usage(b.Context())).CPUSeconds
	}
	var used syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &used)
	return nodes, time.Duration(used.Utime.Nano() + used.Stime.Nano()).Seconds()
}

func goCallers(b *testing.B, cell adminapi.Finder) func(string) caller {
	table := dial(b, cell).Table("default")
	return func(string) caller {
		return func(ctx context.Context, key, id string) (left, read int64, err error) {
			added, err := table.Add(ctx, key, -1, client.Min(floor), client.RequestID(id))
			if err != nil {
				return 0, 0, err
			}
			got, err := table.Get(ctx, key)
			left, _ = added.Int()
			read, _ = got.Int()
			return left, read, err
		}
	}
}

func redisCallers(b *testing.B, cell adminapi.Finder) func(string) caller {
	return func(addr string) caller {
		c := redis.NewClient(&redis.Options{Addr: addr, Password: cell.Token, PoolSize: 1})
		b.Cleanup(func() { c.Close() })
		must(c.Ping(b.Context()).Result())
		return func(ctx context.Context, key, id string) (left, read int64, err error) {
			taken, err := c.Do(ctx, "CELLSTONE.TAKE", key, 1, id, "MIN", int64(floor)).Int64Slice()
			if err != nil {
				return 0, 0, err
			}
			read, err = c.Get(ctx, key).Int64()
			return taken[1], read, err
		}
	}
}

func grpcCallers(b *testing.B, cell adminapi.Finder) func(string) caller {
	conns := map[string]*grpc.ClientConn{}
	for _, addr := range cell.Addrs {
		conns[addr] = must(grpc.NewClient("passthrough:///"+addr, grpc.WithNoProxy(), grpc.WithTransportCredentials(insecure.NewCredentials())))
		b.Cleanup(func() { conns[addr].Close() })
	}
	return func(addr string) caller {
		return func(ctx context.Context, key, id string) (left, read int64, err error) {
			ctx = metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+cell.Token)
			var added pb.AddResponse
			var got pb.GetResponse
			err = conns[addr].Invoke(ctx, "/cellstone.v1.StoreService/Add", &pb.AddRequest{Key: key, By: -1, Min: new(int64(floor)), RequestId: id}, &added)
			if err == nil {
				err = conns[addr].Invoke(ctx, "/cellstone.v1.StoreService/Get", &pb.GetRequest{Key: key}, &got)
			}
			read, _ = strconv.ParseInt(got.GetValue(), 10, 64)
			return added.Value, read, err
		}
	}
}

func jsonCallers(b *testing.B, cell adminapi.Finder) func(string) caller {
	return func(addr string) caller {
		conn := must(net.Dial("tcp", addr))
		b.Cleanup(func() { conn.Close() })
		replies := bufio.NewReader(conn)
		post := func(method, body string) (int64, error) {
			fmt.Fprintf(conn, "POST /cellstone.v1.StoreService/%s HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\n"+
				"Content-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", method, addr, cell.Token, len(body), body)
			reply := must(http.ReadResponse(replies, nil))
			text := must(io.ReadAll(reply.Body))
			var answer struct {
				Value int64 `json:"value,string"`
			}
			if reply.StatusCode != http.StatusOK || json.Unmarshal(text, &answer) != nil {
				return 0, fmt.Errorf("the reply is %s", text)
			}
			return answer.Value, nil
		}
		return func(_ context.Context, key, id string) (left, read int64, err error) {
			if left, err = post("Add", fmt.Sprintf(`{"key":%q,"by":-1,"min":%d,"request_id":%q}`, key, int64(floor), id)); err == nil {
				read, err = post("Get", fmt.Sprintf(`{"key":%q}`, key))
			}
			return left, read, err
		}
	}
}
