package mass

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/cellstone/cellstone/client"
)

// clockSlack is how far a cell's time may be from this machine's.
const clockSlack = time.Second

// A ticket is what the owner of a key knows of it.
type ticket struct {
	version          client.Version // Zero once it has been deleted, or seen to be gone.
	earliest, latest time.Time      // Its expiry lies between them. They are zero if it has none.
}

// see checks what a request found, and returns what kind of answer that was.
func (t *ticket) see(a answer) (kind string, _ error) {
	was, expires := *t, !t.earliest.IsZero()
	if !a.Found {
		*t = ticket{}
	}
	switch {
	case !a.Found && was.version == 0:
		return "keys that stayed gone", nil
	case !a.Found && (!expires || a.got.Before(was.earliest.Add(-clockSlack))):
		return "", fmt.Errorf("it went early: %+v", was)
	case !a.Found:
		return "keys that had expired", nil
	case was.version == 0:
		return "", errors.New("it came back")
	case a.Version != was.version || a.Expires.IsZero() == expires:
		return "", fmt.Errorf("it should be %+v", was)
	case expires && a.sent.After(was.latest.Add(clockSlack)):
		return "", fmt.Errorf("it outlived its expiry: %+v", was)
	}
	return "keys that were there", nil
}

type expiryLoad struct {
	load
	tickets [owners][]ticket
	short   [owners][]int // The keys that were last given a short ttl, oldest first.
}

// ticketKey gives a quarter of each owner's keys one tag, so that pages of the sweep end inside a tag.
func ticketKey(owner, i int) string {
	if i%4 == 0 {
		return fmt.Sprintf("{tickets-%d}%d", owner%16, i*owners+owner)
	}
	return fmt.Sprintf("ticket-%d-%d", owner, i)
}

func (l *expiryLoad) read(owner, i int) {
	key := ticketKey(owner, i)
	a, err := l.insist(client.Get(key))
	if err != nil {
		l.violation("%s: %v", key, err)
	} else if kind, err := l.tickets[owner][i].see(a); err != nil {
		l.violation("%s read as %+v from %s, between %v and %v, but %v", key, a.Item, a.Cell, a.sent, a.got, err)
	} else {
		l.count(kind)
	}
}

func (l *expiryLoad) write(owner, i int) {
	key, ttl := ticketKey(owner, i), time.Duration(0)
	op := client.Put(key, strconv.AppendInt(nil, rand.Int64(), 10))
	choice := rand.IntN(10)
	switch {
	case choice < 5:
		ttl, l.short[owner] = time.Second+rand.N(10*time.Second), append(l.short[owner], i)
	case choice < 8:
		ttl = time.Minute + rand.N(5*time.Minute)
	case choice == 8:
		op = client.Delete(key)
	}
	if ttl > 0 {
		op = client.Put(key, strconv.AppendInt(nil, rand.Int64(), 10), client.TTL(ttl))
	}
	a, err := l.insist(op, client.RequestID(l.client.NewRequestID()))
	if err != nil {
		l.violation("%s: %v", key, err)
	}
	l.count("writes")
	switch t := &l.tickets[owner][i]; {
	case choice == 8:
		*t = ticket{}
	case ttl == 0:
		*t = ticket{version: a.Version}
	default:
		*t = ticket{a.Version, a.sent.Add(ttl), a.got.Add(ttl)}
	}
}

// step prefers to write keys that have just expired, which the sweep may be about to delete.
func (l *expiryLoad) step(owner int) {
	i := rand.IntN(len(l.tickets[owner]))
	if short := l.short[owner]; len(short) > 0 && rand.IntN(4) == 0 && time.Now().After(l.tickets[owner][short[0]].latest) {
		l.short[owner] = short[1:]
		l.write(owner, short[0])
	} else if rand.IntN(2) == 0 {
		l.write(owner, i)
	} else {
		l.read(owner, i)
	}
}

// ExpiriesMain writes and reads keys with all kinds of ttl until SIGTERM, and then reads every one.
func ExpiriesMain(args []string) error {
	fs := flag.NewFlagSet("expiries", flag.ExitOnError)
	rate := fs.Int("rate", 4000, "calls a second")
	keys := fs.Int("keys", 100_000, "how many")
	fs.Parse(args)
	l := &expiryLoad{}
	for owner := range l.tickets {
		l.tickets[owner] = make([]ticket, 1+*keys/owners)
	}
	if err := l.connect(); err != nil {
		return err
	}
	untilStopped(*rate, l.step)
	everyOwner(func(owner int) {
		for i := range l.tickets[owner] {
			l.read(owner, i)
		}
	})
	return l.verdict("keys that had expired", "keys that were there", "keys that stayed gone")
}
