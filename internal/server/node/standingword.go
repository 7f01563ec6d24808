package node

import (
	"context"
	"time"

	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/replication/multiraft"
)

// WordWitnesses implements membership.Plane.
func (p *plane) WordWitnesses(ctx context.Context) ([]string, error) {
	return ask(ctx, p.loop, (*multiraft.Host).WordWitnesses)
}

// HearWordWitnesses implements membership.Plane.
func (p *plane) HearWordWitnesses(times []time.Time) {
	p.post(func() { p.host.HearWordWitnesses(times) })
}

// recordVouch puts a vouch in the event log, under the name of whoever gave the standing word.
func (p *plane) recordVouch(word *cell.StandingWord) {
	event := adminapi.Event{Action: "node vouch", Subject: p.cfg.Name, Detail: "on the standing word of " + word.Given.Format(time.RFC3339)}
	p.running.Go(func() {
		p.fleet.auditLog.Begin(access.With(p.ctx, access.Grant{Name: word.By}), event)(adminapi.OutcomeDone)
	})
}
