package runner

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/image"
	"github.com/cellstone/cellstone/internal/jobs/runner/cgroup"
	"github.com/cellstone/cellstone/internal/jobs/runner/fetch"
	"github.com/cellstone/cellstone/internal/jobs/runner/supervisor"
	"github.com/cellstone/cellstone/internal/model/job"
)

// convalescence is how long a node is unfit after it failed to start a task.
// Such a failure costs no retry, so the task would otherwise come straight back.
const convalescence = 10 * time.Second

// A site is the machine, as all of a node's runs share it.
type site struct {
	Config
	isolation
	origin  origin
	host    string
	cgroups cgroup.Group
	folders *folders
	cache   *fetch.Cache
	images  *image.Store
	news    func()
	disk    diskProbe
	threads threadBudget

	confinement confinement

	noImages atomic.Pointer[string] // See job.Fitness.

	// An empty, copied or moved disk may be in a new machine, while the old one still runs the node's tasks. Their
	// leases have ended by then.
	doubtEnds time.Duration

	// elsewhere holds the runs on the disk that may still have processes where this node cannot see them. Only the
	// goroutine of Runner.collect uses it after the start.
	elsewhere []runID

	mu          sync.Mutex
	full        error
	ailment     error
	ailingUntil time.Duration
}

func openSite(ctx context.Context, config Config, news func()) (s *site, err error) {
	config.Settings = config.withDefaults()
	if config.Capacity.Memory == 0 {
		config.Capacity.Memory = memoryForTasks(MachineMemory(), config.NodeMemory)
	}
	s = &site{Config: config, news: news, cgroups: config.cgroups(), full: config.Room()}
	if s.host, _, err = net.SplitHostPort(config.Addr); err != nil {
		return nil, err
	}
	if s.Dir, err = realPath(config.Dir); err != nil {
		return nil, err
	}
	s.Secrets = slices.Clone(s.Secrets)
	for i := range s.Secrets {
		if s.Secrets[i], err = realPath(s.Secrets[i]); err != nil {
			return nil, err
		}
	}
	if err := s.isolate(); err != nil {
		return nil, err
	}
	s.findRuntime()
	s.confinement = s.findConfinement()
	s.threads.allowance = cmp.Or(config.threadAllowance, cgroup.OwnThreadLimit())
	s.origin = currentOrigin(s.Dir)
	s.folders = &folders{dir: filepath.Join(s.Dir, tasksDir)}
	if os.Mkdir(s.folders.dir, 0o700) == nil {
		s.doubtEnds = supervisor.Now() + job.LeaseWait
	}
	s.cache = fetch.Open(fetch.Config{Dir: filepath.Join(s.Dir, cacheDir), Size: int64(s.CacheSize), Open: s.openSource, Room: s.room})
	s.images = image.Open(ctx, image.Config{
		Dir: filepath.Join(s.Dir, imagesDir), Size: int64(s.ImageCacheSize), BootID: s.origin.BootID, Open: s.openSource, Room: s.room, Peers: s.Peers,
	})
	return s, nil
}

func realPath(path string) (string, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(path)
}

// inheritance returns the runs that an earlier node had not finished with. It
// kills any that the disk knows nothing of, and leaves out those that may be running
// elsewhere.
func (s *site) inheritance(ctx context.Context) (runs []*run) {
	live := supervisor.Find(s.Dir)
	for _, record := range s.folders.open() {
		tree := supervisor.Tree{Dir: s.folders.path(record.runID)}
		i := slices.IndexFunc(live, func(t supervisor.Tree) bool { return t.Dir == tree.Dir })
		if i >= 0 {
			tree = live[i]
		}
		if !record.Origin.is(s.origin) && tree.Guard.PID == 0 && !supervisor.HasEnded(tree.Dir) {
			// To report the run at all would be to say that it has no process, and the scheduler would grant the task
			// again at once. A lease that its node does not mention has to run out first.
			s.Logger.Warn("a task was started before a reboot, or from another copy of the disk; its lease must run out",
				"task", record.Task, "epoch", record.Epoch)
			s.elsewhere = append(s.elsewhere, record.runID)
			s.doubtEnds = supervisor.Now() + job.LeaseWait
			continue
		}
		if i >= 0 {
			live = slices.Delete(live, i, i+1)
		}
		runs = append(runs, adoptRun(s, record, supervisor.Adopt(tree)))
	}
	// One that is stuck in the kernel will not run again, and must not keep the node down.
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	for _, stranger := range live {
		s.Logger.Warn("killing a task that the disk has no record of", "folder", stranger.Dir)
		supervisor.Sweep(ctx, stranger.Dir)
	}
	return runs
}

func (s *site) inDoubt() bool { return supervisor.Now() < s.doubtEnds }

// probeDisk makes a write that is not synced, as those that start and end a task are not.
func (s *site) probeDisk() {
	s.disk.measure(func() { os.Chtimes(s.folders.dir, time.Time{}, time.Now()) })
}

func (s *site) checkRoom() {
	full := s.Room()
	s.mu.Lock()
	changed := (full == nil) != (s.full == nil)
	s.full = full
	s.mu.Unlock()
	if changed {
		s.news()
	}
}

// room returns what Room last said.
func (s *site) room() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.full
}

func (s *site) ail(err error) {
	s.Logger.Warn("cannot start a task", "error", err)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ailment, s.ailingUntil = err, supervisor.Now()+convalescence
}

// problem says why no task should start here now, if so.
func (s *site) problem() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.full != nil:
		return s.full.Error()
	case supervisor.Now() < s.ailingUntil:
		return fmt.Sprint("the node has just failed to start a task: ", s.ailment)
	}
	return ""
}
