package main

import (
	"context"
	"fmt"
	"strings"

	"golang.org/x/sync/errgroup"
)

const storyKind = "story"

// streamSettings is how many seeds in a row have streams with and without both watches and workers. See sim.newWorld.
const streamSettings = 4

// runStories plays every story on a few new seeds of its own. It has no deadline, so that none is left out.
func runStories(ctx context.Context, cfg config, r *report) error {
	names, err := cfg.simulator(ctx, "-test.list=^TestStory").Output()
	if err != nil {
		return fmt.Errorf("cannot list the stories: %w", err)
	}
	var runs errgroup.Group
	runs.SetLimit(cfg.cores)
	for i, name := range strings.Fields(string(names)) {
		for setting := range streamSettings {
			runs.Go(func() error {
				simulation{kind: storyKind, test: name, batch: 1}.runBatch(ctx, cfg, cfg.firstSeed+uint64(i*streamSettings+setting), r)
				return nil
			})
		}
	}
	return runs.Wait()
}
