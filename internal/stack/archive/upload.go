package archive

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/failpoint"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/store/bucket"
	"tidewell/internal/store/room"
	"tidewell/internal/store/volume"
)

const (
	// A stack with no new point is looked up in the store once in trustLinkFor. An upload must end well within oldChainsStay.
	trustLinkFor, uploadTimeout, oldChainsStay = time.Hour, 6 * time.Hour, 24 * time.Hour
	// A chain ends at mostLinks, or once its changes are larger than the volumes.
	mostLinks = 1000
)

// head is the newest link of a stack, and when the store was last asked for that.
type head struct {
	link
	listed time.Time
	// looked is when a scrub was last found not to be due, or was done. damaged names a chain in which one has found damage.
	looked  time.Time
	damaged uint64
	swept   bool
}

// upload brings the archive to the stack's newest point. It returns the head that it knows of, even with an error.
func (a *Archiver) upload(ctx context.Context, id app.ID, last head) (head, error) {
	ctx, cancel := context.WithTimeout(ctx, uploadTimeout)
	defer cancel()
	if err := a.checkKey(ctx); err != nil {
		return last, err
	}
	hint, err := a.Stacks.Peek(id)
	if err != nil || !isAfter(hint.History.Newest(), last.point()) && time.Since(last.listed) < trustLinkFor {
		return last, err
	}
	found, whole, err := a.tidy(ctx, id)
	if err != nil {
		return last, err
	}
	now := time.Now()
	scrubs := whole && scrubIsDue(id, last.looked, now)
	if scrubs {
		if err := a.scrub(ctx, id, found); isUnreadable(err) {
			last.damaged = found.place.First
		} else if err != nil {
			return last, err
		}
	}
	if last.link, last.listed, last.looked = found, now, now; !whole || found.place.First == last.damaged {
		last.link = link{place: found.place} // so a new chain begins
	}
	state, stored := hint.State, last.point()
	if newest := state.History.Newest(); newest.ID <= stored.ID && isAfter(newest, stored) { // the log has gone back, unless this replica is behind
		if state, err = a.Stacks.Confirmed(ctx, id); err != nil {
			return last, err
		}
	}
	next, from := nextLink(last.link, state)
	next.Continues, next.Nonce, next.Checked = continuedBy(next, found, state), state.Nonce, true
	next.Suspended, next.AccountOrder = state.Suspended, state.AccountOrder
	a.noteSending(id, last.link, next.point())
	isNew := isAfter(next.point(), stored)
	if isNew || stored.ID != 0 && next.point() == stored {
		err = a.uploadFiles(ctx, next.Release.Bundle, a.Stacks.Replicas(id), isNew || scrubs || !found.Checked)
	}
	if err != nil || !isNew {
		return last, err
	}
	failpoint.Hit("archive.uploading")
	name := a.lineage.pathOf(id, next.place)
	err = a.lineage.Bucket.WriteLarge(ctx, name+dataSuffix, state.DataBytes+state.DBBytes, func(w io.Writer) error {
		bytes, err := a.writeChanges(a.paced(ctx, sparingDisk(w, a.freeBytes)), id, from, next.point())
		if from.ID != 0 {
			next.Bytes += bytes
		}
		return err
	})
	if err == nil {
		err = a.readBack(ctx, name+dataSuffix)
	}
	if err == nil {
		err = a.saveLink(ctx, id, next)
	}
	if err == nil {
		last.link = next
	}
	return last, err
}

// isAfter goes by the time too, since a log that has gone back gives out its IDs again.
func isAfter(p, stored ledger.Point) bool { return p.ID > stored.ID || p.UnixMS > stored.UnixMS }

func (a *Archiver) readBack(ctx context.Context, name string) error {
	return a.lineage.Bucket.Read(ctx, name, func(r io.Reader) error {
		_, err := io.Copy(a.paced(ctx, io.Discard), r)
		return err
	})
}

func (a *Archiver) saveLink(ctx context.Context, id app.ID, next link) error {
	name := a.lineage.pathOf(id, next.place) + linkSuffix
	if err := a.lineage.save(ctx, name, next); err != nil {
		return err
	} else if err := a.lineage.load(ctx, name, &link{}); err != nil {
		return err
	}
	return a.lineage.save(ctx, a.lineage.newestPath(id), next.place)
}

// continuedBy returns next.Continues. A higher number proves no descent, since the log may have gone back and grown again.
func continuedBy(next, last link, state ledger.State) []place {
	descends := state.History.HasHad(last.point()) || last.Nonce != 0 && last.Nonce == state.Nonce && last.point().ID < next.point().ID
	if next.place.From == 0 && descends {
		return append(slices.Clip(last.Continues), last.place)
	}
	return last.Continues
}

// tidy removes the old chains that the newest link continues. It returns that link, and whether its chain has every object.
func (a *Archiver) tidy(ctx context.Context, id app.ID) (_ link, whole bool, _ error) {
	objects, err := a.lineage.objectsOf(ctx, id)
	if err != nil {
		return link{}, false, err
	}
	newest, err := a.lineage.newestOf(ctx, id, objects)
	if errors.Is(err, errNothing) || errors.Is(err, bucket.ErrDamaged) || errors.Is(err, bucket.ErrCold) {
		return link{place: newest.place}, false, nil
	} else if err != nil || !isWhole(newest.place, objects) {
		return newest, false, err
	}
	// A chain's first data is its oldest, so a rule moves that to cold storage first.
	first := place{Point: newest.place.First, First: newest.place.First}
	if err := a.lineage.Bucket.Find(ctx, a.lineage.pathOf(id, first)+dataSuffix); isUnreadable(err) {
		return newest, false, nil
	} else if err != nil {
		return newest, false, err
	}
	newest.Continues = slices.DeleteFunc(newest.Continues, func(p place) bool {
		return !slices.ContainsFunc(objects, func(o object) bool { return o.place == p })
	})
	for _, old := range slices.Backward(superseded(ownLine(newest, objects), a.Clock.Earliest(oldChainsStay))) { // a chain is known by its last link
		if err := a.lineage.Bucket.Remove(ctx, a.lineage.folderOf(id)+"/"+old.Name); err != nil {
			a.Logger.Warn("old objects stay in the archive", "stack", id, "error", err)
			break
		}
	}
	return newest, true, nil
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
	number := last.place.Point/turn*turn + to.ID
	if to.ID <= from.ID {
		number += turn
	}
	next = link{place: place{Point: number, First: number}, At: ledger.Points{to}, Release: release}
	emptied := from.Data != 0 && to.Data == 0 || from.DB != 0 && to.DB == 0
	if emptied || !slices.Contains(state.History.Points, from) || last.Links >= mostLinks || last.Bytes > state.DataBytes+state.DBBytes {
		return next, ledger.Point{}
	}
	next.place.From, next.place.First = last.place.Point, last.place.First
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

// paced makes way for wakes.
func (a *Archiver) paced(ctx context.Context, w io.Writer) io.Writer {
	return pacedWriter{w, func(bytes int) error { return errors.Join(ctx.Err(), a.Stacks.Pace.Throttle(ctx, "archive", bytes)) }}
}

func (a *Archiver) freeBytes() int64 { return a.Cluster.DiskFree(a.Cluster.Peers.Self()) }

// sparingDisk ends an upload under which the disk has lost half its room and is all but full: no block that it reads is freed meanwhile.
func sparingDisk(w io.Writer, freeBytes func() int64) io.Writer {
	before := freeBytes()
	return pacedWriter{w, func(int) error {
		if free := freeBytes(); free > 0 && free < before/2 && room.IsShort(0, free) {
			return room.ErrShort
		}
		return nil
	}}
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
