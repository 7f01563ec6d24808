package runner

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/user"
	"slices"
	"strconv"
	"strings"

	"github.com/cellstone/cellstone/internal/jobs/runner/sandbox"
)

// An isolation is how a node keeps its tasks apart, from each other and from itself.
//
// A node that runs as root gives each run a user ID of its own, so the kernel refuses a task the environment, files,
// memory and processes of every other. Where the node may, it also gives each run a PID namespace. Either of the two
// lets a supervisor kill a whole task in one step, however fast the task forks.
// See journal/bugs/800-a-user-id-and-a-pid-namespace-for-each-run.md.
type isolation struct {
	// user is nil if tasks run as the node does. If each run gets a user ID, this is one that no run gets and that owns
	// no file, so it may read just what any run may.
	user *sandbox.User

	userIDs      idRange // Empty unless each run gets a user ID of its own.
	pidNamespace bool

	// warning says what tasks can reach that they should not. It is empty if they are kept apart.
	warning string

	// exposesCredentials is set if tasks can read the node's secrets, or each other's tokens though no setting asked for that.
	exposesCredentials bool
}

// An idRange is some consecutive user IDs.
type idRange struct{ first, count int }

// taskUserIDs are ranges that systemd's list of user IDs leaves unused, the preferred one first. That one is wide, so
// that a run is unlikely to get the ID of an earlier run that left files in /tmp, or of a run in another network
// namespace, whose ticket this node cannot see. It also lies above 2,000,200,000, where the IDs that SSSD and FreeIPA
// give to accounts end by default. The second is for containers that have only 65,536 IDs.
var taskUserIDs = []idRange{{first: 0x7800_0000, count: 1 << 26}, {first: 60706, count: 478}}

const nobodyID = 65534 // Of the user and the group, on a machine that has no list of them.

// chooseIsolation returns the most that the node's privileges and its settings allow.
func chooseIsolation(settings Settings) (isolation, error) {
	const unprotected = "so each can read the node's keys and the other tasks' tokens, and can outlive its lease"
	if os.Geteuid() != 0 {
		return isolation{warning: "the node is not root, and its tasks run as its own user, " + unprotected, exposesCredentials: true}, nil
	}
	chosen := isolation{pidNamespace: !settings.noPIDNamespaces && sandbox.CanMakePIDNamespace()}
	name := settings.User
	if name == "" {
		name = "nobody"
		mapping, err := os.ReadFile("/proc/self/uid_map")
		if err != nil {
			mapping = []byte("0 0 4294967295") // The kernel has no user namespaces.
		}
		chosen.userIDs = usableUserIDs(string(mapping), hasAccount)
	}
	found, err := lookUpUser(name)
	if err != nil {
		return isolation{}, err
	}
	switch {
	case found.UID == 0:
		chosen.warning = "tasks run as root, " + unprotected
		chosen.exposesCredentials = true
		return chosen, nil
	case chosen.userIDs.count > 0:
		found.Name = "of a task"
		found.UID = chosen.userIDs.first
	case chosen.pidNamespace:
		chosen.warning = fmt.Sprintf("tasks share the user %s, so each can use the files that the others keep "+
			"outside their work folders", name)
	default:
		chosen.warning = fmt.Sprintf("tasks share the user %s, so each can read the other tasks' tokens and files, "+
			"and can outlive its lease", name)
		chosen.exposesCredentials = settings.User == ""
	}
	chosen.user = found
	return chosen, nil
}

func lookUpUser(name string) (*sandbox.User, error) {
	u := &sandbox.User{Name: name, UID: nobodyID, GID: nobodyID}
	if id, err := strconv.ParseUint(name, 10, 31); err == nil {
		u.UID, u.GID = int(id), int(id)
	} else if found, err := user.Lookup(name); err == nil {
		u.UID, _ = strconv.Atoi(found.Uid)
		u.GID, _ = strconv.Atoi(found.Gid)
	} else if name != "nobody" {
		return nil, fmt.Errorf("%w: --task-user: %w", ErrBadSettings, err)
	}
	return u, nil
}

// usableUserIDs returns the first of taskUserIDs that exists under a user namespace's uid_map, or else an empty range.
// A range's first ID must belong to no account, because sandbox.User.KillAll would kill that account's processes.
func usableUserIDs(mapping string, hasAccount func(uid int) bool) idRange {
	for _, wanted := range taskUserIDs {
		if hasAccount(wanted.first) {
			continue
		}
		for line := range strings.Lines(mapping) {
			var inside, outside, count int64
			fmt.Sscan(line, &inside, &outside, &count)
			if inside <= int64(wanted.first) && int64(wanted.first+wanted.count) <= inside+count {
				return wanted
			}
		}
	}
	return idRange{}
}

func hasAccount(uid int) bool {
	_, err := user.LookupId(strconv.Itoa(uid))
	return err == nil
}

// reserveUser returns the user of a new run. If that has an ID of its own, there is a ticket too, and no node in this
// network namespace picks the ID again while the ticket is open.
//
// The run could read and kill whatever else has its ID, so a free ticket is not enough. The ID may belong to an account,
// to a run in another network namespace, or to a process that outlived its run's guard.
// See journal/bugs/891-a-run-gets-no-user-id-that-is-in-use.md.
func (i isolation) reserveUser() (*sandbox.User, *os.File, error) {
	if i.userIDs.count == 0 {
		return i.user, nil, nil
	}
	own := *i.user
	own.SpareUID = i.user.UID
	var failure error
	candidates := i.userIDs.count - 1 // The first ID is the spare one.
	start := rand.IntN(candidates)
	for try := range min(candidates, 1000) { // That covers all of the narrow range.
		own.UID = i.userIDs.first + 1 + (start+try)%candidates
		ticket, err := takeTicket("user", own.UID)
		if err != nil {
			failure = err
			continue
		}
		if !own.HasProcesses() && !hasAccount(own.UID) {
			return &own, ticket, nil
		}
		ticket.Close()
		failure = fmt.Errorf("%d belongs to a process or an account", own.UID)
	}
	return nil, nil, fmt.Errorf("no user ID is free: %w", failure)
}

// protectSecrets takes from each secret file any permission that would let tasks read it. A mount hides the file from
// tasks too, but the node may be unable to mount, and the mount ends when an editor renames a new file into place.
// Editors keep a file's mode. It returns the secrets that only a mount can hide.
func (s *site) protectSecrets() (readable []string) {
	canRead := func(path string) bool {
		file, err := s.user.Open(path)
		if err == nil {
			file.Close()
		}
		return err == nil
	}
	for _, secret := range s.Secrets {
		info, err := os.Stat(secret)
		if err != nil || !canRead(secret) {
			continue
		}
		private := info.Mode().Perm() &^ 0o077
		if private != info.Mode().Perm() && os.Chmod(secret, private) == nil {
			s.Logger.Warn("tasks could have read a secret file, so it is now private to its owner", "file", secret)
		}
		if canRead(secret) {
			readable = append(readable, secret)
		}
	}
	return readable
}

// openSource opens a file that a job names as a source, if its tasks could read the file themselves. The node is
// outside their mounts, so it has to refuse the files that those hide.
func (s *site) openSource(path string) (*os.File, error) {
	file, err := s.user.Open(path)
	if err != nil || s.user == nil {
		return file, err
	}
	opened, err := file.Stat()
	isOpened := func(secret string) bool {
		info, err := os.Stat(secret)
		return err == nil && os.SameFile(info, opened)
	}
	if err != nil || slices.ContainsFunc(s.Secrets, isOpened) {
		file.Close()
		return nil, &fs.PathError{Op: "open", Path: path, Err: fs.ErrPermission}
	}
	return file, nil
}

// trustedOnly is job.Fitness.TrustedOnly.
func (s *site) trustedOnly() bool { return s.exposesCredentials && !s.TrustTasks }

// isolate chooses the site's isolation, closes the node's files to tasks, and logs what stays open to them.
func (s *site) isolate() (err error) {
	s.isolation, err = chooseIsolation(s.Settings)
	if err != nil {
		return err
	}
	if s.user != nil {
		if err := os.Chmod(s.Dir, 0o700); err != nil {
			return fmt.Errorf("%w: they could read the data folder: %w", ErrBadSettings, err)
		}
		readable := s.protectSecrets()
		if len(readable) > 0 && !sandbox.CanMount() {
			exposed := "tasks can read " + strings.Join(readable, " and ") + ", which the node cannot hide"
			s.warning = strings.TrimPrefix(s.warning+"; "+exposed, "; ")
			s.exposesCredentials = true
		}
	}
	if s.warning != "" {
		s.Logger.Warn("this node does not keep its tasks apart; see docs/operations/security.md", "why", s.warning, "runs_only_admins_jobs", s.trustedOnly())
	} else if !s.pidNamespace {
		s.Logger.Info("the node may not make PID namespaces, so tasks can see the command lines of other processes")
	}
	return nil
}
