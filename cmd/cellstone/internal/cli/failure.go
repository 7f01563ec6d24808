package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/lab/localfleet"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

const (
	exitDone    = 0
	exitFailed  = 1 // Not found, or a condition or check failed.
	exitInvalid = 2
	exitRefused = 3
	exitUnknown = 4
	exitOutput  = 5 // The output could not be written. This says nothing about what the command did.
)

const codeOutputFailed = "output_failed"

// A failure is why a command did not succeed, ready for a person or a script.
type failure struct {
	exit      int
	action    string // What could not be done, such as "put stock".
	code      string // For programs.
	detail    string
	advice    string // What to do next.
	requestID string // After exitUnknown: the ID with which to retry.
}

func (f *failure) Error() string { return f.detail }

func fail(exit int, code, format string, args ...any) *failure {
	return &failure{exit: exit, code: code, detail: fmt.Sprintf(format, args...)}
}

func badUsage(format string, args ...any) *failure {
	return fail(exitInvalid, "bad_usage", format, args...)
}

func (f *failure) advise(format string, args ...any) *failure {
	f.advice = fmt.Sprintf(format, args...)
	return f
}

// cannot says which action an error prevented, unless that is already said.
func cannot(action string, err error) error {
	if err == nil {
		return nil
	}
	f := *classify(err)
	f.action = cmp.Or(f.action, action)
	return &f
}

func classify(err error) *failure {
	if f, ok := errors.AsType[*failure](err); ok {
		return f
	}
	if e, ok := errors.AsType[*client.Error](err); ok {
		return &failure{exit: exitOfOutcome[e.Outcome], code: e.Code, detail: e.Message, requestID: e.RequestID}
	}
	if e, ok := errors.AsType[*adminapi.Error](err); ok {
		if e.Code == wire.RejectToken { // The same, whichever listener said it.
			return fail(exitRefused, e.Code, "%s", strings.Split(e.Message, ";")[0])
		}
		return &failure{exit: cmp.Or(exitOfKind[e.Kind], exitUnknown), action: e.Action, code: e.Code, detail: e.Message, advice: e.Advice}
	}
	switch {
	case errors.Is(err, localfleet.ErrNoFleet):
		return fail(exitInvalid, "no_fleet", "%v", err)
	case errors.Is(err, localfleet.ErrInvalid):
		return badUsage("%v", err)
	case errors.Is(err, context.DeadlineExceeded):
		return fail(exitUnknown, "timeout", "%v", err)
	case errors.Is(err, context.Canceled):
		return fail(exitUnknown, "canceled", "%v", err)
	}
	return fail(exitFailed, "failed", "%v", err)
}

var exitOfOutcome = map[error]int{
	client.ErrConditionFailed: exitFailed,
	client.ErrInvalid:         exitInvalid,
	client.ErrRefused:         exitRefused,
	client.ErrUnknown:         exitUnknown,
}

var exitOfKind = map[adminapi.ErrorKind]int{
	adminapi.NotFound: exitFailed,
	adminapi.Invalid:  exitInvalid,
	adminapi.Refused:  exitRefused,
	adminapi.Unknown:  exitUnknown,
}

var usualAdvice = map[string]string{
	"no_fleet":          "Start one with `cellstone dev up`, or reach a real fleet with --addr.",
	"unreachable":       "`cellstone status` shows what is down. If that gets no answer either, check --addr, or run `cellstone dev up`.",
	"unauthenticated":   "Give your token with --token or CELLSTONE_TOKEN.",
	"unknown_table":     "`cellstone table list` shows the tables.",
	"unknown_inventory": "Make it with `cellstone inventory create`, or name another with --inventory.",
	"unknown_item":      "`cellstone stock add` creates an item.",
	"no_feed":           "Turn it on with `cellstone table alter NAME --feed 24h`, or `cellstone inventory alter`.",
	"cursor_too_old":    "Start again with no cursor. With --scan-first, that lists the rows or the carts before their changes.",
	"no_quorum":         "`cellstone status` shows which nodes are missing.",
	"unknown_cell":      "`cellstone status` shows the cells.",
	"not_home":          "`cellstone locate KEY` shows the key's home and standby.",
	"no_standby":        "`cellstone locate KEY` shows the key's home and standby.",
	"no_lease":          "`cellstone status` shows what the key's cell cannot reach or waits for, and whether it has been failed over.",
	"lag_exceeds_limit": "`cellstone status` shows each stream's lag.",
	"lease_superseded":  "This token belongs to a task that should have stopped. It will never be accepted again.",
	"no_permit":         "The cell that runs this task does not answer. See `cellstone status`.",
	"forbidden":         "An admin can make a token that may, with `cellstone token create`.",
	"timeout":           "`cellstone status` shows what is stuck, and --timeout waits longer.",
}

// report prints a failure and returns its exit code. A command that has printed
// its answer, such as "not applied", keeps that as its one JSON object.
func (a *app) report(err error) int {
	f := *classify(err)
	f.action, f.detail = a.redact(f.action), a.redact(f.detail)
	advice := a.redact(cmp.Or(f.advice, usualAdvice[f.code]))
	if f.requestID != "" {
		advice = "To learn the answer, run it again with --request-id=" + f.requestID
	}
	if a.json && !a.printed {
		a.print(fields{"error": errorObject{f.code, f.outcome(), "cannot " + f.action + ": " + f.detail, f.requestID}}, nil)
	}
	explanation := strings.TrimSpace(sentence(f.detail) + " " + f.consequence())
	fmt.Fprintf(a.stderr, "error: cannot %s (%s)\n", f.action, f.code)
	for line := range strings.Lines(strings.TrimSpace(explanation+"\n"+advice) + "\n") {
		fmt.Fprint(a.stderr, "  "+line)
	}
	return f.exit
}

type errorObject struct {
	Code      string `json:"code"`
	Outcome   string `json:"outcome"`
	Message   string `json:"message"`
	RequestID string `json:"request_id,omitempty"`
}

func (f *failure) outcome() string {
	return [...]string{exitFailed: "failed", exitInvalid: "invalid", exitRefused: "refused", exitUnknown: "unknown",
		exitOutput: "unknown"}[f.exit]
}

func (f *failure) consequence() string {
	switch {
	case strings.Contains(f.detail, "nothing was changed"):
		return ""
	case f.exit == exitInvalid || f.exit == exitRefused || f.code == "condition_failed":
		return "Nothing was changed."
	case f.requestID != "":
		return "The write may take effect, once, even later."
	case f.exit == exitUnknown:
		return "It may still take effect."
	case f.exit == exitOutput:
		return "The output is incomplete. A command that changes something may have taken effect."
	}
	return ""
}

// sentence makes a sentence of a Go error's text. A first word that is a name,
// such as a node's or a flag's, stays as it is.
func sentence(text string) string {
	if first, _, _ := strings.Cut(text, " "); first != "" && strings.Trim(first, "abcdefghijklmnopqrstuvwxyz") == "" {
		text = strings.ToUpper(text[:1]) + text[1:]
	}
	if !strings.HasSuffix(text, ".") && !strings.Contains(text, "\n") {
		text += "."
	}
	return text
}

// brief quotes a key or a name for a message, however long or odd it is.
func brief(text string) string {
	const longest = 60
	if len(text) > longest {
		return fmt.Sprintf("%q...", text[:longest])
	}
	return fmt.Sprintf("%q", text)
}
