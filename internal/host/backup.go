package host

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"strconv"
	"strings"

	"tidewell/internal/app"
	"tidewell/internal/host/pgdump"
	"tidewell/internal/host/service"
)

// ErrReplaced means that the two halves of a backup would be from different sides of a restore or a rewind.
var ErrReplaced = errors.New("the app's data was replaced during the backup, so run it again")

// ErrMigrated means that what was written of a dump is of no one moment. Another dump may well succeed.
var ErrMigrated = errors.New("a schema, a type or a name that the rows depend on was changed during the dump: try again when the migration has ended")

// WhilePaused calls snapshot with the app's processes stopped, provided that the database is still
// the cluster that is named, if one is.
func (in *Instance) WhilePaused(ctx context.Context, cluster string, snapshot func(context.Context) error) error {
	g, err := in.admitGuest(ctx) // so never beside a freeze or a swap
	if err != nil {
		return err
	}
	defer g.leave()
	if cluster != "" {
		if now, err := in.askStep(g.ctx, app.DB, "name_cluster"); err != nil || now != cluster {
			return cmp.Or(err, ErrReplaced)
		}
	}
	defer in.traffic.putOffSurveys()()
	in.sleepMu.Lock()
	defer in.sleepMu.Unlock()
	if proc := in.web.current(); proc != nil {
		switch err := proc.freeze(g.ctx); {
		case isUnsupported(err) || err != nil && proc.leaving(): // the snapshot is what a power cut would leave
			in.log.Printf("the app runs on during its backup: %v", err)
		case err != nil:
			return g.blame(fmt.Errorf("pause the app: %w", err))
		}
		defer proc.thaw()
	}
	return g.blame(snapshot(g.ctx))
}

// DumpDatabase writes the database in pg_dump's custom format, and fails unless that would restore.
func (in *Instance) DumpDatabase(ctx context.Context, dump, notes io.Writer) (about app.Dump, err error) {
	g, err := in.admitGuest(ctx)
	if err != nil {
		return about, err
	}
	ctx = g.ctx
	dump, finishDump := detach(ctx, dump)
	defer func() {
		var undelivered error // which cuts the trial's input short too
		finishDump(&undelivered)
		err = cmp.Or(undelivered, err)
	}()
	notes, finishNotes := detach(ctx, notes)
	defer finishNotes(nil)
	defer g.leave()
	err = in.withConnections(ctx, notes, func() (err error) { // a dump writes nothing until it has them all
		about, err = in.dump(ctx, dump, notes)
		return err
	})
	return about, g.blame(err)
}

func (in *Instance) dump(ctx context.Context, dump, notes io.Writer) (about app.Dump, err error) {
	if err := in.Ensure(ctx, app.DB); err != nil {
		return about, err
	}
	if err := in.prepareDump(ctx, notes); err != nil {
		return about, err
	}
	if about.Cluster, err = in.askStep(ctx, app.DB, "name_cluster"); err != nil {
		return about, err
	}
	if about.RoleSettings, err = in.roleSettings(ctx); err != nil {
		return about, err
	}
	if err := in.backupStep(ctx, "", nil, notes, "note_privileges"); err != nil {
		return about, err
	}
	about.SearchPaths = map[string]string{}
	err = in.dumpAndTry(ctx, dump, about)
	if about.Untried = errors.Is(err, errNoRoomToTry); about.Untried {
		fmt.Fprintln(notes, "The dump was not tried out: the node is short of disk, or the database is far over its limit.")
	} else if err != nil {
		return about, err
	}
	settings, err := in.roleSettings(ctx)
	if err == nil && !maps.Equal(settings, about.RoleSettings) {
		err = errors.New("a setting from ALTER ROLE was changed during the dump: try again")
	}
	return about, cmp.Or(err, app.CheckSearchPaths(about.SearchPaths))
}

var noFreeConnection = regexp.MustCompile(`FATAL: +(remaining connection slots are reserved|sorry, too many clients)`)

// withConnections does work again if the app's pool has left it no connection, after setting some aside for good.
func (in *Instance) withConnections(ctx context.Context, notes io.Writer, work func() error) error {
	if err := work(); err == nil || errors.Is(err, errWouldNotRestore) || !noFreeConnection.MatchString(err.Error()) {
		return err
	}
	fmt.Fprintln(notes, "PostgreSQL restarts once, with more connections for backups and restores: the app has taken all that there are.")
	if err := in.backupStep(ctx, app.DB, nil, nil, "reserve_connections"); err != nil {
		return err
	}
	if err := in.db.restart(ctx, "it was restarted with more connections"); err != nil {
		return err
	}
	return work()
}

func (in *Instance) databaseSettings(ctx context.Context, step string) (settings []pgdump.Setting, _ error) {
	list, err := in.askStep(ctx, "", step)
	if err == nil {
		err = json.Unmarshal([]byte(list), &settings)
	}
	if err != nil {
		return nil, fmt.Errorf("read the database's settings: %w", err)
	}
	return settings, nil
}

var crowded = regexp.MustCompile(`FATAL: .*(too many|connection slots)`)

// settingsToKeep returns none if the database does not start or lets nobody in, since a restore is the way out of that.
func (in *Instance) settingsToKeep(ctx context.Context, notes io.Writer) (settings []pgdump.Setting, _ error) {
	if err := in.Ensure(ctx, app.DB); isFaultOf(app.DB, err) {
		fmt.Fprintf(notes, "The present database does not start, so only the backup's settings apply: %v\n", err)
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	err := in.withConnections(ctx, notes, func() (err error) {
		settings, err = in.databaseSettings(ctx, "settings_to_keep")
		return err
	})
	if err != nil && ctx.Err() == nil && strings.Contains(err.Error(), "psql: error: connection to server") && !crowded.MatchString(err.Error()) {
		fmt.Fprintf(notes, "The present database lets nobody in, so only the backup's settings apply: %v\n", err)
		return nil, nil
	}
	return settings, err
}

func (in *Instance) roleSettings(ctx context.Context) (map[string]string, error) {
	settings, err := in.databaseSettings(ctx, "settings")
	values := map[string]string{}
	for _, setting := range settings {
		if setting.Scope == pgdump.OfRole {
			values[setting.Name] = setting.Value
		}
	}
	return values, cmp.Or(err, app.CheckRoleSettings(values))
}

func ofRole(values map[string]string) (settings []pgdump.Setting) {
	for name, value := range values {
		settings = append(settings, pgdump.Setting{Scope: pgdump.OfRole, Name: name, Value: value})
	}
	return settings
}

func (in *Instance) prepareDump(ctx context.Context, notes io.Writer) error {
	locks, err := in.askStep(ctx, "", "dump_needs")
	if _, notNeeded := strconv.Atoi(locks); err != nil || notNeeded != nil {
		return err
	}
	fmt.Fprintln(notes, "PostgreSQL restarts once, with the role and the locks that a backup of this database needs.")
	if err := in.backupStep(ctx, app.DB, nil, nil, "prepare_dump", locks); err != nil {
		return err
	}
	return in.db.restart(ctx, "it was restarted for a backup")
}

// backupStep runs a step of a backup or a restore, with a part's volume if one is named. The caller is a guest or a start.
func (in *Instance) backupStep(ctx context.Context, volume app.Part, stdin io.Reader, stdout io.Writer, step ...string) error {
	return in.runTool(ctx, program{Service: in.host.opts.Programs.BackupStep(step...), source: "backup", volume: volume}, stdin, stdout)
}

// runTool is runGuest for a program of the node's, whose complaints become the error.
func (in *Instance) runTool(ctx context.Context, tool program, stdin io.Reader, stdout io.Writer) error {
	var complaints headBuffer
	status, err := in.runGuest(ctx, tool, stdin, stdout, &complaints)
	if err == nil && status == service.MigratedStatus {
		return ErrMigrated
	} else if err == nil && status == service.OutdatedStatus {
		return fmt.Errorf("%w %.1000s", errOutdated, complaints.String())
	} else if err == nil && status != 0 {
		return fmt.Errorf("%.1000s (status %d)", complaints.String(), status)
	}
	return err
}

// askStep is backupStep that returns the step's output.
func (in *Instance) askStep(ctx context.Context, volume app.Part, step ...string) (string, error) {
	var answer headBuffer
	err := in.backupStep(ctx, volume, nil, &answer, step...)
	return answer.String(), err
}

// headBuffer keeps the beginning of what is written to it.
type headBuffer []byte

func (b *headBuffer) Write(p []byte) (int, error) {
	const keptBytes = 1 << 20
	*b = append(*b, p[:min(len(p), keptBytes-len(*b))]...)
	return len(p), nil
}

func (b *headBuffer) String() string { return strings.TrimSpace(string(*b)) }
