// Package warden checks credentials for all of a node's doors.
package warden

import (
	"crypto/subtle"
	"net"

	"github.com/cellstone/cellstone/internal/access"
	"github.com/cellstone/cellstone/internal/permit"
)

// A Warden is safe for concurrent use.
type Warden struct{ token string }

// New returns a Warden for a fleet that shares one token.
func New(token string) *Warden { return &Warden{token} }

// Check implements access.Gate.
func (w *Warden) Check(token string) (access.Grant, error) {
	if permit.IsToken(token) {
		if holder, ok := permit.Verify(token, w.token); ok {
			return access.Grant{Name: "a task", Task: &holder}, nil
		}
	} else if w.token == "" || subtle.ConstantTimeCompare([]byte(token), []byte(w.token)) == 1 {
		return access.Grant{Name: "root", Node: true}, nil
	}
	return access.Grant{}, access.ErrToken
}

// Watch implements access.Gate. The shared token cannot be revoked.
func (w *Warden) Watch(access.Grant, func()) (stop func()) { return func() {} }

// Listener returns a listener for a door with a port of its own. It speaks TLS if the node does.
func (w *Warden) Listener(l net.Listener) net.Listener { return l }
