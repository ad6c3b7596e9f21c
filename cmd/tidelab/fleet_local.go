package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"tidewell/internal/lab/chaos/local"
	"tidewell/internal/lab/fleet"
)

type fleetLocal struct {
	Dir     string   `required:"" type:"path" help:"A new folder for the machines' disks, logs and records."`
	Count   int      `default:"9" help:"How many machines. The one of number N, from 0, is 10.0.N.2."`
	DiskGiB int64    `name:"disk-gib" default:"16" help:"The size of each one's disk, a sparse file."`
	Flags   []string `arg:"" help:"After --, the flags of 'fleet run', but for --machines, --start, --host, --dir, --out and --secret."`
}

func (v *fleetLocal) Run(ctx context.Context) error {
	const examples, setupTime = 5, 10 * time.Second
	if v.Count < 3 || v.Count > 200 || v.DiskGiB < 1 {
		return errors.New("use 3 to 200 for --count, and 1 or more for --disk-gib")
	}
	if !local.Isolated() {
		return runIsolated(ctx)
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	var addresses []string
	for i := range v.Count {
		addresses = append(addresses, local.MachineAddress(i))
	}
	out := filepath.Join(v.Dir, "records")
	shared := []string{"--machines", strings.Join(addresses, ","), "--start", fmt.Sprint(time.Now().Add(setupTime).Unix()), "--out", out}
	flags := func(address, disk string) []string {
		return slices.Concat(v.Flags, shared, []string{"--host", address, "--dir", disk})
	}
	var run fleetRun
	if err := os.Setenv("TIDEWELL_TOKEN", rand.Text()); err != nil {
		return err
	}
	if _, err := kong.Must(&run).Parse(flags(addresses[0], v.Dir)); err != nil {
		return fmt.Errorf("the flags of 'fleet run': %s", err.Error())
	}
	if err := os.Mkdir(v.Dir, 0o755); err != nil {
		return fmt.Errorf("make the run's folder: %w", err)
	}
	machines, err := local.StartMachines(v.Dir, v.Count, v.DiskGiB, func(address, disk string) []string {
		return append([]string{self, "fleet", "run"}, flags(address, disk)...)
	})
	if err != nil {
		return err
	}
	run.Print(os.Stdout)
	records, err := fleet.Rehearse(ctx, machines, &run.Timetable, out, os.Stdout)
	if err = errors.Join(err, machines.Close()); err == nil {
		err = fleet.Check(records, examples, os.Stdout)
	}
	if err != nil {
		return fmt.Errorf("%w\nthe records, the drivers' logs and the disks are in %s", err, v.Dir)
	}
	return machines.RemoveData()
}
