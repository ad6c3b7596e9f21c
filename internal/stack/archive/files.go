package archive

import (
	"context"
	"errors"
	"io"

	"tidewell/internal/peer"
	"tidewell/internal/stack/bundle"
	"tidewell/internal/store/bucket"
)

// uploadFiles stores what the archive lacks of a bundle and its lenders.
// With readBack that includes what is damaged, unless this node has read it lately.
func (a *Archiver) uploadFiles(ctx context.Context, digest string, holders []peer.ID, readBack bool) error {
	if _, err := a.Bundles.Ensure(ctx, digest, holders); err != nil {
		return err
	}
	seen := map[string]bool{}
	for queue := a.Bundles.WithLenders([]string{digest}); len(queue) > 0; queue = queue[1:] {
		if !seen[queue[0]] {
			lenders, err := a.uploadBundle(ctx, queue[0], holders, readBack)
			if err != nil {
				return err
			}
			seen[queue[0]], queue = true, append(queue, lenders...) // this node's copy may be too damaged to name them
		}
	}
	return nil
}

// uploadBundle returns the lenders that the stored object names, if it has been read.
func (a *Archiver) uploadBundle(ctx context.Context, digest string, holders []peer.ID, readBack bool) ([]string, error) {
	store, name := a.lineage.Bucket, a.lineage.filesPath(digest)
	lenders, checked := a.storedFiles.Get(digest)
	check := func() error {
		err := store.Read(ctx, name, func(r io.Reader) (err error) {
			lenders, err = bundle.Inspect(r, digest)
			return err
		})
		if err == nil {
			a.storedFiles.Add(digest, lenders)
		}
		return err
	}
	err := store.Find(ctx, name)
	if err == nil && readBack && !checked {
		err = check()
	}
	if !isUnreadable(err) && !errors.Is(err, bundle.ErrWrongContent) {
		return lenders, err
	}
	export := func(w io.Writer) error { return a.exportChecked(digest, a.paced(ctx, w)) }
	if err = store.Write(ctx, name, export); errors.Is(err, errLocalFiles) {
		if _, err = a.Bundles.Ensure(ctx, digest, holders); err == nil {
			_, err = a.Bundles.Mend(ctx, digest, holders, 0)
		}
		if err == nil {
			err = store.Write(ctx, name, export)
		}
	}
	if err == nil {
		err = check()
	}
	return lenders, err
}

var errLocalFiles = errors.New("this node's copy of the release is bad")

// exportChecked fails before the end of a damaged bundle, so that no object is made of it.
func (a *Archiver) exportChecked(digest string, w io.Writer) error {
	exported, into := io.Pipe()
	defer exported.Close()
	go func() {
		err := a.Bundles.Export(digest, into)
		if err != nil {
			err = errors.Join(errLocalFiles, err)
		}
		into.CloseWithError(err)
	}()
	_, err := bundle.Inspect(io.TeeReader(exported, w), digest)
	if errors.Is(err, bundle.ErrWrongContent) {
		return errLocalFiles
	}
	return err
}

// isLost reports whether the store has answered, and does not have an object whole.
func isLost(err error) bool {
	return errors.Is(err, bucket.ErrMissing) || errors.Is(err, bucket.ErrDamaged)
}

// isUnreadable adds what is in cold storage. That is sent again too, since a restore could not read it.
func isUnreadable(err error) bool { return isLost(err) || errors.Is(err, bucket.ErrCold) }
