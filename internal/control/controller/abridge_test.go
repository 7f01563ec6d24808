package controller_test

import (
	"encoding/json"
	"log/slog"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/cellstone/cellstone/internal/control/controller"
	"github.com/cellstone/cellstone/internal/control/placement"
	"github.com/cellstone/cellstone/internal/model/cell"
)

// overTheWire returns a report as the controller would read it, and its size.
func overTheWire(r controller.Report) (received controller.Report, size int) {
	text, _ := json.Marshal(r)
	json.Unmarshal(text, &received)
	return received, len(text)
}

// Reports and replies are lost, repeated and reordered, between a node that restarts and two controllers that are replaced.
func TestAControllerHoldsExactlyAStatusReportThatTheNodeMade(t *testing.T) {
	const ranges = 4
	m, reports := syntheticCell(3, ranges)
	newCore := func() *controller.Core {
		return controller.NewCore(epoch, m, placement.Policy{RangesPerNode: 2}, slog.New(slog.DiscardHandler))
	}
	type sending struct{ whole, abridged controller.Report }
	rapid.Check(t, func(t *rapid.T) {
		cores := []*controller.Core{newCore(), newCore()}
		own, abridger := reports[0], new(controller.Abridger)
		var sent []sending
		var replies []controller.Reply // To the present process.
		send := func() sending {
			abridged, _ := overTheWire(abridger.Abridge(own))
			sent = append(sent, sending{own, abridged})
			return sent[len(sent)-1]
		}
		held := map[*controller.Core]cell.StatusReport{}
		deliver := func(core *controller.Core, s sending) controller.Reply {
			reply, _ := core.Report(epoch, s.abridged)
			if reply.Has != 0 {
				held[core] = s.whole.StatusReport
			}
			if s.whole.Boot == own.Boot {
				replies = append(replies, reply)
			}
			return reply
		}
		anyCore := func(t *rapid.T) *controller.Core { return cores[rapid.IntRange(0, 1).Draw(t, "controller")] }
		deliver(cores[0], send())
		t.Repeat(map[string]func(*rapid.T){
			"change": func(t *rapid.T) {
				own.StatusReport = cell.StatusReport{Replaying: rapid.Bool().Draw(t, "replaying")}
				for _, s := range reports[0].StatusReport.Replicas {
					s.Logged, s.Stranded = rapid.Uint64Range(0, 2).Draw(t, "logged"), rapid.Bool().Draw(t, "stranded")
					switch rapid.IntRange(0, 3).Draw(t, "list") {
					case 0, 1:
						own.StatusReport.Replicas = append(own.StatusReport.Replicas, s)
					case 2:
						own.StatusReport.FormerVoters = append(own.StatusReport.FormerVoters, s)
					}
				}
			},
			"lose a report": func(*rapid.T) { send() },
			"late report":   func(t *rapid.T) { deliver(anyCore(t), rapid.SampledFrom(sent).Draw(t, "report")) },
			"late reply":    func(t *rapid.T) { abridger.Acknowledge(rapid.SampledFrom(replies).Draw(t, "reply").Has) },
			"restart": func(*rapid.T) {
				own.Boot++
				abridger, replies = new(controller.Abridger), []controller.Reply{{}}
			},
			"new controller": func(*rapid.T) { cores[0], cores[1] = newCore(), cores[0] },
			"exchange": func(t *rapid.T) {
				core := anyCore(t)
				for range 2 {
					reply := deliver(core, send())
					if abridger.Acknowledge(reply.Has); reply.Has != 0 {
						return
					}
				}
				t.Fatal("two reports in a row were refused")
			},
			"": func(t *rapid.T) {
				for core, want := range held {
					if got := core.LatestReport(own.Node).StatusReport; !reflect.DeepEqual(got, want) {
						t.Fatalf("the controller holds %+v, want %+v", got, want)
					}
					for _, p := range m.Ranges {
						isOther := func(s cell.ReplicaStatusReport) bool { return s.Range.ID != p.ID }
						copies := slices.DeleteFunc(slices.Concat(want.Replicas, want.FormerVoters), isOther)
						if got := core.ReportedCopies(p.ID); len(got)+len(copies) > 0 && !reflect.DeepEqual(got, copies) {
							t.Fatalf("the index has %+v of range %d, want %+v", got, p.ID, copies)
						}
					}
				}
			},
		})
	})
}
