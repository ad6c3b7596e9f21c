package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"reflect"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/host/service"
	"tidewell/internal/user/client"
	"tidewell/internal/user/procfile"
)

type settingsVerb struct {
	App     appArg            `embed:""`
	Flags   procfile.Settings `embed:""`
	NoStart bool              `help:"Record the change without running the app. Its next request does."`
	Format  jsonFlag          `embed:""`
}

func (v *settingsVerb) Run(ctx context.Context, api *client.Client) error {
	if !reflect.ValueOf(v.Flags).IsZero() {
		change, err := changeOf(v.Flags, nil)
		if err != nil {
			return err
		}
		change.Note, change.NoStart = "change settings", v.NoStart
		if !v.Format.JSON {
			return release(ctx, api, v.App.Name, change)
		}
		if _, err := api.Deploy(ctx, v.App.Name, change, os.Stderr); err != nil {
			return err
		}
	}
	releases, err := api.Releases(ctx, v.App.Name)
	if err != nil {
		return err
	} else if len(releases) == 0 {
		return fmt.Errorf("%s has no release yet: run `tidewell deploy` first", v.App.Name)
	}
	return printSettings(v.Format, releases[len(releases)-1])
}

func printSettings(format jsonFlag, r app.Release) error {
	r.Limits.Processes = cmp.Or(r.Limits.Processes, service.DefaultProcesses)
	if format.JSON {
		return printJSON(struct {
			Idle time.Duration `json:"idle_ns"`
			app.Limits
			HealthPath string         `json:"health_path,omitempty"`
			Schedules  []app.Schedule `json:"schedules,omitempty"`
			Writable   []string       `json:"writable_folders,omitempty"`
		}{r.Idle, r.Limits, r.HealthPath, r.Schedules, r.WritableFolders})
	}
	rows := [][]string{
		{"idle", r.Idle.String()}, {"memory", size(r.Limits.MemoryBytes)}, {"disk", size(r.Limits.DiskBytes)},
		{"cpus", cores(r.Limits.CPUs)}, {"processes", fmt.Sprint(r.Limits.Processes)}, {"health-path", cmp.Or(r.HealthPath, "none")},
	}
	for _, s := range r.Schedules {
		rows = append(rows, []string{"cron", s.Cron + " " + s.Path})
	}
	for _, folder := range r.WritableFolders {
		rows = append(rows, []string{"writable", folder})
	}
	return printTable(rows)
}

func cores(cpus float64) string {
	if cpus == 0 {
		return "no limit"
	}
	return fmt.Sprint(cpus)
}
