//go:build e2e

package main

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	goredis "github.com/redis/go-redis/v9"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	cellstonev1 "github.com/cellstone/cellstone/api/cellstone/v1"
	"github.com/cellstone/cellstone/api/cellstone/v1/cellstonev1connect"
	"github.com/cellstone/cellstone/internal/lab/testjob"
)

const servedAgainWithin = 2 * time.Second

// A gapWatch finds the longest time for which one caller got no answer.
type gapWatch struct {
	mu      sync.Mutex
	last    time.Time
	longest time.Duration
}

func (w *gapWatch) served() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.last.IsZero() {
		w.longest = max(w.longest, time.Since(w.last))
	}
	w.last = time.Now()
}

func (w *gapWatch) servedAfter(t time.Time) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.last.After(t)
}

func TestCallersInOtherLanguagesOutliveTheirNode(t *testing.T) {
	testjob.Alone(t)
	sh := smallFleet(t, "--cells=1")
	endpoints := sh.ok("endpoints")
	nodes := endpoints.list("nodes")
	python, dir := sh.withPython()
	python.script(dir, "python3 -m grpc_tools.protoc -I ../../api --python_out=. --grpc_python_out=. cellstone/v1/store.proto", func(string) bool { return true })
	for _, fault := range [][2]string{{"pause", "resume"}, {"kill", "restart"}} {
		sh.subtest(fault[0], func(sh shell) {
			watches := sh.callThrough(sh.balance(nodes), endpoints.field("token"), len(nodes))
			python.t = sh.t
			watches["Python"] = python.keepSelling(dir, nodes, endpoints.field("token"))
			victim := sh.ok("locate", "Redis-0").field("leader")
			sh.ok("dev", fault[0], victim)
			later := time.Now().Add(servedAgainWithin / 2)
			for name, w := range watches {
				sh.eventually(name+" is served again", func() bool { return w.servedAfter(later) })
				w.mu.Lock()
				if sh.t.Logf("%s waited %v", name, w.longest); w.longest > servedAgainWithin {
					sh.t.Errorf("%s was not served for %v", name, w.longest)
				}
				w.mu.Unlock()
			}
			sh.ok("dev", fault[1], victim)
			sh.ok("node", "wait", victim)
		})
	}
}

// balance runs the shipped configuration, and returns its address.
func (sh shell) balance(nodes []object) string {
	config, err := os.ReadFile("../../deploy/haproxy/haproxy.cfg")
	sh.must(err)
	for _, n := range nodes {
		config = fmt.Appendf(config, "    server %s %s\n", n["name"], n["addr"])
	}
	return sh.startHAProxy(config, "CELLSTONE_BIND=fd@3")
}

// startHAProxy gives it a socket on loopback as descriptor 3, and returns that socket's address.
func (sh shell) startHAProxy(config []byte, env ...string) string {
	file := filepath.Join(sh.t.TempDir(), "haproxy.cfg")
	sh.must(os.WriteFile(file, config, 0o600))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	sh.must(err)
	defer listener.Close()
	socket, err := listener.(*net.TCPListener).File()
	sh.must(err)
	defer socket.Close()
	cmd := exec.CommandContext(sh.t.Context(), "haproxy", "-db", "-n", "100", "-f", file)
	cmd.Env, cmd.ExtraFiles, cmd.Stderr = env, []*os.File{socket}, sh.t.Output()
	sh.must(cmd.Start())
	sh.t.Cleanup(func() { cmd.Wait() })
	return listener.Addr().String()
}

// callThrough starts callers that have no timeout, and each one connection. The balancer gives every node one of each kind.
func (sh shell) callThrough(addr, token string, ofEachKind int) map[string]*gapWatch {
	ctx := sh.t.Context()
	kinds := map[string]func(key string) func() error{
		"Redis": func(key string) func() error {
			c := goredis.NewClient(&goredis.Options{Addr: addr, Password: token, PoolSize: 1, ReadTimeout: -1, MaxRetries: -1})
			context.AfterFunc(ctx, func() { c.Close() })
			return func() error { return c.Set(ctx, key, "v", 0).Err() }
		},
		"JSON": func(key string) func() error {
			c := cellstonev1connect.NewStoreServiceClient(&http.Client{Transport: new(http.Transport)}, "http://"+addr, connect.WithProtoJSON())
			return func() error {
				ctx, call := connect.NewClientContext(ctx)
				call.RequestHeader().Set("Authorization", "Bearer "+token)
				_, err := c.Put(ctx, &cellstonev1.PutRequest{Key: key, Value: "v"})
				return err
			}
		},
		"gRPC": func(key string) func() error {
			c, err := grpc.NewClient(addr, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
			sh.must(err)
			context.AfterFunc(ctx, func() { c.Close() })
			return func() error {
				return c.Invoke(metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+token), cellstonev1connect.StoreServicePutProcedure,
					&cellstonev1.PutRequest{Key: key, Value: "v"}, new(cellstonev1.PutResponse))
			}
		},
	}
	watches := map[string]*gapWatch{}
	for kind, open := range kinds {
		for i := range ofEachKind {
			name, w := fmt.Sprint(kind, "-", i), new(gapWatch)
			watches[name] = w
			write := open(name)
			go func() {
				for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
					if write() == nil {
						w.served()
					}
				}
			}()
			sh.eventually(name+" is served", func() bool { return w.servedAfter(time.Time{}) })
		}
	}
	return watches
}

// keepSelling calls the nodes directly, with the shipped service configuration.
func (sh shell) keepSelling(dir string, nodes []object, token string) *gapWatch {
	var addrs []string
	for _, n := range nodes {
		addrs = append(addrs, n["addr"].(string))
	}
	program, err := os.ReadFile("testdata/keep_selling.py")
	sh.must(err)
	cmd := exec.CommandContext(sh.t.Context(), "python3", "-c", string(program))
	cmd.Dir, cmd.Stderr = dir, sh.t.Output()
	cmd.Env = append(sh.command().Env, "CELLSTONE_ADDR="+strings.Join(addrs, ","), "CELLSTONE_TOKEN="+token)
	out, err := cmd.StdoutPipe()
	sh.must(err)
	sh.must(cmd.Start())
	sh.t.Cleanup(func() { cmd.Wait() })
	w := new(gapWatch)
	go func() {
		for lines := bufio.NewScanner(out); lines.Scan(); {
			w.served()
		}
	}()
	sh.eventually("Python is served", func() bool { return w.servedAfter(time.Time{}) })
	return w
}
