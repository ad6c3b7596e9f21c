package service

import (
	_ "embed"
	"path"
	"slices"
	"strconv"

	"tidewell/internal/host/pgdump"
	"tidewell/internal/host/sandbox"
)

// StagingFolder is where in /data a restore keeps files that are not in place yet.
const StagingFolder = ".tidewell-restore"

// StagedClusters are the folders of the database's volume in which a restore makes its cluster, and then fills it.
var StagedClusters = []string{"new", "restoring"}

// StagedFiles is where in /data the step "stage_data" unpacks them.
const StagedFiles = StagingFolder + "/data"

// MigratedStatus ends the step "dump" if the catalog has changed under rows that it has written.
const MigratedStatus = 76

// OutdatedStatus ends that step, with nothing written, if the catalog has changed as each attempt began.
const OutdatedStatus = 75

// Where the cluster listens that a restore fills, and the one in which a backup is tried.
const restoringPort, trialPort = 25432, 25433

//go:embed backup_steps.sh
var backupSteps string

//go:embed catalog_versions.sql
var catalogVersions string

//go:embed inventory.sql
var inventory string

// BackupStep describes one step of backup_steps.sh, given by its name and arguments.
func (p Programs) BackupStep(step ...string) Service {
	env := baseEnv()
	env["PATH"], env["LC_ALL"], env["STAGING"] = p.PostgresBin+":"+SystemPath, "C.UTF-8", path.Join(sandbox.DataDir, StagingFolder)
	env["PGHOST"], env["PGPORT"], env["PGUSER"], env["PGDATABASE"] = "127.0.0.1", strconv.Itoa(PostgresPort), PostgresUser, PostgresDatabase
	env["PGSSLMODE"], env["PGGSSENCMODE"] = "disable", "disable"
	env["CATALOG_VERSIONS"], env["COMPARISONS"], env["INVENTORY"] = catalogVersions, pgdump.ListComparisons, inventory
	env["COLUMN_ORDERS"] = pgdump.ListColumnOrders
	return Service{
		User:   "app",
		Limits: sandbox.Limits{MemoryBytes: 4 << 30, Processes: 64}, // pg_dump holds a whole row, as text, twice
		Argv:   append([]string{"/bin/bash", "-c", backupSteps, "backup"}, step...),
		Env:    envList(env),
		Dir:    sandbox.TempDir,
	}
}

// RestoringPostgres describes a new, empty cluster beside the app's, of the same major version.
// It is kept only after a clean stop, so its commits need not wait, and its new tables need no WAL.
func (p Programs) RestoringPostgres() Service { return p.loadingPostgres(restoringPort) }

// UpgradingPostgres describes a cluster like a restore's, of another major version. It has TLS, since the app's would not boot on a build without.
func (p Programs) UpgradingPostgres(major int) Service {
	s := p.loadingPostgres(restoringPort, tlsSettings...)
	s.Env, s.Files = append(s.Env, "MAJOR="+strconv.Itoa(major)), tlsFiles
	return s
}

// TrialPostgres describes a cluster like a restore's, which is never kept.
func (p Programs) TrialPostgres(major string) Service {
	s := p.loadingPostgres(trialPort, "fsync=off", "full_page_writes=off")
	s.Env = append(s.Env, "MAJOR="+major)
	return s
}

func (p Programs) loadingPostgres(port int, moreSettings ...string) Service {
	s := p.postgres("restoring", port, append(slices.Clip(moreSettings),
		"synchronous_commit=off", "wal_level=minimal", "max_wal_size=32MB", "checkpoint_warning=0",
		"autovacuum=off", "maintenance_work_mem=256MB", "max_locks_per_transaction=1024", "log_min_messages=fatal",
	))
	s.Limits.MemoryBytes = 6 << 30 // COPY holds a row, which may be 1 GiB as text, up to five times
	return s
}
