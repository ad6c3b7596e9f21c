package procfile

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/docker/go-units"
	"github.com/pelletier/go-toml/v2"

	"tidewell/internal/app"
)

// Config is tidewell.toml, and with its other tags the same settings as flags of
// deploy. A nil field was not given.
type Config struct {
	Idle        *Duration         `toml:"idle" placeholder:"5m" help:"Sleep after this long without work."`
	SleepAnyway *bool             `toml:"sleep_anyway" help:"Sleep even though a scheduler's or a worker's jobs are then late or skipped."`
	Memory      *Size             `toml:"memory" placeholder:"2G" help:"Memory limit of the app."`
	Disk        *Size             `toml:"disk" placeholder:"10G" help:"Size limit of the database, and of /data."`
	History     *Retention        `toml:"history" placeholder:"7d" help:"Keep points to rewind to for this long; 'none' drops them all."`
	CPUs        *float64          `toml:"cpus" name:"cpus" placeholder:"N" help:"CPU limit, in cores. Without one, a fair share."`
	Processes   *int              `toml:"processes" placeholder:"1024" help:"Limit on processes and threads."`
	Redis       *string           `toml:"redis" placeholder:"auto" help:"Whether Redis keeps its keys through a crash: durable, volatile, or auto (durable if the app has workers)."`
	HealthPath  *string           `toml:"health_path" placeholder:"PATH" help:"Path at which the app says that it is well. Monitors call /.well-known/tidewell/health."`
	Overlap     *bool             `toml:"overlap" help:"Let a new version boot beside the old one even though /data has files, which both can then change."`
	Cron        []string          `toml:"cron" sep:"none" placeholder:"'0 3 * * * /PATH'" help:"Call a path or run a command on a schedule, in UTC. Repeat for more; 'none' removes all."`
	Refuse      []string          `toml:"refuse" sep:"none" placeholder:"'/wp-*'" help:"Answer requests for such paths with 403, and wake nothing. Repeat for more; 'none' removes all."`
	Persist     []string          `toml:"persist" sep:"none" placeholder:"FOLDER" help:"Let the app write to this folder, and keep its files on the volume. Repeat for more; 'none' removes the others."`
	Scratch     []string          `toml:"scratch" sep:"none" placeholder:"FOLDER" help:"Let the app write to this folder, whose files last until its next boot. Repeat for more; 'none' removes the others."`
	Build       string            `toml:"build" placeholder:"COMMAND" help:"Run this in the sandbox on the uploaded folder, and deploy the result."`
	Runtime     string            `toml:"runtime" placeholder:"NAME[@VERSION]" help:"Build as node, python, ruby or go, whatever is detected; 'none' deploys the folder as it is."`
	Static      string            `toml:"static" placeholder:"FOLDER" help:"Serve this folder, after any build, as a static site."`
	Dockerfile  string            `toml:"dockerfile" placeholder:"FILE" help:"Build this file with your Docker or Podman, and deploy the image."`
	Exclude     []string          `toml:"exclude" sep:"none" placeholder:"PATTERN" help:"Leave out files that match this .gitignore-style pattern."`
	Hide        []string          `toml:"hide" placeholder:"FOLDER" help:"Do without what the image has in /data or /tmp."`
	Env         map[string]string `toml:"env" kong:"-"`
}

// ParseConfig reads tidewell.toml.
func ParseConfig(data []byte) (Config, error) {
	text, err := Decode(data)
	if err != nil {
		return Config{}, err
	}
	var config Config
	err = toml.NewDecoder(strings.NewReader(text)).DisallowUnknownFields().Decode(&config)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		return Config{}, fmt.Errorf("line %d: unknown key %q: use idle, sleep_anyway, memory, disk, history, cpus, processes, redis, health_path, overlap, cron, refuse, persist, scratch, build, runtime, static, dockerfile, exclude, hide or [env]",
			line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if malformed, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := malformed.Position()
		return Config{}, fmt.Errorf(`line %d: %w (text goes in quotes and lists in brackets, as in idle = "5m", cpus = 2, exclude = ["*.log"])`, line, err)
	}
	return config, err
}

// Size is a number of bytes written as 512M or 2G. It is a struct so that a bare
// number in a file is checked like any other text.
type Size struct{ Bytes int64 }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Size) UnmarshalText(text []byte) (err error) {
	if s.Bytes, err = units.RAMInBytes(string(text)); err != nil || s.Bytes < units.MiB {
		return fmt.Errorf("bad size %q: use a number and a unit, such as 512M or 2G", text)
	}
	return nil
}

// Duration is a time written as 30s or 5m.
type Duration struct{ time.Duration }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	if d.Duration, err = app.ParseDuration(string(text)); err != nil || d.Duration <= 0 {
		return fmt.Errorf("bad time %q: use a number above zero and a unit, such as 30s, 5m or 24h", text)
	}
	return nil
}

// Retention is a Duration, or none.
type Retention Duration

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *Retention) UnmarshalText(text []byte) error {
	if string(text) == "none" {
		r.Duration = app.NoHistory
		return nil
	}
	return (*Duration)(r).UnmarshalText(text)
}
