package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cellstone/cellstone/internal/deploy"
	"github.com/cellstone/cellstone/internal/server/node"
)

func (a *app) deployCommand() *cobra.Command {
	prepare := a.describedCommand("prepare the fleet", a.prepareFleet, &cobra.Command{
		Use: "prepare FILE", Short: "Write every node's files from a fleet's description",
		Long: `Make the fleet's authority and first tokens, and write a folder for each node,
to be copied to its /etc/cellstone. See docs/operations/deploy.md.

Repeat it whenever the description changes. It keeps the authority. Once the
fleet is up, it asks the fleet for a new join token if one is needed.`,
	})
	up := a.describedCommand("bring the fleet up", a.startFleet, &cobra.Command{
		Use: "up FILE", Short: "Found a described fleet on its nodes, and wait until it is healthy",
		Long: `Found the cells and the directory that were never founded, and wait until every
node is live and the table "default" serves. It starts no process.
This is safe to repeat, and waits up to 5 minutes unless --timeout says otherwise.`,
	})
	return noun("fleet", "Bring a fleet on real machines up from one description", prepare, up)
}

// describedCommand completes a command that acts on a description and on its fleet's folder.
func (a *app) describedCommand(purpose string, act func(context.Context, []deploy.Cell, *deploy.Folder) error, cmd *cobra.Command) *cobra.Command {
	dir := cmd.Flags().String("folder", "cellstone-fleet", "the `folder` of the fleet's secrets and of its nodes' files")
	cmd.Args = cobra.ExactArgs(1)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if cmd.Flags().Changed("addr") {
			return badUsage("the addresses come from the description, so leave --addr out")
		}
		cells, err := a.readDescription(args[0])
		if err != nil {
			return cannot(purpose, err)
		}
		folder, err := deploy.OpenFolder(*dir)
		if err != nil {
			return cannot(purpose, badFolder(err))
		}
		if !cmd.Flags().Changed("token") { // The environment's may be another fleet's.
			a.token = folder.AdminToken
		}
		a.addrs = deploy.Addrs(cells...)
		return cannot(purpose, act(cmd.Context(), cells, folder))
	}
	return cmd
}

func badFolder(err error) error {
	if err == nil {
		return nil
	}
	return fail(exitInvalid, "bad_folder", "%v", err)
}

// readDescription also reads the settings as a node would, so that a mistake shows before any file is copied.
func (a *app) readDescription(file string) ([]deploy.Cell, error) {
	data, err := a.readFile(file, maxConfigFile)
	if err != nil {
		return nil, err
	}
	var description deploy.Description
	if err := decodeYAML(data, &description); err != nil {
		return nil, err
	}
	cells, err := description.Plan()
	if err != nil {
		return nil, fail(exitInvalid, "bad_file", "%s: %v", file, err)
	}
	for _, c := range cells {
		err = cmp.Or(err, setFromLines(nodeFlags(new(node.Config), new(logSettings), new(processSettings)), file, c.Settings))
	}
	return cells, err
}

type preparedNode struct {
	Name   string `json:"name"`
	Cell   string `json:"cell"`
	Addr   string `json:"addr"`
	Folder string `json:"folder"`
}

func (a *app) prepareFleet(ctx context.Context, cells []deploy.Cell, folder *deploy.Folder) (err error) {
	if len(folder.Founded) == 0 {
		err = badFolder(folder.MakeFirstTokens(time.Now()))
	} else {
		err = a.ask(ctx, func(ctx context.Context, node contact) error {
			return folder.RenewJoinToken(ctx, node.Client, time.Now())
		})
	}
	if err != nil {
		return err
	}
	if err := folder.WriteNodes(cells); err != nil {
		return badFolder(err)
	}
	var nodes []preparedNode
	for _, c := range cells {
		for _, n := range c.Nodes {
			nodes = append(nodes, preparedNode{Name: n.Name, Cell: c.Name, Addr: n.Addr, Folder: folder.NodeDir(n.Name)})
		}
	}
	a.progress(fmt.Sprintf("Copy what is in each folder to its machine's /etc/cellstone. Start new nodes before %s, and then run `cellstone fleet up`.",
		folder.JoinExpires.Format(time.RFC3339)))
	return a.print(fields{"nodes": nodes, "join_expires": folder.JoinExpires}, func(w io.Writer) {
		columns(w, "NODE CELL ADDRESS FOLDER", nodes, func(n preparedNode) []any { return []any{n.Name, n.Cell, n.Addr, n.Folder} })
	})
}

func (a *app) startFleet(ctx context.Context, cells []deploy.Cell, folder *deploy.Folder) error {
	if folder.AdminToken == "" {
		return fail(exitInvalid, "bad_folder", "the folder holds no fleet").advise("Run `cellstone fleet prepare` first, or give the --folder that it wrote.")
	}
	ctx, cancel := a.within(ctx, settleTimeout)
	defer cancel()
	status, err := deploy.Startup{
		Cells: cells, Token: a.token, Progress: a.progress, OnFounded: folder.NoteFounded,
		IsFounded: func(cell string) bool { return slices.Contains(folder.Founded, cell) },
	}.Run(ctx)
	if err != nil {
		return afterChange("some cells may be founded, and this is safe to repeat", err)
	}
	addrs := strings.Join(deploy.Seeds(cells), ",")
	return a.say(fields{"verdict": status.Verdict, "cells": len(status.Cells), "nodes": status.Live(), "addr": addrs, "token": a.token},
		"%s\n  export CELLSTONE_ADDR=%s\n  export CELLSTONE_TOKEN=%s", status.Verdict, addrs, a.token)
}
