package sim

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/stream"
	"github.com/cellstone/cellstone/internal/replication/message"
)

// These stories leave a home's nodes without a working span manager. See fleet.Leases.Cover.

// pastEveryLease is long enough for a node that nobody renews to have stopped serving.
const pastEveryLease = fleet.LeaseWait + 2*fleet.RenewEvery

// largeCells are large enough that a range can share no node with a majority of the metadata range.
func largeCells(cells int) fleetSettings {
	s := plainFleet()
	s.cells = cells
	s.cell.nodes = 9
	return s
}

// watchedRange returns the home's range that holds the watched list.
func (sc *scene) watchedRange(home fleet.Copy) *history {
	return sc.site(home.Cell).rangeAt(home.Table, sc.list.Position)
}

// replicasOf returns the machines that the cell's map gives a range.
func (s *site) replicasOf(h *history) []*machine {
	placement, found := s.latest.RangeAt(h.Bounds)
	s.must(found, "the map of %s has no range at %v", s.name, h.Bounds)
	return s.votersOf(placement.Range)
}

// metadataMajorityBesides returns a majority of the metadata range that leaves some machines out,
// or nil if there is none.
func (s *site) metadataMajorityBesides(spared []*machine) []*machine {
	voters := s.votersOf(s.latest.Group().Range)
	majority := len(voters)/2 + 1
	voters = slices.DeleteFunc(voters, func(m *machine) bool { return slices.Contains(spared, m) })
	if len(voters) < majority {
		return nil
	}
	return voters[:majority]
}

// spareWatchedRange picks another list of the same span to watch, if it must, so that the list's
// range shares no node with some majority of the home's metadata range. It returns the machines of
// that majority, and of that range.
func (sc *scene) spareWatchedRange() (victims, replicas []*machine) {
	span := sc.span()
	for range 1000 {
		if sc.list.In(span) {
			replicas = sc.home.replicasOf(sc.watchedRange(span.Home))
			victims = sc.home.metadataMajorityBesides(replicas)
		}
		if victims != nil {
			return victims, replicas
		}
		sc.list = sc.chronicle.NewList(plainTable.Name)
	}
	sc.failf("every range of the span shares a node with every majority of the metadata range")
	return nil, nil
}

// mustHoldLeases writes the watched list for a while. No node of any cell may refuse any request
// for want of a lease meanwhile, whichever list it is for.
//
// While the whole directory is down, this holds only for the home. The other cells then need their
// standbys in the home, which grant nothing without the home's metadata range. See journal/531.
func (sc *scene) mustHoldLeases(d time.Duration) {
	cells := sc.cells
	if !slices.ContainsFunc(sc.directory.machines, (*machine).up) {
		cells = []*site{sc.home}
	}
	refusalsBefore := map[*site]int{}
	for _, s := range cells {
		refusalsBefore[s] = s.leaseRefusals
	}
	for end := sc.now + d; sc.now < end; {
		sc.serve(sc.write())
		for _, s := range cells {
			sc.must(s.leaseRefusals == refusalsBefore[s], "%s refused a request for want of a lease", s.name)
		}
		sc.wait(500 * ms)
	}
}

// restartInTurn cuts the power of each machine, and gives it time to rejoin before the next.
func (sc *scene) restartInTurn(machines []*machine) {
	for _, m := range machines {
		m.cutPower()
		m.start()
		sc.wait(3 * time.Second)
	}
}

// restartTogether cuts the power of all the machines at once, so that none can pass on what another had in memory. Their
// ranges would then wait for the metadata range, so each machine is handed a confirmed map of its cell, and nothing else.
func (sc *scene) restartTogether(machines []*machine) {
	for _, m := range machines {
		m.cutPower()
	}
	for _, m := range machines {
		m.start()
		m.confirmLatestMap()
	}
	sc.wait(3 * time.Second)
}

// confirmLatestMap stands in for a metadata range that cannot answer.
func (m *machine) confirmLatestMap() {
	p := m.process
	p.post(func() { p.member.confirm(p.site.latest) })
}

// restarts are the ways in which a story can leave some nodes with nothing in memory.
var restarts = map[string]func(*scene, []*machine){
	"in turn":  (*scene).restartInTurn,
	"together": (*scene).restartTogether,
}

// A range whose nodes restart together cannot tell that it has not moved to the nodes that are silent. So it waits, and
// serves again as soon as the metadata range is back. See journal/bugs/721.
func TestStoryARangeThatRestartsWholeWaitsOnlyForTheMetadataRange(t *testing.T) {
	tellOfFleet(t, largeCells(2), func(sc *scene) {
		victims, replicas := sc.spareWatchedRange()
		sc.home.stopMetadataRange(victims, (*machine).pause)
		for _, m := range replicas {
			m.cutPower()
			m.start()
		}
		sc.mustNotServe(sc.span().Home)
		for _, m := range replicas {
			waitsFor := m.replicas()[sc.watchedRange(sc.span().Home).ID].WaitsFor
			sc.must(slices.Contains(waitsFor, m.id), "%v does not report that its map is unconfirmed", m)
		}
		for _, m := range victims {
			m.resume()
		}
		sc.wait(3 * time.Second)
		sc.serve(sc.write())
	})
}

func TestStoryRangesServeWithoutTheMetadataRange(t *testing.T) {
	for name, strike := range map[string]func(*scene){
		"both grantors":      func(*scene) {},
		"only the standby":   func(sc *scene) { sc.directory.each((*machine).cutPower) },
		"only the directory": func(sc *scene) { sc.part(sc.home, sc.cells...) },
	} {
		t.Run(name, func(t *testing.T) {
			tellOfFleet(t, largeCells(2), func(sc *scene) {
				victims, replicas := sc.spareWatchedRange()
				strike(sc)
				sc.home.stopMetadataRange(victims, (*machine).cutPower)
				sc.mustHoldLeases(2 * pastEveryLease)

				// The next leader must have a lease already.
				leader := sc.home.leaderOf(sc.watchedRange(sc.span().Home))
				leader.kill()
				sc.mustHoldLeases(2 * time.Second)
				leader.start()
				sc.wait(2 * time.Second)

				// No node of the range now has anything in memory, or a span manager to ask.
				sc.restartInTurn(replicas)
				sc.mustHoldLeases(pastEveryLease)
				for _, m := range replicas {
					_, routes := spanOf(m.process.actorLoop.fleet, sc.list)
					sc.must(routes, "%v has no route to give a new client", m)
				}

				// The range elects a leader, and its nodes get leases. But only a span manager can confirm a cold range.
				sc.restartTogether(replicas)
				sc.wait(pastEveryLease)
				watched := sc.watchedRange(sc.span().Home).ID
				leads := func(m *machine) bool { return m.replicas()[watched].Leader == m.id }
				sc.must(slices.ContainsFunc(replicas, leads), "the range has no leader, so it would refuse even if it were warm")
				sc.mustNotServe(sc.span().Home)
			})
		})
	}
}

// Voters whose disks hang answer heartbeats, but acknowledge no entry. So the metadata range keeps its
// leader, and the span manager goes on answering its nodes, although it can renew no lease. The story
// loses those acknowledgments and hangs no disk, so that every other range keeps its majority.
func TestStoryRangesServeWhileTheMetadataRangeCommitsNothing(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		sc.home.loseMetadataMessages(func(m message.Message) bool { return m.Raft.GetType() == pb.MsgAppResp })

		// Reads of the metadata range work until one write is stuck ahead of them.
		put := kv.Op{Kind: kv.Put, Key: []byte("{story}stuck")}
		write := kv.Command{Table: cell.GroupTable, Ops: []kv.Op{put}}
		newRangeClient(sc.home, nil).Exec(sc.home.name, write, time.Second, func(kv.Result) {})
		sc.mustHoldLeases(2 * pastEveryLease)
		for _, l := range sc.home.network.all {
			l.loses = nil
		}
	})
}

func TestStoryAFailoverFencesNodesThatRenewTheirOwnLeases(t *testing.T) {
	for name, strike := range map[string]func(*scene){
		"both grantors":      func(*scene) {},
		"only the standby":   func(sc *scene) { sc.part(sc.home, sc.directory) },
		"only the directory": func(sc *scene) { sc.part(sc.home, sc.cells...) },
	} {
		t.Run(name, func(t *testing.T) {
			tellOfFleet(t, largeCells(2), func(sc *scene) {
				victims, _ := sc.spareWatchedRange()
				old := sc.span().Home
				strike(sc)
				sc.home.stopMetadataRange(victims, (*machine).cutPower)
				sc.mustHoldLeases(2 * pastEveryLease)

				// The checker compares the stated loss with these writes, which go on up to the fence.
				sc.beginFailover(sc.home)
				for sc.span().Home == old {
					sc.must(sc.operator.failing > 0, "the failover did not promote the span")
					sc.write().present(old, sc.home.leaderOf(sc.watchedRange(old)), func(kv.Result) {})
					sc.wait(200 * ms)
				}
				sc.mustNotServe(old)
				sc.must(sc.serve(sc.write()).Epoch == 2, "the new home does not serve")
			})
		})
	}
}

// The standby that a node's saved map names has been replaced, and does not know it.
func TestStoryAReplacedStandbyCannotRenewANodeWithAnOldMap(t *testing.T) {
	tellOfFleet(t, largeCells(3), func(sc *scene) {
		old := sc.span()
		oldMap := sc.home.stored
		sc.isolate(sc.standby)
		sc.failOver(sc.standby, anyLoss)
		sc.expect("the standby was replaced", func() bool { return sc.span().Standby.Cell == sc.third.name })
		sc.wait(5 * time.Second) // The home places the spans that it has taken over.

		victims, replicas := sc.spareWatchedRange()
		sc.home.stopMetadataRange(victims, (*machine).cutPower)
		sc.part(sc.home, sc.third, sc.directory)
		sc.routes.drop(sc.routes.bothWays(sc.home, sc.standby)) // Or the news would arrive late.
		sc.routes.mend(sc.routes.bothWays(sc.home, sc.standby))
		for _, m := range replicas {
			m.cutPower()
			m.drive.fleetMap = oldMap
		}
		sc.restartTogether(replicas)
		watched := sc.watchedRange(old.Home).ID
		leads := func(m *machine) bool { return m.replicas()[watched].Leader == m.id }
		sc.must(slices.ContainsFunc(replicas, leads), "the range has no leader, so it would refuse even with a lease")
		sc.mustNotServe(old.Home)
	})
}

func TestStoryAStreamFlowsBetweenCellsWithoutTheirMetadataRanges(t *testing.T) {
	for name, restart := range restarts {
		t.Run(name, func(t *testing.T) { streamWithoutMetadataRanges(t, restart) })
	}
}

func streamWithoutMetadataRanges(t *testing.T, restart func(*scene, []*machine)) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		address := stream.Address(sc.standby.name, sc.span().Standby.Stream)
		receivers := sc.standby.replicasOf(sc.standby.rangeAt(address.Table, address.Position))
		waitForStandby := func() {
			p := sc.write()
			p.cmd.WaitRemote = true
			p.write.WaitRemote = true
			sc.serve(p)
			sc.serve(sc.read(true))
		}

		// A stream needs every one of its ranges, at both ends. So the metadata ranges lose only
		// their own messages, which leaves every other range its majority.
		sc.standby.silenceMetadataRange()
		sc.home.silenceMetadataRange()
		sc.mustHoldLeases(pastEveryLease)
		waitForStandby()

		// Each node that could run the receiver now knows of the stream only from its disk.
		restart(sc, receivers)
		waitForStandby()
		for _, l := range slices.Concat(sc.home.network.all, sc.standby.network.all) {
			l.loses = nil
		}
	})
}

// silenceMetadataRange loses every Raft message of the cell's metadata range.
func (s *site) silenceMetadataRange() {
	s.loseMetadataMessages(func(message.Message) bool { return true })
}

// loseMetadataMessages loses those messages of the cell's metadata range that match.
func (s *site) loseMetadataMessages(match func(message.Message) bool) {
	for _, from := range s.machines {
		for _, to := range s.besides(from) {
			s.network.link(from, to).loses = func(m message.Message) bool { return m.Range == cell.GroupRange && match(m) }
		}
	}
	s.metadataLostAt = s.now
}

func TestStoryOneCutLinkEndsNoLease(t *testing.T) {
	for name, cut := range map[string]func(sc *scene, leader, manager *machine){
		"to the span manager": func(sc *scene, leader, manager *machine) {
			sc.home.network.part([]*machine{leader}, []*machine{manager})
		},
		"to the span manager, with no relay": func(sc *scene, leader, _ *machine) {
			sc.routes.detained = func(p *rangeCall) bool {
				return p.process == leader.process && p.to == sc.home && p.cmd.Table == cell.GroupTable
			}
		},
		"to the directory": func(sc *scene, _, manager *machine) { sc.routes.cutLink(manager, sc.directory.cellLeader()) },
		"to the standby":   func(sc *scene, _, manager *machine) { sc.routes.cutLink(manager, sc.standby.cellLeader()) },
	} {
		t.Run(name, func(t *testing.T) {
			settings := plainFleet()
			settings.cells = 2
			settings.cell.nodes = 4
			tellOfFleet(t, settings, func(sc *scene) {
				manager := sc.home.cellLeader()
				i := slices.IndexFunc(sc.home.ranges.all, func(h *history) bool {
					return h.Bounds.Table == sc.span().Home.Table && sc.home.leaderOf(h) != manager
				})
				sc.must(i >= 0, "the span manager's node leads every range")
				for h := sc.home.ranges.all[i]; sc.watchedRange(sc.span().Home) != h; {
					sc.list = sc.chronicle.NewList(plainTable.Name)
				}
				cut(sc, sc.home.leaderOf(sc.home.ranges.all[i]), manager)
				sc.mustHoldLeases(2 * pastEveryLease)
			})
		})
	}
}

func isRelayedRenewRequest(p *rangeCall) bool { return p.callsMethod(fleet.MethodRenewVia) }

// The home's span manager works, but it reaches its standby only through the third cell, and the directory not at all.
func TestStoryAFailoverFencesAHomeWhoseRenewalsAreRelayed(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		old := sc.span().Home
		sc.part(sc.home, sc.standby, sc.directory)
		sc.routes.detained = func(p *rangeCall) bool { return p.site == sc.home && p.callsMethod(fleet.MethodRelay) }
		refusals := sc.home.leaseRefusals
		for end := sc.now + 2*pastEveryLease; sc.now < end; sc.wait(500 * ms) {
			sc.write().present(old, sc.home.leaderOf(sc.watchedRange(old)), func(kv.Result) {})
		}
		sc.must(sc.home.leaseRefusals == refusals, "the home refused a request for want of a lease")

		// The checker compares the stated loss with these writes, which go on up to the fence.
		sc.beginFailover(sc.home)
		for sc.span().Home == old {
			sc.must(sc.operator.failing > 0, "the failover did not promote the span")
			sc.write().present(old, sc.home.leaderOf(sc.watchedRange(old)), func(kv.Result) {})
			sc.wait(200 * ms)
		}
		sc.mustNotServe(old)
		sc.must(sc.serve(sc.write()).Epoch == 2, "the new home does not serve")
	})
}

// The directory answers only through the third cell, and the standby would too.
func TestStoryNoRenewRequestIsRelayedWhileTheDirectoryAnswers(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		sc.part(sc.home, sc.standby, sc.directory)
		sc.routes.detained = func(p *rangeCall) bool {
			sc.must(!isRelayedRenewRequest(p), "%s sent a renewal request by way of %s", p.site.name, p.to.name)
			return false
		}
		sc.wait(pastEveryLease)
		sc.routes.detained = nil
	})
}
