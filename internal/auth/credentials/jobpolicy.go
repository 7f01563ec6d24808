package credentials

import (
	"cmp"
	"context"

	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// What admins decide about jobs travels in the keyring. So every scheduler has it, with or without a directory.

// JobPolicy returns those decisions, as far as this node knows.
func (w *Manager) JobPolicy() job.Policy { return w.ring.get().JobPolicy() }

// changePolicy tells the fleet the news that a change makes of the keyring, and names the nodes that it could not.
func (w *Manager) changePolicy(ctx context.Context, change func(access.Keyring) (access.Keyring, error)) (unreached []string, err error) {
	w.exchange(ctx, access.Keyring{}) // An earlier change that this node has missed may bear a later date.
	w.changing.Lock()
	news, err := change(w.ring.get().Keyring)
	if err == nil {
		w.learn(news)
	}
	w.changing.Unlock()
	if err != nil {
		return nil, err
	}
	return w.announce(ctx, news), w.checkChangeLasts("change_unconfirmed", "change")
}

func (w *Manager) setPool(ctx context.Context, req adminapi.Pool) (adminapi.PoolChange, error) {
	if err := job.CheckPool(req.Name); err != nil {
		return adminapi.PoolChange{}, adminapi.Errorf(adminapi.Invalid, "unknown_pool", "%v", err)
	}
	unreached, err := w.changePolicy(ctx, func(k access.Keyring) (access.Keyring, error) {
		return access.Keyring{Pools: []access.Pool{{Name: req.Name, Open: req.Open, Changed: w.dateAfter(k.Pool(req.Name).Changed)}}}, nil
	})
	return adminapi.PoolChange{Pool: req, Unreached: unreached}, err
}

func (w *Manager) listPools(context.Context, adminapi.None) (pools []adminapi.Pool, err error) {
	for _, name := range job.Pools {
		pools = append(pools, adminapi.Pool{Name: name, Open: w.ring.get().Pool(name).Open})
	}
	return pools, nil
}

// maxQuotas counts those that have been deleted too, since every node stores and compares the whole keyring.
const maxQuotas = 2000

func (w *Manager) setQuota(ctx context.Context, req adminapi.Quota) (adminapi.QuotaChange, error) {
	if req.Quota == (job.Quota{}) {
		return adminapi.QuotaChange{}, adminapi.Errorf(adminapi.Invalid, "bad_request", "give at least one limit: CPU, memory or the highest priority")
	}
	return w.changeQuota(ctx, req.Team, func(old job.Quota) job.Quota { return old.With(req.Quota) })
}

func (w *Manager) deleteQuota(ctx context.Context, req adminapi.TeamName) (adminapi.QuotaChange, error) {
	return w.changeQuota(ctx, req.Team, func(job.Quota) job.Quota { return job.Quota{} })
}

func (w *Manager) changeQuota(ctx context.Context, team string, change func(job.Quota) job.Quota) (reply adminapi.QuotaChange, err error) {
	reply.Unreached, err = w.changePolicy(ctx, func(k access.Keyring) (access.Keyring, error) {
		q := k.Quota(team)
		limits := change(q.Limits)
		switch err := cmp.Or(job.CheckTeam(team), limits.Validate()); {
		case err != nil:
			return access.Keyring{}, adminapi.Errorf(adminapi.Invalid, "bad_request", "%v", err)
		case q.Changed.IsZero() && limits == job.Quota{}:
			return access.Keyring{}, adminapi.Errorf(adminapi.NotFound, "unknown_quota", "team %s has no quota", team).Advise("`cellstone quota list` shows them.")
		case q.Changed.IsZero() && len(k.Quotas) >= maxQuotas:
			return access.Keyring{}, adminapi.Errorf(adminapi.Refused, "too_many_quotas", "%d teams have had a quota, which is the limit", maxQuotas)
		}
		reply.Quota = adminapi.Quota{Team: team, Quota: limits}
		return access.Keyring{Quotas: []access.Quota{{Team: team, Changed: w.dateAfter(q.Changed), Limits: limits}}}, nil
	})
	return reply, err
}
