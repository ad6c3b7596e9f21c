package volume

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"

	"golang.org/x/sync/errgroup"
)

// Delta is what one point has and another lacks. It costs what differs, also across a rewind.
type Delta struct {
	*Snapshot
	from *state
}

// Between pins two points, in either order.
func (s *Store) Between(from, to uint64) (Delta, error) {
	snap, err := s.Snapshot()
	if err != nil {
		return Delta{}, err
	}
	base, baseErr := snap.state.history.find(from)
	target, err := snap.state.history.find(to)
	if err = errors.Join(baseErr, err); err != nil {
		return Delta{}, errors.Join(err, snap.Close())
	}
	target.Summary.LastInode = max(target.Summary.LastInode, base.Summary.LastInode) // so that going back frees the later files
	return Delta{snap.of(target), snap.of(base).state}, nil
}

// WriteTo streams what Follow takes.
func (d Delta) WriteTo(w io.Writer) (int64, error) {
	return d.stream(w, diffVersion, func(out *frameWriter) error { return d.writeChanges(out, baseline{state: d.from}) })
}

// Follow applies the stream of a Delta that begins where this store is, and that must lead to the given point.
func (s *Store) Follow(r io.Reader, to uint64) error {
	s.saving.Lock()
	defer s.saving.Unlock()
	h, err := readHeader(r, diffVersion)
	if err != nil {
		return err
	} else if h.index != to || h.inSections {
		return errBadSnapshot
	}
	h.index = s.Index() + 1 // a delta may lead back in time
	return s.patch(r, h)
}

// CopyTo appends batches that give an empty volume this one's files, and returns once they are committed.
func (s *Store) CopyTo(ctx context.Context, log Log) error {
	const batchesInFlight = 8
	snap, err := s.Snapshot()
	if err != nil {
		return err
	}
	defer snap.Close()
	stream, w := io.Pipe()
	var writing sync.WaitGroup
	defer writing.Wait()
	defer stream.Close()
	writing.Go(func() {
		_, err := snap.WithoutPoints().WriteTo(w)
		w.CloseWithError(err)
	})
	if _, err := readHeader(stream, snapshotVersion); err != nil {
		return err
	}
	commits, ctx := errgroup.WithContext(ctx)
	commits.SetLimit(batchesInFlight)
	err = readBody(stream, func(batch []byte) error {
		done := log.Append(batch)
		commits.Go(func() error { return <-done })
		return ctx.Err()
	})
	return cmp.Or(commits.Wait(), err)
}
