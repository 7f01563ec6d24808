package credentials

import (
	"context"
	"crypto/hkdf"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/platform/gossip"
)

// Secrets travel in the keyring, encrypted. Their key is derived from the authority's, which only signers have. Other
// nodes keep it in memory, and get it from any node that has it. So tasks start while the directory is down.

// Every node stores and compares the whole keyring.
const (
	maxSecrets     = 2000
	maxSecretBytes = 4 << 20
)

var methodSecretsKey = adminapi.Declare[adminapi.None, *access.SecretsKey]("secrets-key", adminapi.NeedNode)

var errNoSecretsKey = adminapi.Errorf(adminapi.Refused, adminapi.CodeNotReady, "no node that has the key to the secrets answers")

// deriveSecretsKey does so if this node has what that takes.
func (w *Manager) deriveSecretsKey() {
	root := []byte(w.cfg.NodeSecret)
	if w.signer != nil {
		root = w.signer.KeyMaterial()
	} else if w.SpeaksTLS() {
		return
	}
	key, _ := hkdf.Key(sha256.New, root, nil, "cellstone secrets", len(access.SecretsKey{})) // That length is allowed.
	w.secretsKey.Store((*access.SecretsKey)(key))
}

func (w *Manager) giveSecretsKey(context.Context, adminapi.None) (*access.SecretsKey, error) {
	if key := w.secretsKey.Load(); key != nil {
		return key, nil
	}
	return nil, errNoSecretsKey
}

// findSecretsKey asks a few nodes of the cell, and then the signers.
func (w *Manager) findSecretsKey(ctx context.Context) (*access.SecretsKey, error) {
	for _, addrs := range [][]string{gossip.Pick(w.fleet.Circle().Cell, firstPartners), w.ring.get().SignerAddrs()} {
		if w.secretsKey.Load() != nil {
			break
		}
		ctx, found := context.WithCancel(ctx)
		gossip.Each(addrs, func(addr string) error {
			key := new(access.SecretsKey)
			err := w.caller.Call(ctx, gossip.Patience, addr, methodSecretsKey.Name, nil, key)
			if err == nil {
				w.secretsKey.Store(key)
				found()
			}
			return err
		})
		found()
	}
	return w.giveSecretsKey(ctx, nil)
}

// keepSecretsKey is one round. It fetches the key before a task needs it.
func (w *Manager) keepSecretsKey(ctx context.Context) error {
	if w.secretsKey.Load() == nil && len(w.ring.get().Secrets) > 0 {
		w.findSecretsKey(ctx)
	}
	return nil
}

// Secret returns a value for a task of a job. If the error is an *adminapi.Error, the node is at fault and not the job.
func (w *Manager) Secret(ctx context.Context, name, jobName string, by job.Delegation) ([]byte, error) {
	select {
	case <-w.caughtUp:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	secret := w.ring.get().Secret(name)
	if err := secret.CheckGrant(jobName, by); err != nil {
		return nil, err
	}
	if w.cannotJudge(by.TokenHash) {
		return nil, adminapi.Errorf(adminapi.Refused, adminapi.CodeNotReady, "the secret %s must wait, because %v", name, access.ErrUninformed)
	}
	if !w.IsValid(by.TokenHash) {
		return nil, fmt.Errorf("the secret %s is withheld, because the token %s that submitted the job was revoked or has expired", name, by.Submitter)
	}
	key, err := w.findSecretsKey(ctx)
	if err != nil {
		return nil, err
	}
	return secret.Open(key)
}

func (w *Manager) putSecret(ctx context.Context, req adminapi.SecretRequest) (adminapi.SecretChange, error) {
	for _, name := range append([]string{req.Name}, req.Jobs...) {
		if err := job.CheckName(name); err != nil {
			return adminapi.SecretChange{}, adminapi.Errorf(adminapi.Invalid, "bad_request", "%v", err)
		}
	}
	if size := len(req.Value.Bytes); size == 0 || size > adminapi.MaxSecretSize {
		return adminapi.SecretChange{}, adminapi.Errorf(adminapi.Invalid, "bad_request", "a secret has 1 to %d bytes, not %d", adminapi.MaxSecretSize, size)
	}
	const maxGrants = 100
	badName := slices.ContainsFunc(req.Submitters, func(name string) bool { return !access.IsName(name) })
	if badName || len(req.Jobs)+len(req.Submitters) > maxGrants || len(req.Jobs) == 0 && len(req.Submitters) > 0 {
		return adminapi.SecretChange{}, adminapi.Errorf(adminapi.Invalid, "bad_request", "submitters are names of tokens, and go with jobs; a secret has at most %d of both", maxGrants)
	}
	key, err := w.findSecretsKey(ctx)
	if err != nil {
		return adminapi.SecretChange{}, err
	}
	return w.changeSecret(ctx, req.Name, func(s *access.Secret) error {
		if len(req.Jobs) > 0 {
			s.Jobs, s.Submitters = req.Jobs, req.Submitters
		}
		s.Seal(key, req.Value.Bytes)
		return checkRoomFor(*s, w.ring.get().Keyring)
	})
}

// checkRoomFor refuses only what adds to a total, since puts on both sides of a cut can take either past its limit.
func checkRoomFor(s access.Secret, ring access.Keyring) error {
	count, size := 0, 0
	for _, other := range ring.Secrets {
		if other.Exists() {
			count, size = count+1, size+len(other.Sealed)
		}
	}
	old := ring.Secret(s.Name)
	if growth := len(s.Sealed) - len(old.Sealed); !old.Exists() && count >= maxSecrets || growth > 0 && size+growth > maxSecretBytes {
		return adminapi.Errorf(adminapi.Refused, "too_many_secrets", "a fleet has at most %d secrets, and %d bytes of them", maxSecrets, maxSecretBytes).
			Advise("Delete some that are no longer used.")
	}
	return nil
}

func (w *Manager) deleteSecret(ctx context.Context, req adminapi.SecretName) (adminapi.SecretChange, error) {
	return w.changeSecret(ctx, req.Name, func(s *access.Secret) error {
		if !s.Exists() {
			return adminapi.Errorf(adminapi.NotFound, "unknown_secret", "there is no secret %q", req.Name).Advise("`cellstone secret list` shows them.")
		}
		s.Jobs, s.Submitters, s.Sealed = nil, nil, nil
		return nil
	})
}

// dateAfter dates a change after the last one that this node knows of, whatever the clocks say.
func (w *Manager) dateAfter(last time.Time) time.Time {
	return slices.MaxFunc([]time.Time{w.cfg.Now().UTC(), last.Add(time.Microsecond)}, time.Time.Compare)
}

func (w *Manager) changeSecret(ctx context.Context, name string, change func(*access.Secret) error) (adminapi.SecretChange, error) {
	w.changing.Lock()
	secret := w.ring.get().Secret(name)
	secret.Changed = w.dateAfter(secret.Changed)
	err := change(&secret)
	news := access.Keyring{Secrets: []access.Secret{secret}}
	if err == nil {
		w.learn(news)
	}
	w.changing.Unlock()
	if err != nil {
		return adminapi.SecretChange{}, err
	}
	return adminapi.SecretChange{Secret: describeSecret(secret), Unreached: w.announce(ctx, news)}, w.checkChangeLasts("secret_unconfirmed", "change")
}

func (w *Manager) listSecrets(context.Context, adminapi.None) ([]adminapi.Secret, error) {
	secrets := []adminapi.Secret{}
	for _, s := range w.ring.get().Secrets {
		if s.Exists() {
			secrets = append(secrets, describeSecret(s))
		}
	}
	return secrets, nil
}

func describeSecret(s access.Secret) adminapi.Secret {
	return adminapi.Secret{Name: s.Name, Changed: s.Changed, Jobs: append([]string{}, s.Jobs...), Submitters: append([]string{}, s.Submitters...)}
}
