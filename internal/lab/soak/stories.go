package main

import (
	"context"
	"fmt"
	"strings"

	"golang.org/x/sync/errgroup"
)

const storyKind = "story"

// runStories plays every story once, each on a new seed of its own. It has no deadline, so that none is left out.
func runStories(ctx context.Context, cfg config, r *report) error {
	names, err := cfg.simulator(ctx, "-test.list=^TestStory").Output()
	if err != nil {
		return fmt.Errorf("cannot list the stories: %w", err)
	}
	var runs errgroup.Group
	runs.SetLimit(cfg.cores)
	for i, name := range strings.Fields(string(names)) {
		runs.Go(func() error {
			simulation{kind: storyKind, test: name, batch: 1}.runBatch(ctx, cfg, cfg.firstSeed+uint64(i), r)
			return nil
		})
	}
	return runs.Wait()
}
