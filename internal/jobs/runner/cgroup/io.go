package cgroup

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// IOLimits hold on one disk, for reads and for writes apart. The zero IOLimits limit nothing.
type IOLimits struct {
	Disk                         string // As MAJOR:MINOR.
	BytesPerSecond, OpsPerSecond int64
}

// WithIO returns the node's own group as one whose children can have IOLimits, or says why they cannot.
func (g Group) WithIO() (Group, error) {
	if g.Unified != "" {
		if !slices.Contains(read(g.Unified, "cgroup.controllers"), "io") {
			return g, fmt.Errorf("%s lacks the io controller", g.Unified)
		}
		return g, nil
	}
	groups, _ := os.ReadFile("/proc/self/cgroup")
	mounts, _ := os.ReadFile("/proc/self/mountinfo")
	if g.IO = folder(string(groups), string(mounts), "blkio"); g.IO == "" || g.Memory == "" {
		return g, errors.New("the cpu, memory and blkio controllers are not all in use")
	}
	return g, unix.Access(g.IO+"/blkio.throttle.write_bps_device", unix.W_OK)
}

// LimitsBufferedWrites is false with v1, which sees only the writes that a task waits for.
func (g Group) LimitsBufferedWrites() bool { return g.Unified != "" }

// DiskOf returns the whole disk that a folder is on. The kernel takes no limit on a partition.
func DiskOf(dir string) (string, error) {
	var stat unix.Stat_t
	if err := unix.Stat(dir, &stat); err != nil {
		return "", err
	}
	device := fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(stat.Dev), unix.Minor(stat.Dev))
	if len(read(device, "partition")) > 0 {
		device += "/.." // It is a link, so this must not be cleaned away.
	}
	var disk string
	text, err := os.ReadFile(device + "/dev")
	if _, unread := fmt.Sscan(string(text), &disk); err != nil || unread != nil {
		return "", fmt.Errorf("%s is on no single block device", dir)
	}
	return disk, nil
}

func (g Group) limitIO(l IOLimits) error {
	if l.Disk == "" {
		return nil
	}
	bytes, ops := fmt.Sprint(l.Disk, " ", l.BytesPerSecond), fmt.Sprint(l.Disk, " ", l.OpsPerSecond)
	return errors.Join(
		write(g.Child("..").Unified, "cgroup.subtree_control", "+io"), // Only now, since the node's unit must turn it off again.
		write(g.Unified, "io.max", fmt.Sprintf("%s rbps=%d wbps=%[2]d riops=%d wiops=%[3]d", l.Disk, l.BytesPerSecond, l.OpsPerSecond)),
		write(g.IO, "blkio.throttle.read_bps_device", bytes), write(g.IO, "blkio.throttle.write_bps_device", bytes),
		write(g.IO, "blkio.throttle.read_iops_device", ops), write(g.IO, "blkio.throttle.write_iops_device", ops))
}

// Hasten lifts the limits that could keep killed members from dying. An idle one may get no CPU for a minute, and none can
// die while it waits for a write.
func (g Group) Hasten(l Limits) {
	if l.Idle {
		write(cmp.Or(g.Unified, g.CPU), "cpu.idle", 0)
		write(g.Unified, "cpu.weight", 100)
		write(g.CPU, "cpu.shares", 1024)
	}
	g.limitIO(IOLimits{Disk: l.IO.Disk, BytesPerSecond: 1 << 40, OpsPerSecond: 1 << 30})
}
