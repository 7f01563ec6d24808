package backfill

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/actor/actortest"
)

// writeFor has some ranges of a node write pages to a disk, and returns their pace in the second half of that time.
func writeFor(w *actortest.World, th *throttle, lasts time.Duration, disk, least int, crowded func(pace int) bool) int {
	written, end := 0, w.Now()+lasts
	w.Do(func(t *actor.Task) {
		var onDisk actor.Turnstile
		actor.Each(t, make([]struct{}, 3), func(t *actor.Task, _ struct{}) {
			for t.Now() < end {
				size := pageSize(max(th.paceAt(t.Now()), least))
				th.await(t, size, least)
				began := t.Now()
				leave := onDisk.Enter(t)
				t.Sleep(time.Millisecond + time.Second*time.Duration(size)/time.Duration(disk))
				leave()
				th.note(t.Now(), size, t.Now()-began, crowded(th.paceAt(t.Now())))
				if t.Now() > end-lasts/2 && t.Now() <= end {
					written += size
				}
			}
		})
	})
	return int(float64(written) / (lasts / 2).Seconds())
}

func TestANodesBackfillsSpeedUpUntilClientsFeelItAndNeverStop(t *testing.T) {
	const fastDisk, mib = 1 << 30, 1 << 20
	w, th := actortest.New(), new(throttle)
	defer w.Close()
	above := func(limit int) func(int) bool { return func(pace int) bool { return pace > limit } }
	for _, step := range []struct {
		name        string
		least       int
		crowded     func(int) bool
		from, until int
	}{
		{"at ease", 0, above(1 << 40), 300 * mib, fastDisk},
		{"always crowded", 0, above(0), minPace * 9 / 10, minPace * 11 / 10},
		{"always crowded, with a least pace", 4 * mib, above(0), 4 * mib * 9 / 10, 4 * mib * 11 / 10},
		{"crowded above 1 MiB/s", 0, above(mib), mib / 2, mib},
		{"at ease again", 0, above(1 << 40), 300 * mib, fastDisk},
	} {
		if pace := writeFor(w, th, 30*time.Second, fastDisk, step.least, step.crowded); pace < step.from || pace > step.until {
			t.Errorf("%s, the pace is %d KiB/s", step.name, pace>>10)
		}
	}
}

func TestBackfillsDoNotQueueAtASlowDisk(t *testing.T) {
	const disk = 2 << 20
	w, th := actortest.New(), new(throttle)
	defer w.Close()
	pace := writeFor(w, th, time.Minute, disk, 0, func(int) bool { return false })
	if pace < disk/4 || pageSize(th.pace) > disk/10 {
		t.Errorf("the pace is %d KiB/s, in pages of %d KiB", pace>>10, pageSize(th.pace)>>10)
	}
}

func TestABackfillDoesNotOutgrowAStandbyWithSlowDisks(t *testing.T) {
	const disk, written = 700 << 10, 200 << 10 // Bytes a second.
	w, th := actortest.New(), new(throttle)
	defer w.Close()
	pace := writeFor(w, th, time.Minute, disk, written, func(int) bool { return true })
	if page := pageSize(max(th.pace, written)); pace < written*99/100 || pace > disk-written || page > disk/10 {
		t.Errorf("the pace is %d KiB/s, in pages of %d KiB", pace>>10, page>>10)
	}
}
