package poller

import (
	"io"
	"testing"
	"time"
)

func TestAPauseIsAShareOfWhatCallsTakeAndOnlyIfItGathersSome(t *testing.T) {
	const µs, ms = time.Microsecond, time.Millisecond
	for name, c := range map[string]struct{ gap, takes, least, most time.Duration }{
		"one caller":       {gap: ms, takes: ms},
		"many quick calls": {gap: 20 * µs, takes: 2 * ms},
		"few slow calls":   {gap: 5 * ms, takes: 500 * ms},
		"many calls":       {gap: 100 * µs, takes: 6 * ms, least: 1400 * µs, most: 1600 * µs},
		"many slow calls":  {gap: 100 * µs, takes: 200 * ms, least: maxPause, most: maxPause},
	} {
		var m moderator
		var pause time.Duration
		began := time.Now()
		for at := time.Duration(0); at < time.Second; at += c.gap {
			if m.begun.Add(1); at >= c.takes {
				m.ended.Add(1)
			}
			pause = m.nextPause(began.Add(at))
		}
		if pause < c.least || pause > c.most {
			t.Errorf("with %s, the pause is %v", name, pause)
		}
		if pause := m.nextPause(began.Add(time.Minute)); pause != 0 {
			t.Errorf("long after %s, the pause is %v", name, pause)
		}
	}
}

func TestACallerIsReadDuringPausesAndAfterThem(t *testing.T) {
	p := newPoller(t)
	p.moderator.mu.Lock()
	p.moderator.since, p.moderator.pause = time.Now().Add(time.Hour), maxPause
	p.moderator.mu.Unlock()
	s, other := connect(t, p.AdoptCaller)
	go func() {
		io.Copy(s, s)
		s.CloseWrite()
	}()
	for i := range 50 {
		time.Sleep(time.Duration(i%5) * maxPause)
		echo := []byte{byte(i)}
		other.Write(echo)
		if _, err := other.Read(echo); err != nil || echo[0] != byte(i) {
			t.Fatalf("sent %d, and got %v, %v", i, echo, err)
		}
	}
}
