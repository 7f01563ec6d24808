package node

import (
	"context"
	"net"
	"net/http"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/platform/wire"
	"github.com/cellstone/cellstone/internal/server/actorhost"
)

// methodNudge is how a scheduler wakes a node, which then need not hold a call open.
var methodNudge = adminapi.Declare[adminapi.None, adminapi.None]("nudge", adminapi.NeedNode)

func newNudger(dial wire.DialFunc) *http.Client {
	return &http.Client{Timeout: job.CheckInEvery, Transport: &http.Transport{
		DialContext:     func(ctx context.Context, _, addr string) (net.Conn, error) { return dial(ctx, addr) },
		IdleConnTimeout: 30 * time.Second, MaxIdleConnsPerHost: 1, MaxConnsPerHost: 1,
	}}
}

func (d *actorLoop) jobs() *actorhost.Jobs {
	return &actorhost.Jobs{
		Node: d.plane.cfg.Name, NodeID: d.plane.self, Token: d.tokens.TaskToken, Revocations: d.tokens.Revocations, Runner: d.plane.runner, Cell: d,
		NoTasks: d.plane.cfg.machine != "",
		Policy:  d.tokens.JobPolicy, IsValid: d.tokens.IsValid, PostToSchedulers: d.postToSchedulers, PostToHost: d.enqueue,
	}
}

func (d *actorLoop) postToSchedulers(event func(*actorhost.Schedulers)) {
	d.schedulerQueue.enqueue(func() { event(d.schedulers) })
}

// Members implements scheduler.Cell.
func (d *actorLoop) Members() *cell.Map { return d.member.Map() }

// Nudge implements scheduler.Cell.
func (d *actorLoop) Nudge(n cell.Node) {
	go adminapi.Client{Addr: n.Addr, Token: d.plane.cfg.Access.NodeSecret, HTTP: d.nudger}.Call(d.plane.ctx, methodNudge.Name, nil, new(struct{}))
}

func (d *actorLoop) nudged(context.Context, adminapi.None) (adminapi.None, error) {
	d.checkIn()
	return nil, nil
}

func (d *actorLoop) checkIn() {
	if !d.hasNews.Swap(true) {
		d.post(func(l *actorhost.Host) {
			d.hasNews.Store(false)
			l.CheckIn()
		})
	}
}
