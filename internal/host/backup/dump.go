package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"strconv"

	"tidewell/internal/app"
	"tidewell/internal/host/guest"
)

// ErrReplaced means that the two halves of a backup would be from different sides of a restore or a rewind.
var ErrReplaced = errors.New("the app's data was replaced during the backup, so run it again")

// ErrMigrated means that what was written of a dump is of no one moment. Another dump may well succeed.
var ErrMigrated = errors.New("a schema, a type or a name that the rows depend on was changed during the dump: try again when the migration has ended")

// WhilePaused calls snapshot with the app's processes stopped, provided that the database is still
// the cluster that is named, if one is.
func (k *Keeper) WhilePaused(ctx context.Context, cluster string, snapshot func(context.Context) error) error {
	g, err := k.stack.Runner.Admit(ctx, nil) // so never beside a freeze or a swap
	if err != nil {
		return err
	}
	defer g.Leave()
	if cluster != "" {
		if now, err := k.askStep(g.Context(), app.DB, "name_cluster"); err != nil || now != cluster {
			return cmp.Or(err, ErrReplaced)
		}
	}
	return g.Blame(k.stack.App.WhilePaused(g.Context(), snapshot))
}

// DumpDatabase writes the database in pg_dump's custom format, and fails unless that would restore.
func (k *Keeper) DumpDatabase(ctx context.Context, dump, notes io.Writer) (about app.Dump, err error) {
	g, err := k.stack.Runner.Admit(ctx, nil)
	if err != nil {
		return about, err
	}
	ctx = g.Context()
	dump, finishDump := guest.Detach(ctx, dump)
	defer func() {
		var undelivered error // which cuts the trial's input short too
		finishDump(&undelivered)
		err = cmp.Or(undelivered, err)
	}()
	notes, finishNotes := guest.Detach(ctx, notes)
	defer finishNotes(nil)
	defer g.Leave()
	err = k.withConnections(ctx, notes, func() (err error) { // a dump writes nothing until it has them all
		about, err = k.dump(ctx, dump, notes)
		return err
	})
	return about, g.Blame(err)
}

func (k *Keeper) dump(ctx context.Context, dump, notes io.Writer) (about app.Dump, err error) {
	if err := k.stack.Database.Ensure(ctx); err != nil {
		return about, err
	}
	if err := k.prepareDump(ctx, notes); err != nil {
		return about, err
	}
	if about.Cluster, err = k.askStep(ctx, app.DB, "name_cluster"); err != nil {
		return about, err
	}
	if about.RoleSettings, err = k.roleSettings(ctx); err != nil {
		return about, err
	}
	if err := k.step(ctx, "", nil, notes, "note_omissions"); err != nil {
		return about, err
	}
	about.SearchPaths = map[string]string{}
	err = k.dumpAndTry(ctx, dump, &about)
	if about.Untried = errors.Is(err, errNoRoomToTry); about.Untried {
		fmt.Fprintln(notes, "The dump was not tried out: the node is short of disk, or the database is far over its limit.")
	} else if err != nil {
		return about, err
	}
	if err := app.CheckColumnOrders(about.ColumnOrders); err != nil { // no reason to leave the app without a backup
		fmt.Fprintf(notes, "A restore puts inherited columns first, since %v: name the columns in each INSERT and SELECT.\n", err)
		about.ColumnOrders = nil
	}
	settings, err := k.roleSettings(ctx)
	if err == nil && !maps.Equal(settings, about.RoleSettings) {
		err = errors.New("a setting from ALTER ROLE was changed during the dump: try again")
	}
	return about, cmp.Or(err, app.CheckSearchPaths(about.SearchPaths))
}

var noFreeConnection = regexp.MustCompile(`FATAL: +(remaining connection slots are reserved|sorry, too many clients)`)

// withConnections does work again if the app's pool has left it no connection, after setting some aside for good.
func (k *Keeper) withConnections(ctx context.Context, notes io.Writer, work func() error) error {
	if err := work(); err == nil || errors.Is(err, ErrWouldNotRestore) || !noFreeConnection.MatchString(err.Error()) {
		return err
	}
	fmt.Fprintln(notes, "PostgreSQL restarts once, with more connections for backups and restores: the app has taken all that there are.")
	if err := k.step(ctx, app.DB, nil, nil, "reserve_connections"); err != nil {
		return err
	}
	if err := k.stack.Database.Restart(ctx, "it was restarted with more connections"); err != nil {
		return err
	}
	return work()
}

func (k *Keeper) prepareDump(ctx context.Context, notes io.Writer) error {
	locks, err := k.askStep(ctx, "", "dump_needs")
	if _, notNeeded := strconv.Atoi(locks); err != nil || notNeeded != nil {
		return err
	}
	fmt.Fprintln(notes, "PostgreSQL restarts once, with the role and the locks that a backup of this database needs.")
	if err := k.step(ctx, app.DB, nil, nil, "prepare_dump", locks); err != nil {
		return err
	}
	return k.stack.Database.Restart(ctx, "it was restarted for a backup")
}
