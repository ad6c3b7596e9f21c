package archive

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/store/bucket"
	"tidewell/internal/store/volume"
)

const (
	// A link that this node has written is built on unseen for trustLinkFor. With an upload's time that is well within oldChainsStay.
	trustLinkFor, uploadTimeout, oldChainsStay = time.Hour, 6 * time.Hour, 24 * time.Hour
	// A chain ends at mostLinks, or once its changes are larger than the volumes.
	mostLinks = 1000
)

// head is the newest link of a stack, and when the store was last asked for that.
type head struct {
	link
	listed time.Time
}

// upload brings the archive to the stack's newest point. It returns the head that it knows of, even with an error.
func (a *Archiver) upload(ctx context.Context, id app.ID, last head) (head, error) {
	ctx, cancel := context.WithTimeout(ctx, uploadTimeout)
	defer cancel()
	if err := a.checkKey(ctx); err != nil {
		return last, err
	}
	if time.Since(last.listed) > trustLinkFor {
		found, err := a.tidy(ctx, id)
		if err != nil {
			return last, err
		}
		last = head{found, time.Now()}
	}
	state, err := a.Stacks.Peek(id)
	if err != nil || state.History.Newest().ID <= last.point().ID {
		return last, err
	}
	next, from := nextLink(last.link, state.State)
	if err := a.uploadFiles(ctx, id, next.Release.Bundle); err != nil {
		return last, err
	}
	name := a.lineage.pathOf(id, next.place)
	err = a.lineage.Bucket.Write(ctx, name+dataSuffix, func(w io.Writer) error {
		bytes, err := a.writeChanges(a.paced(ctx, w), id, from, next.point())
		if from.ID != 0 {
			next.Bytes += bytes
		}
		return err
	})
	if err == nil {
		err = a.lineage.save(ctx, name+linkSuffix, next)
	}
	if err == nil {
		last.link = next
	}
	return last, err
}

// tidy removes old chains, and returns the newest link. That is zero, so that a new chain begins, if its own has lost an object.
func (a *Archiver) tidy(ctx context.Context, id app.ID) (link, error) {
	objects, err := a.lineage.objectsOf(ctx, id)
	if err != nil {
		return link{}, err
	}
	newest, err := a.lineage.newestOf(ctx, id, objects)
	if errors.Is(err, errNothing) || errors.Is(err, bucket.ErrDamaged) || err == nil && !isWhole(newest.place, objects) {
		return link{}, nil
	} else if err != nil {
		return link{}, err
	}
	for _, old := range superseded(objects, time.Now()) {
		if err := a.lineage.Bucket.Remove(ctx, a.lineage.folderOf(id)+"/"+old.Name); err != nil {
			a.Logger.Warn("old objects stay in the archive", "stack", id, "error", err)
			break
		}
	}
	return newest, nil
}

// isWhole reports whether each link that leads to one is listed, with its data.
func isWhole(newest place, objects []object) bool {
	pieces, whole := map[place]int{}, map[uint64]bool{0: true}
	for _, o := range slices.Backward(objects) {
		if pieces[o.place]++; o.First == newest.First && pieces[o.place] == 2 && whole[o.From] {
			whole[o.Point] = true
		}
	}
	return whole[newest.Point]
}

// nextLink returns the link for the newest point, and the point that it builds on, if any.
func nextLink(last link, state ledger.State) (next link, from ledger.Point) {
	from, to := last.point(), state.History.Newest()
	release, _ := state.FindRelease(to.Version)
	next = link{place: place{Point: to.ID, First: to.ID}, At: ledger.Points{to}, Release: release}
	emptied := from.Data != 0 && to.Data == 0 || from.DB != 0 && to.DB == 0
	if emptied || !slices.Contains(state.History.Points, from) || last.Links >= mostLinks || last.Bytes > state.DataBytes+state.DBBytes {
		return next, ledger.Point{}
	}
	next.place.From, next.place.First = from.ID, last.place.First
	next.Previous, next.Links, next.Bytes = last.place, last.Links+1, last.Bytes
	return next, from
}

func changedParts(from, to ledger.Point) []app.Part {
	return slices.DeleteFunc(slices.Clone(ledger.PointParts), func(part app.Part) bool { return *from.Volume(part) == *to.Volume(part) })
}

// writeChanges pins every volume first, since the points may thin out meanwhile.
func (a *Archiver) writeChanges(w io.Writer, id app.ID, from, to ledger.Point) (bytes int64, _ error) {
	err := a.Stacks.WithMachine(id, func(machine *ledger.Machine) error {
		var deltas []volume.Delta
		for _, part := range changedParts(from, to) {
			store, err := machine.Volume(part)
			if err != nil {
				return err
			}
			delta, err := store.Between(*from.Volume(part), *to.Volume(part))
			if err != nil {
				return err
			}
			defer delta.Close()
			deltas = append(deltas, delta)
		}
		for _, delta := range deltas {
			written, err := delta.WriteTo(w)
			if bytes += written; err != nil {
				return err
			}
		}
		return nil
	})
	return bytes, err
}

// uploadFiles reads back a bundle that this node has not seen there lately, and stores it unless it is whole.
func (a *Archiver) uploadFiles(ctx context.Context, id app.ID, bundle string) error {
	if _, err := a.Bundles.Ensure(ctx, bundle, a.Stacks.Replicas(id)); err != nil {
		return err
	}
	for _, digest := range a.Bundles.WithLenders([]string{bundle}) {
		if a.storedFiles.Contains(digest) {
			continue
		}
		name := a.lineage.filesPath(digest)
		err := a.lineage.Bucket.Read(ctx, name, func(io.Reader) error { return nil })
		if errors.Is(err, bucket.ErrMissing) || errors.Is(err, bucket.ErrDamaged) {
			err = a.lineage.Bucket.Write(ctx, name, func(w io.Writer) error { return a.Bundles.Export(digest, a.paced(ctx, w)) })
		}
		if err != nil {
			return err
		}
		a.storedFiles.Add(digest, struct{}{})
	}
	return nil
}

// paced makes way for wakes.
func (a *Archiver) paced(ctx context.Context, w io.Writer) io.Writer {
	return pacedWriter{w, func(bytes int) error { return errors.Join(ctx.Err(), a.Stacks.Pace.Throttle(ctx, "archive", bytes)) }}
}

type pacedWriter struct {
	io.Writer
	await func(bytes int) error
}

func (p pacedWriter) Write(data []byte) (int, error) {
	if err := p.await(len(data)); err != nil {
		return 0, err
	}
	return p.Writer.Write(data)
}
