// Package ca makes and reads a fleet's certificates.
//
// A fleet has one authority. Its key is in a folder that Init makes, which the
// operator gives to a few nodes, the signers. It never crosses the network, and other
// nodes never have it: if they did, a removed node could certify itself again.
package ca

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"net"
	"strconv"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

const (
	authorityLifetime = 30 * 365 * 24 * time.Hour

	// backdating lets a machine whose clock is behind accept a new certificate.
	backdating = time.Hour
)

// An Authority signs the certificates of nodes.
type Authority struct {
	cert *x509.Certificate
	key  crypto.Signer
}

// NewKey returns a key of the one kind that browsers, Redis clients and gRPC all accept.
func NewKey() *ecdsa.PrivateKey {
	key, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader) // It cannot fail.
	return key
}

// New returns the authority of a new fleet.
func New(now time.Time) (*Authority, error) {
	a := &Authority{key: NewKey(), cert: &x509.Certificate{
		Subject:   pkix.Name{CommonName: "Cellstone authority " + rand.Text()[:8]},
		NotBefore: now.Add(-backdating), NotAfter: now.Add(authorityLifetime),
		KeyUsage: x509.KeyUsageCertSign, IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true,
	}}
	der, err := x509.CreateCertificate(rand.Reader, a.cert, a.cert, a.key.Public(), a.key)
	if err == nil {
		a.cert, err = x509.ParseCertificate(der)
	}
	return a, err
}

// Pin returns the authority's hash.
func (a *Authority) Pin() wire.Pin { return wire.PinOf(a.cert) }

// KeyMaterial returns the private key, from which other keys can be derived.
func (a *Authority) KeyMaterial() []byte {
	der, _ := x509.MarshalPKCS8PrivateKey(a.key) // It was made or parsed by the same package.
	return der
}

// A Request asks for a certificate.
type Request struct {
	Node  string   `json:"node"`  // As in an access.Identity.
	Hosts []string `json:"hosts"` // For the clients that check a host's name.
	Key   []byte   `json:"key"`   // Public, in PKIX form.

	// Cell is named by its ID, once the node has joined it. The signer fills in the generation.
	Cell access.Identity `json:"member_of,omitzero"`
}

// A Chain is a node's certificate, and then the authority's.
type Chain [][]byte

// Sign certifies a request.
func (a *Authority) Sign(req Request, generation int, now time.Time, lifetime time.Duration) (Chain, error) {
	return a.sign(req, generation, now.Add(-backdating), now.Add(lifetime))
}

// SignProvisional is Sign for a signer that does not know the time. The certificate is valid from before the authority
// itself, which is also how Credentials.Provisional recognizes it, until the given date.
func (a *Authority) SignProvisional(req Request, generation int, until time.Time) (Chain, error) {
	return a.sign(req, generation, a.cert.NotBefore.Add(-time.Second), until)
}

func (a *Authority) sign(req Request, generation int, from, until time.Time) (Chain, error) {
	key, err := x509.ParsePKIXPublicKey(req.Key)
	if err != nil {
		return nil, err
	}
	cert := &x509.Certificate{
		Subject:   pkix.Name{CommonName: req.Node, SerialNumber: strconv.Itoa(generation)},
		NotBefore: from, NotAfter: until,
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
		BasicConstraintsValid: true,
	}
	if req.Cell.Name != "" {
		cert.Subject.OrganizationalUnit = []string{req.Cell.Name + "/" + strconv.Itoa(req.Cell.Generation)}
	}
	for _, host := range req.Hosts {
		if ip := net.ParseIP(host); ip != nil {
			cert.IPAddresses = append(cert.IPAddresses, ip)
		} else {
			cert.DNSNames = append(cert.DNSNames, host)
		}
	}
	der, err := x509.CreateCertificate(rand.Reader, cert, a.cert, key, a.key)
	return Chain{der, a.cert.Raw}, err
}

// IdentityOf returns the node that a certificate names.
func IdentityOf(cert *x509.Certificate) access.Identity {
	generation, _ := strconv.Atoi(cert.Subject.SerialNumber)
	return access.Identity{Name: cert.Subject.CommonName, Generation: generation}
}

// BasisOf returns the node and the cell that a certificate names. The removal of either ends it.
func BasisOf(cert *x509.Certificate) access.Basis {
	basis := access.Basis{Node: IdentityOf(cert)}
	if units := cert.Subject.OrganizationalUnit; len(units) > 0 {
		var generation string
		basis.Cell.Name, generation, _ = strings.Cut(units[0], "/")
		basis.Cell.Generation, _ = strconv.Atoi(generation)
	}
	return basis
}
