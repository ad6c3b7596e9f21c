package main

import (
	"context"
	"os"

	"tidewell/internal/lab/fleet"
)

type fleetRun struct {
	Fleet           fleet.Options `embed:""`
	fleet.Timetable `embed:""`
	Share           fleet.Share `embed:""`
}

func (v *fleetRun) Run(ctx context.Context) error {
	return fleet.Play(ctx, v.Fleet, &v.Timetable, v.Share, os.Stderr)
}

type fleetTimes struct {
	fleet.Timetable `embed:""`
}

func (v *fleetTimes) Run() error {
	v.Print(os.Stdout)
	return nil
}

type fleetCheck struct {
	Dirs     []string `arg:"" type:"existingdir" help:"Folders with the machines' --out, at any depth."`
	Examples int      `default:"5" help:"How many failures of each kind to show."`
	Machines bool     `help:"Only list each machine's CPU, steal, disk and network in each storm."`
}

func (v *fleetCheck) Run() error {
	records, err := fleet.LoadRecords(v.Dirs...)
	if err != nil {
		return err
	}
	if v.Machines {
		fleet.PrintMachines(records, os.Stdout)
		return nil
	}
	return fleet.Check(records, v.Examples, os.Stdout)
}
