package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tidewell/internal/app"
	"tidewell/internal/app/procfile"
	"tidewell/internal/front/client"
)

// alwaysExcluded are left out of an upload unless a later pattern brings them back.
var alwaysExcluded = []string{".git", "/.env"}

// project is what a folder's files and the flags of deploy say together.
type project struct {
	// dotenv and configEnv are the variables of the folder's own .env and of tidewell.toml.
	dotenv, configEnv map[string]string
	// dotenvText is what was read of .env or of --env-file.
	dotenvText []byte
	// debugFlags are on there, and have no other value.
	debugFlags []string

	commands procfile.Procfile
	config   procfile.Config
	assigned map[string]string // by -e

	persist, scratch folderList
}

// readProject reads the files of folder, if one is given. Flags win over files, and
// among variables -e wins over .env, and .env over tidewell.toml.
func readProject(ctx context.Context, folder, envFile string, flags procfile.Config, assignments []string) (project, error) {
	if info, err := os.Stat(folder); folder != "" && (err != nil || !info.IsDir()) {
		return project{}, fmt.Errorf("%s is not a folder: give the app's folder, or the URL of its git repository", folder)
	}
	commands, commandsErr := readOptional(folder, "Procfile", procfile.Parse)
	file, configErr := readOptional(folder, "tidewell.toml", procfile.ParseConfig)
	ignored, ignoreErr := readOptional(folder, ".tidewellignore", procfile.ParseIgnore)
	dotenv, dotenvText, dotenvErr := readDotenv(ctx, folder, envFile)
	assigned, assignErr := parseAssignments(assignments)
	if err := errors.Join(commandsErr, configErr, ignoreErr, dotenvErr, assignErr); err != nil {
		return project{}, err
	}

	config := procfile.Config{
		Idle: cmp.Or(flags.Idle, file.Idle), Memory: cmp.Or(flags.Memory, file.Memory), Disk: cmp.Or(flags.Disk, file.Disk),
		CPUs: cmp.Or(flags.CPUs, file.CPUs), Processes: cmp.Or(flags.Processes, file.Processes), Overlap: cmp.Or(flags.Overlap, file.Overlap),
		Redis: cmp.Or(flags.Redis, file.Redis), History: cmp.Or(flags.History, file.History), SleepAnyway: cmp.Or(flags.SleepAnyway, file.SleepAnyway),
		HealthPath: cmp.Or(flags.HealthPath, file.HealthPath), Build: cmp.Or(flags.Build, file.Build), Cron: file.Cron, Refuse: file.Refuse,
		Runtime: cmp.Or(flags.Runtime, file.Runtime), Static: cmp.Or(flags.Static, file.Static), Dockerfile: cmp.Or(flags.Dockerfile, file.Dockerfile),
		Hide:    slices.Concat(file.Hide, flags.Hide),
		Exclude: slices.Concat(alwaysExcluded, ignored, file.Exclude, flags.Exclude), Env: map[string]string{},
	}
	if flags.Cron != nil {
		config.Cron = flags.Cron
	}
	if flags.Refuse != nil {
		config.Refuse = flags.Refuse
	}
	onPurpose := map[string]string{}
	maps.Copy(onPurpose, file.Env)
	maps.Copy(onPurpose, assigned)
	debugFlags := takeDebugFlags(dotenv, onPurpose)
	maps.Copy(config.Env, turnOffDevelopment(dotenv, onPurpose, cmp.Or(envFile, ".env")))
	maps.Copy(config.Env, file.Env)
	maps.Copy(config.Env, dotenv)
	if envFile != "" {
		dotenv = nil
	}
	return project{commands: commands, config: config, dotenv: dotenv, dotenvText: dotenvText, debugFlags: debugFlags, configEnv: file.Env, assigned: assigned, persist: listFolders(file.Persist, flags.Persist), scratch: listFolders(file.Scratch, flags.Scratch)}, nil
}

func readOptional[T any](folder, name string, parse func([]byte) (T, error)) (parsed T, err error) {
	if folder == "" {
		return parsed, nil
	}
	if parsed, err = readFile(filepath.Join(folder, name), parse); errors.Is(err, fs.ErrNotExist) {
		return parsed, nil
	}
	return parsed, err
}

func readFile[T any](path string, parse func([]byte) (T, error)) (parsed T, err error) {
	file, err := os.Open(path)
	if err != nil {
		return parsed, err
	}
	defer file.Close()
	if info, err := file.Stat(); err == nil && info.IsDir() {
		return parsed, fmt.Errorf("%s is a folder: %w", path, fs.ErrNotExist)
	}
	data, err := io.ReadAll(io.LimitReader(file, procfile.MaxFileBytes+1))
	if err != nil {
		return parsed, err
	}
	if parsed, err = parse(data); err != nil {
		return parsed, fmt.Errorf("%s: %w", path, err)
	}
	return parsed, nil
}

func parseAssignments(assignments []string) (map[string]string, error) {
	env := map[string]string{}
	for _, assignment := range assignments {
		key, value, ok := strings.Cut(assignment, "=")
		if !ok {
			return nil, fmt.Errorf("%q has no value: write KEY=VALUE", assignment)
		}
		env[key] = value
	}
	return env, nil
}

// workers returns the Procfile's lines that are to be kept running, and names the others.
func (p project) workers() (workers []app.Worker) {
	for _, line := range p.commands.Others {
		if line.OnDemand() {
			fmt.Fprintf(os.Stderr, "Not starting the Procfile's %s line: use `tidewell run` for it.\n", line.Name)
		} else {
			workers = append(workers, app.Worker{Name: line.Name, Argv: client.Shell(line.Command)})
		}
	}
	return workers
}

// change returns the project's settings, checked before anything is uploaded.
func (p project) change() (client.Change, error) {
	c := p.config
	change := client.Change{SetEnv: p.assigned, FileEnv: c.Env, CPUs: c.CPUs, Processes: c.Processes, HealthPath: c.HealthPath, Overlap: c.Overlap, Redis: c.Redis, SleepAnyway: c.SleepAnyway}
	if c.Idle != nil {
		change.Idle = &c.Idle.Duration
	}
	if c.History != nil {
		change.History = &c.History.Duration
	}
	if c.Memory != nil {
		change.MemoryBytes = &c.Memory.Bytes
	}
	if c.Disk != nil {
		change.DiskBytes = &c.Disk.Bytes
	}
	if c.Refuse != nil {
		change.Refuse = new(slices.DeleteFunc(slices.Clone(c.Refuse), func(rule string) bool { return rule == "none" }))
	}
	if c.Cron != nil {
		schedules := []app.Schedule{}
		for _, line := range c.Cron {
			if schedule, err := parseCronLine(line); err == nil {
				schedules = append(schedules, schedule)
			} else if line != "none" {
				return change, err
			}
		}
		change.Schedules = &schedules
	}
	return change, change.Check()
}
