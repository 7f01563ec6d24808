package runner

import (
	"cmp"
	"fmt"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/cellstone/cellstone/internal/jobs/runner/supervisor"
	"github.com/cellstone/cellstone/internal/model/job"
)

// maxReason bounds what one task can add to its node's reports.
const maxReason = 400

func lost(why string) supervisor.Exit {
	return supervisor.Exit{Cause: supervisor.Broken, Detail: why, Code: supervisor.NoCode}
}

// judge says whose doing an exit was.
func judge(exit supervisor.Exit, memory job.Bytes) (job.Outcome, string) {
	switch exit.Cause {
	case supervisor.Finished:
		if exit.Code == 0 {
			return job.Succeeded, ""
		}
		return job.Failed, describeCode(exit.Code)
	case supervisor.BadProgram, supervisor.Unhealthy, supervisor.OutOfDisk:
		return job.Failed, brief(exit.Detail)
	case supervisor.OutOfMemory:
		return job.Failed, cmp.Or(exit.Detail, describeMemoryLimit(memory))
	case supervisor.Dismissed:
		return job.Stopped, cmp.Or(exit.Detail, "it was given notice")
	case supervisor.Expired:
		return job.Lost, "its lease ran out"
	case supervisor.Revoked:
		return job.Lost, "its lease was withdrawn"
	}
	return job.Lost, brief(exit.Detail)
}

func describeCode(code int) string {
	if signal := unix.SignalName(syscall.Signal(code - 128)); signal != "" {
		return fmt.Sprintf("it exited with code %d (%s)", code, signal)
	}
	return fmt.Sprintf("it exited with code %d", code)
}

// brief cuts from the middle, because an error ends with its cause.
func brief(reason string) string {
	if len(reason) > maxReason {
		reason = reason[:maxReason/4] + "..." + reason[len(reason)-maxReason*3/4:]
	}
	return strings.ToValidUTF8(reason, "")
}
