// Package testcell runs a cell of three real nodes inside the calling process,
// for tests and examples. To kill, pause or cut off nodes, use devfleet.
package testcell

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/auth/credentials"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/server/node"
)

const (
	size         = 3
	startTimeout = 2 * time.Minute
)

// A Cell has one node in each of three domains, and the table "default".
type Cell struct {
	Addrs []string

	dir   string
	stops map[string]func() error // By node name.
}

// New starts a cell that lasts as long as a test.
func New(t testing.TB) *Cell {
	t.Helper()
	c, err := Start()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := c.Close(); err != nil {
			t.Error(err)
		}
	})
	return c
}

// Start returns a cell once it serves.
func Start() (*Cell, error) {
	addrs, err := freeAddrs()
	if err != nil {
		return nil, err
	}
	c := &Cell{Addrs: addrs, stops: map[string]func() error{}}
	if c.dir, err = os.MkdirTemp("", "testcell"); err != nil {
		return nil, err
	}
	ctx, abandon := context.WithTimeout(context.Background(), startTimeout)
	defer abandon()
	for i := range size {
		c.startNode(i, abandon)
	}
	if err := c.found(ctx); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func freeAddrs() (addrs []string, err error) {
	for range size {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		defer l.Close()
		addrs = append(addrs, l.Addr().String())
	}
	return addrs, nil
}

func (c *Cell) startNode(i int, exited func()) {
	name := fmt.Sprintf("n%d", i+1)
	cfg := node.Config{
		Name: name, Cell: "east-1", Region: "east", Domain: fmt.Sprintf("rack-%d", i+1), Pool: "checkout",
		DataDir: filepath.Join(c.dir, name), Listen: c.Addrs[i], Join: c.Addrs, Access: credentials.Settings{Insecure: true},
	}
	cfg.Policy.RangesPerNode = 2 // Every node leads, and keys fall in several ranges.
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() {
		result <- node.Run(ctx, cfg)
		exited()
	}()
	c.stops[name] = func() error {
		cancel()
		return <-result
	}
}

func (c *Cell) found(ctx context.Context) error {
	quiet := func(string) {}
	if err := adminapi.Retry(ctx, quiet, adminapi.Client{Addr: c.Addrs[0]}.Init); err != nil {
		return err
	}
	_, err := adminapi.Finder{Addrs: c.Addrs}.Await(ctx, adminapi.Settled(size), quiet)
	return err
}

// Stop stops a node as an operator would: it hands its leadership over first.
func (c *Cell) Stop(name string) error {
	stop, ok := c.stops[name]
	if !ok {
		return fmt.Errorf("no node %q is running", name)
	}
	delete(c.stops, name)
	return stop()
}

// Close stops the nodes and deletes their data.
func (c *Cell) Close() (err error) {
	for name := range c.stops {
		err = errors.Join(err, c.Stop(name))
	}
	return errors.Join(err, os.RemoveAll(c.dir))
}
