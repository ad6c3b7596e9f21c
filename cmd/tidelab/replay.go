package main

import (
	"os"

	"github.com/alecthomas/kong"

	"tidewell/internal/lab/replay"
)

func init() {
	verbs = append(verbs, kong.DynamicCommand("replay", "Score the paging policy on recorded wakes.", "", &replayVerb{}))
}

type replayVerb struct {
	Folders []string `arg:"" type:"existingdir" help:"Folders that 'tidewell node --trace-wakes' wrote, or those of single stacks in them. Each is scored apart."`
	Part    string   `default:"app" enum:"app,db,cache" help:"Whose wakes: app, db or cache."`
	Machine string   `default:"quiet" enum:"quiet,storm,slow-disk" help:"The node to model: quiet, storm or slow-disk."`
}

func (v *replayVerb) Run() error {
	return replay.Report(os.Stdout, v.Folders, v.Part, replay.Machines[v.Machine])
}
