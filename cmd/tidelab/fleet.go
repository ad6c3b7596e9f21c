package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"time"

	"github.com/alecthomas/kong"

	"tidewell/internal/front/client"
	"tidewell/internal/lab/fleet"
	"tidewell/internal/user/dev"
)

func init() {
	verbs = append(verbs, kong.DynamicCommand("fleet", "Run many nodes on each machine, and measure what each costs.", "", &fleetVerb{}))
}

type fleetVerb struct {
	Play     fleetRun      `cmd:"" name:"run" help:"Play this machine's part in a whole run: join, make stacks, register, storms, faults and audit."`
	Local    fleetLocal    `cmd:"" help:"Play a whole run on pretend machines, inject its faults, and check it."`
	Times    fleetTimes    `cmd:"" help:"Print when each stage and fault of a run is due."`
	Check    fleetCheck    `cmd:"" help:"Pool the machines' records of a run, and check them against the promises."`
	Curves   fleetCurves   `cmd:"" help:"On one machine: grow in nodes, then in apps, sampling each step; then restart and kill nodes."`
	Up       fleetUp       `cmd:"" help:"Run this machine's nodes until interrupted."`
	Converge fleetConverge `cmd:"" help:"Wait until this machine's nodes all list a given number of nodes as up."`
	Register fleetRegister `cmd:"" help:"Deploy apps through this machine's nodes without starting them."`
	Sample   fleetSample   `cmd:"" help:"Measure this machine's nodes."`
	Inspect  fleetInspect  `cmd:"" help:"Check where the apps' replicas are."`
}

type fleetCurves struct {
	Fleet fleet.Options `embed:""`
	Plan  fleet.Plan    `embed:""`
}

func (v *fleetCurves) Run(ctx context.Context) error {
	f, err := fleet.New(v.Fleet)
	if err != nil {
		return err
	}
	defer f.Kill()
	return printResult(f.Run(ctx, v.Plan, os.Stderr))
}

type fleetUp struct {
	Fleet fleet.Options `embed:""`
	Nodes int           `default:"3" help:"Nodes on this machine."`
}

func (v *fleetUp) Run(ctx context.Context) error {
	f, err := fleet.New(v.Fleet)
	if err != nil {
		return err
	}
	defer f.Kill()
	if err := f.Grow(v.Nodes); err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "%d nodes started, listed in %s\n", v.Nodes, fleet.ClusterFile(v.Fleet.Dir))
	<-ctx.Done()
	return nil
}

// runningFleet finds the nodes that `fleet up` runs.
type runningFleet struct {
	Dir string `required:"" type:"existingdir" help:"The folder given to up."`
}

func (r runningFleet) load() (*dev.Cluster, error) {
	c, err := dev.Load(fleet.ClusterFile(r.Dir))
	if err == nil && len(c.Nodes) == 0 {
		err = fmt.Errorf("%s lists no nodes", fleet.ClusterFile(r.Dir))
	}
	return c, err
}

type fleetConverge struct {
	Fleet runningFleet `embed:""`
	Up    int          `required:"" help:"Nodes expected to be up, on all machines."`
}

func (v *fleetConverge) Run(ctx context.Context) error {
	c, err := v.Fleet.load()
	if err != nil {
		return err
	}
	started := time.Now()
	err = fleet.Converge(ctx, c, v.Up)
	return printResult(map[string]any{"seconds": time.Since(started).Seconds(), "at": time.Now()}, err)
}

type fleetRegister struct {
	Fleet runningFleet `embed:""`
	Apps  fleet.Apps   `embed:""`
	First int          `help:"Number of the first app."`
	Count int          `required:"" help:"Apps to deploy."`
}

func (v *fleetRegister) Run(ctx context.Context) error {
	c, err := v.Fleet.load()
	if err != nil {
		return err
	}
	started := time.Now()
	_, repeats, err := fleet.Register(ctx, c, v.Apps, v.First, v.First+v.Count, os.Stderr)
	return printResult(map[string]any{"apps": v.Count, "repeats": repeats, "seconds": time.Since(started).Seconds()}, err)
}

type fleetSample struct {
	Fleet  runningFleet  `embed:""`
	Period time.Duration `default:"15s" help:"Length of the sample."`
}

func (v *fleetSample) Run(ctx context.Context) error {
	c, err := v.Fleet.load()
	if err != nil {
		return err
	}
	return printResult(fleet.Sample(ctx, c.Nodes, v.Period))
}

type fleetInspect struct {
	Fleet  runningFleet `embed:""`
	Prefix string       `help:"Only apps whose names start with this."`
	Wait   bool         `help:"Repeat until no app that has a quorum is short of replicas."`
}

func (v *fleetInspect) Run(ctx context.Context) error {
	c, err := v.Fleet.load()
	if err != nil {
		return err
	}
	api := client.New(c.Nodes[0].API, c.Token)
	defer api.Close()
	if v.Wait {
		return printResult(fleet.AwaitRepair(ctx, api, v.Prefix, time.Second, os.Stderr))
	}
	return printResult(fleet.Inspect(ctx, api, v.Prefix))
}

// printResult prints one line of JSON, unless there is an error to return.
func printResult(result any, err error) error {
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(result)
}
