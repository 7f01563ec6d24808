package client_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/lab/testcell"
)

// The examples share one cell of real nodes. It starts when the first one runs.
var shared struct {
	once   sync.Once
	cell   *testcell.Cell
	client *client.Client
}

func TestMain(m *testing.M) {
	m.Run()
	if shared.cell != nil {
		shared.client.Close()
		if err := shared.cell.Close(); err != nil {
			log.Fatal(err)
		}
	}
}

func cellAddrs() []string {
	shared.once.Do(func() {
		var err error
		if shared.cell, err = testcell.Start(); err == nil {
			shared.client, err = client.New(client.Config{Addrs: shared.cell.Addrs, Timeout: time.Minute})
		}
		if err != nil {
			log.Fatal(err)
		}
	})
	return shared.cell.Addrs
}

func exampleClient() *client.Client {
	cellAddrs()
	return shared.client
}

func exampleTable() *client.Table { return exampleClient().Table("default") }

func dialTable(t *testing.T, addrs ...string) *client.Table {
	c, err := client.Dial(t.Context(), client.Config{Addrs: addrs, Timeout: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return c.Table("default")
}

func TestOperationsOnRealNodes(t *testing.T) {
	ctx, table := t.Context(), dialTable(t, testcell.New(t).Addrs[1])
	expect := func(code string) func(client.Result, error) client.Result {
		return func(res client.Result, err error) client.Result {
			t.Helper()
			if failure, _ := errors.AsType[*client.Error](err); (err == nil) != (code == "") || err != nil && failure.Code != code {
				t.Fatalf("got error %v, want code %q", err, code)
			}
			return res
		}
	}
	ok := expect("")

	largest := bytes.Repeat([]byte{0xff}, client.MaxValueSize)
	put := ok(table.Put(ctx, "\x00\xff", largest, client.TTL(time.Hour), client.RequestID("r")))
	got := ok(table.Get(ctx, "\x00\xff"))
	if !bytes.Equal(got.Value, largest) || got.Version != put.Version || time.Until(got.Expires).Round(time.Hour) != time.Hour || got.Cell != "east-1" || got.Epoch != 1 {
		t.Errorf("got %d bytes at version %d until %v, from %s in epoch %d", len(got.Value), got.Version, got.Expires, got.Cell, got.Epoch)
	}
	expect("not_a_number")(table.Add(ctx, "\x00\xff", 1))
	expect("request_id_reused")(table.Delete(ctx, "\x00\xff", client.RequestID("r")))
	expect("condition_failed")(table.Delete(ctx, "\x00\xff", client.IfValue([]byte("other"))))
	if !ok(table.Delete(ctx, "\x00\xff", client.IfPresent())).Found || ok(table.Get(ctx, "\x00\xff")).Found {
		t.Error("the key was not deleted")
	}
	ok(table.Add(ctx, "n", math.MaxInt64))
	expect("overflow")(table.Add(ctx, "n", 1))
	expect("condition_failed")(table.Add(ctx, "n", -1, client.Max(0)))

	ranges, err := table.Ranges(ctx)
	where, err2 := table.Locate(ctx, "n")
	if err := errors.Join(err, err2); err != nil {
		t.Fatal(err)
	}
	if p := client.Position("n"); p < where.First || p > where.Last || !slices.Contains(where.Replicas, where.Leader) || ranges[len(ranges)-1].Last != math.MaxUint64 {
		t.Errorf("got %+v among %+v", where, ranges)
	}
}

func TestEachAddCountsOnceWhileTheSeedStops(t *testing.T) {
	cell := testcell.New(t)
	table := dialTable(t, cell.Addrs[0])
	var acknowledged [64]atomic.Int64
	var writers sync.WaitGroup
	running, finish := context.WithCancel(t.Context())
	defer writers.Wait()
	defer finish()
	for i := range acknowledged {
		writers.Go(func() {
			for running.Err() == nil {
				res, err := table.Add(t.Context(), fmt.Sprint("counter-", i), 1)
				if sum, _ := res.Int(); err != nil || sum != acknowledged[i].Add(1) {
					t.Errorf("add number %d gave %d, %v", acknowledged[i].Load(), sum, err)
					finish()
				}
			}
		})
	}
	awaitProgress := func() {
		for i := range acknowledged {
			for goal := acknowledged[i].Load() + 3; acknowledged[i].Load() < goal && running.Err() == nil; {
				time.Sleep(time.Millisecond)
			}
		}
	}
	awaitProgress()
	if err := cell.Stop("n1"); err != nil {
		t.Error(err)
	}
	awaitProgress()
}

func TestAClientThatHasOnlyDialedOutlastsItsSeed(t *testing.T) {
	cell := testcell.New(t)
	table := dialTable(t, cell.Addrs[0])
	if err := cell.Stop("n1"); err != nil {
		t.Fatal(err)
	}
	if _, err := table.Add(t.Context(), "k", 1); err != nil {
		t.Fatal(err)
	}
}

func TestScanFindsTheKeyBehindManyExpiredOnes(t *testing.T) {
	table, ctx := dialTable(t, cellAddrs()...), t.Context()
	prefix := "{" + rand.Text() + "}"
	for batch := range 50 {
		var ops []client.Op
		for i := range 100 {
			ops = append(ops, client.Put(fmt.Sprintf("%sa%d-%d", prefix, batch, i), []byte("v"), client.TTL(time.Microsecond)))
		}
		if _, err := table.Txn(ctx, ops); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := table.Put(ctx, prefix+"z", []byte("v")); err != nil {
		t.Fatal(err)
	}
	page, err := table.Scan(ctx, prefix)
	if err != nil || len(page.Items) != 1 || page.Items[0].Key != prefix+"z" || page.More {
		t.Fatalf("got %+v, %v", page, err)
	}
}
