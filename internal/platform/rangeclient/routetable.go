package rangeclient

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/routecache"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

const (
	maxTables = 4096 // Copies come and go, and their routes can be asked for again.
	maxAddrs  = 64

	// A call with no route asks for those near its position. Beyond manyCalls, one list of the whole table takes fewer round trips.
	manyCalls = 4 * wire.NearRoutes

	maxPause   = time.Second            // Between questions.
	widenAfter = 200 * time.Millisecond // Of trouble, before asking beyond a range's replicas.

	// goneBackAfter is how long a call finds no leader before its cell is suspected of having older routes again.
	// It is far longer than an election.
	goneBackAfter = 5 * time.Second
)

// A routeTable is what is known of where one cell's ranges are.
type routeTable struct {
	wantID  string   // From Resolve.
	seeds   []string // Likewise.
	heardID string   // From the nodes that gave the routes.
	addrs   []string // Named in routes, the newest last.
	turn    int
	tables  map[keyspace.TableID]routecache.Map
	asked   map[topic]time.Time
}

// A topic is what a question is about: a whole table, or the stretch that starts at first, whether or not that has a route.
type topic struct {
	table keyspace.TableID
	whole bool
	first keyspace.Position
}

func newRouteTable() routeTable {
	return routeTable{tables: map[keyspace.TableID]routecache.Map{}, asked: map[topic]time.Time{}}
}

func (a *routeTable) routes(table keyspace.TableID) routecache.Map {
	if a.tables[table] == nil {
		if len(a.tables) >= maxTables {
			clear(a.tables)
		}
		a.tables[table] = routecache.NewMap()
	}
	return a.tables[table]
}

func (a *routeTable) forget(table keyspace.TableID, first, last keyspace.Position) {
	routes := a.routes(table)
	routes.Forget(first, last)
	a.tables[table] = routes
}

func (a *routeTable) stretch(p *rangeCall) *routecache.Stretch {
	routes := a.routes(p.table)
	return &routes[routes.Find(p.position)]
}

// depose forgets that addr leads a call's range, so that any node's word will do.
func (a *routeTable) depose(p *rangeCall, addr string) {
	if s := a.stretch(p); s.LeaderAddr() == addr {
		s.Route.Leader = ""
	}
}

func (a *routeTable) learn(table keyspace.TableID, answer *wire.Routes) {
	if answer.CellID != a.heardID {
		a.heardID = answer.CellID
		clear(a.tables)
	}
	routes := a.routes(table)
	for _, heard := range answer.Ranges {
		routes.Learn(heard)
		for _, replica := range heard.Replicas {
			if !slices.Contains(a.addrs, replica.Addr) {
				a.addrs = append(a.addrs[max(0, len(a.addrs)+1-maxAddrs):], replica.Addr)
			}
		}
	}
	a.tables[table] = routes
}

// nextInTurn goes round every known address. It returns "" if there is none.
func (a *routeTable) nextInTurn() string {
	all := slices.Concat(a.seeds, a.addrs)
	if len(all) == 0 {
		return ""
	}
	a.turn = (a.turn + 1) % len(all)
	return all[a.turn]
}

// search asks who leads a call's range, less often as its trouble lasts.
func (o *cellConn) search(p *rangeCall, trouble time.Duration, now time.Time) {
	s := o.routeTable.stretch(p)
	about, q := topic{table: p.table, whole: true}, wire.Locate{Local: new(p.table)}
	hasRoute := s.Known() && !p.isStatusReport()
	if hasRoute {
		about, q.Position = topic{table: p.table, first: s.First}, new(p.position)
	} else if !p.isStatusReport() && len(o.rangeCalls) <= manyCalls {
		about, q.Near = topic{table: p.table, first: s.First}, new(p.position)
	}
	pause := min(max(trouble/8, tick), maxPause)
	if !hasRoute {
		pause = max(pause, widenAfter/4) // The answer may be long, and any one node's will do.
	}
	if now.Sub(o.routeTable.asked[about]) < pause {
		return
	}
	o.routeTable.asked[about] = now
	if hasRoute {
		for _, replica := range s.Route.Replicas {
			o.ask(replica.Addr, about, q, now)
			o.connect(line{replica.Addr, p.class}, now) // In case it is the one.
		}
	}
	if !hasRoute || trouble > widenAfter {
		o.ask(o.routeTable.nextInTurn(), about, q, now)
	}
}

func (o *cellConn) ask(addr string, about topic, q wire.Locate, now time.Time) {
	if k := o.connect(line{addr, urgent}, now); k != nil {
		k.ask(about, q, now)
	}
}

// learn acts on a node's answer to a question.
func (o *cellConn) learn(from *link, about topic, answer *wire.Routes, now time.Time) {
	if answer.Code != kv.OK {
		return // The node is too busy for a long answer, and will be asked again.
	}
	o.routeTable.learn(about.table, answer)
	next, more := answer.NextPage(wire.Locate{Local: new(about.table)})
	if more {
		from.ask(about, next, now)
	}
	for _, p := range o.rangeCalls {
		if p.isStatusReport() && about.whole && !more && p.table == about.table {
			o.end(p, kv.Result{})
			delete(o.routeTable.asked, about)
		}
	}
	o.dispatchAll(now)
}

func (o *cellConn) ranges(table keyspace.TableID) (ranges []keyspace.Bounds) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, s := range o.routeTable.routes(table) {
		if s.Known() {
			ranges = append(ranges, keyspace.Bounds{Table: table, First: s.First, Last: s.Last})
		}
	}
	return ranges
}
