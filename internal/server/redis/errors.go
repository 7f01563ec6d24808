package redis

import (
	"errors"
	"strings"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/wire"
	"github.com/cellstone/cellstone/internal/server/forwarded"
	"github.com/cellstone/cellstone/internal/server/redis/resp"
)

// Programs match some of Redis's errors by their text, so these keep its words.
var (
	errSyntax     = resp.Errorf("ERR syntax error")
	errNotInteger = resp.Errorf("ERR value is not an integer or out of range")
	errNotFloat   = resp.Errorf("ERR value is not a valid float")
	errOverflow   = resp.Errorf("ERR increment or decrement would overflow")
)

var (
	errTooLong   = resp.Errorf("ERR a value has at most %d bytes", client.MaxValueSize)
	errBadKey    = resp.Errorf("ERR a key has 1 to %d bytes", client.MaxKeySize)
	errNotOneTag = resp.Errorf("CROSSSLOT this must take effect as one, so it needs keys with one {tag}, and at most %d steps; nothing was changed", client.MaxOps)
)

// The listener's own reasons, in the terms of the client's.
var (
	errNoRoom    = &client.Error{Outcome: client.ErrRefused, Code: kv.Overloaded.String(), Message: "this node holds all the commands and replies that it can"}
	errNoReply   = &client.Error{Outcome: client.ErrUnknown, Code: kv.Overloaded.String(), Message: "this node has no room for the reply"}
	errTooMuch   = &client.Error{Outcome: client.ErrInvalid, Code: kv.BadRequest.String(), Message: "the values read pass the limit of 2 MiB"}
	errTooLarge  = &client.Error{Outcome: client.ErrInvalid, Code: kv.BadRequest.String(), Message: "the values written pass the limit of 2 MiB"}
	errContended = &client.Error{Outcome: client.ErrRefused, Code: "contended", Message: "other clients kept changing the keys"}

	errWaitedTooLong = &client.Error{
		Outcome: client.ErrRefused, Code: kv.Overloaded.String(), Message: "the commands ahead of this one took too much of its time",
	}
	errNoCellTime = &client.Error{
		Outcome: client.ErrRefused, Code: wire.RejectNotReady, Message: "this node has yet to learn its cell's time",
	}
)

func wrongArity(name string) resp.Reply {
	return resp.Errorf("ERR wrong number of arguments for '%s' command", strings.ToLower(name))
}

func unknownSubcommand(name, sub string) resp.Reply {
	return resp.Errorf("ERR unknown subcommand '%.64s' of '%s'", sub, strings.ToLower(name))
}

// reasonOf returns the error in the form that the Go client gives all of its own.
func reasonOf(err error) *client.Error {
	if reason, ok := errors.AsType[*client.Error](err); ok {
		return reason
	}
	return &client.Error{Outcome: client.ErrUnknown, Code: kv.Interrupted.String(), Message: err.Error()}
}

func (d *Listener) noteFailure(writes bool, err error) {
	forwarded.Note(d.cfg.Traffic, writes, err, err == errNoRoom || err == errNoReply || err == errWaitedTooLong || err == errUnread)
}

// as gives a reason another outcome.
func as(outcome, err error) error {
	reason := *reasonOf(err)
	reason.Outcome = outcome
	return &reason
}

// failure words an error for a command that writes, or does not.
//
// A refusal is not Redis's TRYAGAIN. If that answers the first command of a pipeline,
// go-redis sends them all again, though the others may have taken effect.
func failure(err error, writes bool) resp.Reply {
	switch reason := reasonOf(err); {
	case reason.Outcome == client.ErrUnknown: // Part of the command may have run.
	case reason.Code == kv.NotANumber.String():
		return errNotInteger
	case reason.Code == kv.Overflow.String():
		return errOverflow
	}
	return wordOutcome(reasonOf(err), writes)
}

// wordOutcome is failure for a command that Redis does not have, and so has no words for.
func wordOutcome(reason *client.Error, writes bool) resp.Reply {
	switch {
	case reason.Outcome == client.ErrUnknown && writes:
		return resp.Errorf("UNKNOWN %s (%s); the command may take effect, once, even later", reason.Message, reason.Code)
	case reason.Outcome == client.ErrInvalid:
		return resp.Errorf("ERR %s (%s); nothing was changed", reason.Message, reason.Code)
	default:
		return resp.Errorf("REFUSED %s (%s); nothing was changed", reason.Message, reason.Code)
	}
}
