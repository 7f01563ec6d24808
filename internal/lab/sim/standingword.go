package sim

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/control/controller"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/replication/multiraft"
)

// keepWord completes the configuration of a host. In a fleet, the process asks other cells for
// the time as package membership does, though the answers take no time.
func (p *process) keepWord(config *multiraft.Config) {
	m, s := p.machine, p.site
	config.Word = m.drive.word
	config.SaveWord = func(word *cell.StandingWord) error {
		m.drive.word = word
		return nil
	}
	config.VouchedOnWord = func(*cell.StandingWord) { s.tracef(m, "vouches on the standing word") }
	if s.globe != nil {
		p.keepAskingWordWitnesses()
	}
}

func (p *process) keepAskingWordWitnesses() {
	p.site.after(time.Second, func() {
		if p.machine.process != p {
			return
		}
		if p.keepAskingWordWitnesses(); p.host != nil && p.host.WordWitnesses() != nil {
			p.post(p.askWordWitnesses)
		}
	})
}

func (p *process) askWordWitnesses() {
	addrs := p.host.WordWitnesses()
	var times []time.Time
	for _, s := range p.site.globe.sites() {
		for _, m := range s.those((*machine).up) {
			if other := m.process; slices.Contains(addrs, m.String()) && !other.paused && other.cellTime.Agreed() {
				times = append(times, time.UnixMicro(int64(other.cellTime.Now(other.time()))))
			}
		}
	}
	p.host.HearWordWitnesses(times)
}

// giveWord gives a cell a standing word from now on, by the true time, and returns it once the cell's map has it.
func (s *site) giveWord(term time.Duration) *cell.StandingWord {
	word := &cell.StandingWord{Given: epoch.Add(s.now), Until: epoch.Add(s.now + term)}
	if s.globe != nil {
		for _, other := range s.globe.sites() {
			if other != s {
				word.Witnesses = append(word.Witnesses, other.machines[0].String(), other.machines[1].String())
			}
		}
	}
	s.tellWord(word)
	return word
}

// tellWord withdraws the word if it is given none.
func (s *site) tellWord(word *cell.StandingWord) {
	isTold := func() bool {
		mapped := s.latest.Ledger.Word
		return word == nil && mapped.Withdrawn || word != nil && word.SameAs(mapped)
	}
	for deadline := s.now + time.Minute; !s.until(100*ms, isTold); {
		s.must(s.now < deadline, "%s did not take the standing word", s.name)
		for _, st := range s.cellControllers {
			st.request(func(core *controller.Core, now time.Time) (*cell.Delta, error) {
				return core.TakeWord(now, adminapi.CellWord{Word: word})
			})
		}
	}
}
