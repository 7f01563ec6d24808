package runner

import (
	"os"
	"strings"
)

// An origin is the place from which a run was launched. A node finds a run's processes in its own /proc, by the path of
// the run's folder. If it finds none, that proves the run's end only if the node has the same origin: the disk may have
// been copied or moved while the task ran on. See journal/bugs/802-a-copied-disk-reports-no-exit.md.
type origin struct {
	BootID       string `json:"boot_id"`       // The kernel draws it at random each time that a machine starts.
	PIDNamespace string `json:"pid_namespace"` // Containers share a boot ID, but cannot see each other's processes.
	UID          int    `json:"uid"`           // A node recognizes only the supervisors of its own user.
	Dir          string `json:"dir"`           // The real path of the data folder.
}

func currentOrigin(dataDir string) origin {
	bootID, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	namespace, _ := os.Readlink("/proc/self/ns/pid") // It is missing if the kernel has no PID namespaces.
	return origin{BootID: strings.TrimSpace(string(bootID)), PIDNamespace: namespace, UID: os.Geteuid(), Dir: dataDir}
}

// is reports whether two origins are known to be the same.
func (o origin) is(other origin) bool { return o == other && o.BootID != "" }
