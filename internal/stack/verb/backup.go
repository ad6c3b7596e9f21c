package verb

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"tidewell/internal/app"
	"tidewell/internal/failpoint"
	"tidewell/internal/host/backup"
	"tidewell/internal/host/service"
	"tidewell/internal/stack"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/store/volume"
)

// DumpDatabase writes the database in pg_dump's custom format.
func DumpDatabase(ctx context.Context, v stack.Visit, dump, notes io.Writer) (app.Dump, error) {
	instance, _, err := v.Instance(ctx)
	if err != nil {
		return app.Dump{}, err
	}
	history, err := historyOf(v)
	if err != nil {
		return app.Dump{}, err
	}
	about, err := instance.DumpDatabase(ctx, v.Gated(ctx, dump), v.Gated(ctx, notes))
	about.Cluster += history
	return about, err
}

// historyOf returns the suffix that tells a cluster's histories apart, since a rewind and a fork keep its name.
func historyOf(v stack.Visit) (string, error) {
	var index uint64
	for _, part := range ledger.PointParts {
		store, err := v.Volume(part)
		if err != nil {
			return "", stack.Unavailable(err)
		}
		if !failpoint.Removed(failpoint.Halves) {
			index = max(index, store.Rewound())
		}
	}
	return fmt.Sprint("@", v.StackID(), "@", index), nil
}

// ArchiveData writes /data as of one instant, as a tar archive. If a cluster is named, it must still be the app's.
func ArchiveData(ctx context.Context, v stack.Visit, cluster string, archive io.Writer) error {
	instance, _, err := v.Instance(ctx)
	if err != nil {
		return err
	}
	history, err := historyOf(v)
	if err != nil {
		return err
	}
	cluster, sameHistory := strings.CutSuffix(cluster, history)
	if cluster != "" && !sameHistory {
		return backup.ErrReplaced
	}
	snapshot, err := snapshotData(ctx, v, instance, cluster)
	if errors.Is(err, backup.ErrReplaced) {
		return err
	} else if err != nil {
		return stack.Unavailable(err)
	}
	defer snapshot.Close()
	buffered := bufio.NewWriterSize(v.Gated(ctx, archive), 256<<10)
	if err := snapshot.WriteTar(ctx, buffered, service.StagingFolder); err != nil {
		return err
	}
	return buffered.Flush()
}

func snapshotData(ctx context.Context, v stack.Visit, instance stack.Instance, cluster string) (*volume.Snapshot, error) {
	store, err := v.Volume(app.Web)
	if err != nil {
		return nil, err
	}
	if err := v.Flush(ctx); err != nil { // so that little is left for the pause
		return nil, err
	}
	var snapshot *volume.Snapshot
	err = instance.WhilePaused(ctx, cluster, func(ctx context.Context) (err error) {
		if err = v.Flush(ctx); err == nil {
			snapshot, err = store.Snapshot()
		}
		return err
	})
	return snapshot, err
}

// LoadBackup replaces the database, and perhaps /data, and restarts the app. It fills in source's functions.
func LoadBackup(ctx context.Context, v stack.Visit, source backup.Source) error {
	return replaceData(ctx, v, source, func(instance stack.Instance, room stages, source backup.Source) error {
		began := v.State().Applied
		if err := markBefore(ctx, v, app.BeforeRestore, source.Notes); err != nil {
			return err
		}
		source.KeepTimes, source.MoveAll = keepingTimes(v), v.MoveAll
		source.BeforeSwap = room.openingAfter(func(ctx context.Context) error {
			if err := renewWayBack(ctx, v, began); err != nil {
				fmt.Fprintf(source.Notes, "The point before this restore lacks what was written while it loaded: %v\n", err)
			}
			return nil
		})
		return instance.LoadBackup(ctx, source)
	})
}

// replaceData completes source for a restore or an upgrade.
func replaceData(ctx context.Context, v stack.Visit, source backup.Source, replace func(stack.Instance, stages, backup.Source) error) error {
	done, err := v.BeginChange()
	if err != nil {
		return err
	}
	defer done()
	instance, current, err := v.Instance(ctx)
	if err != nil {
		return err
	}
	limit := current.Limits.DiskBytes
	if err := v.Flush(ctx); err != nil { // or what was just deleted would count
		return err
	}
	before, err := usedBytes(v)
	if err != nil {
		return err
	}
	room := setStages(v, limit)
	source.AfterSwap = func() { room.end(v) }
	defer room.end(v)
	source.Notes, source.Flush, source.Static = v.Gated(ctx, source.Notes), v.Flush, current.Static != ""
	source.CheckRoom = func(part app.Part, added int64) error {
		const stagingBytes = 1 << 20 // for the restore's own files, beside those of a full volume
		if limit > 0 && added > max(limit+stagingBytes, before[part]) {
			return fmt.Errorf("it takes %d MiB of the %s volume, whose limit is %d: raise that with `tidewell deploy --disk`", added>>20, part, limit>>20)
		}
		return nil
	}
	source.CheckSize = func() (err error) {
		for part, stage := range room {
			err = cmp.Or(err, source.CheckRoom(part, stage.Bytes()))
		}
		return err
	}
	return replace(instance, room, source)
}

// renewWayBack adds to the restore's point, if it has one, what was written while it loaded.
func renewWayBack(ctx context.Context, v stack.Visit, began uint64) error {
	for _, p := range v.State().History.Points {
		if p.Cause == app.BeforeRestore && p.ID > began {
			await, err := v.RenewPoint(ctx, p)
			if err == nil {
				_, err = await()
			}
			return err
		}
	}
	return nil
}

func usedBytes(v stack.Visit) (map[app.Part]int64, error) {
	used := map[app.Part]int64{}
	for _, part := range app.Durable {
		store, err := v.Volume(part)
		if err != nil {
			return nil, err
		}
		used[part] = store.UsedBytes()
	}
	return used, nil
}
