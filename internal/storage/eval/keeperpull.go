package eval

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A LogExtent is what a keeper's log has of one range: every entry after Skipped and Missed, and up to Closed.
type LogExtent struct {
	Skipped kv.Timestamp `json:"skipped,omitempty"` // The standby has the entries up to this, so the log may drop them.
	Missed  kv.Timestamp `json:"missed,omitempty"`  // Some up to this had left the backlog when the log asked for them.
	Entry   kv.Timestamp `json:"entry,omitempty"`   // The last that it was given.
	Closed  kv.Timestamp `json:"closed,omitempty"`  // The range has no other entry or version up to this, nor ever will.
}

// Start returns the clock after which the log has every entry.
func (x LogExtent) Start() kv.Timestamp { return max(x.Skipped, x.Missed) }

// A Keep is a keeper's Pull. It asks a home's range for its next entries, and confirms earlier ones.
type Keep struct {
	Bounds keyspace.Bounds  `json:"bounds"`
	Epoch  fleet.Epoch      `json:"epoch"`
	Log    keyspace.TableID `json:"log"`
	Has    LogExtent        `json:"has,omitzero"`

	// See Pull.
	Limit   int          `json:"limit,omitempty"`
	Room    int          `json:"room,omitempty"`
	AtLeast kv.Timestamp `json:"at_least,omitempty"`
	Now     kv.Timestamp `json:"now,omitempty"`

	// The log has stored every range within Covers up to Copied. That includes all that this one wrote before the Time Fresh.
	Covers keyspace.Bounds `json:"covers"`
	Copied kv.Timestamp    `json:"copied,omitempty"`
	Fresh  kv.Timestamp    `json:"fresh,omitempty"`

	// Whole is for a table with a lag limit. The log has all that any range of the span wrote before this Time of Leadership.
	Whole kv.Timestamp `json:"whole,omitempty"`

	// Leadership names a leader that has checked all that the log has of the range. A cold range opens only after that.
	Leadership time.Duration `json:"leadership,omitempty"`

	Resting bool `json:"resting,omitempty"` // The keeper will not ask again for a while, unless it is woken.
}

// Kept answers a Keep. The deflated entries come with it, as with a Pulled.
type Kept struct {
	Bounds     keyspace.Bounds `json:"bounds"` // The range's.
	Leadership time.Duration   `json:"leadership"`
	Round      time.Duration   `json:"round,omitempty"` // See Evaluator.SetRound.

	Known      bool `json:"known,omitempty"`      // The range is a home that has this keeper.
	Uncompared bool `json:"uncompared,omitempty"` // It is cold, and awaits a Keep with its Leadership.
	Ahead      bool `json:"ahead,omitempty"`      // See Keeper.

	// The rest is only from a range that is Open.
	Open     bool         `json:"open,omitempty"`
	Has      LogExtent    `json:"has,omitzero"` // Once the log has stored this answer.
	NextSize int          `json:"next_size,omitempty"`
	Time     kv.Timestamp `json:"time,omitempty"`

	// Last is the last entry that the log is to have. No later one has been acknowledged on its word.
	Last kv.Timestamp `json:"last,omitempty"`

	// Spare says that the standby will do for now. The answer then has entries only if the Keep has an AtLeast.
	Spare bool `json:"spare,omitempty"`
}

// keeperDemand is what one leader knows of the need for its keeper. Plain writes have none while the standby keeps up, and
// then cross regions only once. It is only about speed, since the backlog keeps whatever the standby lacks.
type keeperDemand struct {
	until   time.Duration // A write has waited lately.
	resting bool          // See Keep.Resting.
}

const (
	demandLasts = 2 * time.Second

	// spareLag is how far behind a standby may be before the keeper copies plain writes too. A write that waits comes after those.
	spareLag = time.Second
)

func (e *Evaluator) needsKeeper() bool {
	span := &e.batch.Meta.Span
	return e.now.Mono < e.demand.until || span.Role.LagLimit > 0 || !span.Backlog.protected() || e.uncopiedAge() > spareLag
}

// keeperPull serves one Keep.
type keeperPull struct {
	Keep
	e *Evaluator
}

func (p keeperPull) answer() (answer Kept, entries []byte, err error) {
	e := p.e
	span := &e.batch.Meta.Span
	o := &span.Backlog
	answer = Kept{Bounds: e.bounds, Leadership: e.opened, Round: e.round}
	k := o.Keepers.find(p.Log)
	if mode := span.Role.Mode; k == nil || span.Role.Epoch != p.Epoch || mode != Home && mode != Frozen {
		return answer, nil, nil
	}
	if err := p.compare(k); err != nil {
		return answer, nil, err
	}
	answer.Known, answer.Ahead, answer.Uncompared = true, k.Ahead, e.gate.awaits(k.Log)
	if answer.Open = !e.gate.cold && e.closure() == (Closure{}); !answer.Open {
		return answer, nil, nil
	}
	answer.Has, answer.Time = p.Has, e.batch.Meta.Time
	answer.Has.Skipped = max(p.Has.Skipped, span.keeperMaySkip())
	answer.Has.Closed = max(p.Has.Closed, answer.Has.Skipped)
	if k == &o.Keepers.Old {
		answer.Last = o.Keepers.oldMustHave()
		return answer, nil, nil
	}
	if err := p.acknowledge(k); err != nil {
		return answer, nil, err
	}
	answer.Last, answer.Spare = o.Last, !e.needsKeeper()
	if e.demand.resting = e.demand.resting || p.Resting; answer.Spare && p.AtLeast == 0 {
		return answer, nil, nil
	}
	entries, err = p.fetch(&answer)
	return answer, entries, err
}

// compare notices a log with another history than the range's.
func (p keeperPull) compare(k *Keeper) error {
	e := p.e
	named := p.Leadership == e.opened
	if k.Ahead || named && !e.gate.cold {
		return nil
	}
	differs, err := p.differs()
	if differs {
		k.Ahead, e.stamp = true, true
		return err
	}
	if e.gate.cold {
		e.observe(p.Has.Closed + 1) // The range may have lost the entry in which it promised that.
	}
	if named && e.gate.awaits(k.Log) {
		e.gate.compared = append(e.gate.compared, k.Log)
	}
	return err
}

// differs reports whether the range lacks the log's last entry, or has a later one that the log has passed.
func (p keeperPull) differs() (bool, error) {
	o := &p.e.batch.Meta.Span.Backlog
	agreed := max(o.Floor, p.Has.Start())
	if max(p.Has.Entry, p.Has.Start()) > o.Last {
		return true, nil
	}
	lacksLast := p.Has.Entry > agreed
	for entry, err := range p.e.view.reader.Backlog(p.e.bounds, max(p.Has.Entry-1, agreed)) {
		if err != nil {
			return false, err
		}
		if clock := ClockOf(entry); clock != p.Has.Entry {
			return lacksLast || clock <= p.Has.Closed, nil
		}
		lacksLast = false
	}
	return lacksLast, nil
}

func (p keeperPull) acknowledge(k *Keeper) error {
	e := p.e
	span := &e.batch.Meta.Span
	keepers := &span.Backlog.Keepers
	if p.Covers.First <= e.bounds.First && e.bounds.Last <= p.Covers.Last {
		k.Copied, keepers.Fresh = max(k.Copied, p.Copied), max(keepers.Fresh, min(p.Fresh, e.batch.Meta.Time))
		if p.Whole != 0 && p.Leadership == e.opened {
			e.logged = confirmation{k.Log, min(p.Whole, e.batch.Meta.Time)}
		}
	}
	if !span.hasGap() {
		keepers.Gap = 0
	}
	return e.trimBacklog()
}

// fetch returns the entries after those that the log has, or may skip.
func (p keeperPull) fetch(answer *Kept) ([]byte, error) {
	e, has := p.e, &answer.Has
	o := &e.batch.Meta.Span.Backlog
	if gone := min(o.Floor, o.Last); gone > max(has.Closed, o.Start) { // The standby has all from before the epoch.
		has.Missed, has.Closed = gone, gone
	}
	pull := Pull{Bounds: p.Bounds, Limit: p.Limit, Room: p.Room, Now: p.Now}
	if e.thrift != Refusing {
		pull.AtLeast = p.AtLeast
	}
	var pulled Pulled
	entries, err := e.shipments(pull, max(has.Closed, o.Start), e.close(pull), (*Effects).keepForLog, &pulled)
	has.Closed, answer.NextSize = max(has.Closed, pulled.To), pulled.NextSize
	if err != nil || len(entries) == 0 {
		return nil, err
	}
	for r := codec.NewReader(entries); r.More(); {
		has.Entry = ClockOf(r.Bytes())
	}
	return Deflate(entries), nil
}

// awaits reports whether a follower or a keeper has yet to compare itself with a cold range.
func (g *gate) awaits(id keyspace.TableID) bool {
	return g.cold && id != 0 && !slices.Contains(g.compared, id)
}

// agreesWith reports whether the range is known to have all that its keepers have. A cold one must first be sure which they are,
// since its disks may be from before it had any.
func (g *gate) agreesWith(k *Keepers) bool {
	return !k.ahead() && !g.awaits(k.Current.Log) && !g.awaits(k.Old.Log) && (g.current || !g.cold)
}
