package cli

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// prefetchesAtOnce bounds the command's connections. The nodes pass the layers on among themselves.
const prefetchesAtOnce = 512

// prefetch has every live node of a pool fetch and unpack a job's image.
func (a *app) prefetch(ctx context.Context, name, pool string) error {
	job, err := a.jobStatus(ctx, name, false)
	if err != nil {
		return err
	}
	if job.Spec.Image == "" {
		return badUsage("job %s has no image to fetch", name)
	}
	image := adminapi.ImageOf(job.Spec)
	image.By.Submitter, image.By.Admin = job.Submitter, job.ByAdmin
	var nodes []adminapi.Client
	err = a.ask(ctx, func(ctx context.Context, via contact) error {
		status, err := via.fleetStatus(ctx)
		for _, n := range status.Nodes {
			if n.Pool == pool && n.State == adminapi.Live {
				nodes = append(nodes, adminapi.Client{Addr: n.Addr, Token: via.Token})
			}
		}
		return err
	})
	if err != nil {
		return err
	}
	a.progress(fmt.Sprintf("Fetching the image of %s on %s.", name, count(len(nodes), "node")))
	ctx, cancel := a.within(ctx, loanTimeout)
	defer cancel()
	fetching, ctx := errgroup.WithContext(ctx)
	fetching.SetLimit(prefetchesAtOnce)
	for _, node := range nodes {
		fetching.Go(func() error {
			err := probe.While(ctx, node, func(ctx context.Context) error {
				return adminapi.MethodFetchImage.Do(ctx, node, image)
			})
			if _, answered := errors.AsType[*adminapi.Error](err); !answered && ctx.Err() == nil {
				return nil // A node that has died is not lent.
			}
			return unanswered(exitRefused, err)
		})
	}
	return fetching.Wait()
}
