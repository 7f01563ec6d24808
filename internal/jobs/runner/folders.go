package runner

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/runner/supervisor"
	"github.com/cellstone/cellstone/internal/model/job"
)

// In the data folder, and in a run's folder.
const (
	tasksDir  = supervisor.RunsDir
	cacheDir  = "files"
	imagesDir = "images"

	recordFile = "run-v1.json"
	workDir    = "work" // It is emptied when the run ends, and deleted once that has been passed on.
)

// The output of ended runs is kept within all of these, the latest first.
const (
	keepRuns  = 1000
	keepBytes = 1 << 30
	keepFor   = 72 * time.Hour

	keepBytesWhenFull = 16 << 20
)

// A record is what the next boot needs to adopt a run. It holds no secret.
type record struct {
	runID
	Origin origin `json:"origin"`

	Addr   string         `json:"addr,omitempty"` // The node's, as the task was told it. Folder format 7 did not store it.
	Ports  map[string]int `json:"ports,omitempty"`
	Health *job.Health    `json:"health,omitempty"`
	Grace  time.Duration  `json:"grace_ns"`
	Memory job.Bytes      `json:"memory"`
	CPU    job.CPU        `json:"cpu,omitempty"`
	Class  job.Class      `json:"class,omitempty"`

	// SetAside is the memory that the scheduler counted the task for, while Memory is its limit.
	SetAside job.Bytes `json:"set_aside,omitempty"`

	Tables job.TableAccess `json:"tables,omitzero"` // The task's rights, which a reader of its output must have too.
	Team   string          `json:"team,omitempty"`

	Threads int `json:"threads,omitempty"` // What the run has reserved of the threadBudget.

	Image      string `json:"image,omitempty"`       // The entry of the image cache that it uses.
	SecretsDir string `json:"secrets_dir,omitempty"` // In memoryFolder.

	TokenDigest job.TokenDigest `json:"token_digest,omitempty"`
}

// A folder is one run's. It has a size and a time once the run is retired.
type folder struct {
	id      runID
	tables  job.TableAccess
	team    string
	size    int64
	retired time.Time
}

// folders are the runs that have a folder.
type folders struct {
	dir string

	mu  sync.Mutex
	all map[runID]folder
}

func (f *folders) path(id runID) string {
	return filepath.Join(f.dir, fmt.Sprintf("%s.%d.%d", filepath.Base(id.Task.Job), id.Task.Index, id.Epoch))
}

func (f *folders) set(entry folder) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.all[entry.id] = entry
}

func (f *folders) list() []folder {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Collect(maps.Values(f.all))
}

// open returns the records of the runs that were not retired, and deletes folders
// that have no record.
func (f *folders) open() (current []record) {
	f.all = map[runID]folder{}
	entries, _ := os.ReadDir(f.dir)
	for _, entry := range entries {
		var r record
		dir := filepath.Join(f.dir, entry.Name())
		text, _ := os.ReadFile(filepath.Join(dir, recordFile))
		if json.Unmarshal(text, &r) != nil || f.path(r.runID) != dir {
			RemoveAll(dir)
		} else if _, err := os.Lstat(filepath.Join(dir, workDir)); err == nil {
			f.set(folder{id: r.runID, tables: r.Tables, team: r.Team})
			current = append(current, r)
		} else {
			f.set(folder{id: r.runID, tables: r.Tables, team: r.Team})
			f.measure(r.runID)
		}
	}
	return current
}

// create replaces any folder of the same name, which only an earlier fleet on
// the same disk can have left.
func (f *folders) create(r record) (dir string, err error) {
	f.set(folder{id: r.runID, tables: r.Tables, team: r.Team})
	dir = f.path(r.runID)
	RemoveAll(dir)
	return dir, cmp.Or(os.MkdirAll(filepath.Join(dir, workDir), 0o700), f.save(r))
}

// save is for a run that has no process yet. If the write is torn, the next boot deletes the folder.
func (f *folders) save(r record) error {
	text, _ := json.Marshal(r)
	return os.WriteFile(filepath.Join(f.path(r.runID), recordFile), text, 0o600)
}

// measure records the size of a run that has been retired, and when that happened.
func (f *folders) measure(id runID) {
	f.mu.Lock()
	measured := folder{id: id, tables: f.all[id].tables, team: f.all[id].team, retired: time.Now()}
	f.mu.Unlock()
	if info, err := os.Stat(f.path(id)); err == nil {
		measured.retired = info.ModTime()
	}
	entries, _ := os.ReadDir(f.path(id))
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			measured.size += info.Size()
		}
	}
	f.set(measured)
}

// emptyWork deletes a run's files. It leaves the work folder, which tells the next boot that the run's end may not have
// been passed on yet.
func (f *folders) emptyWork(id runID) {
	work := filepath.Join(f.path(id), workDir)
	if info, err := os.Lstat(work); err != nil || !info.IsDir() {
		return
	}
	os.Chmod(work, 0o700)
	entries, _ := os.ReadDir(work)
	for _, entry := range entries {
		RemoveAll(filepath.Join(work, entry.Name()))
	}
}

// retire deletes the work folders of some runs, and whatever output is too old.
func (f *folders) retire(over []runID, full bool) {
	for _, id := range over {
		if _, err := os.Stat(f.path(id)); err == nil {
			RemoveAll(filepath.Join(f.path(id), workDir))
		}
		f.measure(id)
	}
	for _, old := range expendable(f.list(), time.Now(), full) {
		RemoveAll(f.path(old.id))
		f.mu.Lock()
		delete(f.all, old.id)
		f.mu.Unlock()
	}
}

func expendable(all []folder, now time.Time, full bool) (old []folder) {
	all = slices.DeleteFunc(all, func(f folder) bool { return f.retired.IsZero() })
	slices.SortFunc(all, func(a, b folder) int { return b.retired.Compare(a.retired) })
	runs, room := keepRuns, int64(keepBytes)
	if full {
		room = keepBytesWhenFull
	}
	for _, f := range all {
		if f.size == 0 || runs == 0 || f.size > room || now.Sub(f.retired) > keepFor {
			old = append(old, f)
		} else {
			runs, room = runs-1, room-f.size
		}
	}
	return old
}

// Sweep ends every task of the dead nodes whose data folders have these real paths.
func Sweep(ctx context.Context, dataDirs ...string) error {
	under := slices.Clone(dataDirs)
	for _, dir := range dataDirs {
		// A run whose processes were all killed may still have a cgroup.
		entries, _ := os.ReadDir(filepath.Join(dir, tasksDir))
		for _, entry := range entries {
			under = append(under, filepath.Join(dir, tasksDir, entry.Name()))
		}
	}
	return supervisor.Sweep(ctx, under...)
}
