package access

import (
	"cmp"
	"slices"
	"time"
)

// Each revocation of an admin's token counts on another, its successor. A fleet loses its last admin only if those form
// a cycle, as when two admins revoke each other at two nodes. Two rules prevent that, with no leader:
//
//   - A node may count on a newer token that has no Ballot, without asking anybody.
//   - To count on any other, it gives the tokens that it would revoke a new Ballot, and first makes sure that every node
//     has the same records of admins as it has. Of two such attempts, the one with the higher Ballot goes ahead.
//
// A node that does not answer is not waited for, and no revocation is undone. So the two sides of a cut can revoke each
// other's admins, and the authority's folder must then make another.
//
// Releases up to a70e083e suspended the tokens instead. The one that was suspended last is valid while there is no other admin.
//
// See journal/bugs/5164-two-revokes-left-no-admin.md and journal/bugs/9205-a-revoked-admin-came-back.md.

// shortestSuccession is how long a successor must stay valid, unless it outlasts the token that is revoked.
const shortestSuccession = time.Hour

// Admins returns the records of the tokens with the role admin, including those that have ended.
func (k Keyring) Admins() Keyring {
	return Keyring{Tokens: slices.DeleteFunc(slices.Clone(k.Tokens), func(r Record) bool { return !r.Has(RoleAdmin) })}
}

// NextBallot returns a Record.Ballot that is above all in the keyring.
func (k Keyring) NextBallot() (ballot int) {
	for _, r := range k.Tokens {
		ballot = max(ballot, r.Ballot)
	}
	return ballot + 1
}

// maySucceed reports whether a token lasts long enough to take another's place at some time.
func (r Record) maySucceed(leaving Record, at time.Time) bool {
	outlasts := !leaving.Expires.IsZero() && !leaving.Expires.After(r.Expires)
	return outlasts || !r.expiredAt(at.Add(shortestSuccession))
}

// hasSuccessor reports whether another admin's token has taken the place of a suspended one. That one's expiry does not undo it.
func (k Keyring) hasSuccessor(suspended Record) bool {
	return slices.ContainsFunc(k.Tokens, func(r Record) bool {
		stays := r.Suspended.IsZero() || cmp.Or(r.Suspended.Compare(suspended.Suspended), byHash(r, suspended)) > 0
		since := slices.MaxFunc([]time.Time{r.Created, suspended.Suspended}, time.Time.Compare)
		return r.Has(RoleAdmin) && !r.Revoked && stays && r.maySucceed(suspended, since)
	})
}

// RevivedBy returns the suspended tokens that some revocations would make valid again.
func (k Keyring) RevivedBy(revocations Keyring) []Record {
	after := k.Merge(revocations)
	return slices.DeleteFunc(after.Admins().Tokens, func(r Record) bool {
		return r.Revoked || r.Suspended.IsZero() || !k.hasSuccessor(r) || after.hasSuccessor(r)
	})
}

// A Succession is what a revocation would do to the tokens of admins. Those that stay are valid. Those that leave are valid or suspended.
type Succession struct {
	Leaving, Staying []Record
}

// Succession returns the effect of revoking some tokens.
func (k Keyring) Succession(revoked func(Record) bool, now time.Time) (s Succession) {
	for _, r := range k.Admins().Tokens {
		switch {
		case r.Revoked || r.expiredAt(now):
		case revoked(r):
			s.Leaving = append(s.Leaving, r)
		case k.StateOf(r, now) == Valid:
			s.Staying = append(s.Staying, r)
		}
	}
	s.Staying = slices.DeleteFunc(s.Staying, func(r Record) bool {
		return slices.ContainsFunc(s.Leaving, func(leaving Record) bool { return !r.maySucceed(leaving, now) })
	})
	return s
}

// SafeAlone reports whether an admin is left whatever other nodes are doing.
func (s Succession) SafeAlone() bool {
	return s.eachHas(func(leaving, successor Record) bool {
		return successor.Ballot == 0 && cmp.Or(successor.Created.Compare(leaving.Created), byHash(successor, leaving)) > 0
	})
}

// SafeIfAllKnow reports whether an admin is left, provided that every node has the same records of admins.
func (s Succession) SafeIfAllKnow() bool {
	return s.eachHas(func(leaving, successor Record) bool {
		return leaving.Ballot > 0 && cmp.Or(cmp.Compare(successor.Ballot, leaving.Ballot), byHash(successor, leaving)) < 0
	})
}

func (s Succession) eachHas(suits func(leaving, successor Record) bool) bool {
	for _, leaving := range s.Leaving {
		if !slices.ContainsFunc(s.Staying, func(successor Record) bool { return suits(leaving, successor) }) {
			return false
		}
	}
	return true
}
