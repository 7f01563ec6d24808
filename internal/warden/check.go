package warden

import (
	"crypto/subtle"
	"fmt"
	"strconv"
	"strings"
	"sync"

	"github.com/cellstone/cellstone/internal/access"
	"github.com/cellstone/cellstone/internal/permit"
)

// Check implements access.Gate.
func (w *Warden) Check(token string) (access.Grant, error) {
	switch {
	case permit.IsToken(token): // It is fenced even in a fleet that needs no token.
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
func (w *Warden) Watch(g access.Grant, revoked func()) (stop func()) {
	return w.ring.watch(g.Basis, revoked)
}

// TaskToken returns the token for a task that runs on this node. With TLS the node's
// own key signs it, so a node that is removed takes no secret with it.
func (w *Warden) TaskToken(h permit.Holder) string {
	if !w.SpeaksTLS() {
		return h.Token(w.cfg.NodeSecret)
	}
	return w.papers.Load().Endorse(fmt.Sprint(h.Claim(), ".", w.ring.get().JobNow(h.Task.Job).Generation))
}

func (w *Warden) checkTask(token string) (access.Grant, error) {
	grant, ok := w.tasks.get(token)
	if !ok {
		if grant, ok = w.verifyTask(token); ok {
			w.tasks.put(token, grant)
		}
	}
	if w.SpeaksTLS() {
		<-w.caughtUp
	}
	if !ok || !w.ring.upholds(grant.Basis) {
		return access.Grant{}, access.ErrToken
	}
	return grant, nil
}

func (w *Warden) verifyTask(token string) (grant access.Grant, ok bool) {
	grant = access.Grant{Name: "a task", Task: new(permit.Holder)}
	if !w.SpeaksTLS() {
		*grant.Task, ok = permit.Verify(token, w.cfg.NodeSecret)
	} else if claim, by, endorsed := w.papers.Load().Endorser(token); endorsed {
		last := strings.LastIndexByte(claim, '.')
		generation, _ := strconv.Atoi(claim[last+1:])
		*grant.Task, ok = permit.ParseClaim(claim[:max(last, 0)])
		grant.Basis = access.Basis{Node: by, Job: access.Identity{Name: grant.Task.Task.Job, Generation: generation}}
	}
	return grant, ok
}

// maxCachedTasks bounds a taskCache, which is then emptied.
const maxCachedTasks = 4096

// A taskCache spares each HTTP request of a task the checking of two signatures.
type taskCache struct {
	mu     sync.Mutex
	grants map[string]access.Grant
}

func (c *taskCache) get(token string) (access.Grant, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	grant, ok := c.grants[token]
	return grant, ok
}

func (c *taskCache) put(token string, grant access.Grant) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.grants == nil || len(c.grants) >= maxCachedTasks {
		c.grants = map[string]access.Grant{}
	}
	c.grants[token] = grant
}
