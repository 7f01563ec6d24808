package access

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/platform/wire"
)

const (
	tokenPrefix = "cellstone-1." // With the version of the format.
	idSize      = 12
)

// Mint makes a token of some random text.
func Mint(random string, authority wire.Pin) string { return authority.Seal(tokenPrefix + random) }

// IsToken reports whether a token has the form that Mint gives.
func IsToken(token string) bool { return strings.HasPrefix(token, tokenPrefix) }

// Hash returns all that is ever stored of a token. That is too random to need a slow hash.
func Hash(token string) string {
	sum := sha256.Sum256([]byte(token))
	return hex.EncodeToString(sum[:])
}

// A Record describes a token. Only Revoked, NameRevoked, Suspended and Ballot ever change, and they only rise.
type Record struct {
	Hash    string    `json:"hash"`
	Name    string    `json:"name"`
	Roles   []Role    `json:"roles"`
	Created time.Time `json:"created"`
	Expires time.Time `json:"expires,omitzero"`
	Revoked bool      `json:"revoked,omitempty"`

	// NameRevoked is when the token was last revoked by its name. That ends every older token of the name, which the
	// revoking node may not have heard of, unless it is an admin's. See Keyring.Merge.
	NameRevoked time.Time `json:"name_revoked,omitzero"`

	// Suspended is when an admin's token was revoked by a node of a70e083e that could not be sure that another is left. It counts as
	// revoked unless it is the last. See lastadmin.go.
	Suspended time.Time `json:"suspended,omitzero"`

	// Ballot is set on an admin's token by each attempt to revoke it that has to ask every node. See lastadmin.go.
	Ballot int `json:"ballot,omitempty"`

	// Removals is how many nodes had been removed when it was made. A join token
	// ends with the next, because that node may have kept a copy.
	Removals int `json:"removals,omitempty"`
}

// ID is short enough to type.
func (r Record) ID() string { return r.Hash[:min(idSize, len(r.Hash))] }

// Has reports whether the token was given a role.
func (r Record) Has(role Role) bool { return slices.Contains(r.Roles, role) }

func (r Record) expiredAt(t time.Time) bool { return !r.Expires.IsZero() && !t.Before(r.Expires) }

// Validate returns an error that is fit to show a user.
func (r Record) Validate() error {
	switch sum, err := hex.DecodeString(r.Hash); {
	case err != nil || len(sum) != sha256.Size || r.Hash != strings.ToLower(r.Hash):
		return errors.New("the hash is a SHA-256, in lower-case hexadecimal")
	case !IsName(r.Name):
		return fmt.Errorf("a token's name has 1 to %d letters, digits and any of . _ - @", maxNameSize)
	case r.Has(RoleJoin) && r.Expires.IsZero():
		return errors.New("a join token must expire")
	}
	return nil
}

// A State says whether a token is any good.
type State string

// No token ever becomes Valid again, except a suspended one that turns out to be the last admin's.
const (
	Valid      State = "valid"
	Expired    State = "expired"
	Revoked    State = "revoked"
	Superseded State = "ended by a removal"
)
