package actorhost

import (
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

// nodeSyncPause is the least time between two node syncs, however hurried the node.
const nodeSyncPause = 20 * time.Millisecond

// briefed reports whether the node's cell has a span manager.
func (l *Host) briefed() bool { return !l.config.Alone && l.config.Cell != fleet.DirectoryCell }

// Hurry asks for a node sync now. If done is not nil, it is called once that has
// come, or has failed to.
func (l *Host) Hurry(done func()) {
	if !l.briefed() {
		if done != nil {
			done()
		}
		return
	}
	if l.hurried = true; done != nil {
		l.waiting = append(l.waiting, done)
	}
}

// AskForRole tells the span manager that a cold range waits for it. If that is lost, the span manager's next round finds it.
func (l *Host) AskForRole(bounds keyspace.Bounds) {
	if l.briefed() {
		l.coldRanges = append(l.coldRanges, bounds)
		l.Hurry(nil)
	}
}

func (l *Host) keepBriefed(t *actor.Task) {
	for {
		waiting := l.waiting
		l.hurried, l.waiting = false, nil
		pause := fleet.RenewEvery
		if !l.nodeSync(t) {
			pause /= 5
		}
		for _, done := range waiting {
			done()
		}
		t.Sleep(nodeSyncPause)
		t.Until(pause, func() bool { return l.hurried })
	}
}

func (l *Host) nodeSync(t *actor.Task) (ok bool) {
	askedAt := t.LeaseNow()
	req := fleet.NodeSyncRequest{Serial: l.serial, CellTime: t.Wall()}
	req.ColdRanges, l.coldRanges = l.coldRanges, nil
	req.StreamRanges = l.config.Node.StreamRanges()
	if len(req.StreamRanges) > 0 {
		req.Now, req.After = l.config.Origin.Add(t.Now()), l.stamp
		if l.config.HasCellTime() {
			req.Now = req.Now.Dated(t.Wall())
		}
	}
	nodeSync, err := actor.Call[fleet.NodeSync](t, actor.CellLeader(l.config.Cell), fleet.MethodNodeSync, req, fleet.RenewEvery)
	if len(l.waits)+len(nodeSync.Waits) > 0 {
		l.waits = nodeSync.Waits
		l.config.Node.SetWaits(nodeSync.Waits)
	}
	if err != nil || nodeSync.Serial < l.serial {
		l.leases.setManagerWorks(false)
		return false
	}
	l.stamp = nodeSync.Stamp
	l.learn(nodeSync.Serial, nodeSync.Map)
	l.leases.add(nodeSync.Leases, askedAt, t.LeaseNow())
	l.leases.setManagerWorks(!nodeSync.Stalled)
	return l.serial > 0
}

func (l *Host) learn(serial uint64, m *fleet.Map) {
	if m != nil && serial > l.serial {
		l.serial, l.fleet, l.changed = serial, m, true
		l.receiverSet.Follow(serial, m)
		l.leases.setCellMap(m)
		l.timeChecker.setMap(m)
		l.config.Node.SaveMap(m)
	}
}
