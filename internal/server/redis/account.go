package redis

import (
	"sync"

	"github.com/cellstone/cellstone/internal/platform/fairshare"
)

// The bounds on the memory of commands and replies.
const (
	allowance  = 64 << 10 // What a connection may hold, whatever the others do.
	maxPerConn = 64 << 20

	// MaxMemory is the default of Config.Memory, and the most that a node gives it.
	MaxMemory = 256 << 20

	overhead = 256 // For each word, with its step and its share of a call.
)

// An account is the memory that one connection holds.
type account struct {
	budget *fairshare.Budget
	meter  fairshare.Meter

	mu      sync.Mutex
	share   *fairshare.Share // Its caller's.
	held    int64
	trusted bool // Until it has shown a token, it has only its allowance.
}

func (a *account) open(budget *fairshare.Budget, meter fairshare.Meter) {
	const strangers = "callers with no token"
	a.budget = budget
	a.meter = meter
	a.share = budget.OpenMetered(strangers, meter)
}

// close must come after the last charge.
func (a *account) close() { a.share.Close() }

// trust moves the account to the share of a caller that has shown a token.
func (a *account) trust(caller string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.share.Charge(-a.held)
	a.share.Close()
	a.share = a.budget.OpenMetered(caller, a.meter)
	a.share.Charge(a.held)
	a.trusted = true
}

// take charges the account, unless that would pass a bound.
func (a *account) take(bytes int) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	own := a.held + int64(bytes)
	if own <= allowance {
		a.share.Charge(int64(bytes))
	} else if !a.trusted || own > maxPerConn || !a.share.Take(int64(bytes)) {
		return false
	}
	a.held = own
	return true
}

func (a *account) charge(bytes int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.held += int64(bytes)
	a.share.Charge(int64(bytes))
}

// tight reports whether the connection should read no more for now. That comes
// well before take fails, so that a long pipeline is slowed and not refused.
func (a *account) tight() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.held > allowance/2 && (!a.trusted || a.held > maxPerConn*3/4 || a.share.IsTight())
}
