package ca

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"errors"
	"fmt"
	"math/big"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/platform/atomicfile"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// Credentials are a node's key and certificate. They never change: a renewal makes new ones.
type Credentials struct {
	TLS  tls.Certificate
	Root *x509.Certificate // The authority's.
}

// NewCredentials puts a key together with the chain that was signed for it.
func NewCredentials(key *ecdsa.PrivateKey, chain Chain) (*Credentials, error) {
	return parseCredentials(encode(key, chain...))
}

// LoadCredentials reads what Save wrote.
func LoadCredentials(path string) (*Credentials, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	p, err := parseCredentials(text)
	if err != nil {
		return nil, fmt.Errorf("%s is damaged: %w", path, err)
	}
	return p, nil
}

func parseCredentials(text []byte) (p *Credentials, err error) {
	p = new(Credentials)
	if p.TLS, err = tls.X509KeyPair(text, text); err != nil {
		return nil, err
	}
	if len(p.TLS.Certificate) != 2 {
		return nil, errors.New("a chain has two certificates")
	}
	if p.Root, err = x509.ParseCertificate(p.TLS.Certificate[1]); err != nil {
		return nil, err
	}
	return p, p.TLS.Leaf.CheckSignatureFrom(p.Root)
}

// Save writes one file, so that no crash can part a key from its certificate.
func (p *Credentials) Save(path string) error {
	return atomicfile.Replace(path, encode(p.TLS.PrivateKey, p.TLS.Certificate...), 0o600)
}

// encode returns PEM. The key may be nil.
// RootPEM returns the authority's certificate, as its file has it.
func (p *Credentials) RootPEM() []byte { return encode(nil, p.Root.Raw) }

func encode(key crypto.PrivateKey, certs ...[]byte) (text []byte) {
	for _, der := range certs {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})...)
	}
	if der, err := x509.MarshalPKCS8PrivateKey(key); err == nil {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der})...)
	}
	return text
}

// Identity returns whose credentials they are.
func (p *Credentials) Identity() access.Identity { return IdentityOf(p.TLS.Leaf) }

// Basis returns what they rest on.
func (p *Credentials) Basis() access.Basis { return BasisOf(p.TLS.Leaf) }

// Pin returns the hash of their authority.
func (p *Credentials) Pin() wire.Pin { return wire.PinOf(p.Root) }

// Expires returns when other nodes will stop accepting them.
func (p *Credentials) Expires() time.Time { return p.TLS.Leaf.NotAfter }

// Provisional reports whether the certificate is from SignProvisional.
func (p *Credentials) Provisional() bool { return p.TLS.Leaf.NotBefore.Before(p.Root.NotBefore) }

// Covers reports whether the certificate names all the hosts.
func (p *Credentials) Covers(hosts []string) bool {
	return !slices.ContainsFunc(hosts, func(host string) bool { return p.TLS.Leaf.VerifyHostname(host) != nil })
}

// Due reports whether they should be renewed. Renewing after a third of their life
// leaves the other two for signers that are down.
func (p *Credentials) Due(now time.Time, hosts []string) bool {
	issued := p.TLS.Leaf.NotBefore.Add(backdating)
	return now.Sub(issued) >= p.Expires().Sub(issued)/3 || !p.Covers(hosts)
}

// InLastThird reports whether the certificate has less than a third of its life left, or none.
func (p *Credentials) InLastThird(now time.Time) bool {
	issued := p.TLS.Leaf.NotBefore.Add(backdating)
	return p.Expires().Sub(now) < p.Expires().Sub(issued)/3
}

var encoding = base64.RawURLEncoding

// Endorse returns a token: a claim, the node's certificate, its signature of both, and the pin. Nobody without the
// node's key can make a second spelling of it.
func (p *Credentials) Endorse(claim string) string {
	signed := claim + "." + encoding.EncodeToString(p.TLS.Leaf.Raw)
	key := p.TLS.PrivateKey.(*ecdsa.PrivateKey)
	r, s, _ := ecdsa.Sign(rand.Reader, key, digest(signed)) // It cannot fail.
	if !isLowS(s) {
		s.Sub(elliptic.P256().Params().N, s)
	}
	signature := slices.Concat(r.FillBytes(make([]byte, scalarSize)), s.FillBytes(make([]byte, scalarSize)))
	return p.Pin().Seal(signed + "." + encoding.EncodeToString(signature))
}

// scalarSize is the size of each half of a signature by a key from NewKey.
const scalarSize = 32

// isLowS tells apart the two forms of an ECDSA signature, either of which anybody can compute from the other.
func isLowS(s *big.Int) bool { return s.Cmp(new(big.Int).Rsh(elliptic.P256().Params().N, 1)) <= 0 }

// Endorser returns a token's claim, and the certificate of the node of this fleet that endorsed it. The caller must
// judge that certificate's dates.
func (p *Credentials) Endorser(token string) (claim string, by *x509.Certificate, ok bool) {
	rest, sealed := strings.CutSuffix(token, p.Pin().Seal(""))
	signed, signature := cutLast(rest)
	claim, der := cutLast(signed)
	cert, err := x509.ParseCertificate(der)
	if !sealed || len(signature) != 2*scalarSize || err != nil || cert.CheckSignatureFrom(p.Root) != nil {
		return "", nil, false
	}
	r := new(big.Int).SetBytes(signature[:scalarSize])
	s := new(big.Int).SetBytes(signature[scalarSize:])
	key, ok := cert.PublicKey.(*ecdsa.PublicKey)
	return claim, cert, ok && isLowS(s) && ecdsa.Verify(key, digest(signed), r, s)
}

// cutLast decodes what follows the last dot. It returns nil for that unless it is spelled as Endorse would spell it.
func cutLast(text string) (rest string, last []byte) {
	i := strings.LastIndexByte(text, '.')
	last, err := encoding.DecodeString(text[i+1:])
	if err != nil || encoding.EncodeToString(last) != text[i+1:] {
		last = nil
	}
	return text[:max(i, 0)], last
}

// digest keeps an endorsement from passing for anything else that the key signs.
func digest(claim string) []byte {
	sum := sha256.Sum256([]byte("cellstone endorses\x00" + claim))
	return sum[:]
}
