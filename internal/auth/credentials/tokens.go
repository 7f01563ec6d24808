package credentials

import (
	"context"
	"crypto/rand"
	"net/http"
	"slices"

	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/platform/gossip"
)

// maxTokens counts those that have ended too, since a revocation is kept until its token has long expired.
const maxTokens = 10_000

var errTooMany = adminapi.Errorf(adminapi.Refused, "too_many_tokens", "the fleet has had %d tokens, which is the limit", maxTokens)

// Handle adds the credential manager's methods to mux. The caller checks who may call them.
func (w *Manager) Handle(mux *http.ServeMux) {
	adminapi.Handle(mux,
		adminapi.MethodCreateToken.Serve(w.createToken),
		adminapi.MethodRevokeToken.Serve(w.revokeToken),
		adminapi.MethodRevokeTasks.Serve(w.revokeTasks),
		adminapi.MethodRevokeNode.Serve(w.revokeNode),
		adminapi.MethodTokens.Serve(w.listTokens),
		MethodCertify.Serve(w.certify),
		MethodTell.ServeUpTo(gossip.MaxMessageSize, w.hear),
	)
}

func (w *Manager) createToken(ctx context.Context, req adminapi.TokenRequest) (adminapi.TokenChange, error) {
	r, err := w.register(req)
	if err != nil {
		return adminapi.TokenChange{}, err
	}
	change := adminapi.TokenChange{Token: w.describe(r), Unreached: w.announce(ctx, access.Keyring{Tokens: []access.Record{r}})}
	if r.Has(access.RoleJoin) {
		change.Signers = w.ring.get().SignerAddrs()
	}
	return change, nil
}

func (w *Manager) register(req adminapi.TokenRequest) (r access.Record, err error) {
	w.changing.Lock()
	defer w.changing.Unlock()
	w.learn(w.removals())
	if r, err = w.recordFor(req); err != nil {
		return r, adminapi.Errorf(adminapi.Invalid, "bad_request", "%v", err)
	}
	switch old, repeated := w.ring.get().Find(r.Hash); {
	case repeated:
		return old, nil
	case r.Has(access.RoleJoin) && !w.SpeaksTLS():
		return r, errNoTLS
	case slices.ContainsFunc(w.valid(), func(other access.Record) bool { return other.Name == r.Name }):
		return r, adminapi.Errorf(adminapi.Refused, "name_taken", "there is a token named %s", r.Name).Advise("Choose another name, or revoke that one first.")
	case len(w.ring.get().Tokens) >= maxTokens:
		return r, errTooMany
	}
	w.learn(access.Keyring{Tokens: []access.Record{r}})
	return r, nil
}

func (w *Manager) recordFor(req adminapi.TokenRequest) (r access.Record, err error) {
	r = access.Record{Hash: req.Hash, Name: req.Name, Created: w.cfg.Now().UTC(), Removals: len(w.ring.get().Removals)}
	if req.TTL != 0 {
		r.Expires = r.Created.Add(req.TTL)
	}
	if r.Roles, err = access.ParseRoles(req.Roles); err != nil {
		return r, err
	}
	return r, r.Validate()
}

func (w *Manager) valid() []access.Record {
	ring, now := w.ring.get(), w.cfg.Now()
	return slices.DeleteFunc(slices.Clone(ring.Tokens), func(r access.Record) bool { return ring.StateOf(r, now) != access.Valid })
}

// revokeToken revokes all that have the name: two nodes that were out of touch may each have made one.
func (w *Manager) revokeToken(ctx context.Context, req adminapi.TokenName) (adminapi.TokenChange, error) {
	named := func(r access.Record) bool { return r.Name == req.Name || r.ID() == req.Name }
	var news access.Keyring
	for _, r := range w.byAge() {
		if r.Revoked = true; named(r) {
			news.Tokens = append(news.Tokens, r)
		}
	}
	if news.Empty() {
		return adminapi.TokenChange{}, adminapi.Errorf(adminapi.NotFound, "unknown_token", "there is no token %q", req.Name).Advise("`cellstone token list` shows them.")
	}
	admins := slices.DeleteFunc(w.valid(), func(r access.Record) bool { return !r.Has(access.RoleAdmin) })
	if w.SpeaksTLS() && len(admins) > 0 && len(slices.DeleteFunc(slices.Clone(admins), named)) == 0 {
		if len(admins) > 1 {
			return adminapi.TokenChange{}, adminapi.Errorf(adminapi.Refused, "last_admin", "all %d tokens with the role admin are named %s", len(admins), req.Name).
				Advise("Revoke one by its ID, which `cellstone token list` shows.")
		}
		return adminapi.TokenChange{}, adminapi.Errorf(adminapi.Refused, "last_admin", "%s is the only token with the role admin", req.Name).Advise("Create another first.")
	}
	w.learn(news)
	return adminapi.TokenChange{Token: w.describe(news.Tokens[len(news.Tokens)-1]), Unreached: w.announce(ctx, news)}, nil
}

// revokeTasks ends the tokens that a job's tasks have been given so far.
func (w *Manager) revokeTasks(ctx context.Context, req adminapi.TokenName) (change adminapi.TokenChange, err error) {
	switch {
	case !w.SpeaksTLS():
		return change, adminapi.Errorf(adminapi.Invalid, "no_tls", "without TLS, the tokens of tasks end only when --node-secret is changed")
	case !access.IsName(req.Name):
		return change, adminapi.Errorf(adminapi.Invalid, "bad_request", "that is not the name of a job")
	case len(w.ring.get().Jobs) >= maxTokens:
		return change, errTooMany
	}
	news := w.learn(access.Keyring{Jobs: []access.Removal{{Name: req.Name, ID: rand.Text()[:8]}}})
	return adminapi.TokenChange{Token: adminapi.Token{Name: req.Name, State: string(access.Revoked)}, Unreached: w.announce(ctx, news)}, nil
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
	news := w.learn(access.Keyring{Removals: []access.Removal{{Name: req.Name, ID: rand.Text()[:8]}}})
	return adminapi.TokenChange{Token: adminapi.Token{Name: req.Name, State: string(access.Revoked)}, Unreached: w.announce(ctx, news)}, nil
}

var errNodeName = adminapi.Errorf(adminapi.Invalid, "bad_request", "a node is named as CELL/NODE, in at most 128 bytes and with no spaces")

func (w *Manager) listTokens(context.Context, adminapi.None) ([]adminapi.Token, error) {
	tokens := []adminapi.Token{}
	for _, r := range w.byAge() {
		tokens = append(tokens, w.describe(r))
	}
	return tokens, nil
}

func (w *Manager) byAge() []access.Record {
	return slices.SortedStableFunc(slices.Values(w.ring.get().Tokens), func(a, b access.Record) int { return a.Created.Compare(b.Created) })
}

func (w *Manager) describe(r access.Record) adminapi.Token {
	t := adminapi.Token{ID: r.ID(), Name: r.Name, Created: r.Created, Expires: r.Expires, State: string(w.ring.get().StateOf(r, w.cfg.Now()))}
	for _, role := range r.Roles {
		t.Roles = append(t.Roles, string(role))
	}
	return t
}
