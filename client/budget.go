package client

import "time"

const (
	// A budget holds up to fullBudget retries. It earns a tenth of one for each answer,
	// and a few each second.
	fullBudget     = 500
	earnedByAnswer = 0.1
	earnedBySecond = 100

	maxDebt = 200
)

// A budget pays for the retries of requests that one cell has refused for load. One that
// is answered is paid back, so those in vain are kept to about a tenth of the answers.
// The zero value is full.
//
// Those that it cannot pay for wait in line. That slows down a caller who waits for
// answers before it sends more, and the line drains. With any other, the line only
// grows, until it is full or somebody has no time for it. The budget then goes into
// debt, and each refusal ends its call and adds to the debt. So it stays there until
// under a tenth are being refused.
type budget struct {
	used   float64 // Beyond fullBudget, it is debt.
	earned time.Time
}

func (b *budget) advance(now time.Time) {
	if now.After(b.earned) { // Callers read the clock before they take the lock.
		b.earn(now.Sub(b.earned).Seconds() * earnedBySecond)
		b.earned = now
	}
}

func (b *budget) earn(retries float64) { b.used = max(b.used-retries, 0) }

func (b *budget) noteAnswer(wasPaidFor bool) {
	if b.earn(earnedByAnswer); wasPaidFor {
		b.earn(1)
	}
}

func (b *budget) inDebt(now time.Time) bool {
	b.advance(now)
	return b.used > fullBudget
}

// noteRefusal reports whether the request may wait for a retry.
func (b *budget) noteRefusal(now time.Time) (mayWait bool) {
	if !b.inDebt(now) {
		return true
	}
	b.used = min(b.used+1, fullBudget+maxDebt)
	return false
}

// pay reports whether there was enough for one retry.
func (b *budget) pay(now time.Time) bool {
	if b.advance(now); b.used+1 > fullBudget {
		return false
	}
	b.used++
	return true
}

// overdraw records that waiting has proved no use.
func (b *budget) overdraw(now time.Time) { b.used, b.earned = fullBudget+maxDebt, now }
