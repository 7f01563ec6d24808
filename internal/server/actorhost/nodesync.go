package actorhost

import (
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/multicell/mapsync"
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
		l.awaitingMap = append(l.awaitingMap, waiting...)
		t.Sleep(nodeSyncPause)
		t.Until(pause, func() bool { return l.hurried })
	}
}

func (l *Host) nodeSync(t *actor.Task) (ok bool) {
	askedAt := t.LeaseNow()
	req := fleet.NodeSyncRequest{CellTime: t.Wall()}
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
		l.tellSchedulers(func(s *Schedulers) { s.waits = nodeSync.Waits })
	}
	if err != nil || nodeSync.Serial < l.serial {
		l.leases.setManagerWorks(false)
		return false
	}
	l.announced, l.stamp = nodeSync.Serial, nodeSync.Stamp
	l.leases.add(nodeSync.Leases, askedAt, t.LeaseNow())
	l.leases.setManagerWorks(!nodeSync.Stalled)
	return l.announced > 0
}

// keepFetching gets each map that a node sync announces. Leases do not wait for that.
func (l *Host) keepFetching(t *actor.Task) {
	for {
		t.Until(actor.Forever, func() bool { return l.announced > l.serial || len(l.awaitingMap) > 0 })
		waiting := l.awaitingMap
		l.awaitingMap = nil
		current := l.announced <= l.serial || l.fetchMap(t)
		for _, done := range waiting {
			done()
		}
		if !current {
			t.Sleep(fleet.RenewEvery / 5)
		}
	}
}

// fetchMap reports whether it got a later map.
func (l *Host) fetchMap(t *actor.Task) bool {
	before := l.serial
	serial, fetched, err := mapsync.Fetch(t, l.config.Cell, l.fleet)
	if err != nil {
		l.config.Logger.Debug("cannot fetch the fleet's map", "error", err)
		return false
	}
	l.learn(serial, fetched)
	return l.serial > before
}

func (l *Host) learn(serial uint64, v mapsync.Version) {
	if serial > l.serial {
		l.serial, l.fleet = serial, v
		l.leases.setCellMap(v)
		l.timeChecker.setMap(v.Map)
		l.config.Node.FollowMap(serial, v.Map)
		l.tellSchedulers(func(s *Schedulers) { s.fleet = v.Map })
		l.config.Node.SaveMap(v.Map)
	}
}
