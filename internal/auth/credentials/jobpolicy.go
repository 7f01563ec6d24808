package credentials

import (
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
