package jobload

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strings"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/lab/check/history"
	"github.com/cellstone/cellstone/internal/lab/check/jobhistory"
	"github.com/cellstone/cellstone/internal/lab/workload/jobload/canary"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

type task struct {
	job   string
	index int
}

// A director is the side of a Load that probes see.
type director struct{ *Load }

func (d director) Greet(hello canary.Hello) canary.Orders {
	d.mu.Lock()
	defer d.mu.Unlock()
	j := d.jobs[hello.Job]
	if j == nil || j.plan.Brief {
		return canary.Orders{}
	}
	orders := canary.Orders{Table: d.cfg.Table, WriteEvery: d.cfg.WriteEvery, Stubborn: j.plan.Stubborn}
	if !hello.Child {
		orders.Tags, orders.Shop = d.cfg.Tags, j.plan.Kind == job.Service
		orders.Child = !orders.Shop
		d.supersede(hello)
	}
	return orders
}

func (d director) Cue(id canary.Identity) canary.Cue {
	d.mu.Lock()
	defer d.mu.Unlock()
	if j := d.jobs[id.Job]; j != nil && j.plan.Kind == job.Batch && (j.plan.Brief || j.released.Load()) {
		return canary.Finish
	}
	return d.cues[id.Instance]
}

// Tell gives one instance of a task its cue.
func (l *Load) Tell(p jobhistory.Process, cue canary.Cue) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.cues[p.Instance] = cue
}

// supersede tries the credentials of a task's earlier leases. A zombie is killed
// too soon to test the fence well, and this is what it would do if it were not.
func (l *Load) supersede(newHome canary.Hello) {
	id, current := task{newHome.Job, newHome.Task}, []canary.Hello{newHome}
	for _, old := range l.leases[id] {
		if old.Epoch >= newHome.Epoch {
			current = append(current, old)
			continue
		}
		for _, tag := range l.cfg.Tags {
			l.working.Go(func() { l.haunt(old, "the observer's Go client", tag, l.putByClient) })
			l.working.Go(func() { l.haunt(old, "the observer, in JSON", tag, l.putInJSON) })
		}
	}
	l.leases[id] = current
}

func (l *Load) haunt(old canary.Hello, by, tag string, put func(old canary.Hello, key string) canary.Write) {
	w := jobhistory.Write{Job: old.Job, Task: old.Task, Epoch: old.Epoch, By: by, Write: put(old, old.Key(tag))}
	l.With(func(r *jobhistory.Record) { r.Writes = append(r.Writes, w) })
}

func (l *Load) putByClient(old canary.Hello, key string) canary.Write {
	c, err := client.New(client.Config{Addrs: []string{l.listener().Addr}, Token: old.Token})
	if err != nil {
		return canary.Write{Key: key, Outcome: history.Refused}
	}
	defer c.Close()
	return old.Put(l.life, c.Table(l.cfg.Table), key, l.Now())
}

// putInJSON goes through the gateway, which gRPC shares.
func (l *Load) putInJSON(old canary.Hello, key string) canary.Write {
	ctx, cancel := context.WithTimeout(l.life, canary.WriteTimeout)
	defer cancel()
	w := canary.Write{Key: key, SentAfter: l.Now(), Outcome: history.Unknown}
	body := strings.NewReader(fmt.Sprintf(`{"table":%q, "key":%q, "value":"%d"}`, l.cfg.Table, key, old.Epoch))
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, adminapi.URL(l.listener().Addr, old.Token)+"/cellstone.v1.StoreService/Put", body)
	if err != nil {
		return w
	}
	req.Header = http.Header{"Authorization": {"Bearer " + old.Token}, "Content-Type": {"application/json"}}
	resp, err := adminapi.HTTPFor(old.Token).Do(req)
	if err != nil {
		return w
	}
	defer resp.Body.Close()
	outcomes := map[int]history.Outcome{http.StatusOK: history.OK, http.StatusBadRequest: history.Invalid, http.StatusConflict: history.Refused}
	w.Outcome, w.Code = cmp.Or(outcomes[resp.StatusCode], history.Unknown), resp.Header.Get("Cellstone-Code")
	return w
}
