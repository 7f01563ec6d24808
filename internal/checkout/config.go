package checkout

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"time"
)

// ErrBadConfig marks an error that is the caller's to fix.
var ErrBadConfig = errors.New("bad benchmark settings")

// A Config describes a run. Start from DefaultConfig.
type Config struct {
	// Rate is the writes a second that this copy offers, with as many reads.
	// With FindMax it is where the search begins.
	Rate     float64
	Duration time.Duration

	// FindMax searches, with probes of length Probe, for the highest rate that
	// the store holds for Duration.
	FindMax  bool
	Probe    time.Duration
	P99Limit time.Duration // A rate is held only if writes and reads both meet it.

	Items      int
	OrderSize  int     // Bytes.
	FlashShare float64 // The share of cart lines that want the flash-sale item.
	FlashStock int64   // Zero for as much as sells out half way through.
	Duplicates float64 // The share of writes that are sent again after their answer.

	WaitRemote  float64 // The share of orders that wait for the standby.
	RemoteReads float64 // The share of orders that are looked for at the standby, if there is one.

	// Run is part of every key, and Seed decides every cart. Both are drawn at
	// random if left empty.
	Run  string
	Seed uint64

	// Copy counts from 1 to Copies. The copies of a run share everything above
	// but the Seed; they load the items between them, and start together.
	Copy, Copies int

	// MaxBacklog bounds the requests in flight, and with them the memory. A
	// cart that is due at the bound is dropped, and counted.
	MaxBacklog int

	// Patience is how long to wait for a store that has stopped answering, or
	// for another copy, before giving up.
	Patience time.Duration

	// Stop, once closed, ends the load early. The books are still checked.
	Stop <-chan struct{}

	// OnProgress, if set, is called as each stage begins, and every second
	// under load. It runs on the goroutine that called Run, so keep it quick.
	OnProgress func(Progress)
}

// DefaultConfig returns the workload behind every published figure.
func DefaultConfig() Config {
	return Config{
		Rate: 5000, Duration: time.Minute,
		Probe: 3 * time.Second, P99Limit: 20 * time.Millisecond,
		Items: 1_000_000, OrderSize: 300, FlashShare: 0.02, Duplicates: 0.01, RemoteReads: 0.02,
		Copy: 1, Copies: 1,
		MaxBacklog: 1 << 20, Patience: time.Minute,
	}
}

const (
	maxRate      = 20e6
	maxItems     = 1 << 30
	maxOrderSize = 1 << 20
	maxDuration  = 24 * time.Hour
)

var runPattern = regexp.MustCompile(`^[A-Za-z0-9_.-]{0,40}$`)

// Validate returns an error that wraps ErrBadConfig if c cannot be run.
func (c *Config) Validate() error {
	for _, rule := range []struct {
		ok   bool
		text string
	}{
		{c.Rate >= 1 && c.Rate <= maxRate, "the rate is between 1 and 20,000,000 writes a second"},
		{c.Duration > 0 && c.Duration <= maxDuration, "the duration is above zero and at most 24h"},
		{c.Probe > 0 && c.Probe <= maxDuration, "a probe lasts above zero and at most 24h"},
		{c.Patience > 0 && c.Patience <= maxDuration, "the patience is above zero and at most 24h"},
		{c.P99Limit > 0 && c.MaxBacklog > 0, "the p99 limit and the backlog are above zero"},
		{c.Items >= 1 && c.Items <= maxItems, "there are between 1 and 2^30 items"},
		{c.OrderSize >= 1 && c.OrderSize <= maxOrderSize, "an order has between 1 byte and 1 MiB"},
		{c.FlashShare >= 0 && c.FlashShare <= 1, "the flash share is between 0 and 1"},
		{c.FlashStock >= 0 && c.FlashStock <= ordinaryStock, "the flash stock is between 0 and 1,000,000,000"},
		{c.Duplicates >= 0 && c.Duplicates <= 1, "the share of duplicates is between 0 and 1"},
		{c.WaitRemote >= 0 && c.WaitRemote <= 1 && c.RemoteReads >= 0 && c.RemoteReads <= 1, "the shares of orders that wait for the standby, and are read there, are between 0 and 1"},
		{runPattern.MatchString(c.Run), "a run's name has up to 40 letters, digits, dots, dashes and underscores"},
		{c.Copy >= 1 && c.Copy <= c.Copies, "a copy's number is between 1 and the number of copies"},
		{c.Copies == 1 || c.Run != "", "copies need a run name to share"},
		{c.Copies == 1 || !c.FindMax, "copies run at a fixed rate, and cannot search"},
	} {
		if !rule.ok {
			return fmt.Errorf("%w: %s", ErrBadConfig, rule.text)
		}
	}
	return nil
}

// drawNames fills in the run and the seed. A seed stays small enough to read
// aloud, and for JSON to carry exactly.
func (c *Config) drawNames() {
	c.Run = cmp.Or(c.Run, fmt.Sprintf("%010x", rand.Uint64N(1<<40)))
	c.Seed = cmp.Or(c.Seed, 1+rand.Uint64N(1<<32))
}

// terms sums up what the copies of a run must agree on.
func (c *Config) terms() string {
	return fmt.Sprintf("copies=%d rate=%g duration=%v items=%d order-size=%d flash-share=%g flash-stock=%d",
		c.Copies, c.Rate, c.Duration, c.Items, c.OrderSize, c.FlashShare, c.FlashStock)
}
