package archive

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"slices"

	"tidewell/internal/app"
	"tidewell/internal/stack/bundle"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/store/bucket"
	"tidewell/internal/store/volume"
)

// linkTo returns the link of the point with that number. For 0 it is the newest that was uploaded, and no earlier one stands in.
func (l Lineage) linkTo(ctx context.Context, id app.ID, number uint64) (link, error) {
	var noted place // read first, since an upload may be under way
	if err := l.load(ctx, l.newestPath(id), &noted); err != nil && !isLost(err) {
		return link{}, err
	}
	objects, err := l.objectsOf(ctx, id)
	if err != nil {
		return link{}, err
	}
	at := slices.IndexFunc(objects, func(o object) bool { return o.isLink() && (number == 0 || o.Point == number) })
	switch {
	case at < 0 && number != 0:
		return link{}, fmt.Errorf("%w: the archive has none of %s with the number %d", ledger.ErrNoPoint, id, number)
	case at < 0:
		return link{}, errNothing
	case number == 0 && noted.Point > objects[at].Point:
		return link{}, fmt.Errorf("read %s from the archive: %w; `--app %s --point %d` restores an earlier point", l.pathOf(id, noted)+linkSuffix, bucket.ErrMissing, id, objects[at].Point)
	}
	return l.readLink(ctx, id, objects[at].place)
}

// chainTo returns the links that lead to one, which comes first.
func (l Lineage) chainTo(ctx context.Context, id app.ID, last link) (chain []link, err error) {
	for chain = []link{last}; err == nil && last.place.From != 0; chain = append(chain, last) {
		last, err = l.readLink(ctx, id, last.Previous)
	}
	return chain, err
}

// lastStanding returns the latest that the archive knows, since a suspension is not a part of a point.
func (l Lineage) lastStanding(ctx context.Context, id app.ID, newest link) (app.Standing, error) {
	objects, err := l.objectsOf(ctx, id)
	if err != nil {
		return app.Standing{}, err
	}
	for _, o := range objects {
		if !o.isLink() || o.Point <= newest.place.Point {
			continue
		} else if later, err := l.readLink(ctx, id, o.place); err == nil {
			newest = later
		} else if !isUnreadable(err) {
			return app.Standing{}, err
		}
	}
	var note standingNote
	if err := l.load(ctx, l.standingPath(id), &note); err != nil && !isUnreadable(err) {
		return app.Standing{}, err
	} else if err == nil && note.Applied >= newest.point().ID {
		return app.Standing{Suspension: note.Suspended, AccountOrder: note.AccountOrder}, nil
	}
	return app.Standing{Suspension: newest.Suspended, AccountOrder: newest.AccountOrder}, nil
}

// Copy is a stack's point, on this node.
type Copy struct {
	Point    ledger.Point
	Release  app.Release
	Volumes  map[app.Part]*volume.Store
	Standing app.Standing
}

// Fetch puts the release's files in bundles, and passes the rest to use once all of it has been read and checked.
// The number 0 stands for the newest point.
func (l Lineage) Fetch(ctx context.Context, id app.ID, number uint64, bundles *bundle.Store, use func(Copy) error) error {
	newest, err := l.linkTo(ctx, id, number)
	if err != nil {
		return err
	}
	chain, err := l.chainTo(ctx, id, newest)
	if err != nil {
		return err
	}
	standing, err := l.lastStanding(ctx, id, newest)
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
	fetched := Copy{Release: newest.Release, Standing: standing, Volumes: map[app.Part]*volume.Store{}}
	for _, part := range ledger.PointParts {
		if fetched.Volumes[part], err = volume.Open(filepath.Join(dir, string(part)), volume.Options{Pace: bundles.Pace}); err != nil {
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
