package released

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"
)

// A Check is a command, and its answer.
type Check struct {
	What string   `json:"what"`
	Args []string `json:"args"`
	Exit int      `json:"exit,omitempty"`

	Stdin string `json:"stdin,omitempty"`

	// Want is JSON. The answer's objects may have more fields, and its lists may be in another order.
	Want json.RawMessage `json:"want"`

	// AmongOthers allows the answer's lists to have more elements.
	AmongOthers bool `json:"among_others,omitempty"`

	// Eventually allows other answers at first. Without it, only a refusal or a timeout is tried again.
	Eventually bool `json:"eventually,omitempty"`
}

// FleetDir stands for the fleet's folder in a command's arguments.
const FleetDir = "$FLEET"

// A Shell runs a program's commands on the local fleet in Dir.
type Shell struct{ Program, Dir string }

// An Answer is what a command printed with --json, and its exit code.
type Answer struct {
	Exit int
	JSON json.RawMessage
}

// IsFinal is false for a refusal and for an unknown outcome.
func (a Answer) IsFinal() bool { return a.Exit != 3 && a.Exit != 4 }

// Run runs one command. It fails only if the command printed no JSON.
func (s Shell) Run(ctx context.Context, args ...string) (Answer, error) {
	return s.RunWithInput(ctx, "", args...)
}

// RunWithInput is Run for a command that reads its standard input.
func (s Shell) RunWithInput(ctx context.Context, stdin string, args ...string) (Answer, error) {
	cmd := exec.CommandContext(ctx, s.Program, append([]string{"--json", "--dir", s.Dir}, args...)...)
	for i, arg := range cmd.Args {
		cmd.Args[i] = strings.ReplaceAll(arg, FleetDir, s.Dir)
	}
	cmd.Env = slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "CELLSTONE_") })
	var stderr bytes.Buffer
	cmd.Stdin, cmd.Stderr = strings.NewReader(stdin), &stderr
	out, err := cmd.Output()
	if !json.Valid(out) {
		return Answer{}, fmt.Errorf("%s printed no JSON (%v): %s%s", strings.Join(args, " "), err, out, &stderr)
	}
	return Answer{Exit: cmd.ProcessState.ExitCode(), JSON: out}, nil
}

// Check makes checks in turn, and reports all that fail before ctx ends.
func (s Shell) Check(ctx context.Context, checks []Check) (failures error) {
	for _, c := range checks {
		if err := s.check(ctx, c); err != nil {
			failures = errors.Join(failures, fmt.Errorf("%s: %.200s: %w", c.What, strings.Join(c.Args, " "), err))
		}
		if ctx.Err() != nil {
			return errors.Join(failures, ctx.Err())
		}
	}
	return failures
}

func (s Shell) check(ctx context.Context, c Check) (failure error) {
	for {
		got, err := s.RunWithInput(ctx, c.Stdin, c.Args...)
		switch {
		case err != nil:
			return errors.Join(failure, err)
		case got.Exit == c.Exit && c.accepts(got.JSON):
			return nil
		}
		var want bytes.Buffer
		json.Compact(&want, c.Want)
		failure = fmt.Errorf("\n got exit %d, %.2000s\nwant exit %d, %.2000s", got.Exit, bytes.TrimSpace(got.JSON), c.Exit, &want)
		if got.IsFinal() && !c.Eventually {
			return failure
		}
		time.Sleep(500 * time.Millisecond)
	}
}

func (c Check) accepts(got json.RawMessage) bool {
	decode := func(text []byte) (value any, err error) {
		decoder := json.NewDecoder(bytes.NewReader(text))
		decoder.UseNumber() // Versions and lease epochs can be too long for a float.
		err = decoder.Decode(&value)
		return value, err
	}
	g, gotErr := decode(got)
	w, wantErr := decode(c.Want)
	return gotErr == nil && wantErr == nil && c.matches(g, w)
}

func (c Check) matches(got, want any) bool {
	switch want := want.(type) {
	case map[string]any:
		got, ok := got.(map[string]any)
		for name, value := range want {
			ok = ok && c.matches(got[name], value)
		}
		return ok
	case []any:
		list, ok := got.([]any)
		unmatched := slices.Clone(list)
		for _, value := range want {
			i := slices.IndexFunc(unmatched, func(g any) bool { return c.matches(g, value) })
			if i < 0 {
				return false
			}
			unmatched = slices.Delete(unmatched, i, i+1)
		}
		return ok && (len(unmatched) == 0 || c.AmongOthers)
	}
	return got == want
}
