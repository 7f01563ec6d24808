package adminserver

import (
	"context"
	"maps"
	"slices"

	"github.com/cellstone/cellstone/internal/jobs/scheduler"
	"github.com/cellstone/cellstone/internal/jobs/scheduler/engine"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// quotas lists the teams that have a quota or a task. It has the quotas even if no cell answers.
func (d *Server) quotas(ctx context.Context, _ adminapi.None) (adminapi.QuotaList, error) {
	replies, silent, _ := askSchedulers[map[string]engine.Holding](ctx, d, scheduler.MethodHoldings, nil)
	quotas, sums := d.cfg.JobPolicy().Quotas, map[string]engine.Holding{}
	for team := range quotas {
		sums[team] = engine.Holding{}
	}
	for _, holdings := range replies {
		for team, h := range holdings {
			if h.Used != (job.Resources{}) {
				sums[team] = sums[team].Plus(h)
			}
		}
	}
	list := adminapi.QuotaList{Quotas: []adminapi.QuotaUse{}, Silent: silent}
	for _, team := range slices.Sorted(maps.Keys(sums)) {
		list.Quotas = append(list.Quotas, adminapi.QuotaUse{Quota: adminapi.Quota{Team: team, Quota: quotas[team]}, Used: sums[team].Used})
	}
	return list, nil
}
