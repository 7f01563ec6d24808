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

	Mode Mode
	IDs  IDs // Empty for OwnIDs in Blocking mode, and otherwise DatedIDs.

	// In Blocking mode, each call has a Deadline of its own, and a request that
	// fails is sent up to Retries more times. In either mode, a write whose outcome
	// is unknown is retried until it is known, because the audit needs to know.
	Deadline time.Duration
	Retries  int

	// FindMax searches, with probes of length Probe, for the highest rate that
	// the store holds for Duration.
	FindMax  bool
	Probe    time.Duration
	P99Limit time.Duration // A rate is held only if writes and reads both meet it.

	// Ramp, if above zero, multiplies the rate after each Duration, until the
	// store fails twice running. The Tries then trace latency against load.
	Ramp float64

	// Clients, if above zero, closes the loop. There is then no rate: that many
	// clients each keep Depth requests in flight.
	Clients, Depth int

	// Preload orders of PreloadSize bytes are written first, and read throughout.
	Preload     int64
	PreloadSize int

	// Hot makes the flash item the only one. Rates then count its decrements, and
	// latencies include those that found it sold out.
	Hot     bool
	Uniform bool // Every item is as likely, and nobody wants the flash item.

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

	// BrakeAfter, if above zero, ends a retry storm once the load's own process is so far behind its schedule,
	// and MayBrake says that other work is to blame. It is for runs that check answers on a shared machine.
	BrakeAfter time.Duration
	MayBrake   func() bool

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
		Mode: Async, Deadline: time.Second, Retries: 1,
		Probe: 3 * time.Second, P99Limit: 20 * time.Millisecond,
		Items: 1_000_000, OrderSize: 300, FlashShare: 0.02, Duplicates: 0.01, RemoteReads: 0.02,
		Depth: 1, PreloadSize: 300, Copy: 1, Copies: 1,
		MaxBacklog: 1 << 20, Patience: time.Minute,
	}
}

const (
	maxRate      = 20e6
	maxItems     = 1 << 30
	maxPreload   = 1 << 40
	maxInFlight  = 1 << 20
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
		{c.Mode == Async || c.Mode == Blocking, "the mode is blocking or async"},
		{c.IDs == "" || c.IDs == DatedIDs || c.IDs == OwnIDs, "the ids are dated or own"},
		{c.Deadline > 0 && c.Retries >= 0, "the deadline is above zero, and the number of retries is not negative"},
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
		{c.Copies == 1 || !c.searches() && !c.closedLoop(), "copies run at a fixed rate, and cannot search"},
		{c.Ramp == 0 || c.Ramp > 1 && c.Ramp <= 10 && !c.FindMax, "a ramp's step is above 1 and at most 10, and it is no search for the highest rate"},
		{c.Clients >= 0 && c.Depth >= 1 && c.Clients <= maxInFlight/c.Depth, "clients have a depth of 1 or more, and at most 2^20 requests in flight between them"},
		{!c.closedLoop() || !c.searches() && max(c.Duration, c.Probe) <= time.Hour, "clients set their own rate, for at most 1h"},
		{c.Preload >= 0 && c.Preload <= maxPreload, "between 0 and 2^40 orders are preloaded"},
		{c.PreloadSize >= 1 && c.PreloadSize <= maxOrderSize, "a preloaded order has between 1 byte and 1 MiB"},
		{!c.Hot || !c.Uniform, "the load is on one item, or even over all, but not both"},
	} {
		if !rule.ok {
			return fmt.Errorf("%w: %s", ErrBadConfig, rule.text)
		}
	}
	return nil
}

func (c *Config) closedLoop() bool { return c.Clients > 0 }

func (c *Config) searches() bool { return c.FindMax || c.Ramp > 0 }

// perCart is how much of the rate one cart stands for.
func (c *Config) perCart() float64 {
	if c.Hot {
		return meanLines
	}
	return writesPerCart
}

// settleDemand spells out what Hot and Uniform mean.
func (c *Config) settleDemand() {
	if c.Hot {
		c.Items, c.FlashShare = 1, 1
	} else if c.Uniform {
		c.FlashShare = 0
	}
}

// FlashKey returns the key of the flash item in a named run at a fixed rate.
func (c Config) FlashKey() string {
	c.settleDemand()
	keys := newCatalog(&c)
	return string(keys.appendItemKey(nil, item(c.Items)))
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
