package eval

import (
	"math"
	"time"

	"github.com/cellstone/cellstone/internal/codec"
	"github.com/cellstone/cellstone/internal/keyspace"
	"github.com/cellstone/cellstone/internal/kv"
)

// A script is the body of a log entry that every replica runs: a Heading, and then
// commands to its end, each after the code with which the leader refused it, or OK.

// A Heading is all that a script's outcome rests on besides the range's own state.
// No replica may consult its own clock, settings or disk in place of it.
type Heading struct {
	Wall        kv.Timestamp  // The leader's, by which request IDs are judged.
	Time        kv.Timestamp  // The range's, by which keys expire.
	Elapsed     time.Duration // Since this leader's last script.
	RetryWindow time.Duration
	Full        bool // Refuse what would take more space.

	sweep sweep // If it is running, one page of it comes before the commands.
}

// AppendHeading starts a script.
func AppendHeading(b []byte, h *Heading) []byte {
	b = codec.AppendInt(codec.AppendInt(b, h.Wall), h.Time-h.Wall)
	b = codec.AppendInt(codec.AppendInt(b, h.Elapsed), h.RetryWindow)
	if b = codec.AppendBool(codec.AppendBool(b, h.Full), h.sweep.running); !h.sweep.running {
		return b
	}
	return codec.AppendInt(codec.AppendBytes(codec.AppendWord(b, h.sweep.at.Position), h.sweep.at.Key), h.sweep.next)
}

func readHeading(r *codec.Reader) Heading {
	h := Heading{Wall: kv.Timestamp(r.Int())}
	h.Time, h.Elapsed, h.RetryWindow = h.Wall+kv.Timestamp(r.Int()), time.Duration(r.Int()), time.Duration(r.Int())
	if h.Full, h.sweep.running = r.Bool(), r.Bool(); h.sweep.running {
		h.sweep.at, h.sweep.next = Keyed{Position: keyspace.Position(r.Word()), Key: r.Bytes()}, kv.Timestamp(r.Int())
	}
	return h
}

// AppendLine adds a command to a script. Any code but OK is as for Evaluator.Refuse.
func AppendLine(b []byte, cmd kv.Command, refusal kv.Code) []byte {
	cmd.Timeout, cmd.Batch = 0, false // They matter only until it is begun.
	return kv.AppendCommand(codec.AppendUint(b, refusal), &cmd)
}

// EachLine lends visit the commands of a script, until it returns false.
func EachLine(script []byte, visit func(*kv.Command, kv.Code) bool) error {
	r := codec.NewReader(script)
	readHeading(r)
	var spare [8]kv.Op
	var cmd kv.Command
	for r.More() {
		refusal := kv.Code(r.UintUpTo(math.MaxUint8))
		if cmd = kv.ReadCommandInto(r, spare[:]); len(cmd.Ops) == 0 {
			r.Fail()
		}
		if r.Err() != nil || !visit(&cmd, refusal) {
			break
		}
	}
	return r.Err()
}

// A Pacer is one leader's reckoning of its range's Time.
type Pacer struct {
	time   kv.Timestamp
	now    Time
	headed time.Duration
}

// NewPacer goes on from the state that earlier leaders left.
func NewPacer(meta Meta, now Time) *Pacer { return &Pacer{time: meta.Time, now: now, headed: now.Mono} }

// Advance returns the range's Time, which keeps pace even if the wall clock steps back.
func (p *Pacer) Advance(now Time) kv.Timestamp {
	elapsed := now.Mono.Truncate(time.Microsecond) - p.now.Mono.Truncate(time.Microsecond)
	p.time, p.now = max(now.Wall, p.time.Add(elapsed)), now
	return p.time
}

// Heading returns that of the next script.
func (p *Pacer) Heading(now Time, limits Limits, full bool) Heading {
	h := Heading{Wall: now.Wall, Time: p.Advance(now), Elapsed: now.Mono - p.headed, RetryWindow: limits.RetryWindow, Full: full}
	p.headed = now.Mono
	return h
}

// Withdraw takes back the last Heading, whose script was not proposed after all.
func (p *Pacer) Withdraw(h *Heading) { p.headed -= h.Elapsed }
