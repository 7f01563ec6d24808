package mass

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cellstone/cellstone/client"
)

const (
	passPrefix = "pass-"

	// feedSlack is how far a cell's time may be ahead of this machine's, when no clock is wrong.
	feedSlack = 100 * time.Millisecond
)

// A pass is a key that is put with a short ttl, and then changed at about the moment when it is due.
type pass struct {
	key string
	ticket
	written []client.Version // Of each acknowledged write that left a row. A renewal is not told its own, so it has zero.
}

// A heard is a change, with the time at which the consumer got it.
type heard struct {
	client.Change
	at time.Time
}

type renewalLoad struct {
	load
	passes [owners][]*pass

	cursor client.FeedCursor
	heard  map[string][]heard
}

// write sends one operation, which leaves the key with this ttl, or with none if it is zero. If renews, it needs the key to be there.
func (l *renewalLoad) write(p *pass, op client.Op, ttl time.Duration, renews bool) {
	a, err := l.insist(op, client.RequestID(l.client.NewRequestID()))
	switch {
	case err != nil:
		l.violation("%s: %v", p.key, err)
	case renews && !a.Found:
		if _, err := p.see(a); err != nil {
			l.violation("%s was not renewed between %v and %v: %v", p.key, a.sent, a.got, err)
		}
		l.count("renewals that came too late")
	default:
		version := a.Version
		if renews {
			l.count("renewals that came in time")
			version = 0
		}
		p.ticket, p.written = ticket{version: a.Version}, append(p.written, version)
		if ttl > 0 {
			p.earliest, p.latest = a.sent.Add(ttl), a.got.Add(ttl)
		}
	}
}

func (l *renewalLoad) read(p *pass) {
	a, err := l.insist(client.Get(p.key))
	if err == nil {
		_, err = p.see(a)
	}
	if err != nil {
		l.violation("%s read as %+v from %s, between %v and %v: %v", p.key, a.Item, a.Cell, a.sent, a.got, err)
	}
}

// live plays the whole life of a new pass.
func (l *renewalLoad) live(owner int) {
	p := &pass{key: fmt.Sprintf("%s%d-%d", passPrefix, owner, len(l.passes[owner]))}
	l.passes[owner] = append(l.passes[owner], p)
	value, short := []byte(strings.Repeat(p.key, 20)), func() time.Duration { return 200*time.Millisecond + rand.N(time.Second) }
	ttl := short()
	l.write(p, client.Put(p.key, value, client.TTL(ttl)), ttl, false)
	for !p.earliest.IsZero() && ttl < 2*time.Second && rand.IntN(4) > 0 {
		time.Sleep(time.Until(p.earliest.Add(rand.N(500*time.Millisecond) - 300*time.Millisecond)))
		ttl = []time.Duration{0, short(), short(), short(), 2*time.Second + rand.N(40*time.Second), time.Hour}[rand.IntN(6)]
		var opts []client.Option
		if ttl > 0 {
			opts = append(opts, client.TTL(ttl))
		}
		if rand.IntN(2) == 0 {
			l.write(p, client.Expire(p.key, opts...), ttl, true)
		} else {
			l.write(p, client.Put(p.key, value, opts...), ttl, false)
		}
	}
}

// listen follows the feed until the context ends, or with untilCaughtUp, until it has every change.
func (l *renewalLoad) listen(ctx context.Context, untilCaughtUp bool) bool {
	for ; ctx.Err() == nil; time.Sleep(300 * time.Millisecond) {
		feed, err := l.table.Changes(ctx, client.FeedOptions{After: l.cursor})
		for err == nil {
			var batch client.ChangeBatch
			if batch, err = feed.Next(ctx); err == nil {
				l.take(batch)
				if l.cursor = feed.Cursor(); batch.CaughtUp && untilCaughtUp {
					return true
				}
			}
		}
	}
	return false
}

func (l *renewalLoad) take(batch client.ChangeBatch) {
	for _, dropped := range batch.Dropped {
		l.count("notices of dropped changes")
		for key, changes := range l.heard {
			l.heard[key] = slices.DeleteFunc(changes, func(h heard) bool { return dropped.Covers(h.Change) })
		}
	}
	for _, change := range batch.Changes {
		if strings.HasPrefix(change.Key, passPrefix) {
			change.Value = nil
			l.heard[change.Key] = append(l.heard[change.Key], heard{change, time.Now()})
		}
	}
}

// compare checks a pass's changes against what its owner was told. The feed must have every expiry from before the given time.
// The pass learns its last version.
func (l *renewalLoad) compare(p *pass, swept time.Time) error {
	var last heard
	var written []client.Version
	for _, h := range l.heard[p.key] {
		switch {
		case h.Version <= last.Version:
			return errors.New("its versions do not rise")
		case !h.Deleted:
			written = append(written, h.Version)
		case !h.Expired || last.Deleted || last.Expires.IsZero():
			return errors.New("it was deleted with no ttl, or twice")
		case h.at.Before(last.Expires.Add(-feedSlack)):
			return errors.New("it was swept early")
		default:
			l.count("expiries heard within " + lateness(h.at.Sub(last.Expires)))
			l.count("expiries")
		}
		last = h
	}
	if !slices.EqualFunc(written, p.written, func(got, told client.Version) bool { return told == 0 || got == told }) {
		return fmt.Errorf("its writes were %v", p.written)
	} else if !last.Deleted && !last.Expires.IsZero() && last.Expires.Before(swept) {
		return errors.New("its expiry never came")
	}
	if p.version != 0 {
		p.version = written[len(written)-1]
	}
	return nil
}

func lateness(d time.Duration) string {
	for _, bound := range []time.Duration{time.Second, 5 * time.Second, 15 * time.Second} {
		if d < bound {
			return bound.String()
		}
	}
	return "a longer time"
}

// RenewalsMain rewrites, lengthens and removes ttls just as they are due, until SIGTERM, and follows the feed meanwhile.
// If cells are failed over, the table's writes must all wait.
func RenewalsMain(args []string) error {
	fs := flag.NewFlagSet("renewals", flag.ExitOnError)
	rate := fs.Int("rate", 500, "new keys a second, at most")
	fs.Parse(args)
	l := &renewalLoad{heard: map[string][]heard{}}
	if err := l.connect(); err != nil {
		return err
	}
	catchUp := func() bool {
		ctx, cancel := context.WithTimeout(context.Background(), patience)
		defer cancel()
		return l.listen(ctx, true)
	}
	if !catchUp() {
		return errors.New("the feed did not open")
	}
	ctx, stop := context.WithCancel(context.Background())
	var listening sync.WaitGroup
	listening.Go(func() { l.listen(ctx, false) })
	untilStopped(*rate, l.live)
	ended := time.Now()
	time.Sleep(15 * time.Second) // A pass over the keys finds those that a new leader has not scheduled.
	stop()
	if listening.Wait(); !catchUp() {
		return errors.New("the consumer did not catch up")
	}
	everyOwner(func(owner int) {
		for _, p := range l.passes[owner] {
			if err := l.compare(p, ended); err != nil {
				l.violation("%s: %v, and the feed has %+v", p.key, err, l.heard[p.key])
			}
			l.read(p)
		}
	})
	return l.verdict("expiries", "renewals that came in time", "renewals that came too late")
}
