package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"tidewell/internal/app"
	"tidewell/internal/failpoint"
	"tidewell/internal/host/guest"
	"tidewell/internal/host/pgdump"
)

// An upgrade is a restore, into another major version, of a dump that is made while nothing can write.
// It first tries all that out beside the serving app. See journal/design/major-upgrades.md.

var upgrading = replacement{"upgrade", "it was upgraded", "the database is upgraded", errors.New("the database is being upgraded; try again when that has ended")}

// Upgrade says which major version of PostgreSQL a database is to get.
type Upgrade struct {
	Major int
	// AcceptChanges lets it go on although something would not be carried over as it is.
	AcceptChanges bool
	// CheckNodes fails unless every replica could run that version.
	CheckNodes func(context.Context) error
}

// UpgradeDatabase needs all of b but its input. The old database stays unless the new one is whole and durable.
func (k *Keeper) UpgradeDatabase(ctx context.Context, u Upgrade, b Source) error {
	from, err := k.major(ctx)
	switch {
	case err != nil || from == u.Major:
		return err
	case from > u.Major:
		return fmt.Errorf("the database has PostgreSQL %d, and cannot go back to %d: rewind to before its upgrade, or restore a backup into a new app", from, u.Major)
	}
	b.Redis = "keep" // what it has derived from the rows stays true
	return k.replace(ctx, upgrading, b, nil, func(g *guest.Guest, b Source) (cameToCommit bool, err error) {
		ctx, cancel := context.WithTimeoutCause(g.Context(), loadLimit, errTooLong)
		defer cancel()
		if err := u.CheckNodes(ctx); err != nil {
			return false, err
		}
		fmt.Fprintf(b.Notes, "Trying the database out in PostgreSQL %d, while the app serves.\n", u.Major)
		if err := k.rehearse(ctx, u, b); err != nil {
			return false, err
		}
		// The new cluster is there before the old one is closed to writes. So whatever opens that again, which takes a boot, removes it.
		server, err := k.bootCluster(ctx, Program{k.opts.Programs.UpgradingPostgres(u.Major), "upgrade", app.DB})
		if err != nil {
			return false, err
		}
		defer server.Close()
		if err := k.stack.Database.Ensure(ctx); err != nil {
			return false, err
		}
		fmt.Fprintln(b.Notes, "The app stops until its database is copied.")
		return k.swapIn(g, upgrading, b, func() error { return k.copyInto(ctx, server, u, b) })
	})
}

// major brings the database up, since a stack that has never used it has none.
func (k *Keeper) major(ctx context.Context) (int, error) {
	g, err := k.stack.Runner.Admit(ctx, nil)
	if err != nil {
		return 0, err
	}
	defer g.Leave()
	if err := k.stack.Database.Ensure(g.Context()); err != nil {
		return 0, g.Blame(err)
	}
	major, err := k.askNumber(g.Context(), app.DB, "major_version")
	return int(major), g.Blame(err)
}

// rehearse spares the app its stop if the upgrade would fail.
func (k *Keeper) rehearse(ctx context.Context, u Upgrade, b Source) error {
	endTurn, err := k.awaitTrialTurn(ctx)
	if err != nil {
		return err
	}
	defer endTurn()
	var changes bytes.Buffer
	err = k.withConnections(ctx, b.Notes, func() error {
		changes.Reset()
		if err := k.prepareDump(ctx, b.Notes); err != nil {
			return err
		}
		return k.copyDatabase(ctx, u, b, &changes, func(ctx context.Context, l loading) error { return k.tryDump(ctx, strconv.Itoa(u.Major), l) })
	})
	if errors.Is(err, errNoRoomToTry) {
		fmt.Fprintln(b.Notes, "It was not tried out: the node is short of disk, or the database is far over its limit.")
		return nil
	} else if err != nil {
		return err
	}
	return u.checkChanges(changes.String())
}

func (u Upgrade) checkChanges(changes string) error {
	if changes != "" && !u.AcceptChanges {
		return fmt.Errorf("PostgreSQL %d would not get all as it is, so mend this or give --accept-changes:\n%.4000s", u.Major, strings.TrimSpace(changes))
	}
	return nil
}

// copyDatabase is the work of both the trial and the upgrade. It dumps with the new version's pg_dump, which knows the words that this reserves.
func (k *Keeper) copyDatabase(ctx context.Context, u Upgrade, b Source, changes io.Writer, load func(context.Context, loading) error) error {
	settings, err := k.databaseSettings(ctx, "settings")
	if err != nil {
		return err
	}
	for _, step := range []string{"note_omissions", "note_stored_words"} {
		if err := k.step(ctx, "", nil, changes, step); err != nil {
			return err
		}
	}
	_, err = k.dumpInto(ctx, io.Discard, strconv.Itoa(u.Major), map[string]string{}, func(ctx context.Context, l loading, head *dumpHead) error {
		prepare := l.prepare
		l.settings, l.notes = settings, changes
		l.prepare = func(loader *pgdump.Loader) error {
			loader.NoteOnlyChanges()
			return prepare(loader)
		}
		l.finish = func(ctx context.Context, port string) error {
			return k.finishCopy(ctx, port, head.Inventory, b, changes)
		}
		return load(ctx, l)
	})
	if refusal, ok := errors.AsType[loadRefusal](err); ok {
		return fmt.Errorf("PostgreSQL %d does not take the database: %w", u.Major, refusal.error)
	}
	return err
}

func (k *Keeper) finishCopy(ctx context.Context, port string, dumped []item, b Source, changes io.Writer) error {
	if err := k.noteDifferences(ctx, port, dumped, changes); err != nil {
		return err
	} else if err := k.step(ctx, "", nil, changes, "analyze", port); err != nil {
		return err
	}
	size, err := k.askNumber(ctx, "", "cluster_bytes", port)
	if err != nil {
		return err
	}
	return b.CheckRoom(app.DB, size)
}

// stopAhead stops the new cluster cleanly, and has its transaction numbers go on above the old one's, which an app may have stored.
func (k *Keeper) stopAhead(ctx context.Context, server Server, major int) error {
	old, err := k.askNumber(ctx, "", "next_transaction")
	if err != nil {
		return err
	}
	loaded, err := k.askNumber(ctx, "", "next_transaction", strconv.Itoa(server.Service().Port))
	if err != nil {
		return err
	} else if err := stopCleanly(ctx, server); err != nil {
		return err
	}
	return k.step(ctx, app.DB, nil, nil, "skip_transactions", strconv.Itoa(major), transactionsAbove(max(old, loaded)))
}

// transactionsAbove returns an option of pg_resetwal. A new epoch is the second choice, since its numbers fit in no integer column.
// But rows would seem too old after a longer skip within the epoch.
func transactionsAbove(number int64) string {
	const longestSkip, perStatusFile = 1 << 30, 1 << 20 // the server makes such a file only at its first number
	if number < longestSkip {
		return fmt.Sprint("--next-transaction-id=", (number/perStatusFile+1)*perStatusFile)
	}
	return fmt.Sprint("--epoch=", number>>32+1)
}

// copyInto fills the new cluster, and returns once that is stopped and durable.
func (k *Keeper) copyInto(ctx context.Context, server Server, u Upgrade, b Source) error {
	failpoint.Hit("upgrade.stopped")
	var changes bytes.Buffer
	err := k.copyDatabase(ctx, u, b, &changes, func(ctx context.Context, l loading) error { return k.fillAndCheck(ctx, server, l) })
	if err == nil {
		err = u.checkChanges(changes.String())
	}
	if err == nil {
		err = k.stopAhead(ctx, server, u.Major)
	}
	if err == nil {
		err = b.Flush(ctx)
	}
	if err != nil {
		return err
	}
	failpoint.Hit("upgrade.staged")
	if err := u.CheckNodes(ctx); err != nil {
		return err
	}
	_, _ = changes.WriteTo(b.Notes) // the user may have left, which the swap notices
	return nil
}
