package record

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/checker/internal/history"
)

// gatewayIn picks a node of a cell, or with "" of any.
func (r *recorder) gatewayIn(cell string) *gateway {
	for {
		if g := r.gateways[rand.IntN(len(r.gateways))]; cell == "" || g.cell == cell {
			return g
		}
	}
}

func (r *recorder) cells() (cells []string) {
	for _, g := range r.gateways {
		if !slices.Contains(cells, g.cell) {
			cells = append(cells, g.cell)
		}
	}
	return cells
}

// connect makes the clients, and returns for each ledger the one that reaches only its first home.
func (r *recorder) connect() (local []int, err error) {
	var status history.Status
	if out, _ := run(r.cellstone, "status", "--json"); json.Unmarshal(out, &status) != nil || len(status.Nodes) == 0 {
		return nil, fmt.Errorf("no status; are CELLSTONE_ADDR and CELLSTONE_TOKEN set? %s", out)
	}
	r.h.Nodes, r.standbys = append(status.Nodes, status.Directory.Nodes...), len(status.Streams) > 0
	addrs := map[string][]string{}
	for _, n := range status.Nodes {
		addrs[n.Cell], addrs[""] = append(addrs[n.Cell], n.Addr), append(addrs[""], n.Addr)
		g, err := newGateway(n, r.h.Table, r.caFile)
		if err != nil {
			return nil, err
		}
		r.gateways = append(r.gateways, g)
	}
	add := func(cell string) (int, error) {
		config := client.Config{Addrs: addrs[cell], Token: os.Getenv("CELLSTONE_TOKEN"),
			Dial: func(ctx context.Context, addr string) (net.Conn, error) {
				if cell != "" && !slices.Contains(addrs[cell], addr) {
					return nil, errors.New("this client reaches only " + cell)
				}
				return new(net.Dialer).DialContext(ctx, "tcp", addr)
			}}
		if r.h.Skewed && len(r.clients) == history.Roaming-1 {
			config.Now = wrongTime
		}
		c, err := client.New(config)
		if err == nil {
			r.clients, r.tables = append(r.clients, c), append(r.tables, c.Table(r.h.Table))
		}
		return len(r.clients) - 1, err
	}
	for range history.Roaming {
		if _, err := add(""); err != nil {
			return nil, err
		}
	}
	byCell := map[string]int{}
	for k := range history.Ledgers {
		at, err := r.tables[0].Locate(context.Background(), r.h.Tag(k))
		if err == nil && byCell[at.Cell] == 0 {
			byCell[at.Cell], err = add(at.Cell)
		}
		if err != nil {
			return nil, err
		}
		local = append(local, byCell[at.Cell])
	}
	return local, nil
}

// wrongTime is a clock that jumps every 7 s.
func wrongTime() time.Time {
	offsets := []time.Duration{0, 50 * time.Second, time.Hour, -time.Hour, 0, 8760 * time.Hour, -14 * time.Minute}
	return time.Now().Round(0).Add(offsets[int(time.Since(history.Started)/(7*time.Second))%len(offsets)])
}

// A caller is a Go client, or one of the other protocols of a node.
type caller struct {
	protocol history.Protocol
	client   int
	gateway  *gateway
}

func goClient(i int) caller { return caller{protocol: history.Go, client: i} }

// anyOf picks one of these protocols, at any node.
func (r *recorder) anyOf(protocols ...history.Protocol) caller {
	if protocol := protocols[rand.IntN(len(protocols))]; protocol != history.Go {
		return caller{protocol: protocol, client: -1, gateway: r.gateways[rand.IntN(len(r.gateways))]}
	}
	return goClient(rand.IntN(history.Roaming))
}

func (by caller) node() string {
	if by.gateway == nil {
		return ""
	}
	return by.gateway.name
}

func (r *recorder) send(by caller, q request) reply {
	switch {
	case by.protocol != history.Go:
		return by.gateway.txn(by.protocol, q)
	case q.table != "":
		return viaGo(r.clients[by.client].Table(q.table), q)
	}
	return viaGo(r.tables[by.client], q)
}
