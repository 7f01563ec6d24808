package credentials

import (
	"regexp"

	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// randomPart matches the middle of a token that the command line has made. Many IDs have the same form.
var randomPart = regexp.MustCompile(`[A-Z2-7]{26}`)

// Redact is wire.Redact with all that this node knows to be secret. That includes the middle of a token by itself,
// since anybody can add the rest.
func (w *Manager) Redact(text string) string {
	var pin wire.Pin
	if w.SpeaksTLS() {
		pin = w.creds.Load().Pin()
	}
	return randomPart.ReplaceAllStringFunc(wire.Redact(text, w.cfg.AdminToken, w.cfg.NodeSecret), func(part string) string {
		if _, known := w.ring.get().Find(access.Hash(access.Mint(part, pin))); known {
			return wire.Redacted
		}
		return part
	})
}
