package ca

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/platform/atomicfile"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// Papers are a node's key and certificate. They never change: a renewal makes new ones.
type Papers struct {
	TLS  tls.Certificate
	Root *x509.Certificate // The authority's.
}

// NewPapers puts a key together with the chain that was signed for it.
func NewPapers(key *ecdsa.PrivateKey, chain Chain) (*Papers, error) {
	return parsePapers(encode(key, chain...))
}

// LoadPapers reads what Save wrote.
func LoadPapers(path string) (*Papers, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	p, err := parsePapers(text)
	if err != nil {
		return nil, fmt.Errorf("%s is damaged: %w", path, err)
	}
	return p, nil
}

func parsePapers(text []byte) (p *Papers, err error) {
	p = new(Papers)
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
func (p *Papers) Save(path string) error {
	return atomicfile.Replace(path, encode(p.TLS.PrivateKey, p.TLS.Certificate...), 0o600)
}

// encode returns PEM. The key may be nil.
func encode(key crypto.PrivateKey, certs ...[]byte) (text []byte) {
	for _, der := range certs {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})...)
	}
	if der, err := x509.MarshalPKCS8PrivateKey(key); err == nil {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der})...)
	}
	return text
}

// Identity returns whose papers they are.
func (p *Papers) Identity() access.Identity { return IdentityOf(p.TLS.Leaf) }

// Pin returns the hash of their authority.
func (p *Papers) Pin() wire.Pin { return wire.PinOf(p.Root) }

// Expires returns when other nodes will stop accepting them.
func (p *Papers) Expires() time.Time { return p.TLS.Leaf.NotAfter }

// Provisional reports whether the certificate is from SignProvisional.
func (p *Papers) Provisional() bool { return p.TLS.Leaf.NotBefore.Before(p.Root.NotBefore) }

// Covers reports whether the certificate names all the hosts.
func (p *Papers) Covers(hosts []string) bool {
	return !slices.ContainsFunc(hosts, func(host string) bool { return p.TLS.Leaf.VerifyHostname(host) != nil })
}

// Due reports whether they should be renewed. Renewing after a third of their life
// leaves the other two for signers that are down.
func (p *Papers) Due(now time.Time, hosts []string) bool {
	issued := p.TLS.Leaf.NotBefore.Add(backdating)
	return now.Sub(issued) >= p.Expires().Sub(issued)/3 || !p.Covers(hosts)
}

// InLastThird reports whether the certificate has less than a third of its life left, or none.
func (p *Papers) InLastThird(now time.Time) bool {
	issued := p.TLS.Leaf.NotBefore.Add(backdating)
	return p.Expires().Sub(now) < p.Expires().Sub(issued)/3
}

var encoding = base64.RawURLEncoding

// Endorse returns a token: a claim, the node's certificate, its signature of the claim,
// and the pin. It lasts for as long as the node is not removed.
func (p *Papers) Endorse(claim string) string {
	signature, _ := p.TLS.PrivateKey.(crypto.Signer).Sign(rand.Reader, digest(claim), crypto.SHA256) // It cannot fail.
	return p.Pin().Seal(claim + "." + encoding.EncodeToString(p.TLS.Leaf.Raw) + "." + encoding.EncodeToString(signature))
}

// Endorser returns a token's claim, and which node of this fleet endorsed it.
func (p *Papers) Endorser(token string) (claim string, by access.Identity, ok bool) {
	rest, sealed := strings.CutSuffix(token, p.Pin().Seal(""))
	rest, signature := cutLast(rest)
	claim, der := cutLast(rest)
	cert, err := x509.ParseCertificate(der)
	if !sealed || err != nil || cert.CheckSignatureFrom(p.Root) != nil {
		return "", by, false
	}
	key, ok := cert.PublicKey.(*ecdsa.PublicKey)
	return claim, IdentityOf(cert), ok && ecdsa.VerifyASN1(key, digest(claim), signature)
}

func cutLast(text string) (rest string, last []byte) {
	i := strings.LastIndexByte(text, '.')
	last, _ = encoding.DecodeString(text[i+1:])
	return text[:max(i, 0)], last
}

// digest keeps an endorsement from passing for anything else that the key signs.
func digest(claim string) []byte {
	sum := sha256.Sum256([]byte("cellstone endorses\x00" + claim))
	return sum[:]
}
