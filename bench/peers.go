package main

import (
	"cmp"
	"context"
	"syscall"

	"github.com/cellstone/cellstone/bench/internal/etcd"
	"github.com/cellstone/cellstone/bench/internal/redis"
	"github.com/cellstone/cellstone/bench/internal/rig"
	"github.com/cellstone/cellstone/internal/checkout"
)

var faultSignals = map[fault]syscall.Signal{"kill": syscall.SIGKILL, "pause": syscall.SIGSTOP}

func etcdSystem(flags []string) system {
	return system{name: "etcd", failsOver: true, measure: func(ctx context.Context, site rig.Site, cfg checkout.Config, f fault) (*checkout.Report, error) {
		cluster, err := etcd.Start(ctx, site, flags)
		if err != nil {
			return nil, err
		}
		defer cluster.Stop()
		var trouble fuse
		if f != "" {
			trouble.do = func() error { return cluster.SignalLeader(faultSignals[f]) }
		}
		return runLoad(ctx, cluster, cfg, &trouble)
	}}
}

func redisSystem() system {
	return system{name: "redis", measure: func(ctx context.Context, site rig.Site, cfg checkout.Config, _ fault) (*checkout.Report, error) {
		cluster, err := redis.Start(ctx, site)
		if err != nil {
			return nil, err
		}
		defer cluster.Stop()
		return runLoad(ctx, cluster, cfg, new(fuse))
	}}
}

func runLoad(ctx context.Context, target checkout.Target, cfg checkout.Config, trouble *fuse) (*checkout.Report, error) {
	cfg.OnProgress = func(p checkout.Progress) {
		if progress("%v", p); p.Stage == checkout.Selling {
			trouble.light()
		}
	}
	result, err := checkout.Run(ctx, target, cfg)
	if faultErr := trouble.result(); err != nil || faultErr != nil {
		return nil, cmp.Or(err, faultErr)
	}
	report := result.Report // A copy, so that the rest can be freed.
	return &report, nil
}
