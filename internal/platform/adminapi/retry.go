package adminapi

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"time"
)

var passing = map[string]bool{}

// Passing declares the code of a refusal that may pass by itself, so that the same call is worth making again. Every other
// refusal is final. Use it only to initialize a package's variable.
func Passing(code string) string {
	passing[code] = true
	return code
}

// IsPassing reports whether a code was declared with Passing.
func IsPassing(code string) bool { return passing[code] }

// IsFinal reports whether a call failed with a node's answer that a repeat would get too.
func IsFinal(err error) bool {
	failure, ok := errors.AsType[*Error](err)
	return ok && failure.Kind != Unknown && !IsPassing(failure.Code)
}

// A Probe asks a node, while a call to it waits, a question that needs no other node. TCP's keepalive does not notice a
// process that is paused or hung, because its kernel still answers.
type Probe struct{ Every, Timeout time.Duration }

// While makes a call to a node, and gives it up if a probe gets no answer in time.
func (p Probe) While(ctx context.Context, node Client, call func(context.Context) error) error {
	calling, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for p.isAnswered(calling, node) {
		}
	}()
	err := call(calling)
	if err != nil && calling.Err() != nil && ctx.Err() == nil {
		return &url.Error{URL: node.Addr, Err: fmt.Errorf("%s has stopped answering", node.Addr)}
	}
	return err
}

// isAnswered waits for the next probe, and counts any prompt result as an answer. A broken connection ends the call by itself.
func (p Probe) isAnswered(ctx context.Context, node Client) bool {
	select {
	case <-time.After(p.Every):
	case <-ctx.Done():
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, p.Timeout)
	defer cancel()
	node.Usage(ctx)
	return ctx.Err() == nil
}
