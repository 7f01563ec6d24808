package access

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/cellstone/cellstone/internal/model/job"
)

var epoch = time.Unix(1_800_000_000, 0).UTC()

// keyrings draws from so few values that records collide.
func keyrings() *rapid.Generator[Keyring] {
	name := rapid.SampledFrom([]string{"a", "b", "c"})
	moment := rapid.SampledFrom([]time.Time{epoch, epoch.Add(time.Hour)})
	removals := rapid.SliceOf(rapid.Custom(func(t *rapid.T) Removal { return Removal{name.Draw(t, "name"), name.Draw(t, "id")} }))
	tokens := rapid.SliceOf(rapid.Custom(func(t *rapid.T) Record {
		return Record{Hash: Hash(name.Draw(t, "token")), Name: name.Draw(t, "name"), Created: moment.Draw(t, "created"), Revoked: rapid.Bool().Draw(t, "revoked")}
	}))
	signers := rapid.SliceOf(rapid.Custom(func(t *rapid.T) Signer {
		return Signer{name.Draw(t, "node"), name.Draw(t, "addr"), moment.Draw(t, "since"), rapid.IntRange(0, 1).Draw(t, "generation")}
	}))
	secrets := rapid.SliceOf(rapid.Custom(func(t *rapid.T) Secret {
		return Secret{Name: name.Draw(t, "secret"), Changed: moment.Draw(t, "changed"), Sealed: rapid.SampledFrom([][]byte{nil, {1}, {2}}).Draw(t, "sealed")}
	}))
	pools := rapid.SliceOf(rapid.Custom(func(t *rapid.T) Pool {
		return Pool{name.Draw(t, "pool"), moment.Draw(t, "changed"), rapid.Bool().Draw(t, "open")}
	}))
	quotas := rapid.SliceOf(rapid.Custom(func(t *rapid.T) Quota {
		return Quota{name.Draw(t, "team"), moment.Draw(t, "changed"), job.Quota{MaxPriority: rapid.Ptr(rapid.IntRange(0, 1), true).Draw(t, "priority")}}
	}))
	return rapid.Custom(func(t *rapid.T) Keyring {
		return Keyring{}.Merge(Keyring{
			tokens.Draw(t, "tokens"), removals.Draw(t, "nodes"), removals.Draw(t, "jobs"), signers.Draw(t, "signers"), secrets.Draw(t, "secrets"),
			pools.Draw(t, "pools"), quotas.Draw(t, "quotas"),
		})
	})
}

func TestKeyringsAgreeWhateverOrderNewsComesIn(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, b, c := keyrings().Draw(t, "a"), keyrings().Draw(t, "b"), keyrings().Draw(t, "c")
		all := a.Merge(b).Merge(c)
		for name, other := range map[string]Keyring{
			"backward": c.Merge(b).Merge(a), "grouped": a.Merge(c.Merge(b)), "twice": all.Merge(b), "by news alone": a.Merge(all.Since(a)),
		} {
			if other.Digest() != all.Digest() {
				t.Fatalf("%s: got %+v, want %+v", name, other, all)
			}
		}
		if news := b.Since(all); !news.Empty() {
			t.Fatalf("%+v is no news", news)
		}
	})
}

func TestNoMergeBringsBackWhatHasEnded(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, b := keyrings().Draw(t, "a"), keyrings().Draw(t, "b")
		bases := []Basis{{Node: Identity{"a", 1}}, {Job: Identity{"b", 0}}}
		for _, r := range a.Tokens {
			bases = append(bases, Basis{Token: r.Hash})
		}
		for _, basis := range bases {
			if !a.Upholds(basis, epoch) && b.Merge(a).Upholds(basis, epoch) {
				t.Fatalf("%+v is back", basis)
			}
		}
	})
}

func TestTheExpiryOfItsSuccessorBringsNoSuspendedTokenBack(t *testing.T) {
	admin := []Role{RoleAdmin}
	ring := Keyring{}.Merge(Keyring{Tokens: []Record{
		{Hash: Hash("leaked"), Roles: admin}, {Hash: Hash("leaked"), Roles: admin, Suspended: epoch},
		{Hash: Hash("own"), Roles: admin, Expires: epoch.Add(2 * time.Hour)},
	}})
	for hours := range time.Duration(4) {
		if _, valid := ring.Grant("leaked", epoch.Add(hours*time.Hour)); valid {
			t.Errorf("it is valid after %d hours", hours)
		}
	}
}

func TestWhatEndsAToken(t *testing.T) {
	ring := Keyring{}.Merge(Keyring{Tokens: []Record{
		{Hash: Hash("shop"), Roles: []Role{Write("orders")}},
		{Hash: Hash("rack"), Roles: []Role{RoleJoin}, Expires: epoch.Add(time.Hour)},
	}})
	removed := ring.Merge(Keyring{Removals: []Removal{{"east-1/n7", "7"}}})
	for name, tc := range map[string]struct {
		ring  Keyring
		token string
		after time.Duration
		valid bool
	}{
		"in time":                     {ring, "rack", time.Hour - 1, true},
		"at its expiry":               {ring, "rack", time.Hour, false},
		"for ever":                    {ring, "shop", 1e6 * time.Hour, true},
		"unknown":                     {ring, "other", 0, false},
		"a join token, at a removal":  {removed, "rack", 0, false},
		"another token, at a removal": {removed, "shop", 0, true},
	} {
		if _, valid := tc.ring.Grant(tc.token, epoch.Add(tc.after)); valid != tc.valid {
			t.Errorf("%s: got %v", name, valid)
		}
	}
	if removed.Upholds(Basis{Node: ring.Newcomer("east-1/n7")}, epoch) || !removed.Upholds(Basis{Node: ring.Newcomer("west-1/n7")}, epoch) {
		t.Error("a removal shuts out its own node, and no other")
	}
}

func TestBadRolesAreRefused(t *testing.T) {
	for _, roles := range [][]string{nil, {"root"}, {"read"}, {"read:"}, {"write:a b"}, {"write:(jobs)"}, {"admin:x"}, {"join", "look"}} {
		if got, err := ParseRoles(roles); err == nil {
			t.Errorf("%q passed as %q", roles, got)
		}
	}
}
