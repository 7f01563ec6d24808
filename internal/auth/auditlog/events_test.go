package auditlog

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/platform/gossip"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// open returns a log that saves its events, but passes them on only when it is told to.
func open(t *testing.T, dir string) *Log {
	l, err := Open(Config{Node: "n1", Dir: dir, Logger: slog.New(slog.DiscardHandler), Caller: gossip.NewCaller(wire.DialTCP, "")})
	if err != nil {
		t.Fatal(err)
	}
	var saver sync.WaitGroup
	saver.Go(func() { l.book.keepSaved(t.Context(), l.cfg.Logger) })
	t.Cleanup(saver.Wait)
	t.Cleanup(l.cfg.Caller.Close)
	return l
}

func summary(l *Log) (lines string) {
	for _, e := range l.book.all() {
		lines += fmt.Sprintf("%s: %s %s [%s] %s\n", e.Actor, e.Action, e.Subject, e.Detail, e.Outcome)
	}
	return lines
}

func TestWhatACallLeavesInTheLog(t *testing.T) {
	type request struct {
		adminapi.FailoverRequest
		Name  string         `json:"name"`
		Roles []string       `json:"roles"`
		Spec  map[string]any `json:"spec"`
	}
	action := adminapi.Rule{Action: "act", Harmless: adminapi.Harmless(func(r request) bool { return r.DryRun })}
	for body, want := range map[string]string{
		`{"cell": "east-1", "max_loss_ns": 5000000000}`:              "alice: act east-1 [max_loss=5s] done\n",
		`{"cell": "west-1"}`:                                         "alice: act west-1 [] lag_unknown\n",
		`{"cell": "east-1", "dry_run": true}`:                        "",
		`{"cell": "east-1", "dry_run": true, "DRY_RUN": false}`:      "alice: act east-1 [DRY_RUN=false dry_run=true] bad_request\n",
		`{"cell": "east-1", "dryRun": true}`:                         "alice: act east-1 [dryRun=true] bad_request\n",
		`{"spec": {"name": "shop", "env": {"KEY": "a secret"}}}`:     "alice: act shop [] done\n",
		`{"name": "shop", "spec": {"name": "decoy"}}`:                "alice: act decoy shop [name=shop] done\n",
		`{"name": "two\nlines\u001b[2J", "roles": ["look", "jobs"]}`: "alice: act twolines[2J [roles=[look jobs]] done\n",
	} {
		l, ctx := open(t, t.TempDir()), access.With(t.Context(), access.Grant{Name: "alice"})
		l.Serve(action, adminapi.Serve(func(_ context.Context, req request) (_ struct{}, err error) {
			if !req.DryRun && !strings.HasSuffix(summary(l), " started\n") {
				t.Errorf("%s is acted on before it is recorded", body)
			}
			if req.Cell == "west-1" {
				err = adminapi.Errorf(adminapi.Refused, "lag_unknown", "no")
			}
			return struct{}{}, err
		}), httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodPost, "/", strings.NewReader(body)))
		if got := summary(l); got != want {
			t.Errorf("%s: got %q, want %q", body, got, want)
		}
		l.book.sync(ctx)
	}
}

func TestATokenIsRefusedAsEitherHalfOfANodesName(t *testing.T) {
	token := access.Mint(strings.Repeat("A", 26), "")
	for name, want := range map[string]bool{"east-1/n1": true, token: false, "east-1/" + token: false, token + "/n1": false} {
		l, served := open(t, t.TempDir()), false
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", strings.NewReader(fmt.Sprintf(`{"name": %q}`, name)))
		l.Serve(adminapi.Rule{Action: "act"}, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { served = true }), httptest.NewRecorder(), request)
		if served != want {
			t.Errorf("the name %s was passed on: %v, want %v", name, served, want)
		}
		l.book.sync(t.Context())
	}
}

func event(id int, action, outcome string) adminapi.Event {
	return adminapi.Event{ID: fmt.Sprint(id), Time: time.Unix(int64(id), 0).UTC(), Action: action, Outcome: outcome}
}

func keep(t *testing.T, l *Log, events ...adminapi.Event) {
	if _, err := l.trade(t.Context(), trade{Give: events}); err != nil {
		t.Fatal(err)
	}
}

func TestATornLineCostsNoOtherEvent(t *testing.T) {
	dir := t.TempDir()
	first := open(t, dir)
	keep(t, first, event(1, "a", "started"))
	keep(t, first, event(1, "a", "done"), event(2, "b", "done"))
	path := filepath.Join(dir, "events.jsonl")
	if info, err := os.Stat(path); err != nil || os.Truncate(path, info.Size()-9) != nil {
		t.Fatal("cannot tear the file")
	}
	keep(t, open(t, dir), event(3, "c", "done"))
	if got := summary(open(t, dir)); got != ": a  [] done\n: c  [] done\n" {
		t.Errorf("got %q", got)
	}
}

func TestKeepersAgreeAndJobsPushNoFailoverOut(t *testing.T) {
	a, b := open(t, t.TempDir()), open(t, t.TempDir())
	keep(t, a, event(1, "cell failover", "started"), event(2, "job run", "done"))
	flood := []adminapi.Event{event(1, "cell failover", "done")}
	for i := range maxKept + 10 {
		flood = append(flood, event(10+i, "job run", "done"))
	}
	keep(t, b, flood...)

	mux := http.NewServeMux()
	b.Handle(mux)
	server := httptest.NewServer(mux)
	defer server.Close()
	for deadline := time.Now().Add(time.Minute); a.book.digest() != b.book.digest(); a.book.sync(t.Context()) {
		if err := a.compare(t.Context(), gossip.Patience, server.Listener.Addr().String()); time.Now().After(deadline) {
			t.Fatalf("they still differ: %v", err)
		}
	}
	if all := a.book.all(); len(all) != maxKept+1 || all[0] != event(1, "cell failover", "done") {
		t.Errorf("it keeps %d, from %v", len(all), all[0])
	}
}
