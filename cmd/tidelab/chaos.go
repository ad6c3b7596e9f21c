package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/alecthomas/kong"

	"tidewell/internal/front/client"
	"tidewell/internal/lab/chaos"
	"tidewell/internal/lab/chaos/check"
	"tidewell/internal/lab/chaos/history"
	"tidewell/internal/lab/chaos/local"
	"tidewell/internal/lab/chaos/witness"
)

func init() {
	verbs = append(verbs, kong.DynamicCommand("chaos", "Load a cluster under faults, and check each promise.", "", &chaosVerb{}))
}

type chaosVerb struct {
	Local chaosRun   `cmd:"" name:"run" help:"Start a cluster on this machine, break it under load, and check the record."`
	Drive chaosDrive `cmd:"" help:"Load a cluster that someone else starts and breaks, and record the run."`
	Check chaosCheck `cmd:"" help:"Check a record against each promise."`
}

type chaosRun struct {
	Cluster local.Options `embed:""`
	Load    chaos.Options `embed:""`
	Plan    local.Plan    `embed:""`
}

func (v *chaosRun) Run(ctx context.Context) error {
	if err := errors.Join(v.Plan.Check(v.Cluster), v.Load.Check()); err != nil {
		return err
	}
	if !local.Isolated() {
		if v.Load.App == "" { // its modules cannot be fetched from inside
			if err := witness.Build(ctx, os.DevNull); err != nil {
				return err
			}
		}
		return runIsolated(ctx)
	}
	if err := os.MkdirAll(v.Cluster.Dir, 0o755); err != nil {
		return fmt.Errorf("make the run's folder: %w", err)
	}
	path := filepath.Join(v.Cluster.Dir, "record.jsonl.gz")
	record, err := history.Create(path)
	if err != nil {
		return err
	}
	v.Cluster.Archive = slices.Contains(v.Load.Also, chaos.Restores)
	stopNoting, err := local.NotePressure(record)
	if err != nil {
		return err
	}
	cluster, err := local.Start(ctx, v.Cluster)
	if err != nil {
		return errors.Join(err, stopNoting())
	}
	v.Load.Outbound = local.Outbound
	err = chaos.Run(ctx, cluster.Addresses(), v.Load, record, func(ctx context.Context, load chaos.Load) error {
		return cluster.Break(ctx, v.Plan, v.Load.Seed, load, record)
	})
	if err = errors.Join(err, cluster.Close(), stopNoting(), record.Close()); err != nil {
		err = fmt.Errorf("the run failed: %w", err)
	}
	if err = errors.Join(err, (&chaosCheck{Files: []string{path}, Examples: 5}).Run()); err != nil {
		return fmt.Errorf("%w\nthe record, and the nodes' logs and data, are in %s", err, v.Cluster.Dir)
	}
	return cluster.RemoveData()
}

type chaosCheck struct {
	Files    []string `arg:"" type:"existingfile" help:"The record, and a list of the faults if someone else injected them."`
	Examples int      `default:"5" help:"How many violations of each promise to show."`
	Timeline bool     `help:"List the faults, outages, drains and failed deploys too."`
}

func (v *chaosCheck) Run() error {
	record, err := history.Load(v.Files...)
	if err != nil {
		return err
	}
	if v.Timeline {
		fmt.Println(strings.Join(check.Timeline(record), "\n"))
	}
	report := check.Run(record)
	report.Print(os.Stdout, v.Examples)
	if broken := report.Broken(); len(broken) > 0 {
		return fmt.Errorf("broken: %s", strings.Join(broken, ", "))
	}
	return nil
}

type chaosDrive struct {
	Record string        `arg:"" type:"path" help:"The file to write."`
	API    string        `name:"api" required:"" env:"TIDEWELL_API" help:"Any node's API. The others are found through it."`
	Token  string        `required:"" env:"TIDEWELL_TOKEN" help:"The cluster's token."`
	Domain string        `default:"localhost" help:"The nodes' --domain."`
	Load   chaos.Options `embed:""`
}

func (v *chaosDrive) Run(ctx context.Context) error {
	nodes, err := client.New(v.API, v.Token).Nodes(ctx, client.NodeQuery{State: "up"})
	if err != nil {
		return err
	}
	cluster := chaos.Cluster{Token: v.Token, Domain: v.Domain}
	for _, n := range nodes {
		cluster.Nodes = append(cluster.Nodes, chaos.Node{Name: n.Name, HTTP: n.HTTP, API: n.API})
	}
	if at := slices.IndexFunc(cluster.Nodes, func(n chaos.Node) bool { return n.API == v.API }); at > 0 {
		cluster.Nodes[0], cluster.Nodes[at] = cluster.Nodes[at], cluster.Nodes[0] // the first takes the first deploys
	}
	record, err := history.Create(v.Record)
	if err != nil {
		return err
	}
	err = chaos.Run(ctx, cluster, v.Load, record, func(context.Context, chaos.Load) error {
		fmt.Printf("%v: the load has begun, on %d nodes\n", history.Now(), len(nodes))
		return nil
	})
	return errors.Join(err, record.Close())
}

// runIsolated runs the same command in a network of its own.
func runIsolated(ctx context.Context) error {
	err := local.Isolate(ctx)
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.Exited() {
		os.Exit(exit.ExitCode()) // the copy has said why
	}
	return err
}
