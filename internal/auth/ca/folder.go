package ca

import (
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/platform/atomicfile"
)

// The files of an authority's folder.
const (
	CertFile   = "ca.pem"
	KeyFile    = "ca-key.pem"
	tokensFile = "first-tokens.json"
)

// FirstTokensLast is how long signers take the tokens that Init made. After that, a
// signer that has lost its disk cannot bring back one that was revoked.
const FirstTokensLast = 24 * time.Hour

type firstTokens struct {
	Format int             `json:"format"`
	Tokens []access.Record `json:"tokens"`
}

// Init makes an authority in a folder, and reports whether there was none before.
func Init(dir string, now time.Time) (a *Authority, made bool, err error) {
	if _, err := os.Stat(filepath.Join(dir, KeyFile)); !errors.Is(err, fs.ErrNotExist) {
		a, err = Load(dir)
		return a, false, err
	}
	if a, err = New(now); err != nil {
		return nil, false, err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, false, err
	}
	if err := atomicfile.Replace(filepath.Join(dir, CertFile), encode(nil, a.cert.Raw), 0o644); err != nil {
		return nil, false, err
	}
	return a, true, atomicfile.Replace(filepath.Join(dir, KeyFile), encode(a.key), 0o600)
}

// Load reads what Init made.
func Load(dir string) (*Authority, error) {
	pair, err := tls.LoadX509KeyPair(filepath.Join(dir, CertFile), filepath.Join(dir, KeyFile))
	if err != nil {
		return nil, fmt.Errorf("cannot read the authority in %s: %w", dir, err)
	}
	return &Authority{cert: pair.Leaf, key: pair.PrivateKey.(crypto.Signer)}, nil
}

// AdminToken returns a new token, and leaves its record in the folder, from where
// signers take it as they start.
func (a *Authority) AdminToken(dir string, now time.Time) (string, error) {
	return a.addToken(dir, access.Record{Name: "admin", Roles: []access.Role{access.RoleAdmin}, Created: now.UTC()})
}

// JoinToken is AdminToken, for a fleet's first nodes.
func (a *Authority) JoinToken(dir string, now, expires time.Time) (string, error) {
	return a.addToken(dir, access.Record{Name: "first-nodes", Roles: []access.Role{access.RoleJoin}, Created: now.UTC(), Expires: expires.UTC()})
}

func (a *Authority) addToken(dir string, r access.Record) (token string, err error) {
	records, err := FirstTokens(dir, r.Created)
	if err != nil {
		return "", err
	}
	token = access.Mint(rand.Text(), a.Pin())
	r.Hash = access.Hash(token)
	text, _ := json.MarshalIndent(firstTokens{Format: 1, Tokens: append(records, r)}, "", "  ") // Plain data.
	return token, atomicfile.Replace(filepath.Join(dir, tokensFile), text, 0o600)
}

// FirstTokens returns the records that have lately been left in a folder.
func FirstTokens(dir string, now time.Time) ([]access.Record, error) {
	path := filepath.Join(dir, tokensFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var file firstTokens
	if json.Unmarshal(text, &file) != nil || file.Format != 1 {
		return nil, fmt.Errorf("%s is damaged, or its format is not 1", path)
	}
	return slices.DeleteFunc(file.Tokens, func(r access.Record) bool { return now.Sub(r.Created) > FirstTokensLast }), nil
}

// Copy copies an authority's folder for a signer. Only its owner can read the copy.
func Copy(from, to string) error {
	if err := os.MkdirAll(to, 0o700); err != nil {
		return err
	}
	for _, name := range []string{CertFile, KeyFile, tokensFile} {
		text, err := os.ReadFile(filepath.Join(from, name))
		if err != nil {
			return err
		}
		if err := os.WriteFile(filepath.Join(to, name), text, 0o600); err != nil {
			return err
		}
	}
	return nil
}
