package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/pflag"

	"github.com/cellstone/cellstone/internal/control/placement"
	"github.com/cellstone/cellstone/internal/jobs/runner/cgroup"
	"github.com/cellstone/cellstone/internal/server/node"
)

// processSettings say how many nodes `node run` runs, and which of them this process is.
type processSettings struct {
	count  int // Zero for as many as the machine can use.
	number int // Zero unless a supervisor has started this process.
}

func (p *processSettings) addFlags(settings *pflag.FlagSet) {
	p.count = 1
	settings.Var((*placement.CountOrAuto)(&p.count), "processes",
		"how many nodes to run, each in its own process and on the next port; auto is one for each 3 cores and 2GiB of --memory")
}

func (p *processSettings) addNumberFlag(flags *pflag.FlagSet) {
	flags.IntVar(&p.number, "process", 0, "which of the --processes this is")
	flags.Lookup("process").Hidden = true
}

// apply makes cfg this process's own, or else settles how many there are to be.
func (p *processSettings) apply(cfg *node.Config, memoryChosen bool) (err error) {
	switch {
	case p.number == 0:
		p.count, cfg.Memory, err = cfg.PlanProcesses(p.count, memoryChosen, node.OwnHardware())
	case p.number < 0 || p.number > p.count:
		err = fmt.Errorf("%w: there is no process %d among %d", node.ErrBadConfig, p.number, p.count)
	default:
		*cfg, err = cfg.ForProcess(p.number, p.count)
	}
	return err
}

func (p *processSettings) supervises() bool { return p.number == 0 && p.count > 1 }

// explain words an error that needs a person. Many say to empty the node's folder, and the first node's holds the others'.
func (p *processSettings) explain(err error, cfg node.Config) error {
	failure := fail(exitInvalid, "bad_config", "%v", err)
	if p.number == 1 && p.count > 1 {
		return failure.advise("If you empty %s, keep its folders `process-*`, which hold the data of the machine's other nodes.", cfg.DataDir)
	}
	return failure
}

// superviseProcesses runs this command once for each of a machine's nodes, until ctx ends and they have stopped.
func superviseProcesses(ctx context.Context, cfg node.Config, count int) error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	if !cfg.Tasks.NoCgroups {
		// It can make room for the tasks' groups only while this process is alone in its own. The first node logs any failure.
		_, _ = cgroup.Own()
	}
	var running sync.WaitGroup
	for number := 1; number <= count; number++ {
		args := append(os.Args[1:len(os.Args):len(os.Args)],
			fmt.Sprint("--processes=", count), fmt.Sprint("--process=", number), fmt.Sprintf("--memory=%dB", uint64(cfg.Memory)))
		running.Go(func() { keepRunning(ctx, program, args, cfg.Logger.With("process", number)) })
	}
	running.Wait()
	if ctx.Err() == nil {
		return fmt.Errorf("%w: none of the %d processes can run, for the reasons above", node.ErrBadConfig, count)
	}
	return nil
}

// keepRunning treats one process as the systemd unit treats a node. It returns once ctx has ended, or a person is needed.
func keepRunning(ctx context.Context, program string, args []string, log *slog.Logger) {
	runtime.LockOSThread() // The kernel ties the child to the thread that started it.
	defer runtime.UnlockOSThread()
	for ctx.Err() == nil {
		cmd := exec.CommandContext(ctx, program, args...)
		cmd.Stderr = os.Stderr
		cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL} // So Ctrl-C reaches it only once.
		cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
		err := cmd.Run()
		if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.ExitCode() == exitInvalid {
			log.Error("a node of this machine stays down until its configuration is put right")
			return
		}
		select {
		case <-ctx.Done():
		case <-time.After(time.Second):
			log.Warn("a node of this machine has ended, and is started again", "error", err)
		}
	}
}
