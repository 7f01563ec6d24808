package container

import (
	"cmp"
	"fmt"
	"os"
	"path"

	specs "github.com/opencontainers/runtime-spec/specs-go"

	"github.com/cellstone/cellstone/internal/jobs/runner/sandbox"
)

// runtimeSpec gives the process no capability. Its group is that of the image's files: see package image.
func runtimeSpec(c Spec, task sandbox.Spec) specs.Spec {
	process := &specs.Process{
		Args: task.Command, Env: sandbox.Environ(task.Env, task.Defaults(Home)), Cwd: path.Join("/", cmp.Or(c.WorkingDir, Home)),
		User: specs.User{UID: uint32(task.User.UID), GID: uint32(os.Getegid())}, NoNewPrivileges: true, Capabilities: &specs.LinuxCapabilities{},
	}
	if task.Threads > 0 {
		process.Rlimits = []specs.POSIXRlimit{{Type: "RLIMIT_NPROC", Soft: uint64(task.Threads), Hard: uint64(task.Threads)}}
	}
	return specs.Spec{
		Version: "1.0.2", Root: &specs.Root{Path: "root"}, Process: process, Mounts: mounts(c, task),
		Linux: &specs.Linux{
			Namespaces:    []specs.LinuxNamespace{{Type: specs.MountNamespace}, {Type: specs.IPCNamespace}},
			MaskedPaths:   []string{"/proc/kcore", "/proc/keys", "/proc/timer_list", "/sys/firmware"},
			ReadonlyPaths: []string{"/proc/sys", "/proc/sysrq-trigger"},
		},
	}
}

func mounts(c Spec, task sandbox.Spec) []specs.Mount {
	own := func(kind, at string, options ...string) specs.Mount {
		return specs.Mount{Destination: at, Type: kind, Source: kind, Options: append(options, "nosuid")}
	}
	shared := func(from, at, access string) specs.Mount {
		return specs.Mount{Destination: at, Type: "bind", Source: from, Options: []string{"bind", "nosuid", "nodev", access}}
	}
	all := []specs.Mount{
		own("proc", "/proc", "nodev", "noexec"), own("sysfs", "/sys", "nodev", "noexec", "ro"),
		own("tmpfs", "/dev", "mode=755", "size=64k"), own("devpts", "/dev/pts", "newinstance", "ptmxmode=0666"),
		own("tmpfs", "/dev/shm", "nodev", "mode=1777", fmt.Sprint("size=", task.Memory)),
		{Destination: cgroups, Type: "bind", Source: cgroupsDir, Options: []string{"rbind", "nosuid", "nodev", "noexec", "ro"}},
		shared(path.Join(task.Dir, HomeDir), Home, "rw"),
	}
	for _, file := range []string{"/etc/hosts", "/etc/resolv.conf", task.SecretsDir} { // It has the machine's network.
		if _, err := os.Stat(file); err == nil {
			all = append(all, shared(file, file, "ro"))
		}
	}
	return all
}
