package access

import (
	"cmp"
	"encoding/json"
	"slices"
	"strings"
	"time"
)

// A Keyring is what a node knows of the fleet's credentials. Every node stores all of
// it, so checking a token asks nobody.
//
// Any two can be merged, in any order, and a revocation or a removal survives every
// merge. So it needs no leader and no quorum: news travels by whatever path is up.
// A Keyring is never changed once it is shared.
type Keyring struct {
	Tokens   []Record  `json:"tokens,omitempty"`   // In order of hash.
	Removals []Removal `json:"removals,omitempty"` // Of nodes and cells, in order of name.
	Jobs     []Removal `json:"jobs,omitempty"`     // Likewise.
	Signers  []Signer  `json:"signers,omitempty"`  // In order of node.
	Secrets  []Secret  `json:"secrets,omitempty"`  // In order of name.
	Pools    []Pool    `json:"pools,omitempty"`    // Likewise.
	Quotas   []Quota   `json:"quotas,omitempty"`   // In order of team.
}

// A Removal shuts out the certificates that a node or a cell has had so far, or the tokens of a job's tasks.
type Removal struct {
	Name string `json:"name"` // As in an Identity.
	ID   string `json:"id"`   // Tells it from other removals of that name.
}

// A Signer is a node that holds the authority's key.
type Signer struct {
	Node  string    `json:"node"`
	Addr  string    `json:"addr"`
	Since time.Time `json:"since"` // At this address.

	Generation int `json:"generation,omitempty"` // As in an Identity.
}

// Merge returns a keyring with all that either knows.
func (k Keyring) Merge(other Keyring) Keyring {
	return Keyring{
		Tokens:   revokeNamesakes(union(k.Tokens, other.Tokens, byHash, revokedFirst)),
		Removals: union(k.Removals, other.Removals, byName, byName),
		Jobs:     union(k.Jobs, other.Jobs, byName, byName),
		Signers:  union(k.Signers, other.Signers, byNode, latestFirst),
		Secrets:  union(k.Secrets, other.Secrets, bySecretName, lastChangedFirst),
		Pools:    union(k.Pools, other.Pools, byPoolName, lastPoolFirst),
		Quotas:   union(k.Quotas, other.Quotas, byTeam, lastQuotaFirst),
	}
}

// revokeNamesakes applies each Record.NameRevoked. It spares the tokens of admins, because one could be the last.
func revokeNamesakes(tokens []Record) []Record {
	revoked := Keyring{Tokens: tokens}.NamesRevoked()
	for i, r := range tokens {
		if r.Created.Before(revoked[r.Name]) && !r.Has(RoleAdmin) {
			tokens[i].Revoked = true
		}
	}
	return tokens
}

// NamesRevoked returns when each name was last revoked.
func (k Keyring) NamesRevoked() map[string]time.Time {
	revoked := map[string]time.Time{}
	for _, r := range k.Tokens {
		if r.NameRevoked.After(revoked[r.Name]) {
			revoked[r.Name] = r.NameRevoked
		}
	}
	return revoked
}

func byHash(a, b Record) int { return strings.Compare(a.Hash, b.Hash) }
func byNode(a, b Signer) int { return strings.Compare(a.Node, b.Node) }

func byName(a, b Removal) int {
	return cmp.Or(strings.Compare(a.Name, b.Name), strings.Compare(a.ID, b.ID))
}

func latestFirst(a, b Signer) int {
	return cmp.Or(cmp.Compare(b.Generation, a.Generation), b.Since.Compare(a.Since), strings.Compare(a.Addr, b.Addr))
}

// A request that was repeated at two nodes makes two records of one token.
func revokedFirst(a, b Record) int {
	switch {
	case a.Revoked == b.Revoked:
		return cmp.Or(b.NameRevoked.Compare(a.NameRevoked), b.Suspended.Compare(a.Suspended), cmp.Compare(b.Ballot, a.Ballot),
			a.Created.Compare(b.Created), a.Expires.Compare(b.Expires), cmp.Compare(a.Removals, b.Removals),
			strings.Compare(a.Name, b.Name), slices.Compare(a.Roles, b.Roles))
	case a.Revoked:
		return -1
	}
	return 1
}

// union keeps, of the records that have one place, the one that ranks first.
func union[T any](a, b []T, place, rank func(a, b T) int) []T {
	all := slices.Concat(a, b)
	slices.SortFunc(all, func(a, b T) int { return cmp.Or(place(a, b), rank(a, b)) })
	return slices.CompactFunc(all, func(a, b T) bool { return place(a, b) == 0 })
}

// Since returns what k has and an older keyring lacks.
func (k Keyring) Since(old Keyring) Keyring {
	return Keyring{
		Tokens:   changed(k.Tokens, old.Tokens, byHash, revokedFirst),
		Removals: changed(k.Removals, old.Removals, byName, byName),
		Jobs:     changed(k.Jobs, old.Jobs, byName, byName),
		Signers:  changed(k.Signers, old.Signers, byNode, latestFirst),
		Secrets:  changed(k.Secrets, old.Secrets, bySecretName, lastChangedFirst),
		Pools:    changed(k.Pools, old.Pools, byPoolName, lastPoolFirst),
		Quotas:   changed(k.Quotas, old.Quotas, byTeam, lastQuotaFirst),
	}
}

func changed[T any](now, old []T, place, rank func(a, b T) int) []T {
	return slices.DeleteFunc(slices.Clone(now), func(record T) bool {
		i, found := slices.BinarySearchFunc(old, record, place)
		return found && rank(old[i], record) <= 0
	})
}

// WithoutExpired returns the keyring less the tokens that expired before a time. The revocation of such a token goes
// with it: if an older record of the token comes back, that has expired too.
func (k Keyring) WithoutExpired(before time.Time) Keyring {
	expired := func(r Record) bool { return !r.Expires.IsZero() && r.Expires.Before(before) }
	k.Tokens = slices.DeleteFunc(slices.Clone(k.Tokens), expired)
	return k
}

// Empty reports whether the keyring holds nothing.
func (k Keyring) Empty() bool {
	return len(k.Tokens)+len(k.Removals)+len(k.Jobs)+len(k.Signers)+len(k.Secrets)+len(k.Pools)+len(k.Quotas) == 0
}

// Digest tells two keyrings apart without sending either.
func (k Keyring) Digest() string {
	text, _ := json.Marshal(k) // Plain data.
	return Hash(string(text))
}

// Find finds a token's record by its hash.
func (k Keyring) Find(hash string) (Record, bool) {
	if i, found := slices.BinarySearchFunc(k.Tokens, Record{Hash: hash}, byHash); found {
		return k.Tokens[i], true
	}
	return Record{}, false
}

// StateOf says whether one of the keyring's tokens is any good.
func (k Keyring) StateOf(r Record, now time.Time) State {
	switch {
	case r.Revoked, !r.Suspended.IsZero() && k.hasSuccessor(r):
		return Revoked
	case r.expiredAt(now):
		return Expired
	case r.Has(RoleJoin) && r.Removals < len(k.Removals):
		return Superseded
	}
	return Valid
}

// Grant returns what a token of the keyring may do.
func (k Keyring) Grant(token string, now time.Time) (Grant, bool) {
	r, found := k.Find(Hash(token))
	if !found || k.StateOf(r, now) != Valid {
		return Grant{}, false
	}
	return Grant{Name: r.Name, Roles: r.Roles, Basis: Basis{Token: r.Hash}}, true
}

// Upholds reports whether what a grant rests on still stands.
func (k Keyring) Upholds(b Basis, now time.Time) bool {
	if b.Token != "" {
		r, found := k.Find(b.Token)
		if !found || k.StateOf(r, now) != Valid {
			return false
		}
	}
	present := func(id Identity) bool { return id.Generation >= k.Newcomer(id.Name).Generation }
	return present(b.Node) && present(b.Cell) && b.Job.Generation >= k.JobNow(b.Job.Name).Generation
}

// Newcomer returns the identity of a node, or a cell, that joins now.
func (k Keyring) Newcomer(name string) Identity { return after(k.Removals, name) }

// JobNow returns the identity of a job whose task starts now.
func (k Keyring) JobNow(name string) Identity { return after(k.Jobs, name) }

func after(removals []Removal, name string) Identity {
	id := Identity{Name: name}
	first, _ := slices.BinarySearchFunc(removals, Removal{Name: name}, byName)
	for i := first; i < len(removals) && removals[i].Name == name; i++ {
		id.Generation++
	}
	return id
}

// PresentSigners leaves out the signers that have been removed.
func (k Keyring) PresentSigners() []Signer {
	return slices.DeleteFunc(slices.Clone(k.Signers), func(s Signer) bool { return s.Generation < k.Newcomer(s.Node).Generation })
}

// SignerAddrs returns where certificates can be had.
func (k Keyring) SignerAddrs() (addrs []string) {
	for _, s := range k.PresentSigners() {
		addrs = append(addrs, s.Addr)
	}
	return addrs
}
