package cli

import (
	"context"
	"time"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const insistEvery = 200 * time.Millisecond

// probe allows far longer than a busy node needs to describe its own process.
var probe = adminapi.Probe{Every: time.Second, Timeout: 5 * time.Second}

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
		if !mayPass(err) {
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
		err = probe.While(ctx, node, func(ctx context.Context) error { return call(ctx, contact{node, status}) })
		err = unanswered(exitUnknown, err)
	}
	if err == nil || changes && classify(err).exit == exitUnknown {
		return err
	}
	return asRefusal(classify(err), directoryIsSilent)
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

// mayPass reports whether a call has failed, and is worth making again.
func mayPass(err error) bool {
	return err != nil && (classify(err).exit == exitUnknown || adminapi.IsPassing(classify(err).code))
}

func hasCode(err error, code string) bool { return err != nil && classify(err).code == code }

func pause(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}
