package client

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/robfig/cron/v3"

	"tidewell/internal/app"
	"tidewell/internal/stack/bundle"
)

// Change describes a new release by how it differs from the current one, or from
// the defaults for a new app. An empty Change restarts the app.
type Change struct {
	Note string `json:"note,omitempty"`
	// Code replaces the app's files and commands. A new app needs it.
	Code *Code `json:"code,omitempty"`
	// Rollback starts from this version instead of the current one; -1 is the one before.
	Rollback int `json:"rollback,omitempty"`
	// KeepEnv has a rollback leave the variables as they are.
	KeepEnv bool `json:"keep_env,omitempty"`

	SetEnv   map[string]string `json:"set_env,omitempty"`
	UnsetEnv []string          `json:"unset_env,omitempty"`
	// FileEnv is from the project's files. It yields to SetEnv, of this change or an earlier one.
	FileEnv map[string]string `json:"file_env,omitempty"`
	// Refer names those of them in whose values ${DATABASE_URL} and ${REDIS_URL} stand for the app's. All other values are plain text.
	Refer []string `json:"refer,omitempty"`

	Idle        *time.Duration  `json:"idle_ns,omitempty"`
	MemoryBytes *int64          `json:"memory_bytes,omitempty"`
	DiskBytes   *int64          `json:"disk_bytes,omitempty"`
	CPUs        *float64        `json:"cpus,omitempty"`
	Processes   *int            `json:"processes,omitempty"`
	HealthPath  *string         `json:"health_path,omitempty"`
	History     *time.Duration  `json:"history_ns,omitempty"` // or app.NoHistory
	Overlap     *bool           `json:"overlap,omitempty"`
	SleepAnyway *bool           `json:"sleep_anyway,omitempty"`
	Schedules   *[]app.Schedule `json:"schedules,omitempty"`
	// Refuse replaces the rules for the paths that never reach the app.
	Refuse *[]string `json:"refuse,omitempty"`
	// Persist and Scratch name writable folders by their paths in the sandbox. The release's files must have a folder at each.
	Persist *[]string `json:"persist,omitempty"`
	Scratch *[]string `json:"scratch,omitempty"`
	// Redis is app.RedisAuto, app.RedisDurable or app.RedisVolatile.
	Redis *string `json:"redis,omitempty"`
	// Turn has true for what is to be on, and false for what is to be off. A rollback changes neither.
	Turn map[app.Activity]bool `json:"turn,omitempty"`

	// Began, if set, is when the caller set about the change. It waits for others, and is refused if it would undo one that began later. Begin sets both.
	Began  time.Time `json:"-"`
	Outset Outset    `json:"-"`
	// IsFirst says that it sets a new app up. It is refused if the app has a release by then.
	IsFirst bool `json:"-"`
	// IsDetected says that the app's owner has not written Code.Migrate, which may then connect only to the app's own servers.
	IsDetected bool `json:"-"`

	// Home names the node that a new app prefers. An app that exists stays where it is.
	Home string `json:"home,omitempty"`
	// NoStart records the release without running it; the first request does.
	NoStart bool `json:"no_start,omitempty"`
}

// Code is an uploaded bundle and how to run it.
type Code struct {
	Bundle  string   `json:"bundle"` // from Upload, on the same node
	Web     []string `json:"web"`
	Migrate []string `json:"migrate,omitempty"`
	Build   []string `json:"build,omitempty"`
	OwnRoot bool     `json:"own_root,omitempty"`
	WorkDir string   `json:"work_dir,omitempty"`
	// SeedsTmp has each boot begin with a copy of the image's /tmp.
	SeedsTmp bool `json:"seeds_tmp,omitempty"`
	// Static, if app.StaticPages or app.StaticApp, has the files served as they are, in place of any command.
	Static string `json:"static,omitempty"`
	// Path has folders to put in front of PATH.
	Path []string `json:"path,omitempty"`
	// Env holds the variables of an image or a build, which yield to the user's.
	Env map[string]string `json:"env,omitempty"`
	// Workers are kept running beside Web.
	Workers []app.Worker `json:"workers,omitempty"`
}

// Limits on a release's settings, which live in the app's log.
const (
	MaxEnvBytes  = 128 << 10
	MaxSchedules = 32
	MaxWorkers   = 16
	// MaxTextBytes bounds the rest: commands, an image's variables, cron lines and the note.
	MaxTextBytes = 512 << 10

	maxArgBytes    = 128 << 10 // the kernel starts no program with an argument this long
	maxProcesses   = 1 << 22   // the most that the kernel takes
	minMemoryBytes = 16 << 20
	minDiskBytes   = 128 << 20 // an empty PostgreSQL takes about 40 MiB
)

var (
	variableName = regexp.MustCompile(`^[A-Za-z_][A-Za-z0-9_.]*$`)
	workerName   = regexp.MustCompile(`^[a-z0-9_-]{1,63}$`)
	requestPath  = regexp.MustCompile(`^/[!-~]*$`)
)

// isRequestPath counts the bytes itself: a bound in the pattern would add 5 ms to each start of the program.
func isRequestPath(path string) bool { return len(path) <= 1000 && requestPath.MatchString(path) }

// Check reports the first setting that no app could have.
func (c Change) Check() error {
	if err := cmp.Or(checkEnv(c.SetEnv), checkEnv(c.FileEnv), app.CheckRules(given(c.Refuse, nil))); err != nil {
		return err
	}
	for activity := range c.Turn {
		if err := activity.Check(); err != nil {
			return err
		}
	}
	switch {
	case c.textBytes() > MaxTextBytes:
		return fmt.Errorf("the release's commands and settings take %d KiB and the limit is %d: move long ones into a script", c.textBytes()>>10, MaxTextBytes>>10)
	case c.Idle != nil && *c.Idle <= 0:
		return fmt.Errorf("bad idle time %v: use a time above zero, such as 5m", *c.Idle)
	case c.History != nil && *c.History < time.Minute && *c.History != app.NoHistory:
		return fmt.Errorf("bad history %v: use a minute or more, such as 7d, or none", *c.History)
	case c.MemoryBytes != nil && *c.MemoryBytes < minMemoryBytes:
		return fmt.Errorf("the memory limit is too small: use %dM or more", minMemoryBytes>>20)
	case c.DiskBytes != nil && *c.DiskBytes < minDiskBytes:
		return fmt.Errorf("the disk limit is too small: use %dM or more", minDiskBytes>>20)
	case c.CPUs != nil && *c.CPUs != 0 && !(*c.CPUs >= 0.01 && *c.CPUs <= 1024):
		return fmt.Errorf("bad CPU limit %v: use 0.01 to 1024, or 0 for the default", *c.CPUs)
	case c.Processes != nil && (*c.Processes < 0 || *c.Processes > maxProcesses):
		return fmt.Errorf("bad process limit %d: use up to %d, or 0 for the default", *c.Processes, maxProcesses)
	case c.HealthPath != nil && *c.HealthPath != "" && (!isRequestPath(*c.HealthPath) || strings.ContainsAny(*c.HealthPath, "?#")):
		return fmt.Errorf("bad health path %q: use a path with no query, such as /healthz", *c.HealthPath)
	case c.Redis != nil && !slices.Contains([]string{app.RedisAuto, app.RedisDurable, app.RedisVolatile}, *c.Redis):
		return fmt.Errorf("bad redis setting %q: use durable, volatile, or auto for durable only beside workers", *c.Redis)
	case c.Code != nil && c.Code.Static != "" && (c.Code.Static != app.StaticPages && c.Code.Static != app.StaticApp || len(c.Code.Web)+len(c.Code.Migrate)+len(c.Code.Workers) > 0 || c.Code.OwnRoot):
		return errors.New(`a static site is "pages" or "app", from a folder, and has no commands`)
	case c.Code != nil && c.Code.Static == "" && len(c.Code.Web) == 0:
		return errors.New("the release has no web command")
	case c.Code != nil && checkArgv(slices.Concat(c.Code.Web, c.Code.Migrate, c.Code.Build)) != nil:
		return checkArgv(slices.Concat(c.Code.Web, c.Code.Migrate, c.Code.Build))
	case c.Code != nil && bundle.CheckDigest(c.Code.Bundle) != nil:
		return bundle.CheckDigest(c.Code.Bundle)
	case c.Code != nil && checkWorkers(c.Code.Workers) != nil:
		return checkWorkers(c.Code.Workers)
	case c.Schedules != nil:
		return checkSchedules(*c.Schedules)
	}
	return nil
}

// textBytes counts each string as a little more than its length, which bounds their number too.
func (c Change) textBytes() (total int) {
	count := func(texts ...string) {
		for _, text := range texts {
			total += len(text) + 16
		}
	}
	count(c.Note)
	for _, s := range given(c.Schedules, nil) {
		count(s.Cron, s.Path+s.Command)
	}
	if code := c.Code; code != nil {
		count(slices.Concat(code.Web, code.Migrate, code.Build, code.Path, []string{code.WorkDir})...)
		for name, value := range code.Env {
			count(name, value)
		}
		for _, worker := range code.Workers {
			count(worker.Argv...)
		}
	}
	return total
}

// isText reports whether s reaches a program as it is. JSON would silently replace bytes that are not UTF-8.
func isText(s string) bool { return utf8.ValidString(s) && !strings.ContainsRune(s, 0) }

func checkArgv(argv []string) error {
	for _, arg := range argv {
		if !isText(arg) {
			return fmt.Errorf("the argument %.60q is not UTF-8 text: have a shell make it, with printf", arg)
		} else if len(arg) >= maxArgBytes {
			return fmt.Errorf("the command or argument %.60q takes %d KiB and must be under %d: move it into a script", arg, len(arg)>>10, maxArgBytes>>10)
		}
	}
	return nil
}

func checkWorkers(workers []app.Worker) error {
	if len(workers) > MaxWorkers {
		return fmt.Errorf("%d workers: the limit is %d", len(workers), MaxWorkers)
	}
	for _, worker := range workers {
		if !workerName.MatchString(worker.Name) || len(worker.Argv) == 0 {
			return fmt.Errorf("bad worker %.70q: give it a command, and a name of up to 63 lower-case letters, digits, - and _", worker.Name)
		}
		if err := checkArgv(worker.Argv); err != nil {
			return err
		}
	}
	return nil
}

func checkSchedules(schedules []app.Schedule) error {
	if len(schedules) > MaxSchedules {
		return fmt.Errorf("%d cron lines: the limit is %d", len(schedules), MaxSchedules)
	}
	for _, s := range schedules {
		if s.Command != "" && s.Path != "" {
			return fmt.Errorf("the cron line for %q has a command too: give one of them", s.Path)
		} else if err := checkArgv([]string{s.Command}); err != nil {
			return err
		} else if s.Command == "" && !isRequestPath(s.Path) {
			return fmt.Errorf("bad cron path %q: write five fields and then a path or a command, as in '0 3 * * * /nightly'", s.Path)
		}
		if _, err := url.Parse("http://app" + s.Path); err != nil || strings.Contains(s.Path, "#") {
			return fmt.Errorf("bad cron path %q: write # as %%23, and a %% that stands for itself as %%25", s.Path)
		}
		if strings.Contains(s.Cron, "TZ=") {
			return fmt.Errorf("bad cron schedule %q: leave out the time zone and write the times in UTC", s.Cron)
		}
		if strings.HasPrefix(s.Cron, "@every") {
			return fmt.Errorf("bad cron schedule %q: write fixed times, such as '*/5 * * * *'", s.Cron)
		}
		parsed, err := cron.ParseStandard(app.WithSundayAsZero(s.Cron))
		if err != nil {
			return fmt.Errorf("bad cron schedule %q: %w; write minute, hour, day, month and weekday, or @hourly", s.Cron, err)
		}
		if parsed.Next(time.Now()).IsZero() {
			return fmt.Errorf("cron schedule %q is never due: check its day and month", s.Cron)
		}
	}
	return nil
}

// Apply returns base, which is zero for a new app, with the change made.
func (c Change) Apply(base app.Release) (app.Release, error) {
	r := base.WithOff()
	r.Note = c.Note
	if code := c.Code; code != nil {
		r.Bundle, r.Web, r.Migrate, r.OwnRoot, r.WorkDir, r.ImageEnv = code.Bundle, code.Web, code.Migrate, code.OwnRoot, code.WorkDir, code.Env
		r.Workers, r.SeedsTmp, r.Path, r.Static = code.Workers, code.SeedsTmp && code.OwnRoot, code.Path, code.Static
	}
	if r.Bundle == "" {
		return r, errors.New("the app has no release yet: run `tidewell deploy` first")
	}
	if err := c.applyEnv(&r); err != nil {
		return r, err
	}
	r.Idle = given(c.Idle, cmp.Or(r.Idle, app.DefaultIdle))
	r.Limits = app.Limits{
		MemoryBytes: given(c.MemoryBytes, cmp.Or(r.Limits.MemoryBytes, app.DefaultMemoryBytes)),
		DiskBytes:   given(c.DiskBytes, cmp.Or(r.Limits.DiskBytes, app.DefaultDiskBytes)),
		CPUs:        given(c.CPUs, r.Limits.CPUs),
		Processes:   given(c.Processes, r.Limits.Processes),
	}
	r.SleepAnyway, r.Refuse = given(c.SleepAnyway, r.SleepAnyway), given(c.Refuse, r.Refuse)
	r.Overlap, r.History = given(c.Overlap, r.Overlap), given(c.History, r.History)
	if r.Redis = given(c.Redis, r.Redis); r.Redis == app.RedisAuto {
		r.Redis = ""
	}
	r.HealthPath, r.Schedules = given(c.HealthPath, r.HealthPath), slices.Clone(given(c.Schedules, r.Schedules))
	for i, s := range r.Schedules {
		r.Schedules[i].Cron = app.WithSundayAsZero(s.Cron)
	}
	if err := checkNewDays(r.Schedules, base.WithOff().Schedules); err != nil {
		return r, err
	}
	if r.HealthPath != "" && r.Refuses(r.HealthPath) {
		return r, fmt.Errorf("a rule of --refuse matches the health path %s: change one of them", r.HealthPath)
	}
	if r.Static != "" && len(r.Schedules) > 0 {
		return r, errors.New("a static site has no server for a schedule to call: give --cron none")
	}
	if r.Persist, r.Scratch = given(c.Persist, r.Persist), given(c.Scratch, r.Scratch); r.Static != "" {
		r.Persist, r.Scratch = nil, nil
	}
	return r.WithOff(c.leftOff(base)...), r.CheckFolders()
}

func (c Change) leftOff(base app.Release) (off []app.Activity) {
	for _, activity := range app.Activities {
		if on, turned := c.Turn[activity]; !on && (turned || slices.Contains(base.Off, activity)) {
			off = append(off, activity)
		}
	}
	return off
}

func given[T any](value *T, otherwise T) T {
	if value == nil {
		return otherwise
	}
	return *value
}
