package credentials

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// maxRounds bounds how often one revocation asks the fleet again because the last answers brought news.
const maxRounds = 4

// A tokenName is the name or the ID of a token. Two nodes that were out of touch may each have made a token of one name.
type tokenName string

func (n tokenName) matches(r access.Record) bool { return r.Name == string(n) || r.ID() == string(n) }

// revoked returns a record as a revocation by this name leaves it.
func (n tokenName) revoked(r access.Record, now time.Time) access.Record {
	if r.Revoked = true; r.Name == string(n) && now.After(r.NameRevoked) {
		r.NameRevoked = now
	}
	return r
}

// named returns the records that a name matches, oldest first.
func (w *Manager) named(name tokenName) []access.Record {
	return slices.DeleteFunc(w.byAge(), func(r access.Record) bool { return !name.matches(r) })
}

// revokeToken revokes all that have the name, including those that only other nodes have heard of.
func (w *Manager) revokeToken(ctx context.Context, req adminapi.TokenName) (change adminapi.TokenChange, err error) {
	name := tokenName(req.Name)
	if len(w.named(name)) == 0 {
		if unreached := w.exchange(ctx, access.Keyring{}); len(w.named(name)) == 0 {
			return change, w.unknownToken(name, unreached)
		}
	}
	for round := range maxRounds {
		revoked, err := w.revokeHere(ctx, name)
		if err != nil && round > 0 {
			break // Others of the name have been revoked, so this is no plain refusal.
		} else if err != nil {
			return change, err
		}
		change.Unreached = w.spreadRevocation(ctx, revoked)
		if all := w.named(name); !slices.ContainsFunc(all, func(r access.Record) bool { return !r.Revoked }) {
			last := revoked.Tokens[len(revoked.Tokens)-1]
			if len(all) > 0 { // A full keyring may have just forgotten them.
				last = all[len(all)-1]
			}
			change.Token = w.describe(last)
			if len(change.Unreached) > 0 && last.Name == req.Name && last.Has(access.RoleAdmin) {
				return change, adminapi.Errorf(adminapi.Unknown, codeUnconfirmed,
					"the token %s is revoked, but %s did not answer, and may know another admin's token named %s",
					last.ID(), strings.Join(change.Unreached, ", "), name).
					Advise("If that is the token that you meant, nothing more is needed. A revocation by ID leaves no such doubt.")
			}
			return change, w.checkLasting()
		}
	}
	return change, adminapi.Errorf(adminapi.Unknown, codeUnconfirmed, "some tokens named %s are revoked, but not all", name).
		Advise("Revoke the others by their IDs, which `cellstone token list` shows.")
}

// codeUnconfirmed says that a revocation is in force, but may not last, or may not have ended what was meant.
const codeUnconfirmed = "revocation_unconfirmed"

func (w *Manager) unknownToken(name tokenName, unreached []string) error {
	if unreached = w.withUnknownCells(unreached); len(unreached) > 0 {
		return adminapi.Errorf(adminapi.NotFound, "unknown_token", "no node that answered knows a token %q; no answer came from %s",
			name, strings.Join(unreached, ", ")).Advise("If the name is right, run the command at the node that made the token.")
	}
	return adminapi.Errorf(adminapi.NotFound, "unknown_token", "there is no token %q", name).Advise("`cellstone token list` shows them.")
}

func (w *Manager) withUnknownCells(unreached []string) []string {
	if w.fleet.Circle().CellsUnknown {
		return append(unreached, "the other cells")
	}
	return unreached
}

// checkLasting fails a revocation that a restart could undo, or that can neither reach the other cells nor name them.
func (w *Manager) checkLasting() error { return w.checkChangeLasts(codeUnconfirmed, "revocation") }

// checkChangeLasts is checkLasting for any change of the keyring.
func (w *Manager) checkChangeLasts(code, change string) error {
	if err := w.ring.save(); err != nil {
		return adminapi.Errorf(adminapi.Unknown, code, "the %s is in force, but %s cannot save it, so a restart could undo it: %v", change, w.cfg.Node, err).
			Advise("Run the command again with the --addr of another node, or once that disk takes writes.")
	}
	if !w.fleet.Circle().CellsUnknown {
		return nil
	}
	return adminapi.Errorf(adminapi.Unknown, code, "%s has stored the %s, but does not know the fleet's cells, and so has told none", w.cfg.Node, change).
		Advise("Run the command again with the --addr of a node in a cell that is serving.")
}

// revokeHere revokes the tokens of a name in this node's keyring, unless the nodes that answer would be left with no admin. It
// returns their records, oldest first, after those of any suspended tokens that end with them.
func (w *Manager) revokeHere(ctx context.Context, name tokenName) (access.Keyring, error) {
	var shared access.Keyring // The records of admins that every node which answers is known to have.
	for round := range maxRounds {
		revoked, admins, err := w.tryRevoke(name, shared, round == 0)
		if err != nil || !revoked.Empty() {
			return revoked, err
		}
		w.exchange(ctx, admins) // A leaked token cannot wait for a dead node.
		shared = admins
	}
	return access.Keyring{}, adminapi.Errorf(adminapi.Refused, codeLastAdmin, "the other tokens with the role admin are being revoked too").
		Advise("See `cellstone token list`, and try again.")
}

const codeLastAdmin = "last_admin"

// spreadRevocation sends all records of admins too, so that no node takes a suspended token for the last.
func (w *Manager) spreadRevocation(ctx context.Context, revoked access.Keyring) (unreached []string) {
	if !revoked.Admins().Empty() {
		revoked = revoked.Merge(w.ring.get().Admins())
	}
	return w.exchange(ctx, revoked)
}

// tryRevoke either revokes, or returns the records of admins that every node must have first.
func (w *Manager) tryRevoke(name tokenName, shared access.Keyring, isFirstTry bool) (revoked, admins access.Keyring, err error) {
	w.deciding.Lock()
	defer w.settle()
	defer w.deciding.Unlock()
	ring, now := w.ring.get(), w.cfg.Now().UTC()
	succession := ring.Succession(name.matches, now)
	switch {
	case !w.SpeaksTLS(), succession.SafeAlone(): // Without TLS, the --token is an admin's for ever.
	case succession.SafeIfAllKnow() && ring.Admins().Since(shared).Empty():
	case len(succession.Staying) == 0:
		return revoked, admins, lastAdmin(name, len(succession.Leaving))
	default:
		for i, r := range succession.Leaving {
			if isFirstTry || r.Ballot == 0 {
				succession.Leaving[i].Ballot = ring.NextBallot()
			}
		}
		w.ring.merge(access.Keyring{Tokens: succession.Leaving})
		return revoked, w.ring.get().Admins(), nil
	}
	for _, r := range w.named(name) {
		revoked.Tokens = append(revoked.Tokens, name.revoked(r, now))
	}
	if revoked.Empty() {
		return revoked, admins, w.unknownToken(name, nil)
	}
	for _, r := range ring.RevivedBy(revoked) { // The admin that stays is too brief to succeed it, but succeeds its successor.
		r.Revoked = true
		revoked.Tokens = slices.Insert(revoked.Tokens, 0, r)
	}
	w.ring.merge(revoked)
	return revoked, admins, nil
}

func lastAdmin(name tokenName, tokens int) error {
	if tokens > 1 {
		return adminapi.Errorf(adminapi.Refused, codeLastAdmin, "all %d tokens with the role admin are named %s", tokens, name).
			Advise("Revoke one by its ID, which `cellstone token list` shows.")
	}
	return adminapi.Errorf(adminapi.Refused, codeLastAdmin, "%s is the only token with the role admin, apart from any that expire within an hour", name).
		Advise("Create another first.")
}
