package snapshot

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/cellstone/cellstone/internal/model/cell"
)

const fast = 1 << 30

func TestATransferIsPulledAChunkAtATime(t *testing.T) {
	w := newWorld(t, fast)
	defer w.close()
	req := w.fill(1, 2)
	req.Repair = true
	w.sender.Send(req)
	w.sender.Send(req) // Raft asks again and again.
	w.runUntil(w.idle)
	if want := []Step{Offer, Pull, Chunk, Pull, Chunk, Pull, LastChunk, Installed}; !slices.Equal(w.sent, want) {
		t.Errorf("the steps were %v, not %v", w.sent, want)
	}
	if !w.copied(1) || !slices.Equal(w.finished, []Request{req}) || w.sender.RepairBytes < 2*chunkSize || w.sender.BalanceBytes != 0 {
		t.Errorf("finished %v, with %d bytes of repair and %d of balancing", w.finished, w.sender.RepairBytes, w.sender.BalanceBytes)
	}
}

func TestTransfersShareOneRateAndFewRunAtOnce(t *testing.T) {
	w := newWorld(t, 10*chunkSize)
	defer w.close()
	for id := range cell.RangeID(5) {
		w.sender.Send(w.fill(id, 2))
	}
	w.runUntil(func() bool {
		if open := w.count(Offer) - w.count(Installed); open > maxActive {
			t.Fatalf("%d transfers are under way", open)
		}
		return w.idle()
	})
	if len(w.installed) != 5 || w.now < time.Second {
		t.Errorf("%v were installed in %v", w.installed, w.now)
	}
}

// At the lower rate, one value takes longer than a receiver waits for a word.
func TestLargeValuesKeepToTheRateAndArrive(t *testing.T) {
	const rows, size = 5, 4 * chunkSize
	for _, rate := range []int64{8 * chunkSize, chunkSize / 4} {
		w := newWorld(t, rate)
		w.sender.Send(w.fillWith(1, rows, size))
		w.sender.Send(w.fillWith(2, rows, size))
		w.runUntil(w.idle)
		if least := (2*rows - 2) * size * time.Second / time.Duration(rate); !w.copied(1) || !w.copied(2) || w.now < least {
			t.Errorf("at %d bytes a second, %v were installed in %v", rate, w.installed, w.now)
		}
		w.close()
	}
}

func TestAChunkFromASlowDiskEndsBeforeItsReceiverGivesUp(t *testing.T) {
	const rows, size = 2000, 200
	w := newWorld(t, chunkSize)
	defer w.close()
	w.readTime = 15 * time.Millisecond
	w.network = func(m *Message) bool {
		if took := time.Duration(len(m.Data)/size) * w.readTime; took > stallLimit/2 {
			t.Errorf("a chunk took %v to read", took)
		}
		return true
	}
	w.sender.Send(w.fillWith(1, rows, size))
	if w.runUntil(w.idle); !w.copied(1) {
		t.Error("the copy did not end")
	}
}

func TestAPressedNodeSendsSlowlyButSends(t *testing.T) {
	w := newWorld(t, 10*chunkSize)
	defer w.close()
	w.pressed = true
	for id := range cell.RangeID(5) {
		w.sender.Send(w.fill(id, 2))
	}
	if w.runUntil(w.idle); len(w.installed) != 5 || w.now < yielding*time.Second {
		t.Errorf("%v were installed in %v", w.installed, w.now)
	}
}

func TestWhatCannotBeInstalledEndsCleanly(t *testing.T) {
	for name, meddle := range map[string]func(*world, *Message){
		"unwanted from the start": func(w *world, m *Message) { w.unwanted = true },
		"unwanted by the end":     func(w *world, m *Message) { w.unwanted = m.Step == LastChunk },
		"a damaged value": func(w *world, m *Message) {
			if m.Step == Chunk {
				m.Data[100] ^= 1
			}
		},
		"a damaged key": func(w *world, m *Message) {
			if m.Step == Chunk {
				m.Data[1] ^= 0x40
			}
		},
	} {
		w := newWorld(t, fast)
		w.network = func(m *Message) bool {
			meddle(w, m)
			return true
		}
		w.sender.Send(w.fill(1, 2))
		if w.runUntil(w.idle); w.copied(1) || len(w.finished) != 1 || w.now >= stallLimit {
			t.Errorf("%s: the steps were %v, and took %v", name, w.sent, w.now)
		}
		w.close()
	}
}

func TestOnlyAMemberIsOfferedARange(t *testing.T) {
	w := newWorld(t, fast)
	defer w.close()
	req := w.fill(1, 1)
	w.sender.Send(Request{Range: 1, To: cell.NewReplicaID(2, 2)})
	w.sender.Send(Request{Range: 7, To: req.To})
	if w.runUntil(w.idle); len(w.sent) > 0 || len(w.finished) != 2 {
		t.Errorf("the steps were %v, and %v finished", w.sent, w.finished)
	}
}

func TestTheLogIsNeededUntilTheReceiverHasHadTimeToCatchUp(t *testing.T) {
	w := newWorld(t, fast)
	defer w.close()
	w.sender.Send(w.fill(1, 1))
	w.runUntil(w.idle)
	needed := w.sender.NeedsLog()
	if w.now += catchUp; !needed || w.sender.NeedsLog() {
		t.Errorf("the log is needed at first: %v, and later: %v", needed, w.sender.NeedsLog())
	}
}

// Whatever is lost, each request finishes once, and asking again works.
func TestLossesCostOnlyTime(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := newWorld(t, fast)
		defer w.close()
		w.network = func(*Message) bool {
			switch rapid.IntRange(0, 12).Draw(t, "fate") {
			case 10:
				w.events = append(w.events, func() { w.receiver.Lost(1) })
			case 11:
				w.events = append(w.events, func() { w.sender.Lost(2) })
			case 12:
				return false
			}
			return true
		}
		requests := []Request{w.fill(1, 1), w.fill(2, 0)}
		for round := 1; round <= 2; round++ {
			for _, req := range requests {
				w.sender.Send(req)
			}
			if w.runUntil(w.idle); len(w.finished) != round*len(requests) {
				t.Fatalf("%v have finished", w.finished)
			}
			if whole := w.copied(1) && w.copied(2); !whole && round == 2 {
				t.Fatalf("with no losses, only %v were installed", w.installed)
			}
			w.network = func(*Message) bool { return true }
		}
	})
}

func TestALongTransferDoesNotStarveAnother(t *testing.T) {
	w := newWorld(t, chunkSize)
	defer w.close()
	w.sender.Send(w.fill(1, int(stallLimit/time.Second)+2))
	w.sender.Send(w.fill(2, 1))
	if w.runUntil(w.idle); !slices.Equal(w.installed, []cell.RangeID{2, 1}) {
		t.Errorf("%v were installed, and %d declined", w.installed, w.count(Declined))
	}
}

// The range's next leader could not send a copy while the dead one's lingered.
func TestASenderThatIsLostInMidChunkIsGivenUpAtOnce(t *testing.T) {
	w := newWorld(t, fast)
	defer w.close()
	w.sender.Send(w.fill(1, 2))
	w.runUntil(func() bool { return len(w.receiver.transfers) > 0 && w.receiver.transfers[0].busy })
	w.network = func(*Message) bool { return false }
	w.receiver.Lost(1)
	if w.runUntil(func() bool { return len(w.receiver.transfers) == 0 }); w.now >= stallLimit {
		t.Errorf("the receiver waited for %v", w.now)
	}
}

// The sender's range would otherwise wait for minutes before it gave up a move.
func TestAnOfferThatWillNeverBeTakenIsAnsweredSo(t *testing.T) {
	w := newWorld(t, fast)
	defer w.close()
	w.unwanted = true
	w.sender.Send(w.fill(1, 1))
	if w.runUntil(w.idle); len(w.finished) != 1 || !w.finished[0].Unwanted {
		t.Errorf("the steps were %v, and %+v finished", w.sent, w.finished)
	}
}
