package credentials

import (
	"context"
	"net/http"
	"slices"

	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/platform/gossip"
)

// maxTokens bounds each kind of token. It counts those that have ended too, since a revocation is kept until its token has long expired.
const maxTokens = 10_000

const codeTooMany = "too_many_tokens"

// kindOf sorts tokens so that those which are never forgotten cannot use up the room of the others, or keep nodes from joining.
func kindOf(r access.Record) string {
	switch {
	case r.Has(access.RoleJoin):
		return "join tokens"
	case r.Expires.IsZero():
		return "tokens with no --ttl"
	}
	return "tokens with a --ttl"
}

func (w *Manager) checkRoomFor(r access.Record) error {
	alike := slices.DeleteFunc(slices.Clone(w.ring.get().Tokens), func(other access.Record) bool { return kindOf(other) != kindOf(r) })
	if len(alike) < maxTokens {
		return nil
	}
	return adminapi.Errorf(adminapi.Refused, codeTooMany, "the fleet has had %d %s, which is the limit", maxTokens, kindOf(r)).
		Advise("Tokens with and without a --ttl are counted apart. A token stops counting 30 days after it expires.")
}

// Handle adds the credential manager's methods to mux. The caller checks who may call them.
func (w *Manager) Handle(mux *http.ServeMux) {
	adminapi.Handle(mux,
		adminapi.MethodCreateToken.Serve(w.createToken),
		adminapi.MethodRevokeToken.Serve(w.revokeToken),
		adminapi.MethodRevokeTasks.Serve(w.revokeTasks),
		adminapi.MethodRevokeNode.Serve(w.revokeNode),
		adminapi.MethodTokens.Serve(w.listTokens),
		adminapi.MethodPutSecret.Serve(w.putSecret),
		adminapi.MethodDeleteSecret.Serve(w.deleteSecret),
		adminapi.MethodSecrets.Serve(w.listSecrets),
		adminapi.MethodSetPool.Serve(w.setPool),
		adminapi.MethodPools.Serve(w.listPools),
		adminapi.MethodSetQuota.Serve(w.setQuota),
		adminapi.MethodDeleteQuota.Serve(w.deleteQuota),
		methodSecretsKey.Serve(w.giveSecretsKey),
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
	}
	if err := w.checkRoomFor(r); err != nil {
		return r, err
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
	if revoked := w.ring.get().NamesRevoked()[r.Name]; r.Created.Before(revoked) && !r.Has(access.RoleAdmin) {
		r.Created = revoked // The clock that dated that revocation was ahead, and it must not end a later token.
	}
	return r, r.Validate()
}

func (w *Manager) valid() []access.Record {
	ring, now := w.ring.get(), w.cfg.Now()
	return slices.DeleteFunc(slices.Clone(ring.Tokens), func(r access.Record) bool { return ring.StateOf(r, now) != access.Valid })
}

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
