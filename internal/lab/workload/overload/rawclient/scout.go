package rawclient

import (
	"cmp"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/platform/routecache"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

func (c *Client) callScout() { signal(c.lost) }

// scout asks one node after another about the whole table, with no pause, for as
// long as any request goes astray. It also makes the connections.
func (c *Client) scout(addrs []string, table string) {
	question := wire.JSONFrame(wire.KindLocate, wire.Locate{Call: 1, Table: table, Fresh: true})
	for turn := c.session >> 1; ; turn++ {
		select {
		case <-c.lost:
		case <-c.ctx.Done():
			return
		}
		if l := c.lineTo(addrs[turn%uint64(len(addrs))]); l != nil {
			c.ask(l, question)
		}
		c.unpark()
	}
}

func (c *Client) lineTo(addr string) *line {
	c.mu.Lock()
	l := c.lines[addr]
	c.mu.Unlock()
	if l != nil {
		return l
	}
	l, err := c.connect(c.ctx, addr)
	if err != nil {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lines[addr] = l
	c.running.Go(func() { c.serve(addr, l) })
	return l
}

func (c *Client) ask(l *line, question []byte) {
	if _, err := l.conn.Write(question); err != nil {
		return
	}
	select {
	case routes := <-l.routes:
		c.mu.Lock()
		defer c.mu.Unlock()
		c.routeTable.learn(routes)
	case <-time.After(askTimeout):
	case <-c.ctx.Done():
	}
}

// A routeTable is the newest word on where each of a table's positions is led.
type routeTable struct {
	spans  []wire.Span // In order.
	routes map[wire.Copy]routecache.Map
}

func newRouteTable() routeTable { return routeTable{routes: map[wire.Copy]routecache.Map{}} }

func (a *routeTable) learn(heard *wire.Routes) {
	for _, r := range heard.Ranges {
		at := wire.Copy{Cell: heard.Cell, Table: r.Bounds.Table}
		routes := a.routes[at]
		if routes == nil {
			routes = routecache.NewMap()
		}
		routes.Learn(r)
		if a.routes[at] = routes; len(heard.Spans) == 0 { // The cell stands alone.
			a.spans = []wire.Span{{Home: at}}
		}
	}
	for _, s := range heard.Spans {
		if i, known := a.search(s.First); !known {
			a.spans = slices.Insert(a.spans, i, s)
		} else if cmp.Or(cmp.Compare(s.Epoch, a.spans[i].Epoch), cmp.Compare(s.Revision, a.spans[i].Revision)) > 0 {
			a.spans[i] = s
		}
	}
}

func (a *routeTable) search(p keyspace.Position) (i int, startsThere bool) {
	return slices.BinarySearchFunc(a.spans, p, func(s wire.Span, p keyspace.Position) int { return cmp.Compare(s.First, p) })
}

// find returns an empty address if it knows of no leader.
func (a *routeTable) find(p keyspace.Position) (addr string, table keyspace.TableID) {
	i, startsThere := a.search(p)
	if !startsThere {
		i--
	}
	if i < 0 || a.routes[a.spans[i].Home] == nil {
		return "", 0
	}
	routes := a.routes[a.spans[i].Home]
	return routes[routes.Find(p)].LeaderAddr(), a.spans[i].Home.Table
}
