package adminapi

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"net/http"
)

// None is the request or the reply of a method that has none. Its value is nil.
type None = *struct{}

// A Need is what a listener requires of a caller's token.
type Need string

// The needs that concern no table in particular.
const (
	NeedAnyone Need = "anyone" // Not even a token.
	NeedKnown  Need = "known"  // Any client or task. The listener checks its rights to each table.
	NeedLook   Need = "look"   // Any client, for what holds no user's data: status, metrics, events.
	NeedJobs   Need = "jobs"
	NeedBackup Need = "backup" // It reads every table.
	NeedAdmin  Need = "admin"
	NeedJoin   Need = "join" // A join token, or a node that renews its certificate.
	NeedNode   Need = "node" // Another node.
)

// A Rule says who may call a method, and how the event log records the call.
type Rule struct {
	Need Need

	// Action names the call in the event log, as the command line does: "cell failover". If it is empty, the call is
	// not recorded.
	Action string

	// Begins says that the work goes on after the reply, so that success is OutcomeAccepted and not OutcomeDone.
	Begins bool

	// OfOwnCell says that the request names no subject, because that is the cell of the node that takes it.
	OfOwnCell bool

	// Harmless, if set, reports whether a request only asks, as a dry run does. Such a call is not recorded.
	Harmless func(body []byte) bool

	// Internal says that the method is of the nodes' protocol, although its caller is no node. See NeedsVersion.
	Internal bool
}

// A Method is the one declaration of a call: its name, its types and its Rule. Callers use Call, and nodes use Serve.
type Method[Request, Reply any] struct {
	Name string
	rule *Rule
}

var rules = map[string]*Rule{}

// Declare adds a method to the protocol. Use it only to initialize a package's variable, in the file that has the
// method's types.
func Declare[Request, Reply any](name string, need Need) Method[Request, Reply] {
	if rules[name] != nil {
		panic(fmt.Sprintf("the admin method %q is declared twice", name))
	}
	rules[name] = &Rule{Need: need}
	return Method[Request, Reply]{Name: name, rule: rules[name]}
}

// Rules lists the declared methods by name.
func Rules() iter.Seq2[string, *Rule] { return maps.All(rules) }

// Logged has the event log record each call as an action that is done once it is answered.
func (m Method[Request, Reply]) Logged(action string) Method[Request, Reply] {
	m.rule.Action = action
	return m
}

// Begins is Logged for an action that goes on after it is answered.
func (m Method[Request, Reply]) Begins(action string) Method[Request, Reply] {
	m.rule.Begins = true
	return m.Logged(action)
}

// OfOwnCell has the event log name the cell of the node that takes the call.
func (m Method[Request, Reply]) OfOwnCell() Method[Request, Reply] {
	m.rule.OfOwnCell = true
	return m
}

// Internal keeps the method to callers of this build's version.
func (m Method[Request, Reply]) Internal() Method[Request, Reply] {
	m.rule.Internal = true
	return m
}

// Unless leaves harmless requests out of the event log.
func (m Method[Request, Reply]) Unless(harmless func(Request) bool) Method[Request, Reply] {
	m.rule.Harmless = Harmless(harmless)
	return m
}

// Harmless returns a test for Rule.Harmless. It reads the request just as Serve does, so no spelling can make a
// request harmless to the event log and real to its handler.
func Harmless[Request any](harmless func(Request) bool) func([]byte) bool {
	return func(body []byte) bool {
		var request Request
		return DecodeRequest(body, &request) == nil && harmless(request)
	}
}

// A Caller sends calls to a node. Client is the usual one.
type Caller interface {
	Call(ctx context.Context, method string, request, reply any) error
}

// Call sends one request, and returns its reply.
func (m Method[Request, Reply]) Call(ctx context.Context, c Caller, request Request) (reply Reply, err error) {
	if _, none := any(reply).(None); none {
		return reply, m.Do(ctx, c, request)
	}
	err = c.Call(ctx, m.Name, request, &reply)
	return reply, err
}

// Do is Call for a caller that needs no reply.
func (m Method[Request, Reply]) Do(ctx context.Context, c Caller, request Request) error {
	return c.Call(ctx, m.Name, request, nil)
}

// A Route is a method's name with its handler.
type Route struct {
	Name    string
	Handler http.Handler
}

// Serve returns a route that answers the method with f.
func (m Method[Request, Reply]) Serve(f func(context.Context, Request) (Reply, error)) Route {
	return m.ServeUpTo(MaxRequestSize, f)
}

// ServeUpTo is Serve for a method whose requests have a limit of their own.
func (m Method[Request, Reply]) ServeUpTo(limit int64, f func(context.Context, Request) (Reply, error)) Route {
	return Route{m.Name, ServeUpTo(limit, f)}
}

// Handle adds routes to mux. Whoever serves mux must enforce the Rules.
func Handle(mux *http.ServeMux, routes ...Route) {
	for _, route := range routes {
		mux.Handle("POST "+PathPrefix+route.Name, route.Handler)
	}
}
