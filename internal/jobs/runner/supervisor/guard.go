package supervisor

import (
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"
)

// guard runs the supervisor, and cleans up after it. It has an Exit only if the
// supervisor failed. It touches no disk while the task lives.
func guard(p post) Exit {
	plan, err := readPlan()
	if err != nil {
		return broken(err)
	}
	// With a writer of our own, the pipe outlasts the node, and the next node can open it.
	writer, err := os.OpenFile(fmt.Sprint("/proc/self/fd/", termsFD), os.O_WRONLY, 0)
	if err != nil {
		return broken(err)
	}
	defer writer.Close()
	relayed, relay, err := os.Pipe()
	if err != nil {
		return broken(err)
	}
	defer relay.Close()
	var attr syscall.SysProcAttr
	userToKill := plan.Sandbox.User
	if plan.Sandbox.PIDNamespace {
		attr.Cloneflags = syscall.CLONE_NEWPID
		userToKill = nil // Killing the supervisor kills the whole task, and can reach nothing else.
	}
	pid, err := spawn(supervisorName, p.dir, []uintptr{planFD, 1, 2, relayed.Fd(), newsFD, statusFD}, &attr)
	if err != nil {
		return broken(fmt.Errorf("cannot start its supervisor: %w", err))
	}
	relayed.Close()

	children := newFamily(userToKill, false)
	go children.reap(pid)
	exit := p.stand(children, readTerms(io.TeeReader(p.terms, relay)))
	plan.Group.Hasten(plan.Limits)
	children.kill()
	if exit != (Exit{}) { // Otherwise the supervisor has done it.
		plan.Sandbox.User.FreeSharedMemory()
	}
	plan.Group.Remove()
	os.RemoveAll(plan.Sandbox.SecretsDir) // There may be no node by now.
	return exit
}

// stand waits for the supervisor to end, or to be late with its killing.
func (p post) stand(children *family, news <-chan Terms) Exit {
	terms := Terms{Until: (<-news).Until}
	for {
		late := terms.Until - KillMargin/2
		if Now() >= late {
			return terms.Exit()
		}
		p.alarm.set(late)
		select {
		case <-p.alarm.rings:
		case <-children.firstEnded:
			if children.code == 0 {
				return Exit{}
			}
			return broken(errors.New("its supervisor was killed"))
		case next, open := <-news:
			if !open {
				news = nil // The supervisor is gone, as we are about to hear.
			}
			terms = terms.Amend(Terms{Until: next.Until}, Now())
		}
	}
}
