package record

import (
	"fmt"
	"sync"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/checker/internal/history"
)

// finishSlots reads every slot from its home, and then from its standby.
func (r *recorder) finishSlots() {
	var wg sync.WaitGroup
	defer r.watchExpiries()
	for owner := range owners + largeOwners {
		wg.Go(func() {
			copied := r.barrier(r.h.OwnerTag(owner)) == "" && r.standbys
			for id, slot := range r.h.Slots {
				if slot.Owner != owner {
					continue
				}
				steps := []history.Step{r.readSlot(id, "home")}
				if copied && steps[0].Outcome == history.OK {
					steps = append(steps, r.readStandby(id, 0)...)
				}
				r.mu.Lock()
				r.h.Steps = append(r.h.Steps, steps...)
				r.mu.Unlock()
				if steps[len(steps)-1].Outcome != history.OK { // The others have the same range, and would each take as long.
					return
				}
			}
		})
	}
	wg.Wait()
}

// readStandby reads a slot until the answer can no longer be from before the key's expiry, unless that is further off than soon.
// The last read is held to what the home has, and it comes after 10 s whatever the lag.
func (r *recorder) readStandby(id int, soon history.Time) (steps []history.Step) {
	for end := history.Now() + 10*history.Second; ; time.Sleep(15 * time.Millisecond) {
		s := r.readSlot(id, "standby")
		if !s.Found || s.Expires <= 0 || s.Expires > s.End+soon+history.DateError || s.Lag >= 0 && s.Expires+history.DateError < s.Begin-s.Lag ||
			history.Now() > end {
			return append(steps, s)
		}
		s.From = "fading"
		steps = append(steps, s)
	}
}

// watchExpiries gives a few new keys a short ttl, and reads each at its standby until it has gone.
func (r *recorder) watchExpiries() {
	if !r.standbys {
		return
	}
	var wg sync.WaitGroup
	var owned []*owner
	for i := range 8 {
		o := &owner{recorder: r, index: i, kinds: map[int]history.Slot{}}
		o.slots, owned = []int{o.newSlot(history.Slot{Owner: i, Numeric: true})}, append(owned, o)
	}
	for _, o := range owned {
		wg.Go(func() {
			s := history.Step{Slot: o.slots[0], Op: "put", Protocol: history.Go, Value: 1000 * r.ids.Add(1), TTL: history.Second, Wait: true,
				Expires: -1, Begin: history.Now()}
			res := viaGo(r.tables[0], request{ops: []op{{kind: "put", key: o.key(s.Slot), value: slotValue(s.Value, 0), ttl: time.Second}},
				wait: true, limit: history.Timeout})
			s.End, s.Outcome, s.Code, s.Epoch = history.Now()+1, res.outcome, res.code, res.Epoch
			steps := []history.Step{s}
			if s.Outcome == history.OK && r.awaitStandby(o.key(s.Slot), res.Version) == nil {
				steps = append(append(steps, r.readSlot(s.Slot, "home")), r.readStandby(s.Slot, history.Second)...)
			}
			r.mu.Lock()
			defer r.mu.Unlock()
			r.h.Steps = append(r.h.Steps, steps...)
		})
	}
	wg.Wait()
}

func (r *recorder) readSlot(id int, from string) (s history.Step) {
	r.insist(func() error {
		s = history.Step{Slot: id, Op: "get", Protocol: history.Go, From: from, Begin: history.Now(), Expires: -1}
		res := viaGo(r.tables[0], request{ops: []op{{kind: "get", key: r.h.SlotKey(id, r.h.Slots[id])}}, remote: from == "standby",
			limit: 10 * time.Second})
		if s.End, s.Outcome, s.Code, s.Epoch = history.Now()+1, res.outcome, res.code, res.Epoch; s.Outcome != history.OK {
			return fmt.Errorf("%v", s)
		}
		if fillStep(&s, res.Item); res.Remote {
			if s.Lag, s.Watermark = history.FromDuration(res.Lag), history.Time(res.Watermark); res.Lag == client.LagUnknown {
				s.Lag = -1
			}
		}
		return nil
	})
	return s
}
