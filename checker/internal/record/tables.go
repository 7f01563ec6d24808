package record

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/checker/internal/history"
)

// startProbing puts new keys in a table, and reads recent ones, by clients and nodes that outlive the table.
func (r *recorder) startProbing(table string) {
	for range 8 {
		var keys []string
		r.every(100*time.Millisecond, func() {
			p := history.Probe{Table: table, Kind: []history.Kind{history.Put, history.Get, history.Get, history.Remote}[rand.IntN(4)]}
			if len(keys) == 0 || p.Kind == history.Put {
				p.Kind, p.Key = history.Put, fmt.Sprint(r.h.Name, "-", r.ids.Add(1))
			} else {
				p.Key = keys[len(keys)-1-rand.IntN(min(len(keys), 60))]
			}
			if p = r.probe(p); p.Kind == history.Put && p.Outcome != history.Refused && p.Outcome != history.Invalid {
				keys = append(keys, p.Key)
			}
		})
	}
}

// probe makes one call. A put waits for the standby, so that no failover excuses its loss.
func (r *recorder) probe(p history.Probe) history.Probe {
	q := request{table: p.Table, ops: []op{{kind: "get", key: p.Key}}, remote: p.Kind == history.Remote, limit: time.Second}
	if p.Kind == history.Put {
		q.ops, q.wait = []op{{kind: "put", key: p.Key, value: []byte(p.Table)}}, r.standbys
	}
	by := r.anyOf(history.Go, history.Go, history.JSON, history.GRPC)
	if by.protocol == history.Go {
		by.client = rand.IntN(len(r.clients))
	}
	p.Protocol, p.Node, p.Begin = by.protocol, by.node(), history.Now()
	res := r.send(by, q)
	p.End, p.Outcome, p.Code, p.Found, p.Lag = history.Now()+1, res.outcome, res.code, res.Found, history.FromDuration(res.Lag)
	if res.Lag == client.LagUnknown {
		p.Lag = -1
	}
	if p.Kind == history.Remote && p.Outcome == history.OK && !res.Remote {
		p.Kind = history.Get
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.h.Probes = append(r.h.Probes, p)
	return p
}
