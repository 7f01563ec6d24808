package redis

import (
	"testing"
	"time"
)

// Each pipeline is sent at one moment, and read over ten timeouts. The node waits for the store between its commands.
func TestWhichPipelinesMayOutlastTheirTimeout(t *testing.T) {
	const timeout, long = DefaultTimeout, 100 * bulkCommands
	for name, tc := range map[string]struct {
		commands, counters     int // The counters come first.
		library, stalls, typed bool
		cutShort               bool
	}{
		"plain writes":                      {commands: 100},
		"a library's plain writes":          {commands: long, library: true},
		"plain writes after a counter":      {commands: 100, counters: 1, cutShort: true},
		"plain writes after a stall":        {commands: 100, stalls: true, cutShort: true},
		"a library's, after a stall":        {commands: long, library: true, stalls: true, cutShort: true},
		"slow counters":                     {commands: 2 * bulkCommands, counters: 2 * bulkCommands, cutShort: true},
		"a library's counters":              {commands: long, counters: long, library: true, cutShort: true},
		"an old library's counters":         {commands: long, counters: long, cutShort: true},
		"a few typed counters":              {commands: 100, counters: 100, typed: true, cutShort: true},
		"a bulk load after one counter":     {commands: long, counters: 1, cutShort: true},
		"a bulk load that survives a stall": {commands: long, stalls: true},
	} {
		p := pipeline{timeout: timeout, isLibrary: tc.library, isTyped: tc.typed}
		sent := time.Unix(1000, 0)
		now := sent
		for i := range tc.commands {
			wait := 10 * timeout / time.Duration(tc.commands)
			if tc.stalls && i == tc.commands/2 {
				wait = timeout
			}
			now = now.Add(wait)
			p.noteWait(wait, now)
			p.begin(sent, now, i < tc.counters, now)
		}
		if p.overdue != tc.cutShort {
			t.Errorf("%s: the last command is overdue: %v", name, p.overdue)
		}

		sent = now.Add(time.Second)
		p.begin(sent, sent, true, sent)
		fresh := !p.overdue
		p.begin(sent, sent.Add(timeout), true, sent.Add(timeout))
		if !fresh || !p.overdue {
			t.Errorf("%s: in the next pipeline, a fresh counter runs: %v, and a late one: %v", name, fresh, !p.overdue)
		}
	}
}
