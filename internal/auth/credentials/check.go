package credentials

import (
	"crypto/subtle"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/auth/ca"
	"github.com/cellstone/cellstone/internal/jobs/fence"
	"github.com/cellstone/cellstone/internal/model/job"
)

// Check implements access.Gate.
func (w *Manager) Check(token string) (access.Grant, error) {
	switch {
	case fence.IsToken(token): // It is fenced even in a fleet that needs no token.
		return w.checkTask(token)
	case w.SpeaksTLS():
	case w.cfg.NodeSecret == "":
		return access.Grant{Name: "anybody", Node: true}, nil
	case same(token, w.cfg.NodeSecret):
		return access.Grant{Name: "a node", Node: true}, nil
	case same(token, w.cfg.AdminToken):
		return access.Grant{Name: "admin", Roles: []access.Role{access.RoleAdmin}}, nil
	}
	if !access.IsToken(token) {
		return access.Grant{}, access.ErrToken
	}
	<-w.caughtUp
	if w.expiryIsInDoubt(access.Hash(token)) {
		return access.Grant{}, access.ErrUninformed
	}
	ring := w.ring.get()
	switch grant, ok := ring.Grant(token, w.cfg.Now()); {
	case ok:
		return grant, nil
	case len(ring.Tokens) == 0 && !w.informed.Load():
		return grant, access.ErrUninformed
	}
	return access.Grant{}, access.ErrToken
}

func same(a, b string) bool { return subtle.ConstantTimeCompare([]byte(a), []byte(b)) == 1 }

// Watch implements access.Gate.
func (w *Manager) Watch(g access.Grant, revoked func()) (stop func()) {
	return w.ring.watch(g.Basis, revoked)
}

// TaskToken is the fence.Issuer for the tasks that run on this node. With TLS the node's
// own key signs it, so a node that is removed takes no secret with it.
func (w *Manager) TaskToken(claims fence.Claims, revocations int) string {
	if !w.SpeaksTLS() {
		return claims.Token(w.cfg.NodeSecret)
	}
	generation := max(revocations, w.Revocations(claims.Task.Job))
	return w.creds.Load().Endorse(fmt.Sprint(claims.Encode(), ".", generation))
}

// IsValid reports whether the token with a hash is, as far as this node knows. No hash stands for one that cannot be revoked.
func (w *Manager) IsValid(tokenHash string) bool {
	return w.ring.upholds(access.Basis{Token: tokenHash})
}

// Revocations returns how often the tokens of a job's tasks have been revoked, as far as this node knows.
func (w *Manager) Revocations(job string) int { return w.ring.get().JobNow(job).Generation }

func (w *Manager) checkTask(token string) (access.Grant, error) {
	verified, ok := w.tasks.get(token)
	if !ok {
		var err error
		verified, err = w.verifyTask(token)
		if err != nil {
			return access.Grant{}, err
		}
		w.tasks.put(token, verified)
	}
	grant := verified.grant
	if w.SpeaksTLS() && (w.cfg.Now().After(verified.signerExpires) || !w.cfg.TimeAgreed()) {
		// The signature may have been made after the certificate's end, so the scheduler must recognize the token.
		claims := *grant.Task
		claims.TokenDigest = job.DigestOfToken(token)
		grant.Task = &claims
	}
	<-w.caughtUp
	if w.cannotJudge(grant.Basis.Token) {
		return access.Grant{}, access.ErrUninformed
	}
	if !w.ring.upholds(grant.Basis) {
		return access.Grant{}, access.ErrTaskToken
	}
	return grant, nil
}

// cannotJudge reports whether this node cannot yet tell if a job's submitter has a valid token. Another node has accepted
// that token, so it exists, but its record may have yet to arrive here.
func (w *Manager) cannotJudge(tokenHash string) bool {
	_, known := w.ring.get().Find(tokenHash)
	return tokenHash != "" && (!known || w.expiryIsInDoubt(tokenHash))
}

// A verifiedTask is what a task's token states, once its signature has been checked.
type verifiedTask struct {
	grant         access.Grant
	signerExpires time.Time // Zero without TLS.
}

// verifyTask checks the signature of a task's token. It does not check for revocations.
func (w *Manager) verifyTask(token string) (verifiedTask, error) {
	if !w.SpeaksTLS() {
		claims, ok := fence.Verify(token, w.cfg.NodeSecret)
		if !ok {
			return verifiedTask{}, access.ErrToken
		}
		return verifiedTask{grant: taskGrant(claims)}, nil
	}
	signed, signer, ok := w.creds.Load().Endorser(token)
	if !ok {
		return verifiedTask{}, access.ErrToken
	}
	last := strings.LastIndexByte(signed, '.')
	generation, _ := strconv.Atoi(signed[last+1:])
	claims, ok := fence.ParseClaims(signed[:max(last, 0)])
	if !ok {
		return verifiedTask{}, access.ErrToken
	}
	// A token outlives the certificate that signed it, but an expired certificate signs for no later lease.
	if claims.GrantDate().After(signer.NotAfter) {
		if w.cfg.Now().After(signer.NotAfter) {
			return verifiedTask{}, access.ErrToken
		}
		if !w.cfg.TimeAgreed() {
			return verifiedTask{}, access.ErrUninformed
		}
	}
	grant := taskGrant(claims)
	grant.Basis = ca.BasisOf(signer)
	grant.Basis.Token = claims.TokenHash
	grant.Basis.Job = access.Identity{Name: claims.Task.Job, Generation: generation}
	return verifiedTask{grant: grant, signerExpires: signer.NotAfter}, nil
}

func taskGrant(claims fence.Claims) access.Grant {
	return access.Grant{Name: "of task " + claims.Task.String(), Task: &claims, Basis: access.Basis{Token: claims.TokenHash}}
}

// maxCachedTasks bounds a taskCache, which is then emptied.
const maxCachedTasks = 4096

// A taskCache spares each HTTP request of a task the checking of two signatures.
type taskCache struct {
	mu    sync.Mutex
	tasks map[string]verifiedTask
}

func (c *taskCache) get(token string) (verifiedTask, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	task, ok := c.tasks[token]
	return task, ok
}

func (c *taskCache) put(token string, task verifiedTask) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.tasks == nil || len(c.tasks) >= maxCachedTasks {
		c.tasks = map[string]verifiedTask{}
	}
	c.tasks[token] = task
}
