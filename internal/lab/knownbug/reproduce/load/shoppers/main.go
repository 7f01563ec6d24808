// Command shoppers offers a fleet checkouts on a fixed schedule, through the Go client. A quarter of the calls each take a unit
// of an item, store an order, read an item and read an order. It prints a line of JSON for each tenth of a second, and obeys
// lines on its standard input:
//
//	rate N     offer N calls a second
//	clients N  use N clients, of which each new one first reads a key
package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cellstone/cellstone/client"
)

const items = 100_000

var order = bytes.Repeat([]byte("an order. "), 30)

// A tick is what happened in a tenth of a second.
type tick struct {
	End     float64        `json:"end"` // In Unix seconds.
	OK      int            `json:"ok"`
	Errors  map[string]int `json:"errors"`
	StallMs int64          `json:"stall_ms"` // The longest that a sixteenth of the keys had gone without a stored order.
	LateMs  int64          `json:"late_ms"`  // How far this program fell behind its schedule.
}

func (t *tick) noteStall(lastOrder time.Time) {
	if !lastOrder.IsZero() {
		t.StallMs = max(t.StallMs, time.Since(lastOrder).Milliseconds())
	}
}

type load struct {
	config   client.Config
	deadline time.Duration
	rate     atomic.Int64
	tables   atomic.Pointer[[]*client.Table]

	mu        sync.Mutex
	tick      tick
	lastOrder [16]time.Time
}

func main() {
	addrs, token := flag.String("addrs", "", "the nodes that clients are told of"), flag.String("token", "", "a token")
	deadline := flag.Duration("deadline", time.Second, "of each call")
	flag.Parse()
	debug.SetGCPercent(400)

	l := &load{config: client.Config{Addrs: strings.Split(*addrs, ","), Token: *token}, deadline: *deadline, tick: tick{Errors: map[string]int{}}}
	l.tables.Store(new([]*client.Table))
	l.addClients(1)
	go l.offer()
	go l.report()
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		var verb string
		var n int
		fmt.Sscan(lines.Text(), &verb, &n)
		switch verb {
		case "rate":
			l.rate.Store(int64(n))
		case "clients":
			l.addClients(n)
		default:
			log.Fatalf("cannot obey %q", lines.Text())
		}
	}
}

func (l *load) addClients(total int) {
	tables := slices.Clone(*l.tables.Load())
	var firstReads sync.WaitGroup
	for len(tables) < total {
		c, err := client.New(l.config)
		if err != nil {
			log.Fatal(err)
		}
		table := c.Table("default")
		tables = append(tables, table)
		firstReads.Go(func() {
			if _, err := table.Get(context.Background(), "order-0"); err != nil {
				log.Fatal(err)
			}
		})
	}
	firstReads.Wait()
	l.tables.Store(&tables)
}

func (l *load) offer() {
	serial, owed, last := 0, 0.0, time.Now()
	for {
		time.Sleep(time.Millisecond)
		now := time.Now()
		l.mu.Lock()
		l.tick.LateMs = max(l.tick.LateMs, now.Sub(last).Milliseconds())
		l.mu.Unlock()
		owed += float64(l.rate.Load()) * min(now.Sub(last).Seconds(), 0.25) // A load that was held up makes good only so much.
		last = now

		ctx, cancel := context.WithTimeout(context.Background(), l.deadline)
		time.AfterFunc(l.deadline+time.Second, cancel)
		for ; owed >= 1; owed-- {
			serial++
			l.call(ctx, serial)
		}
	}
}

func (l *load) call(ctx context.Context, serial int) {
	u := rand.Float64()
	item := "{sku-" + strconv.Itoa(int(u*u*items)) + "}sold"
	options := []client.Option{client.RequestID("id-" + strconv.Itoa(serial))}
	var op client.Op
	var newOrder string
	switch serial % 4 {
	case 0:
		op = client.Add(item, 1)
	case 1:
		newOrder = "order-" + strconv.Itoa(serial/4)
		op = client.Put(newOrder, order, client.IfAbsent())
	case 2:
		op, options = client.Get(item), nil
	case 3:
		op, options = client.Get("order-"+strconv.Itoa(max(0, serial/4-rand.IntN(20_000)))), nil
	}
	tables := *l.tables.Load()
	tables[rand.IntN(len(tables))].Start(ctx, []client.Op{op}, options, func(_ client.Result, err error) {
		l.mu.Lock()
		defer l.mu.Unlock()
		if failure, ok := errors.AsType[*client.Error](err); ok {
			l.tick.Errors[failure.Code]++
		} else if err != nil {
			log.Fatal(err)
		} else if l.tick.OK++; newOrder != "" {
			last := &l.lastOrder[client.Position(newOrder)>>60]
			l.tick.noteStall(*last)
			*last = time.Now()
		}
	})
}

func (l *load) report() {
	out := json.NewEncoder(os.Stdout)
	for range time.Tick(100 * time.Millisecond) {
		l.mu.Lock()
		ended := l.tick
		l.tick = tick{Errors: map[string]int{}}
		for _, at := range l.lastOrder {
			ended.noteStall(at)
		}
		l.mu.Unlock()
		ended.End = float64(time.Now().UnixMilli()) / 1000
		if err := out.Encode(ended); err != nil {
			log.Fatal(err)
		}
	}
}
