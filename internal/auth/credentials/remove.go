package credentials

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"strings"

	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// revokeTasks ends the tokens that a job's tasks have been given so far.
func (w *Manager) revokeTasks(ctx context.Context, req adminapi.TokenName) (change adminapi.TokenChange, err error) {
	switch {
	case !w.SpeaksTLS():
		return change, adminapi.Errorf(adminapi.Invalid, "no_tls", "without TLS, the tokens of tasks end only when --node-secret is changed")
	case !access.IsName(req.Name):
		return change, adminapi.Errorf(adminapi.Invalid, "bad_request", "that is not the name of a job")
	case len(w.ring.get().Jobs) >= maxTokens:
		return change, adminapi.Errorf(adminapi.Refused, codeTooMany, "the fleet has revoked the tokens of jobs %d times, which is the limit", maxTokens).
			Advise("Stop the job, or revoke the token that submitted it.")
	}
	return w.remove(ctx, req.Name, access.Keyring{Jobs: newRemoval(req.Name)}, w.fleet.FindJob)
}

// revokeNode shuts out a node that no cell can remove: its own is lost, or it never joined one.
func (w *Manager) revokeNode(ctx context.Context, req adminapi.TokenName) (change adminapi.TokenChange, err error) {
	switch {
	case !w.SpeaksTLS():
		return change, errNoTLS
	case !access.IsNodeName(req.Name):
		return change, errNodeName
	case req.Name == w.cfg.Node:
		return change, adminapi.Errorf(adminapi.Refused, "in_cell", "%s is the node that answers", req.Name).Advise("Use `cellstone node remove`.")
	}
	if err := w.CheckRemoval(ctx, req.Name); err != nil {
		return change, err
	}
	return w.remove(ctx, req.Name, access.Keyring{Removals: newRemoval(req.Name)}, w.fleet.FindNode)
}

var errNodeName = adminapi.Errorf(adminapi.Invalid, "bad_request", "a node is named as CELL/NODE, in at most 128 bytes and with no spaces")

func newRemoval(name string) []access.Removal {
	return []access.Removal{{Name: name, ID: rand.Text()[:8]}}
}

// remove announces the removal of a job or a node, and fails unless there is one of that name. It looks for that
// meanwhile, and not first, because whoever knows may be down, and a revocation must not wait for anybody.
func (w *Manager) remove(ctx context.Context, name string, removal access.Keyring, find func(context.Context, string) error) (adminapi.TokenChange, error) {
	found := make(chan error, 1)
	go func() { found <- find(ctx, name) }()
	w.learn(removal)
	change := adminapi.TokenChange{Token: adminapi.Token{Name: name, State: string(access.Revoked)}, Unreached: w.announce(ctx, removal)}
	err := <-found
	if failure, ok := errors.AsType[*adminapi.Error](err); ok && failure.Kind == adminapi.NotFound {
		return change, err
	} else if err != nil {
		unreached := cmp.Or(strings.Join(w.withUnknownCells(change.Unreached), ", "), "none")
		return change, adminapi.Errorf(adminapi.Unknown, codeUnconfirmed, "whatever is named %s is revoked (unreached: %s), but the name could not be checked: %v",
			name, unreached, err).Advise("If it is spelled right, nothing more is needed.")
	}
	return change, w.checkLasting()
}

// ShutOutCell ends the certificates that name a cell, and every join token.
func (w *Manager) ShutOutCell(ctx context.Context, cellID string) {
	if w.SpeaksTLS() {
		removal := access.Keyring{Removals: newRemoval(cellID)}
		w.learn(removal)
		w.announce(ctx, removal)
	}
}
