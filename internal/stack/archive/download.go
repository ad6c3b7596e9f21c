package archive

import (
	"context"
	"errors"
	"io"
	"maps"
	"path/filepath"
	"slices"

	"tidewell/internal/app"
	"tidewell/internal/stack/bundle"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/store/bucket"
	"tidewell/internal/store/volume"
)

// Stored lists the stacks that have data here, destroyed or not.
func (l Lineage) Stored(ctx context.Context) (ids []app.ID, _ error) {
	folders, err := l.Bucket.List(ctx, l.folderOf(""))
	for _, folder := range folders {
		ids = append(ids, app.ID(folder.Name))
	}
	return ids, err
}

// Choose returns the last stack that had a name. With no name it returns each that the roster has, and each that is newer than the roster.
func (l Lineage) Choose(ctx context.Context, roster Roster, name string) ([]app.ID, error) {
	stored, err := l.Stored(ctx)
	if err != nil {
		return nil, err
	}
	chosen, asOf := map[string]app.ID{}, map[string]int64{}
	for id := range roster.Apps {
		if name == "" || name == id.Name() {
			chosen[id.Name()], asOf[id.Name()] = id, roster.UnixMS
		}
	}
	for _, id := range stored {
		if roster.Apps[id] || name != "" && name != id.Name() {
			continue
		}
		at, damaged, err := l.lastSeen(ctx, id)
		if err != nil {
			return nil, err
		}
		counts := name != "" || at > roster.UnixMS
		if damaged { // it fails by name, and alone
			counts = !roster.Apps[chosen[id.Name()]]
		}
		if counts && at > asOf[id.Name()] {
			chosen[id.Name()], asOf[id.Name()] = id, at
		}
	}
	return slices.Sorted(maps.Values(chosen)), nil
}

// lastSeen returns the time of a stack's newest point, or 0. For a damaged link it is when the store got that.
func (l Lineage) lastSeen(ctx context.Context, id app.ID) (unixMS int64, damaged bool, _ error) {
	objects, err := l.objectsOf(ctx, id)
	at := slices.IndexFunc(objects, object.isLink)
	if err != nil || at < 0 {
		return 0, false, err
	}
	newest, err := l.readLink(ctx, id, objects[at].place)
	if errors.Is(err, bucket.ErrDamaged) {
		return max(objects[at].Written.UnixMilli(), 1), true, nil
	}
	return newest.point().UnixMS, false, err
}

func (l Lineage) newest(ctx context.Context, id app.ID) (link, error) {
	objects, err := l.objectsOf(ctx, id)
	if err != nil {
		return link{}, err
	}
	return l.newestOf(ctx, id, objects)
}

// Copy is a stack's newest point, on this node.
type Copy struct {
	Point   ledger.Point
	Release app.Release
	Volumes map[app.Part]*volume.Store
}

// Fetch puts the release's files in bundles, and passes the rest to use once all of it has been read and checked.
func (l Lineage) Fetch(ctx context.Context, id app.ID, bundles *bundle.Store, use func(Copy) error) error {
	newest, err := l.newest(ctx, id)
	chain := []link{newest}
	for at := newest; err == nil && at.place.From != 0; chain = append(chain, at) {
		at, err = l.readLink(ctx, id, at.Previous)
	}
	if err != nil {
		return err
	}
	defer bundles.Hold(newest.Release.Bundle)()
	if _, err := bundles.Import(newest.Release.Bundle, func(digest string, take func(io.Reader) error) error {
		return l.Bucket.Read(ctx, l.filesPath(digest), take)
	}); err != nil {
		return err
	}
	dir, err := bundles.Scratch()
	if err != nil {
		return err
	}
	defer bundles.Discard(dir)
	fetched := Copy{Release: newest.Release, Volumes: map[app.Part]*volume.Store{}}
	for _, part := range ledger.PointParts {
		if fetched.Volumes[part], err = volume.Open(filepath.Join(dir, string(part)), volume.Options{}); err != nil {
			return err
		}
		defer fetched.Volumes[part].Close()
	}
	for _, next := range slices.Backward(chain) {
		if err := l.Bucket.Read(ctx, l.pathOf(id, next.place)+dataSuffix, func(r io.Reader) error { return fetched.follow(r, next.point()) }); err != nil {
			return err
		}
	}
	return use(fetched)
}

func (c *Copy) follow(changes io.Reader, to ledger.Point) error {
	for _, part := range changedParts(c.Point, to) {
		if err := c.Volumes[part].Follow(changes, *to.Volume(part)); err != nil {
			return err
		}
	}
	c.Point = to
	return nil
}
