package multiraft

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/replication/celltime"
	"github.com/cellstone/cellstone/internal/replication/message"
	"github.com/cellstone/cellstone/internal/replication/rejoin"
)

// This file keeps an operator's standing word on the disk, and acts on it. See rejoin.WordHolder.

type standingWord struct {
	rejoin.WordHolder
	saved   *cell.StandingWord
	saving  bool
	failing bool

	waiting      bool // Some replica waits for a peer.
	waitingSince time.Duration
	vouchedAt    time.Time

	// These are for the word in the confirmed map, on which a cold home may open. See replica/warmth.go.
	inMap       *cell.StandingWord
	mapped      rejoin.WordHolder
	wantedUntil time.Duration
	stands      bool // As of the last chores.
}

// openWord is called before the host has written anything.
func (h *Host) openWord() error {
	found := h.config.Word
	if found != nil && h.hasLostDisk() {
		if err := h.config.SaveWord(nil); err != nil {
			return err
		}
		found = nil
	}
	h.word = standingWord{WordHolder: rejoin.NewWordHolder(found, h.config.InFleet), saved: found}
	return nil
}

// reviewWord is a chore.
func (h *Host) reviewWord() {
	w := &h.word
	if h.confirmed != nil && !w.saving {
		wanted := w.Review(w.saved, h.confirmed.Ledger.Word, !h.hasLostDisk() && h.hasCaughtUp())
		if !wanted.SameAs(w.saved) {
			h.saveWord(wanted)
		}
	}
	if word := h.standingWord(); !word.SameAs(w.inMap) {
		w.inMap, w.mapped = word, rejoin.NewWordHolder(word, h.config.InFleet)
	}
	w.stands = h.mappedWordIsWanted() && h.wordStands(&w.mapped)
	if w.waiting = w.Found() != nil && !h.diskVouched && slices.ContainsFunc(h.roster.seats, h.awaitsPeer); !w.waiting {
		w.waitingSince = h.now.Mono
	} else if h.now.Mono-w.waitingSince >= rejoin.WordPatience {
		h.vouchOnWord(w.Found())
	}
}

func (h *Host) standingWord() *cell.StandingWord {
	if h.confirmed == nil || h.confirmed.Ledger.Word == nil || h.confirmed.Ledger.Word.Withdrawn {
		return nil
	}
	return h.confirmed.Ledger.Word
}

func (h *Host) mappedWordIsWanted() bool {
	return h.word.mapped.Found() != nil && h.now.Mono < h.word.wantedUntil
}

func (s services) StandingWord() *cell.StandingWord { return s.h.word.mapped.Found() }

func (s services) WordStands() bool {
	s.h.word.wantedUntil = s.h.now.Mono + 2*choresEvery
	return s.h.word.stands
}

// saveWord waits for the log, which may have the entries by which the replicas have caught up.
func (h *Host) saveWord(word *cell.StandingWord) {
	w := &h.word
	w.saving = true
	var err error // It is no reason to stop the node. The next review tries again.
	save := func() error {
		err = h.config.SaveWord(word)
		return nil
	}
	h.disk.afterSync(func() {
		h.config.Shell.Background(save, func() {
			if err == nil {
				w.saved = word
			} else if !w.failing {
				h.config.Logger.Warn("cannot save the standing word", "error", err)
			}
			w.saving, w.failing = false, err != nil
		})
	})
}

// awaitsPeer counts one that is up too, since a peer whose disk hangs sends heartbeats and no testimony.
func (h *Host) awaitsPeer(s *seat) bool {
	return slices.ContainsFunc(s.WaitsFor(), func(node cell.NodeID) bool { return node != h.config.Self })
}

// wordStands reports whether the clocks show that a holder's word has not ended. If too few of the node's peers answer, as
// when a large rack is dark, it asks the rest of the cell, and a later call has their answers.
func (h *Host) wordStands(holder *rejoin.WordHolder) bool {
	word := holder.Found()
	count := func(nodes []cell.NodeID) celltime.Count {
		return h.clock.CountWithin(nodes, kv.TimestampOf(word.Given), kv.TimestampOf(word.Until), h.reading)
	}
	if near := count(h.clock.Peers()); 2*near.Heard > near.All || h.known == nil {
		return holder.MayVouch(near)
	}
	var others []cell.NodeID
	for _, n := range h.known.Nodes {
		if n.Pool == cell.PoolCheckout && n.ID != h.config.Self {
			others = append(others, n.ID)
			h.outbox.add(n.ID, message.Message{Clock: new(h.clock.Question(n.ID, h.reading))})
		}
	}
	h.nextChores = min(h.nextChores, h.now.Mono+h.peers.Linger()/2) // The answers must still count then.
	return holder.MayVouch(count(h.clock.Peers())) || holder.MayVouch(count(others))
}

func (h *Host) vouchOnWord(word *cell.StandingWord) {
	if !h.wordStands(&h.word.WordHolder) || !h.VouchForDisk() {
		return
	}
	h.word.waiting, h.word.vouchedAt = false, time.UnixMicro(int64(h.now.Wall)).UTC()
	h.config.Logger.Warn("this node has vouched for its disk on an operator's standing word, and no longer waits for its peers",
		"by", word.By, "until", word.Until, "silent", h.peers.Silent())
	if h.config.VouchedOnWord != nil {
		h.config.VouchedOnWord(word)
	}
}

// WordWitnesses returns the addresses in other cells that the shell should now ask for the time.
func (h *Host) WordWitnesses() []string {
	switch w := &h.word; {
	case w.waiting && w.Found() != nil:
		return w.Found().Witnesses
	case h.mappedWordIsWanted():
		return w.mapped.Found().Witnesses
	}
	return nil
}

// HearWordWitnesses takes the agreed cell times of all those that have answered, and are in other cells.
func (h *Host) HearWordWitnesses(times []time.Time) {
	h.word.HearOtherCells(times)
	h.word.mapped.HearOtherCells(times)
}

func (w *standingWord) report() (r cell.WordReport) {
	if r.VouchedAt = w.vouchedAt; w.saved != nil {
		r.Given = w.saved.Given
	}
	return r
}
