// Package console shows a fleet in a browser. It only reads.
//
// The page is one document that holds no data. It polls a few feeds, and sends its
// token with each request as any other client does. There is no cookie, so no other
// site can act for the viewer. Each feed is fetched only while somebody looks, and
// once for all who do.
package console

import (
	"context"
	"net/http"
	"net/url"
	"time"

	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const (
	// Path is the page's. Of its feeds, only JobPath shows what a job runs and prints.
	Path     = "/console"
	FeedPath = Path + "/v1/"
	JobPath  = FeedPath + "job"

	maxEvents = 50

	// What moves quickly is fetched again this long after the last fetch ended.
	quickly = 1500 * time.Millisecond
	slowly  = 3 * time.Second
)

// URL returns a link that signs its holder in. A browser keeps what follows the #
// to itself, so the token reaches no proxy's log.
func URL(base, token string) string {
	if token == "" {
		return base + Path
	}
	return base + Path + "#" + url.Values{"token": {token}}.Encode()
}

// A console is one node's.
type console struct {
	ctx             context.Context
	node            adminapi.Client
	name            string // The node's, as CELL/NODE.
	watch           watch
	fleet           *feed[fleetView]
	jobs, explained *feed[jobsView]
	jobViews        jobViews
}

// Handle adds the page and its feeds to mux, to last until ctx ends. They show what
// one node, named CELL/NODE, says of its fleet. The caller checks the token.
func Handle(ctx context.Context, mux *http.ServeMux, name string, node adminapi.Client) {
	c := &console{ctx: ctx, node: node, name: name, jobViews: jobViews{open: map[subject]*watched{}}}
	c.fleet, c.jobs = newFeed(ctx, quickly, c.viewFleet), newFeed(ctx, slowly, c.viewJobs)
	c.explained = newFeed(ctx, slowly, c.explainJobs)
	mux.HandleFunc("GET "+Path, func(w http.ResponseWriter, _ *http.Request) { servePage(w, http.StatusOK) })
	mux.Handle("GET "+FeedPath+"fleet", c.fleet)
	mux.Handle("GET "+FeedPath+"kept", newFeed(ctx, slowly, c.viewKept))
	mux.Handle("GET "+FeedPath+"teams", newFeed(ctx, slowly, c.viewTeams))
	mux.Handle("GET "+FeedPath+"loans", newFeed(ctx, slowly, node.Loans))
	mux.Handle("GET "+FeedPath+"events", newFeed(ctx, slowly, c.viewEvents))
	mux.HandleFunc("GET "+FeedPath+"jobs", c.serveJobs)
	mux.HandleFunc("GET "+JobPath, c.serveJob)
}

// serveJobs gives reasons only to those who may read a job, since one can quote its spec.
func (c *console) serveJobs(w http.ResponseWriter, r *http.Request) {
	viewer := access.From(r.Context())
	if !viewer.May(adminapi.NeedJobs) {
		c.jobs.ServeHTTP(w, r)
	} else if e, err := c.explained.latest(r.Context()); err == nil {
		newEdition(e.At, e.Value.explainedTo(viewer.Tables(), viewer.Scope()), e.err).ServeHTTP(w, r)
	}
}

func (c *console) viewTeams(ctx context.Context) (adminapi.QuotaList, error) {
	return adminapi.MethodQuotas.Call(ctx, c.node, nil)
}

func (c *console) viewEvents(ctx context.Context) (adminapi.EventList, error) {
	return c.node.Events(ctx, adminapi.EventsRequest{Limit: maxEvents})
}
