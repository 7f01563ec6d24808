// Package forwarded counts the calls that a listener could not get an answer to from the store.
package forwarded

import (
	"errors"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/model/stats"
)

// Note counts a call if it ended as refused or unknown. Own says that the listener itself had no room or time for it.
func Note(meter *stats.Meter, writes bool, err error, own bool) {
	reason, ok := errors.AsType[*client.Error](err)
	if !ok || reason.Outcome != client.ErrRefused && reason.Outcome != client.ErrUnknown {
		return
	}
	failure := stats.Failure{Kind: stats.Read, Outcome: kv.Refused, Code: reason.Code}
	if writes {
		failure.Kind = stats.Write
	}
	if writes && reason.Outcome == client.ErrUnknown {
		failure.Outcome = kv.Unknown
	}
	if own {
		failure.Code = stats.ListenerOverloaded
	}
	meter.NoteGivenUp(failure)
}
