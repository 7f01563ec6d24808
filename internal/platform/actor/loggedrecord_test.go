package actor_test

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/actor/actortest"
)

// A shelf is a value whose changes are the items that differ.
type shelf struct{ Items map[int][]byte }

func (s shelf) ChangesTo(next shelf) map[int][]byte {
	changes := maps.Clone(next.Items)
	maps.DeleteFunc(changes, func(i int, item []byte) bool { return bytes.Equal(s.Items[i], item) })
	return changes
}

func (s shelf) With(changes map[int][]byte) (shelf, error) {
	items := maps.Collect(maps.All(s.Items))
	maps.Copy(items, changes)
	return shelf{items}, nil
}

func (s shelf) equal(other shelf) bool { return maps.EqualFunc(s.Items, other.Items, bytes.Equal) }

// withNoise replaces an item with bytes that do not compress.
func (s shelf) withNoise(i, size int) shelf {
	item := make([]byte, size)
	for j := range item {
		item[j] = byte(rand.Uint32())
	}
	next, _ := s.With(map[int][]byte{i: item})
	return next
}

// A failingStore answers at once, and loses power after a number of writes.
type failingStore struct {
	actor.World
	rows       actortest.Rows
	writesLeft int // Negative for no limit.
}

func (s *failingStore) Exec(_ string, cmd kv.Command, _ time.Duration, done func(kv.Result)) {
	if cmd.Writes() && s.writesLeft == 0 {
		done(kv.Result{Code: kv.Interrupted})
		return
	}
	if cmd.Writes() {
		s.writesLeft--
	}
	done(s.rows.Exec(cmd, 0))
}

func (s *failingStore) do(f func(*actor.Task)) {
	scheduler := actor.NewScheduler(s)
	defer scheduler.Close()
	scheduler.Go(f)
	scheduler.Run(0, 0)
}

// claim returns the stored value, and then saves some others.
func (s *failingStore) claim(saves ...shelf) (found shelf, err error) {
	s.do(func(t *actor.Task) {
		var r *actor.LoggedRecord[shelf, map[int][]byte]
		if r, err = actor.ClaimLogged[shelf](t, "", 0, "{a}shelf", 2, 1); err == nil {
			found = r.Value
		}
		for i := 0; i < len(saves) && err == nil; i++ {
			err = r.Save(t, saves[i])
		}
	})
	return found, err
}

func TestALoggedRecordWritesAboutWhatHasChangedAndDeletesItsOldRows(t *testing.T) {
	store := &failingStore{writesLeft: -1}
	value := shelf{}.withNoise(-1, 100<<10)
	const rounds, savesPerRound = 30, 37
	for range rounds {
		before, saves := value, make([]shelf, savesPerRound)
		for i := range saves {
			value = value.withNoise(i, 100)
			saves[i] = value
		}
		if found, err := store.claim(saves...); err != nil || found.Items != nil && !found.equal(before) {
			t.Fatalf("a new owner found %d items, and not what was saved: %v", len(found.Items), err)
		}
	}
	if each := store.rows.Written / (rounds * savesPerRound); each > 2<<10 || store.rows.Len() > 300 {
		t.Errorf("a change of 100 bytes wrote %d, and %d rows are left", each, store.rows.Len())
	}
}

// The first claim converts a row that a plain Record has saved, and the save then takes several commands too.
func TestAPowerCutLeavesALoggedRecordAsItWasOrAsItWasSaved(t *testing.T) {
	old := shelf{}.withNoise(0, 700<<10)
	next := old.withNoise(1, 2<<20)
	for cutAfter, saved := 0, false; !saved; cutAfter++ {
		store := &failingStore{writesLeft: -1}
		store.do(func(task *actor.Task) {
			if r, err := actor.Claim[shelf](task, "", 0, "{a}shelf", 1, 1); err != nil || r.Save(task, old) != nil {
				t.Error("the plain record was not saved")
			}
		})
		store.writesLeft = cutAfter
		_, err := store.claim(next)
		want := old
		if saved = err == nil; saved {
			want = next
		}
		store.writesLeft = -1
		later := want.withNoise(2, 10)
		if found, err := store.claim(later); err != nil || !found.equal(want) {
			t.Fatalf("after %d writes, the record has %d items, want %d: %v", cutAfter, len(found.Items), len(want.Items), err)
		}
		if found, err := store.claim(); err != nil || !found.equal(later) {
			t.Fatalf("after %d writes, the rows that were left over spoiled a later save: %v", cutAfter, err)
		}
		if saved && cutAfter < 6 {
			t.Errorf("the scene is not set: %d writes were enough", cutAfter)
		}
	}
}

func TestADeposedOwnerDoesNotSpoilALog(t *testing.T) {
	store := &failingStore{writesLeft: -1}
	want := shelf{}.withNoise(0, 10)
	store.do(func(task *actor.Task) {
		deposed, _ := actor.ClaimLogged[shelf](task, "", 0, "{a}shelf", 2, 2)
		if _, err := store.claim(want); err != nil || deposed.Save(task, shelf{}.withNoise(0, 1<<20)) == nil {
			t.Errorf("the deposed owner saved, or the new one did not: %v", err)
		}
	})
	if found, err := store.claim(); err != nil || !found.equal(want) {
		t.Errorf("the record is not as its owner saved it: %v", err)
	}
}
