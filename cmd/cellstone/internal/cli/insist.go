package cli

import (
	"context"
	"fmt"
	"net/url"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const (
	insistEvery = 200 * time.Millisecond

	// While a call waits for its answer, its node is probed every probeEvery. The call is given up if a probe gets no
	// answer within probeTimeout, which is far longer than a busy node needs to describe its own process.
	probeEvery   = time.Second
	probeTimeout = 5 * time.Second
)

// insist makes a call that is safe to repeat, through whichever node answers best,
// until it has a definite answer or ctx ends. A refusal that may pass is final
// after defaultTimeout, unless an earlier attempt may have changed something.
func (a *app) insist(ctx context.Context, changes bool, call func(context.Context, contact) error) error {
	finder, err := a.finder()
	if err != nil {
		return err
	}
	tried := attempts{changes: changes}
	for began := time.Now(); ; {
		err := attempt(ctx, finder, changes, call)
		if err == nil || !mayPass(err) {
			return tried.endWith(err)
		}
		tried.note(ctx, err)
		if tried.mustStop(ctx) || tried.doubt == nil && time.Since(began) >= defaultTimeout {
			return tried.giveUp()
		}
		pause(ctx, insistEvery)
	}
}

func attempt(ctx context.Context, finder adminapi.Finder, changes bool, call func(context.Context, contact) error) error {
	finder.Scope = adminapi.CellAndDirectory
	search, cancel := context.WithTimeout(ctx, defaultTimeout)
	defer cancel()
	node, status, err := finder.Find(search)
	if err != nil {
		return unanswered(exitRefused, err)
	}
	directoryIsSilent := status.Directory != nil && !status.Directory.Quorum
	if changes && directoryIsSilent {
		// It may only be slow. If it is down, no outcome should be in doubt.
		err = unanswered(exitRefused, node.PingDirectory(ctx))
	}
	if err == nil {
		err = whileItAnswers(ctx, node, func(ctx context.Context) error { return call(ctx, contact{node, status}) })
		err = unanswered(exitUnknown, err)
	}
	if err == nil || changes && classify(err).exit == exitUnknown {
		return err
	}
	return asRefusal(classify(err), directoryIsSilent)
}

// whileItAnswers makes a call to a node, and gives it up if the node stops answering probes. TCP's keepalive does not
// notice a process that is paused or hung, because its kernel still answers.
func whileItAnswers(ctx context.Context, node adminapi.Client, call func(context.Context) error) error {
	calling, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for pause(calling, probeEvery); answersProbe(calling, node); {
			pause(calling, probeEvery)
		}
	}()
	err := call(calling)
	if err != nil && calling.Err() != nil && ctx.Err() == nil {
		return &url.Error{URL: node.Addr, Err: fmt.Errorf("%s has stopped answering", node.Addr)}
	}
	return err
}

// answersProbe counts any prompt result as an answer. A broken connection ends the call by itself.
func answersProbe(ctx context.Context, node adminapi.Client) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	node.Usage(ctx)
	return ctx.Err() == nil
}

// asRefusal restates the failure of an attempt that cannot have changed anything.
func asRefusal(f *failure, directoryIsSilent bool) error {
	switch {
	case f.code == "canceled":
		return fail(exitRefused, f.code, "%s", f.detail)
	case f.code == "unreachable" && directoryIsSilent:
		return fail(exitRefused, adminapi.CodeNoDirectory, "the directory does not answer").advise("`cellstone status` shows its nodes.")
	case f.exit == exitUnknown:
		return fail(exitRefused, "unreachable", "%s", f.detail)
	}
	return f
}

func mayPass(err error) bool {
	f := classify(err)
	return f.exit == exitUnknown || slices.Contains([]string{"unreachable", adminapi.CodeCellUnreachable, adminapi.CodeNoDirectory, adminapi.CodeNotReady}, f.code)
}

func hasCode(err error, code string) bool { return err != nil && classify(err).code == code }

func pause(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}
