package backup

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

var quiet = Options{Progress: func(Progress) {}, Notice: func(string) {}}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// smallBackup has one table, in two files of two blocks.
func smallBackup(t *testing.T, table adminapi.TableSpec) (dir string, m *Manifest) {
	dir, m = t.TempDir(), &Manifest{ID: "ours", Cut: 1, Tables: []adminapi.TableSpec{table}}
	must(t, Folder(dir).claim(t.Context()))
	for i, f := range []File{{Last: 7}, {First: 8, Last: math.MaxUint64}} {
		f.Name, f.Table = fileName(i), table.Name
		must(t, Folder(dir).writeRows(&f, func(add func([]byte, int) error) error {
			must(t, add(eval.AppendBackedUp(nil, eval.Keyed{Key: fmt.Append(nil, "a", i)}), 1))
			return add(eval.AppendBackedUp(nil, eval.Keyed{Key: fmt.Append(nil, "b", i), Row: eval.Row{Value: []byte("v")}}), 1)
		}))
		m.Files = append(m.Files, f)
	}
	must(t, m.save(t.Context(), Folder(dir)))
	return dir, m
}

func TestAnyDamageIsFound(t *testing.T) {
	dir, _ := smallBackup(t, adminapi.TableSpec{Name: "t"})
	other, _ := os.ReadFile(filepath.Join(dir, fileName(0)))
	for _, name := range []string{manifestFile, fileName(1)} {
		path := filepath.Join(dir, name)
		whole, err := os.ReadFile(path)
		must(t, err)
		spoilt := [][]byte{other, slices.Concat(whole, whole), append(slices.Clone(whole), 0)}
		for i := range len(whole) - 1 { // The manifest ends in a line break.
			flipped := slices.Clone(whole)
			flipped[i] ^= 1
			spoilt = append(spoilt, flipped, whole[:i])
		}
		for _, contents := range spoilt {
			must(t, os.WriteFile(path, contents, 0o600))
			if _, err := Verify(t.Context(), Folder(dir), quiet); !hasCode(err, CodeDamaged) {
				t.Fatalf("%s as %q: got %v", name, contents, err)
			}
		}
		must(t, os.Remove(path))
		if _, err := Verify(t.Context(), Folder(dir), quiet); !hasCode(err, CodeIncomplete) {
			t.Errorf("without %s: got %v", name, err)
		}
		must(t, os.WriteFile(path, whole, 0o600))
	}
	_, err := Verify(t.Context(), Folder(dir), quiet)
	must(t, err)
}

func TestAManifestMustCoverItsTablesAndStayInItsFolder(t *testing.T) {
	for why, spoil := range map[string]func(*Manifest){
		"no end":      func(m *Manifest) { m.Files = m.Files[:1] },
		"a gap":       func(m *Manifest) { m.Files[1].First++ },
		"no files":    func(m *Manifest) { m.Tables = append(m.Tables, adminapi.TableSpec{Name: "u"}) },
		"no table":    func(m *Manifest) { m.Tables = nil },
		"another dir": func(m *Manifest) { m.Files[0].Name = "rows/../" + m.Files[0].Name },
	} {
		dir, m := smallBackup(t, adminapi.TableSpec{Name: "t"})
		spoil(m)
		must(t, m.save(t.Context(), Folder(dir)))
		if _, err := Verify(t.Context(), Folder(dir), quiet); !hasCode(err, CodeDamaged) {
			t.Errorf("%s: got %v", why, err)
		}
	}
}

func TestALaterFormatIsNotCalledDamage(t *testing.T) {
	dir := t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, manifestFile), []byte(`{"format": 6, "sha256": ["anything"]}`), 0o600))
	if _, err := Verify(t.Context(), Folder(dir), quiet); !hasCode(err, CodeUnknownFormat) || !strings.Contains(err.Error(), "format 6") {
		t.Errorf("got %v", err)
	}
}

// A layoutOnly is a fleet that refuses all but to be looked at.
type layoutOnly Layout

func (l layoutOnly) Call(_ context.Context, method string, _, reply any) error {
	if method == adminapi.MethodCheckTables.Name {
		return nil
	}
	if method != MethodLayout.Name {
		return adminapi.Errorf(adminapi.Invalid, "unexpected", "%s", method)
	}
	text, _ := json.Marshal(l)
	return json.Unmarshal(text, reply)
}

func TestAPolicyIsFittedToTheFleet(t *testing.T) {
	spec := adminapi.TableSpec{Name: "t", Replicas: 5, Regions: []string{"east", "west"}, LagLimit: adminapi.MillisOf(time.Second)}
	narrowed := spec
	narrowed.Regions = []string{"west"}
	dir, _ := smallBackup(t, spec)
	for name, c := range map[string]struct {
		fleet   layoutOnly
		creates []adminapi.TableSpec
		notices int
		code    string
	}{
		"it fits":          {fleet: layoutOnly{Regions: []string{"north", "west", "east"}}, creates: []adminapi.TableSpec{spec}},
		"one region":       {fleet: layoutOnly{Regions: []string{"north", "west"}}, creates: []adminapi.TableSpec{narrowed}, notices: 1},
		"alone":            {fleet: layoutOnly{Regions: []string{"west"}, Alone: true}, creates: []adminapi.TableSpec{{Name: "t", Replicas: 5}}, notices: 1},
		"elsewhere":        {fleet: layoutOnly{Regions: []string{"north"}, Alone: true}, code: CodePolicy},
		"made beforehand":  {fleet: layoutOnly{Regions: []string{"north"}, Tables: []adminapi.TableSpec{{Name: "t", Replicas: 3}}}, notices: 1},
		"another's is due": {fleet: layoutOnly{Regions: []string{"west"}, Restoring: "theirs"}, code: CodeRestoring},
	} {
		o, notices := quiet, 0
		o.Notice = func(string) { notices++ }
		r, err := Plan(t.Context(), c.fleet, Folder(dir), o)
		if c.code != "" && !hasCode(err, c.code) || c.code == "" && (err != nil || fmt.Sprint(r.Creates) != fmt.Sprint(c.creates) || notices != c.notices) {
			t.Errorf("%s: got %v, %d notices and %+v", name, err, notices, r)
		}
	}
}

func TestEachCellIsHeldToTheRateAndACrowdedOneToLess(t *testing.T) {
	p, now := Options{Rate: 1 << 20}.pacer(), time.Now()
	got := []time.Duration{
		p.charge(now, "a", 1<<20, false), p.charge(now, "a", 1<<20, false), p.charge(now, "b", 1<<20, true),
		p.charge(now.Add(time.Hour), "a", 0, false),
	}
	if want := []time.Duration{time.Second, 2 * time.Second, 8 * time.Second, time.Second / 64}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestABackupNeedsNoRightToListTheFolderAbove(t *testing.T) {
	above := t.TempDir()
	must(t, os.Chmod(above, 0o300))
	defer os.Chmod(above, 0o700)

	created := make(chan error)
	go func() {
		runtime.LockOSThread()       // For good, so that the thread ends with this goroutine.
		var none [2]unix.CapUserData // Without its capabilities, root is bound by modes too.
		err := unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &none[0])
		if err == nil {
			_, err = Create(t.Context(), &growingFleet{tables: []string{"t"}}, Folder(filepath.Join(above, "shop")), quiet)
		}
		created <- err
	}()
	must(t, <-created)
	_, err := Verify(t.Context(), Folder(filepath.Join(above, "shop")), quiet)
	must(t, err)
}
