package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"tidewell/examples"
	"tidewell/internal/lab/bench"
	"tidewell/internal/lab/chaos/local"
	"tidewell/internal/lab/machine"
	"tidewell/internal/lab/report"
)

func init() {
	verbs = append(verbs,
		kong.DynamicCommand("bench", "Time wakes and other work, and check every answer.", "", &benchVerb{}),
		kong.DynamicCommand("apps", "Build the apps of bench, for a machine that cannot.", "", &appsVerb{}),
		kong.DynamicCommand("report", "Pool the results of several bench runs.", "", &reportVerb{}),
		kong.DynamicCommand("evict", "Keep sleeping stacks out of this machine's page cache, for a bench run from another.", "", &evictVerb{}),
		kong.Resolvers(kong.ResolverFunc(scenarioDefault)))
}

// scenarioDefault gives a flag of bench that is not set the value that its scenario wants.
func scenarioDefault(line *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
	var scenarios []string
	quick := false
	for _, word := range line.Path {
		if word.Positional != nil && word.Positional.Name == "scenarios" {
			scenarios, _ = line.Value(word).Interface().([]string)
		} else if word.Flag != nil && word.Flag.Name == "quick" {
			quick = line.Value(word).Bool()
		}
	}
	if value := bench.Preset(scenarios, quick, flag.Name); value != "" {
		return value, nil
	}
	return nil, nil
}

type benchVerb struct {
	bench.Config `embed:""`
}

func (v *benchVerb) Run(ctx context.Context) error {
	if err := os.MkdirAll(filepath.Dir(v.Out), 0o755); err != nil {
		return fmt.Errorf("make the folder for --out: %w", err)
	}
	run := bench.Run
	if slices.Contains(v.Scenarios, "far") {
		if run = bench.RunFar; !local.Isolated() {
			return runIsolated(ctx)
		}
	}
	results, err := run(ctx, v.Config, os.Stderr)
	if results != nil {
		err = errors.Join(err, results.Save(v.Out+".json"), results.Plot(v.Out+".svg"))
		fmt.Printf("\nResults are in %s.json and .svg\n\n", v.Out)
		results.Print(os.Stdout)
	}
	return err
}

type appsVerb struct {
	Dir   string   `arg:"" type:"path" help:"A folder for bench's --apps."`
	Names []string `arg:"" optional:"" help:"Which apps (default: all). Each replaces its folder there."`
}

func (v *appsVerb) Run(ctx context.Context) error {
	if len(v.Names) == 0 {
		v.Names = examples.Names()
	}
	for _, name := range v.Names {
		if !slices.Contains(examples.Names(), name) {
			return fmt.Errorf("no app %q: use %s", name, strings.Join(examples.Names(), ", "))
		}
		dir := filepath.Join(v.Dir, name)
		if err := os.RemoveAll(dir); err != nil {
			return err
		}
		if err := examples.Unpack(ctx, name, dir); err != nil {
			return err
		}
	}
	return nil
}

type reportVerb struct {
	Files []string `arg:"" type:"existingfile" help:"JSON files that bench wrote, plain or as .gz."`
	Plot  string   `type:"path" placeholder:"FILE" help:"Also draw the waits, as .svg or .png."`
}

func (v *reportVerb) Run() error {
	results, err := report.Pool(v.Files...)
	if err != nil {
		return err
	}
	results.Print(os.Stdout)
	if v.Plot == "" {
		return nil
	}
	return results.Plot(v.Plot)
}

type evictVerb struct {
	Dirs  []string      `name:"dir" required:"" type:"path" placeholder:"DIR" help:"A node's folder, as in its --dir. Repeat for more."`
	Every time.Duration `default:"300ms" help:"How often to look. Keep it well below bench's --rest."`
	Meter string        `placeholder:"HOST:PORT" help:"Tell here how much processor time this machine has used, for bench cycle."`
}

func (v *evictVerb) Run(ctx context.Context) error {
	if v.Meter != "" {
		listener, err := net.Listen("tcp", v.Meter)
		if err != nil {
			return fmt.Errorf("listen on --meter: %w", err)
		}
		defer listener.Close()
		go func() { _ = http.Serve(listener, http.HandlerFunc(bench.ServeMeter)) }()
	}
	return machine.Nodes(v.Dirs).KeepEvicting(ctx, v.Every)
}
