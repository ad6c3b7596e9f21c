package backup

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewell/internal/app"
	"tidewell/internal/failpoint"
	"tidewell/internal/host/guest"
	"tidewell/internal/host/pgdump"
	"tidewell/internal/host/service"
)

// RestoreRoom is how many times its limit a volume may hold during a restore: the old data, the new,
// and the WAL and temporary files that loading it takes.
const RestoreRoom = 3

const dumpBufferBytes = 64 << 10

// A restore takes room beyond the disk limit and keeps the stack awake, so it must end.
const stallLimit, loadLimit = 2 * time.Minute, 24 * time.Hour

var (
	errStalled = fmt.Errorf("no input came for %v", stallLimit)
	errTooLong = fmt.Errorf("it was not loaded within %v", loadLimit)
)

// interruptible returns the input as a reader that fails, also in mid-read, once ctx ends or the input stalls.
func interruptible(ctx context.Context, input io.Reader) io.ReadCloser {
	r, feed := io.Pipe()
	context.AfterFunc(ctx, func() { feed.CloseWithError(context.Cause(ctx)) })
	go func() {
		_, err := io.Copy(feed, stallWatch{input, func() { feed.CloseWithError(errStalled) }})
		feed.CloseWithError(err)
	}()
	return r
}

// stallWatch calls stalled when one read has waited for stallLimit.
type stallWatch struct {
	io.Reader
	stalled func()
}

func (w stallWatch) Read(p []byte) (int, error) {
	defer time.AfterFunc(stallLimit, w.stalled).Stop()
	return w.Reader.Read(p)
}

// Source is what LoadBackup puts in the place of a stack's data.
type Source struct {
	// Input is DataBytes of a tar archive of /data, then a dump in the plain, custom or tar format.
	Input io.Reader
	// DataBytes is zero if /data stays as it is.
	DataBytes int64
	// RoleSettings are those of ALTER ROLE, which no dump holds.
	RoleSettings map[string]string
	// SearchPaths and ColumnOrders are those of the app.Dump, if any.
	SearchPaths, ColumnOrders map[string]string
	// Redis is "keep" or "empty", or "" if the user has not said. That is needed only if it is durable.
	Redis string
	// Static says that the app is a site, with no process to start afterwards.
	Static bool
	// Notes is told what is skipped.
	Notes io.Writer
	// Flush returns once all that was written to the volumes is durable.
	Flush func(context.Context) error
	// KeepTimes, if set, has the archive unpacked, and then gives the files the times that tar cannot.
	KeepTimes func(archive io.Reader, unpack func(io.Reader) error) error
	// MoveAll, if set, does most of the swap's work on /data sooner than its steps would.
	MoveAll func(from, to string) error
	// CheckSize refuses what has been added to the volumes, if that alone is over their limit.
	CheckSize func() error
	// CheckRoom is CheckSize for what would be added.
	CheckRoom func(_ app.Part, addedBytes int64) error
	// BeforeSwap, if set, keeps the old data once the app has stopped.
	BeforeSwap func(context.Context) error
	// AfterSwap, if set, is called once the old files are gone.
	AfterSwap func()
}

// LoadBackup builds a new database and /data beside the old ones, while the app serves.
// Only when both are whole does it stop the app and swap them in; ctx does not end that once it has committed.
func (k *Keeper) LoadBackup(ctx context.Context, b Source) error {
	return k.replace(ctx, restoring, b, k.stack.Database.IsAtFault, func(g *guest.Guest, b Source) (cameToCommit bool, err error) { // a restore is the cure for that
		k.staging.loading.Store(true)
		defer k.staging.loading.Store(false)
		if err = k.stageBackup(g.Context(), b); err != nil {
			return false, err
		}
		return k.swapIn(g, restoring, b, nil)
	})
}

// replacement has the words for a restore or an upgrade.
type replacement struct {
	name, note, done string
	// endsGuests ends the others: they would keep the old files open, see half of the new ones, or write in vain.
	endsGuests error
}

var restoring = replacement{"restore", "it was restored", "the data is restored", errors.New("a restore is replacing the app's data; try again when it has ended")}

// replace has work stage new data and swap it in, and then tidies up and starts the app.
func (k *Keeper) replace(ctx context.Context, r replacement, b Source, excused func(error) bool, work func(*guest.Guest, Source) (cameToCommit bool, _ error)) error {
	g, err := k.stack.Runner.Admit(ctx, excused)
	if err != nil {
		return err
	}
	ctx = g.Context()
	notes, finishNotes := guest.Detach(ctx, b.Notes)
	defer finishNotes(nil)
	defer g.Leave()
	b.Notes = notes
	k.staging.setInUse(true)
	defer k.staging.setInUse(false)
	if err := k.checkRedisIsSettled(b); err != nil {
		return err
	}
	cameToCommit, err := work(g, b)
	if err != nil && cameToCommit {
		return errors.Join(fmt.Errorf("the %s was interrupted, and has replaced all or nothing, so run it again: %w", r.name, err),
			k.step(k.opts.Lifetime, app.DB, nil, nil, "drop_cluster")) // one that has committed has another name
	} else if err != nil {
		return errors.Join(fmt.Errorf("nothing was changed: %w", g.Blame(err)),
			k.step(k.opts.Lifetime, app.Web, nil, nil, "drop_staging"), k.step(k.opts.Lifetime, app.DB, nil, nil, "drop_cluster"))
	}
	err = errors.Join(k.step(k.opts.Lifetime, app.Web, nil, nil, "drop_staging"), b.Flush(k.opts.Lifetime))
	if b.AfterSwap != nil {
		b.AfterSwap()
	}
	if !b.Static {
		err = errors.Join(err, k.stack.App.Ensure(ctx))
	}
	if err != nil {
		return fmt.Errorf("%s, but: %w", r.done, err)
	}
	return nil
}

func (k *Keeper) stageBackup(ctx context.Context, b Source) error {
	ctx, cancel := context.WithTimeoutCause(ctx, loadLimit, errTooLong)
	defer cancel()
	input := interruptible(ctx, b.Input)
	defer input.Close()
	if b.DataBytes > 0 {
		if err := k.stageFiles(ctx, io.LimitReader(input, b.DataBytes), b); err != nil {
			return fmt.Errorf("unpack the files: %w", err)
		}
	}
	if err := k.stageDatabase(ctx, bufio.NewReaderSize(input, dumpBufferBytes), b); err != nil {
		return fmt.Errorf("load the database: %w", err)
	}
	if err := k.step(ctx, app.Web, nil, nil, "drop_dump"); err != nil {
		return err
	}
	if err := b.Flush(ctx); err != nil {
		return err
	}
	failpoint.Hit("restore.staged")
	return b.CheckSize()
}

func (k *Keeper) stageFiles(ctx context.Context, archive io.Reader, b Source) error {
	unpack := func(archive io.Reader) error {
		return k.feedStep(ctx, archive, nil, "stage_data", strconv.FormatInt(b.DataBytes, 10))
	}
	if b.KeepTimes == nil {
		return unpack(archive)
	}
	if err := b.KeepTimes(archive, unpack); err != nil {
		return err
	}
	return k.step(ctx, app.Web, nil, nil, "staged_digest") // which has the kernel learn the new times now, and not while requests wait
}

// stageDatabase fills a new cluster, and stops it cleanly.
func (k *Keeper) stageDatabase(ctx context.Context, dump *bufio.Reader, b Source) error {
	settings, err := k.settingsToKeep(ctx, b.Notes)
	if err != nil {
		return err
	}
	server, err := k.bootCluster(ctx, Program{k.opts.Programs.RestoringPostgres(), "restore", app.DB})
	if err != nil {
		return err
	}
	defer server.Close()
	err = k.fillCluster(ctx, server, loading{dump: dump, settings: append(settings, ofRole(b.RoleSettings)...), notes: b.Notes, prepare: func(loader *pgdump.Loader) error {
		loader.UsePaths(b.SearchPaths)
		loader.UseColumnOrders(b.ColumnOrders)
		return nil
	}})
	if err != nil {
		return err
	}
	return stopCleanly(ctx, server)
}

// bootCluster returns a new one on the database's volume, which the caller closes.
func (k *Keeper) bootCluster(ctx context.Context, p Program) (Server, error) {
	server, err := k.stack.Runner.NewServer(p)
	if err != nil {
		return nil, err
	} else if err := bootNew(ctx, server); err != nil {
		server.Close()
		return nil, err
	}
	return server, nil
}

func bootNew(ctx context.Context, server Server) error {
	if err := server.Boot(ctx); err != nil {
		return fmt.Errorf("make a new cluster (see `tidewell logs`): %w", err)
	}
	return nil
}

func stopCleanly(ctx context.Context, server Server) error {
	failure, err := server.Stop(ctx)
	if failure != "" {
		return fmt.Errorf("stop the new cluster (see `tidewell logs`): %s", failure)
	}
	return err
}

// loading is a dump, and how it is to be loaded.
type loading struct {
	dump     *bufio.Reader
	settings []pgdump.Setting
	notes    io.Writer
	prepare  func(*pgdump.Loader) error
	// finish, unless nil, is given the port of the filled cluster.
	finish func(_ context.Context, port string) error
}

// fillCluster loads a dump into a new cluster.
func (k *Keeper) fillCluster(ctx context.Context, server Server, l loading) error {
	conn, err := server.Dial(ctx)
	if err != nil {
		return err
	}
	defer conn.Close()
	loader, err := pgdump.NewLoader(ctx, conn, service.PostgresUser, service.PostgresDatabase, l.notes)
	if err != nil {
		return err
	}
	loader.UseSpools(k.spools())
	for _, setting := range l.settings {
		loader.Keep(setting)
	}
	if err := l.prepare(loader); err != nil {
		return err
	}
	switch err = k.loadDump(ctx, loader, l.dump); {
	case err != nil && server.Cell().OutOfMemory():
		return fmt.Errorf("the new cluster passed its memory limit of %d MiB: %w", server.Service().Limits.MemoryBytes>>20, err)
	case errors.Is(err, io.ErrUnexpectedEOF):
		return fmt.Errorf("the new cluster stopped, perhaps at the disk limit (see `tidewell logs`): %w", err)
	}
	return err
}

// loadDump has pg_restore turn an archive into SQL on the way.
func (k *Keeper) loadDump(ctx context.Context, loader *pgdump.Loader, dump *bufio.Reader) error {
	step, isArchive := map[pgdump.Format]string{pgdump.Custom: "archive_to_sql", pgdump.Tar: "tar_to_sql"}[pgdump.Detect(dump)]
	if !isArchive {
		return loader.Load(ctx, dump)
	}
	major := loader.ServerMajor()
	sql, sqlInput := io.Pipe()
	both, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { _ = sql.Close() })
	both.Go(func() error {
		err := k.feedStep(ctx, dump, sqlInput, step, major)
		if err == nil {
			return sqlInput.Close()
		} else if strings.Contains(err.Error(), "unsupported version") {
			return fmt.Errorf("%w: a later PostgreSQL than the node's made this archive, so make SQL of it with that version's `pg_restore --file=dump.sql`", err)
		}
		return err
	})
	both.Go(func() error { return loader.Load(ctx, sql) })
	return both.Wait()
}
