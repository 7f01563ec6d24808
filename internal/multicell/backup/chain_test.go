package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/seedrange"
	"github.com/cellstone/cellstone/internal/model/changefeed"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/model/release"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A namedFleet has an ID and a clock, which shows a minute for each row.
type namedFleet struct {
	*uploadingFleet
	id     string
	events *[]adminapi.Event
}

func fleetWithRows(id string, rows int) namedFleet {
	return namedFleet{&uploadingFleet{tables: []string{"orders"}, rows: rows, size: 10}, id, new([]adminapi.Event)}
}

func (f namedFleet) Call(ctx context.Context, method string, request, reply any) error {
	switch reply := reply.(type) {
	case *Layout:
		reply.Fleet, reply.Protocol = f.id, release.Newest
	case *StepReply:
		reply.Clock = kv.Timestamp(0).Add(time.Duration(f.rows) * time.Minute)
	case *adminapi.EventList:
		reply.Events = *f.events
	}
	if method == MethodBegin.Name {
		*f.events = append(*f.events, adminapi.Event{Action: actionBegan, Subject: request.(Named).Backup})
	}
	return f.uploadingFleet.Call(ctx, method, request, reply)
}

func addTo(ctx context.Context, store Store, f Fleet) error {
	o := quiet
	o.Incremental, o.Rate = true, 1<<40
	_, err := Create(ctx, f, store, o)
	return err
}

func TestAChainBelongsToOneFleet(t *testing.T) {
	dir := Folder(t.TempDir())
	shop := fleetWithRows("", 0)
	for _, shop.id = range []string{"shop", "", ""} { // A node of an earlier release names none.
		shop.rows++
		must(t, addTo(t.Context(), dir, shop))
	}
	if err := addTo(t.Context(), dir, fleetWithRows("spare", 4)); !hasCode(err, CodeOtherFleet) {
		t.Errorf("another fleet's backup gave %v", err)
	}
	if numbers, _ := linkNumbers(t.Context(), dir); len(numbers) != 2 {
		t.Errorf("it has left the increments %v", numbers)
	}
	must(t, addTo(t.Context(), dir, fleetWithRows("shop", 5)))
}

func TestAChainThatNamesNoFleetIsTakenOnlyOnEvidence(t *testing.T) {
	dir := Folder(t.TempDir())
	shop, spare := fleetWithRows("", 1), fleetWithRows("spare", 2)
	must(t, addTo(t.Context(), dir, shop))
	*spare.events = []adminapi.Event{{Action: "backup restore", Subject: (*shop.events)[0].Subject}}
	if err := addTo(t.Context(), dir, spare); !hasCode(err, CodeOtherFleet) {
		t.Errorf("a fleet that was restored from the path got %v", err)
	}
	shop.id, shop.rows = "shop", 3
	must(t, addTo(t.Context(), dir, shop))
	if m, err := Verify(t.Context(), dir, quiet); err != nil || m.Fleet != "shop" {
		t.Errorf("the owner's backup is %+v, with the error %v", m, err)
	}

	next := nextLink{root: dir, earlier: chain{{Feeds: []Feed{{Table: "orders"}}}}}
	for i, c := range []struct {
		feeds *follower
		ours  bool
	}{
		{&follower{feeds: []Feed{{Table: "orders", Continues: true}}}, true},
		{&follower{gaps: map[string]error{"orders": changefeed.ErrTooOld}}, true},
		{&follower{gaps: map[string]error{"orders": changefeed.ErrOtherFeed}}, false},
		{&follower{}, false},
	} {
		c.feeds.fleet = shop
		if err := next.checkOwner(t.Context(), &Manifest{Fleet: "shop"}, c.feeds); hasCode(err, CodeOtherFleet) == c.ours {
			t.Errorf("case %d gave %v", i, err)
		}
	}
}

// They would skip its keys as those of a table that the backup does not list.
func TestEarlierReleasesRefuseABackupOfASharedTableThatWasMadeAgain(t *testing.T) {
	if m := (Manifest{Tables: []adminapi.TableSpec{{Name: "orders", Group: "group", Incarnation: 1}}}); m.format() <= formatOfIncrement {
		t.Errorf("it has the format %d", m.format())
	}
}

func TestAnIncrementThatCannotBeReadIsNotTakenForAbsent(t *testing.T) {
	dir := Folder(t.TempDir())
	must(t, addTo(t.Context(), dir, fleetWithRows("shop", 1)))
	must(t, addTo(t.Context(), dir, fleetWithRows("shop", 2)))
	last := linkIn(dir, 1).String()
	must(t, errors.Join(os.Remove(dir.path(latestFile)), os.RemoveAll(last), os.Symlink(filepath.Base(last), last)))
	if m, err := Verify(t.Context(), dir, quiet); err == nil {
		t.Errorf("the chain ends with the backup number %d", m.number)
	}
}

func flipABit(path string) error {
	contents, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	contents[len(contents)/2] ^= 1
	return os.WriteFile(path, contents, 0o600)
}

func TestABackupBuildsOnNoFileThatIsMissingOrDamaged(t *testing.T) {
	for _, spoil := range []func(string) error{os.Remove, flipABit} {
		dir, notices := Folder(t.TempDir()), ""
		must(t, addTo(t.Context(), dir, fleetWithRows("shop", 1)))
		must(t, spoil(dir.path(fileName(0))))
		_, err := Create(t.Context(), fleetWithRows("shop", 2), dir, Options{Incremental: true, Progress: quiet.Progress, Notice: func(text string) { notices += text }})
		if err != nil || !strings.Contains(notices, "full backup, because the last one cannot be restored") {
			t.Errorf("the backup gave %v, and said %q", err, notices)
		}
		m, err := OpenMoment(t.Context(), dir, quiet)
		must(t, err)
		m.Close()
	}
}

func TestABackupBeginsAnewAfterADamagedManifest(t *testing.T) {
	dir := Folder(t.TempDir())
	for rows := range 5 {
		if rows == 3 {
			must(t, flipABit(filepath.Join(linkIn(dir, 1).String(), manifestFile)))
		}
		must(t, addTo(t.Context(), dir, fleetWithRows("shop", 1+rows)))
	}
	m, err := OpenMoment(t.Context(), dir, quiet)
	must(t, err)
	m.Close()
}

// Many small files stand for a few large ones.
func TestTheNextBackupFindsDamageAnywhereInALargeOne(t *testing.T) {
	dir, f, o, found := Folder(t.TempDir()), fleetWithRows("shop", 1), quiet, false
	for i := range (256 << 20) / leastScrubbed {
		f.tables = append(f.tables, fmt.Sprint("t", i))
	}
	must(t, addTo(t.Context(), dir, f))
	must(t, flipABit(dir.path(fileName(0)))) // That of the table "orders".
	o.Incremental, o.Notice = true, func(text string) { found = found || strings.Contains(text, "cannot be restored") }
	_, err := Create(t.Context(), fleetWithRows("shop", 2), dir, o)
	if must(t, err); !found {
		t.Error("the backup did not find the damage")
	}
}

func TestIncrementsReadAllOfALargeBackupInTurn(t *testing.T) {
	o := quiet
	o.Reread = 1
	for i := range 2 {
		dir, _ := smallBackup(t, adminapi.TableSpec{Name: "t"})
		must(t, flipABit(filepath.Join(dir, fileName(i))))
		c, err := loadChain(t.Context(), Folder(dir))
		must(t, err)
		if a, b := c.scrub(t.Context(), 7, o), c.scrub(t.Context(), 8, o); hasCode(a, CodeDamaged) == hasCode(b, CodeDamaged) {
			t.Errorf("two turns gave %v and %v", a, b)
		}
	}
}

func TestTheLossOfAnIncrementShowsThoughAnEarlierOneWroteLast(t *testing.T) {
	dir := Folder(t.TempDir())
	for rows := range 3 {
		must(t, addTo(t.Context(), dir, fleetWithRows("shop", 1+rows)))
	}
	must(t, errors.Join(noteFinished(t.Context(), dir, 1), os.RemoveAll(linkIn(dir, 2).String())))
	if _, err := Verify(t.Context(), dir, quiet); !hasCode(err, CodeIncomplete) {
		t.Errorf("the verification gave %v", err)
	}
	must(t, os.Remove(dir.path(latestFile))) // As the error advises.
	must(t, addTo(t.Context(), dir, fleetWithRows("shop", 4)))
	_, err := Verify(t.Context(), dir, quiet)
	must(t, err)
}

func TestWhatAnInterruptedCreationLeftOfAnInventoryIsNotRestored(t *testing.T) {
	dir, _ := smallBackup(t, adminapi.TableSpec{Name: "shop:items"})
	m, err := OpenMoment(t.Context(), Folder(dir), quiet)
	if must(t, err); len(m.Tables) > 0 {
		t.Errorf("a restore would look for %v", m.Tables)
	}
}

// A heldRequest is one that the storage has been sent, and has yet to carry out.
type heldRequest struct {
	carryOut func()
	answer   chan bool // Whether to carry it out first, or to break the connection.
}

// Increments are paused or stopped at any request, which the storage carries out at any later time. Others run meanwhile.
func TestSeedsOfBackupsThatArePausedStoppedAndRepeated(t *testing.T) {
	count := uint64(60)
	if os.Getenv("CELLSTONE_SOAK") != "" {
		count = 2000
	}
	for seed := range seedrange.Of(t, 0, count) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { playBackups(t, rand.New(rand.NewPCG(seed, 0))) })
	}
}

func playBackups(t *testing.T, dice *rand.Rand) {
	var untilHeld atomic.Int32
	held := make(chan heldRequest)
	bucket := startBucket(t, time.Hour, func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		if isPiece(r) || untilHeld.Add(-1) != 0 {
			honest.ServeHTTP(w, r)
			return
		}
		body, _ := io.ReadAll(r.Body)
		late := r.Clone(context.Background())
		late.Body = io.NopCloser(bytes.NewReader(body))
		t.Logf("%s %s is held", r.Method, r.URL)
		h := heldRequest{func() { honest.ServeHTTP(httptest.NewRecorder(), late) }, make(chan bool)}
		if held <- h; !<-h.answer {
			panic(http.ErrAbortHandler)
		}
		honest.ServeHTTP(w, late)
	})
	promised := int64(0) // The most rows of a backup that has succeeded.
	var later []func()
	check := func() {
		if untilHeld.Store(0); promised == 0 {
			return
		}
		m, err := Verify(t.Context(), bucket, quiet)
		if err != nil {
			t.Errorf("after a backup has succeeded: %v", err)
		} else if rows, _ := m.Totals(); rows < promised {
			t.Errorf("a backup of %d rows has succeeded, and a restore would have %d", promised, rows)
		}
	}
	for rows := 1; rows <= 6 || len(later) > 0; check() {
		if len(later) > 0 && (rows > 6 || dice.IntN(3) == 0) {
			i := dice.IntN(len(later))
			later[i]()
			later = append(later[:i], later[i+1:]...)
			continue
		}
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		f, ended := fleetWithRows("shop", rows), make(chan error, 1)
		conclude := func(err error) {
			if t.Logf("the backup of %d rows: %v", f.rows, err); err == nil {
				promised = max(promised, int64(f.rows))
			}
		}
		rows++
		untilHeld.Store(dice.Int32N(30))
		go func() { ended <- addTo(ctx, bucket, f) }()
		select {
		case err := <-ended:
			conclude(err)
		case h := <-held:
			if dice.IntN(2) == 0 {
				later = append(later, func() { h.answer <- true; conclude(<-ended) })
				break
			}
			stop()
			h.answer <- false
			conclude(<-ended)
			later = append(later, h.carryOut)
		}
	}
}
