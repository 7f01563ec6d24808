package ca

import (
	"crypto"
	"crypto/x509"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/auth/access"
)

const day = 24 * time.Hour

var born = time.Unix(1_800_000_000, 0)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func credentialsFrom(a *Authority) *Credentials {
	key := NewKey()
	req := Request{Node: "east-1/n7", Hosts: []string{"10.0.0.7", "n7.example"}, Key: must(x509.MarshalPKIXPublicKey(key.Public()))}
	return must(NewCredentials(key, must(a.Sign(req, 2, born, 90*day))))
}

func TestCredentialsAreDueLongBeforeTheyExpire(t *testing.T) {
	a := must(New(born))
	p, path := credentialsFrom(a), filepath.Join(t.TempDir(), "node.pem")
	p = must(LoadCredentials(must(path, p.Save(path))))
	hosts := []string{"n7.example", "10.0.0.7"}
	if p.Due(born.Add(29*day), hosts) || !p.Due(born.Add(30*day), hosts) || !p.Due(born, []string{"10.0.0.8"}) {
		t.Error("they are due after 30 days, or at a new address")
	}
	chain := []*x509.Certificate{p.TLS.Leaf, p.Root}
	for age, valid := range map[time.Duration]bool{-time.Minute: true, 89 * day: true, 91 * day: false} {
		if err := a.Pin().Verify(chain, born.Add(age)); (err == nil) != valid {
			t.Errorf("after %v: %v", age, err)
		}
	}
	if p.Identity() != (access.Identity{Name: "east-1/n7", Generation: 2}) {
		t.Errorf("they belong to %v", p.Identity())
	}
}

func TestShowingTheAuthoritysCertificateIsNotEnough(t *testing.T) {
	ours, theirs := credentialsFrom(must(New(born))), credentialsFrom(must(New(born)))
	for _, chain := range [][]*x509.Certificate{{ours.Root}, {theirs.TLS.Leaf, ours.Root}, {theirs.TLS.Leaf, theirs.Root, ours.Root}, nil} {
		if ours.Pin().Verify(chain, born) == nil {
			t.Errorf("a chain of %d passed", len(chain))
		}
	}
}

func TestANodeCannotCertifyAnother(t *testing.T) {
	node := credentialsFrom(must(New(born)))
	key := NewKey()
	forger := &Authority{cert: node.TLS.Leaf, key: node.TLS.PrivateKey.(crypto.Signer)}
	chain := must(forger.Sign(Request{Node: "east-1/n8", Key: must(x509.MarshalPKIXPublicKey(key.Public()))}, 0, born, day))
	if node.Pin().Verify([]*x509.Certificate{must(x509.ParseCertificate(chain[0])), node.TLS.Leaf, node.Root}, born) == nil {
		t.Error("it passed")
	}
}

func TestNoPartOfAnEndorsementCanBeChanged(t *testing.T) {
	a := must(New(born))
	token, reader := credentialsFrom(a).Endorse("a.claim"), credentialsFrom(a)
	if claim, by, ok := reader.Endorser(token); claim != "a.claim" || !ok || by.Subject.CommonName != "east-1/n7" {
		t.Fatalf("got %q, %v, %v", claim, by, ok)
	}
	for i := range token {
		for _, forged := range []string{token[:i], token[:i] + "!" + token[i+1:]} {
			if _, _, ok := reader.Endorser(forged); ok {
				t.Errorf("%s passed", forged)
			}
		}
	}
}

func TestInitKeepsAnAuthorityAndItsFirstTokensLapse(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "authority")
	first, made, err := Init(dir, born)
	token := must(must(first, err).AdminToken(dir, born))
	if again, madeAgain, err := Init(dir, born); !made || madeAgain || must(again, err).Pin() != first.Pin() {
		t.Error("it replaced the authority")
	}
	if mode := must(os.Stat(filepath.Join(dir, KeyFile))).Mode(); mode&0o077 != 0 {
		t.Errorf("the key has the mode %v", mode)
	}
	if records := must(FirstTokens(dir, born.Add(time.Hour))); len(records) != 1 || records[0].Hash != access.Hash(token) {
		t.Errorf("got %v", records)
	}
	if records := must(FirstTokens(dir, born.Add(2*day))); len(records) != 0 {
		t.Errorf("two days later: %v", records)
	}
}
