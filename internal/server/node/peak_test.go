package node_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/lab/gocmd"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// startProcess runs the first node of a cell as a process of its own, and returns it with its process ID.
func startProcess(t *testing.T, memoryMiB int) (*testNode, int) {
	program := filepath.Join(t.TempDir(), "cellstone")
	if output, err := gocmd.Command(t.Context(), "build", "-o", program, "github.com/cellstone/cellstone/cmd/cellstone").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	n := &testNode{addr: listener.Addr().String()}
	listener.Close()
	cmd := exec.Command(program, "node", "run", "--name", "a", "--domain", "rack-a", "--data-dir", t.TempDir(), "--listen", n.addr,
		"--insecure", "--node-secret", nodeSecret, "--token", token, "--memory", fmt.Sprint(memoryMiB, "MiB"), "--min-free-space", "1MiB")
	must(t, cmd.Start())
	t.Cleanup(func() {
		cmd.Process.Kill()
		cmd.Wait()
	})
	eventually(t, n.admin().Init)
	return n, cmd.Process.Pid
}

func peakMiB(t *testing.T, pid int) int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	_, peak, found := strings.Cut(string(status), "VmHWM:")
	if err != nil || !found {
		t.Skip("this system does not tell the peak memory of a process")
	}
	var kiB int
	_, err = fmt.Sscan(peak, &kiB)
	must(t, err)
	return kiB >> 10
}

func randomBytes(size int) []byte {
	b := make([]byte, size)
	rand.Read(b)
	return b
}

// fillCache writes so many MiB, and reads them back.
func fillCache(t *testing.T, table *client.Table, miB int) {
	const keysPerMiB = 16
	for _, step := range []func(ctx context.Context, key string) error{
		func(ctx context.Context, key string) error {
			_, err := table.Put(ctx, key, randomBytes(1<<20/keysPerMiB))
			return err
		},
		func(ctx context.Context, key string) error {
			_, err := table.Get(ctx, key)
			return err
		},
	} {
		var workers sync.WaitGroup
		for worker := range keysPerMiB {
			workers.Go(func() {
				for i := range miB {
					eventually(t, func(ctx context.Context) error { return step(ctx, fmt.Sprint(worker, "-", i)) })
				}
			})
		}
		workers.Wait()
	}
}

// writeFloods send values of the largest size, as Go clients and as Redis clients.
func (n *testNode) writeFloods(t *testing.T) []floodKind {
	value := randomBytes(kv.MaxValueSize)
	hello := opening(wire.Hello{Version: wire.ClientVersion, Purpose: wire.ForClient, Token: token})
	put := wire.Frame(wire.KindCommands, wire.AppendCall(nil, 1, &kv.Command{
		Table: n.routes(t).Ranges[0].Bounds.Table, Ops: []kv.Op{{Kind: kv.Put, Key: []byte("w"), Value: value}},
	}))
	set := fmt.Appendf(nil, "*3\r\n$3\r\nSET\r\n$1\r\nw\r\n$%d\r\n%s\r\n", len(value), value)
	return []floodKind{{30, slices.Concat(hello, put, put, put)}, {15, slices.Concat([]byte("AUTH "+token+"\r\n"), set, set)}}
}

func TestTheSmallestNodeKeepsWithinItsMemoryUnderFloodsOfReadsAndWrites(t *testing.T) {
	if os.Getenv("CELLSTONE_SOAK") == "" {
		t.Skip("this test is too heavy for CI; set CELLSTONE_SOAK=1")
	}
	const memoryMiB, rounds = 256, 12
	n, pid := startProcess(t, memoryMiB)
	reader, table := n.prepareForFloods(t)
	fillCache(t, table, memoryMiB/2)
	reads, writes := n.floodKinds(t, reader), n.writeFloods(t)
	for round := range rounds {
		t.Run("round", func(t *testing.T) { // Its end closes the connections.
			kinds := slices.Concat(reads, writes)
			if round%2 == 0 {
				kinds = slices.Concat(writes, reads)
			}
			n.floodEverything(t, kinds, 3)
			time.Sleep(time.Second)
		})
	}
	peak := peakMiB(t, pid)
	t.Logf("the peak was %d MiB", peak)
	if peak > memoryMiB {
		t.Errorf("the node peaked at %d MiB, and --memory is %d MiB", peak, memoryMiB)
	}
}
