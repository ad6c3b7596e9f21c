package app

import "time"

// Defaults for a release that does not say otherwise.
const (
	DefaultIdle        = 5 * time.Minute
	DefaultMemoryBytes = 2 << 30
	DefaultDiskBytes   = 10 << 30
	DefaultProcesses   = 1024
)

// Release is one version of an app: its files, commands, environment and limits.
// It is stored in the stack's log, so fields keep their CBOR keys for ever.
type Release struct {
	Version int       `cbor:"1,keyasint" json:"version"`
	Created time.Time `cbor:"2,keyasint" json:"created"`
	Note    string    `cbor:"3,keyasint,omitempty" json:"note"`
	// Nonce tells apart two releases that were given one version within a second, of which only one is recorded.
	Nonce uint32 `cbor:"170,keyasint,omitempty" json:"nonce,omitempty" level:"6,optional"`
	// OrderedUnixMS is when the deploy or rollback that chose its code began, by the home's clock.
	OrderedUnixMS int64 `cbor:"210,keyasint,omitempty" json:"-" level:"7,optional"`
	// BeganUnixMS is when the change that made it began, by the home's clock, and BeganFrom the version that was current then, if known.
	BeganUnixMS int64 `cbor:"470,keyasint,omitempty" json:"-" level:"8,optional"`
	BeganFrom   int   `cbor:"471,keyasint,omitempty" json:"-" level:"8,optional"`
	// Named has the variables, settings and switches that the change gave, even with the values that they had.
	Named []string `cbor:"474,keyasint,omitempty" json:"-" level:"8,optional"`
	// HasFrontPage says that it served that when it was tried, so the next release must too.
	HasFrontPage bool `cbor:"473,keyasint,omitempty" json:"-" level:"8,optional"`
	// Untried says that it was recorded without being run.
	Untried bool `cbor:"110,keyasint,omitempty" json:"-" level:"5,optional"`

	// Bundle is the digest of the app's files in the release store.
	Bundle string `cbor:"4,keyasint" json:"bundle"`
	// OwnRoot says that the bundle is a whole root file system, from an OCI
	// image, and WorkDir is where in it the commands run.
	OwnRoot bool   `cbor:"5,keyasint,omitempty" json:"own_root,omitempty"`
	WorkDir string `cbor:"6,keyasint,omitempty" json:"work_dir,omitempty"`
	// SeedsTmp has each boot begin with a copy of the image's /tmp.
	SeedsTmp bool `cbor:"70,keyasint,omitempty" json:"seeds_tmp,omitempty" level:"5"`
	// Borrows says that the bundle has files of others, which earlier releases of Tidewell cannot unpack.
	Borrows bool `cbor:"80,keyasint,omitempty" json:"borrows,omitempty" level:"5"`
	// Path has the folders of a build's runtimes and packages, which go in front of PATH.
	Path []string `cbor:"81,keyasint,omitempty" json:"path,omitempty" level:"5"`
	// ImageEnv is the environment of the image or the build, which Env overrides.
	ImageEnv map[string]string `cbor:"14,keyasint,omitempty" json:"image_env,omitempty"`
	// Persist and Scratch are folders of the release, by their paths in the sandbox, that the app may write to.
	// The former are on its volume, and the latter in its /tmp. A site only keeps them for the app's next server.
	Persist []string `cbor:"90,keyasint,omitempty" json:"persist,omitempty" level:"5"`
	Scratch []string `cbor:"91,keyasint,omitempty" json:"scratch,omitempty" level:"5"`

	// Static, unless empty, makes the bundle a site that the proxy serves. The app then has no server.
	Static string `cbor:"82,keyasint,omitempty" json:"static,omitempty" level:"5"`

	// Web is the argv of the server, and Migrate that of the Procfile's release line.
	Web     []string          `cbor:"7,keyasint" json:"web"`
	Migrate []string          `cbor:"8,keyasint,omitempty" json:"migrate,omitempty"`
	Env     map[string]string `cbor:"9,keyasint,omitempty" json:"env,omitempty"`
	// EnvFromFile says of each name in Env whether its value came from a file, where that is known.
	EnvFromFile map[string]bool `cbor:"41,keyasint,omitempty" json:"env_from_file,omitempty" level:"5,optional"`
	// EnvReferences has, as they were typed, the values in Env that each release resolves anew.
	EnvReferences map[string]string `cbor:"356,keyasint,omitempty" json:"env_references,omitempty" level:"7"`
	// Workers are the Procfile's other lines.
	Workers []Worker `cbor:"20,keyasint,omitempty" json:"workers,omitempty"`
	// Overlap lets this version boot beside the one before although /data has files, so that no request waits. It is off because
	// a store that assumes one process then loses writes. Turn it on for files that two can share: see journal/design/stop-first.md.
	Overlap bool `cbor:"40,keyasint,omitempty" json:"overlap,omitempty" level:"5"`
	// Redis, unless empty, overrules that the cache is durable only beside workers. A durable one keeps its keys through a crash, but
	// each write waits for two disks and nothing is evicted. Turn it on for queues: see journal/design/durable-cache.md.
	Redis string `cbor:"51,keyasint,omitempty" json:"redis,omitempty" level:"5"`

	// History is how long points are kept: zero for the default, or NoHistory.
	History time.Duration `cbor:"120,keyasint,omitempty" json:"history_ns,omitempty" level:"5"`

	// Schedulers are the libraries for timed work that its manifests name, and that keep it awake unless the node reads their jobs.
	Schedulers []string `cbor:"230,keyasint,omitempty" json:"schedulers,omitempty" level:"7,optional"`
	// SleepAnyway lets it sleep through work that the node cannot foresee. It is off because that work is then late or skipped.
	// Turn it on if the work may wait, or the app asks for its own wakes: see journal/design/timed-work.md.
	SleepAnyway bool `cbor:"231,keyasint,omitempty" json:"sleep_anyway,omitempty" level:"7"`

	Idle   time.Duration `cbor:"10,keyasint" json:"idle_ns"`
	Limits Limits        `cbor:"11,keyasint" json:"limits"`
	// Ceiling holds the limits that the operator last gave, and zero for the others.
	Ceiling Limits `cbor:"30,keyasint,omitzero" json:"ceiling,omitzero"`

	// HealthPath must pass before a boot gets requests. The platform answers it while the app sleeps.
	HealthPath string     `cbor:"12,keyasint,omitempty" json:"health_path,omitempty"`
	Schedules  []Schedule `cbor:"13,keyasint,omitempty" json:"schedules,omitempty"`

	// Refuse has rules for the paths that the platform answers itself: see Refuses.
	Refuse []string `cbor:"261,keyasint,omitempty" json:"refuse,omitempty" level:"7"`

	// These are set by WithOff.
	Off          []Activity `cbor:"130,keyasint,omitempty" json:"off,omitempty" level:"5"`
	OffWorkers   []Worker   `cbor:"131,keyasint,omitempty" json:"off_workers,omitempty" level:"5"`
	OffSchedules []Schedule `cbor:"132,keyasint,omitempty" json:"off_schedules,omitempty" level:"5"`
}

// Variable returns the value that the app gets. An empty one in Env hides the image's.
func (r Release) Variable(name string) string {
	if value, isSet := r.Env[name]; isSet {
		return value
	}
	return r.ImageEnv[name]
}

// PassesHealthCheck judges an app's answer to its health path. A redirect, a 404 or a demand
// to log in passes: the app is serving, and may just not know the path or the caller.
func PassesHealthCheck(status int) bool { return status < 500 }

// The kinds of static site. A page of an app that has no file is drawn by a script in index.html.
const (
	StaticPages = "pages"
	StaticApp   = "app"
)

// What a deploy may ask of the cache. A Release holds RedisAuto as the empty text.
const (
	RedisAuto     = "auto"
	RedisDurable  = "durable"
	RedisVolatile = "volatile"
)

// WantsDurableCache reports whether Redis is to evict nothing, and to keep its keys through a crash.
func (r Release) WantsDurableCache() bool {
	return r.Redis == RedisDurable || r.Redis == "" && len(r.Workers)+len(r.OffWorkers) > 0
}

// WantsDurableCacheAfter is WantsDurableCache for a cache that exists. A site, such as a maintenance page, leaves the jobs safe for the next workers.
func (r Release) WantsDurableCacheAfter(wasDurable bool) bool {
	return r.WantsDurableCache() || wasDurable && r.Static != "" && r.Redis == ""
}

// Limits bounds what a stack may use. Zero CPUs or Processes means the node's default.
type Limits struct {
	MemoryBytes int64   `cbor:"1,keyasint" json:"memory_bytes"` // of the app; the other parts have their own
	DiskBytes   int64   `cbor:"2,keyasint" json:"disk_bytes"`   // of each volume
	CPUs        float64 `cbor:"3,keyasint,omitempty" json:"cpus,omitempty"`
	Processes   int     `cbor:"4,keyasint,omitempty" json:"processes,omitempty"`
}

// Worker is a process that is kept running beside the server.
type Worker struct {
	Name string   `cbor:"1,keyasint" json:"name"`
	Argv []string `cbor:"2,keyasint" json:"argv"`
}

// Schedule calls Path on the app, or has a shell run Command, whenever the cron expression is due, in UTC.
type Schedule struct {
	Cron    string `cbor:"1,keyasint" json:"cron"`
	Path    string `cbor:"2,keyasint" json:"path"`
	Command string `cbor:"3,keyasint,omitempty" json:"command,omitempty" level:"7"`
}

// PlainDatabaseURL, if set in a release's ImageEnv, leaves the query out of DATABASE_URL: SQLAlchemy hands that to asyncpg as arguments.
const PlainDatabaseURL = "TIDEWELL_PLAIN_DATABASE_URL"

// DataVolumes, in a release's ImageEnv, lists as PATH does the image's VOLUMEs below /data that have files. Earlier nodes would refuse a field.
const DataVolumes = "TIDEWELL_DATA_VOLUMES"
