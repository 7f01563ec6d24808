package multiraft

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/replication/rejoin"
)

// This file keeps an operator's standing word on the disk, and acts on it. See rejoin.WordHolder.

// WordPatience is how long a node waits for a silent peer before it vouches. The peer's answer is still the safer way back,
// since it also covers a false word, and damage that looks like a torn write.
const WordPatience = 10 * time.Second

type standingWord struct {
	rejoin.WordHolder
	saved   *cell.StandingWord
	saving  bool
	failing bool

	waiting      bool // Some replica waits for a silent peer.
	waitingSince time.Duration
	vouchedAt    time.Time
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
	if w.waiting = w.Found() != nil && !h.diskVouched && slices.ContainsFunc(h.roster.seats, h.awaitsSilentPeer); !w.waiting {
		w.waitingSince = h.now.Mono
	} else if h.now.Mono-w.waitingSince >= WordPatience {
		h.vouchOnWord(w.Found())
	}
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

func (h *Host) awaitsSilentPeer(s *seat) bool {
	return slices.ContainsFunc(s.WaitsFor(), func(node cell.NodeID) bool { return node != h.config.Self && !h.peers.Up(node) })
}

func (h *Host) vouchOnWord(word *cell.StandingWord) {
	inside, clocks := h.clock.CountWithin(kv.TimestampOf(word.Given), kv.TimestampOf(word.Until), h.reading)
	if !h.word.MayVouch(inside, clocks) || !h.VouchForDisk() {
		return
	}
	h.word.waiting, h.word.vouchedAt = false, time.UnixMicro(int64(h.now.Wall)).UTC()
	h.config.Logger.Warn("this node has vouched for its disk on an operator's standing word, and no longer waits for silent peers",
		"by", word.By, "until", word.Until, "silent", h.peers.Silent())
	if h.config.VouchedOnWord != nil {
		h.config.VouchedOnWord(word)
	}
}

// WordWitnesses returns the addresses in other cells that the shell should now ask for the time. Over says that there will be no more.
func (h *Host) WordWitnesses() (addrs []string, over bool) {
	if w := &h.word; w.waiting && w.Found() != nil {
		return w.Found().Witnesses, false
	}
	return nil, h.word.Found() == nil || h.diskVouched
}

// HearWordWitnesses takes the agreed cell times of all those that have answered, and are in other cells.
func (h *Host) HearWordWitnesses(times []time.Time) { h.word.HearOtherCells(times) }

func (w *standingWord) report() (r cell.WordReport) {
	if r.VouchedAt = w.vouchedAt; w.saved != nil {
		r.Given = w.saved.Given
	}
	return r
}
