package image

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"tidewell/internal/failpoint"
)

// draftSuffix marks a draft with an empty file. That is made first, so it also tells of one that a crash has cut short.
const draftSuffix = ".draft"

// Draft is a stock of blocks that were read from a tree while it ran, for its next image to use. On disk it is an
// image without process state, and is copied as one. No seal names it. The zero Draft is empty. It is not safe for concurrent use.
type Draft struct {
	latest *Image
	own    map[string]bool // the files of latest that its base does not have
	hashes givenPages      // of what was stored, in any version
}

// IsDraft reports whether c has nothing but pages.
func (c *Content) IsDraft() bool { return len(c.Meta)+len(c.Layout) == 0 }

// BuildOn lets the content name the draft's blocks. d may be nil.
func (w *Writer) BuildOn(d *Draft) { w.draft = d }

// Revise makes the Writer one of the draft's next version. It must end with CommitDraft.
func (w *Writer) Revise(d *Draft) error {
	w.draft, w.revises = d, true
	return w.markAsDraft(newName())
}

// markAsDraft comes before the first block of the image of that name.
func (w *Writer) markAsDraft(name string) error {
	w.draftName = name
	_ = os.Remove(w.out.folder.path(name + draftSuffix)) // of a copy that was cut short
	_, err := w.out.create(name + draftSuffix)
	return err
}

// NoteStored must get each page that a revision stores, from the very buffer that was stored.
func (w *Writer) NoteStored(id BlockID, page []byte) {
	if w.revises {
		w.draft.hashes.noteRun(id, page)
	}
}

// Drafted reports whether the draft has stored page as that block. It may be called concurrently.
func (w *Writer) Drafted(id BlockID, page []byte) bool {
	stored, same := w.draft.hashes.compare(id, page)
	return same || stored && failpoint.Removed(failpoint.Compare)
}

func (d *Draft) hasStored(id BlockID) bool {
	if d == nil {
		return false
	}
	row, ok := d.hashes.rows.Load(id / rowBlocks)
	return ok && row.(*givenRow)[id%rowBlocks].Load() != 0
}

// CommitDraft makes the memories the draft's, and removes what only its last version had. It returns the size of the pages that were new.
func (w *Writer) CommitDraft(memories []Memory) (_ Ref, bytes int64, err error) {
	c, d := Content{Memories: memories}, w.draft
	encoded := c.encode()
	failpoint.Hit("draft.stored")
	ref := Ref{Name: w.draftName, Digest: digest(encoded)}
	if _, err = decodeContent(encoded, ref); err == nil {
		err = w.commit(ref, listBlocks(&c), encoded)
	}
	if err != nil {
		return Ref{}, 0, fmt.Errorf("write a draft: %w", err)
	}
	earlier := d.own
	d.own = w.out.placement.filesOf(ref.Name)
	if w.base != nil {
		for name := range w.base.placement.filesOf(w.base.ref.Name) {
			delete(d.own, name)
		}
	}
	for _, l := range w.out.placement.layers {
		if d.own[l.fileName()] && !earlier[l.fileName()] {
			bytes += int64(l.Slots) * PageSize
		}
	}
	next, err := Open(w.out.folder.Name(), ref, w.out.opts)
	if err != nil {
		maps.Copy(d.own, earlier)
		d.dropFrom(w.out.folder.Name())
		return Ref{}, 0, fmt.Errorf("open a draft: %w", err)
	}
	maps.DeleteFunc(earlier, func(name string, _ bool) bool { return d.own[name] })
	d.closeLatest()
	d.latest = next
	removeAll(next.folder.Name(), earlier, next.opts)
	return ref, bytes, nil
}

// IsEmpty reports whether the draft has no version.
func (d *Draft) IsEmpty() bool { return d == nil || d.latest == nil }

// Close leaves the files to an image that builds on them, and to Prune.
func (d *Draft) Close() {
	d.closeLatest()
	d.own = nil
	d.hashes.rows.Clear()
}

// Drop is Close, and removes the files. No image that builds on them may be left.
func (d *Draft) Drop() {
	if !d.IsEmpty() {
		d.dropFrom(d.latest.folder.Name())
	}
}

func (d *Draft) dropFrom(dir string) {
	var opts Options
	if d.latest != nil {
		opts = d.latest.opts
	}
	removeAll(dir, d.own, opts)
	d.Close()
}

func (d *Draft) closeLatest() {
	if d.latest != nil {
		d.latest.Close()
		d.latest = nil
	}
}

// removeAll takes the mark last. What fails is left to Prune.
func removeAll(dir string, names map[string]bool, opts Options) {
	for _, marks := range []bool{false, true} {
		for name := range names {
			if strings.HasSuffix(name, draftSuffix) == marks {
				free := opts.Pace.FreeLater(filepath.Join(dir, name))
				_ = os.Remove(filepath.Join(dir, name))
				free()
			}
		}
	}
}

// adoptDraft names the layers that the draft and the base have the live blocks in. Requests may be held, so it tidies none.
func (w *Writer) adoptDraft(inherited, drafted []run) {
	if w.base != nil {
		w.out.placement.adopt(&w.base.placement, inherited)
	}
	w.out.placement.adopt(&w.draft.latest.placement, drafted)
}

// DropStaleDrafts removes the drafts that were begun in dir before then, with all that no image needs. While the folder is in use it does nothing.
func DropStaleDrafts(dir string, opts Options, before time.Time) error {
	stale, err := markedBefore(dir, draftSuffix, before)
	if len(stale) > 0 {
		err = prune(dir, opts, func(name string) bool { return !slices.Contains(stale, name) })
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("drop drafts: %w", err)
	}
	return nil
}

// markedBefore lists the images that were given a mark with that suffix before then.
func markedBefore(dir, suffix string, before time.Time) (names []string, _ error) {
	entries, err := os.ReadDir(dir)
	for _, e := range entries {
		if name, isMark := strings.CutSuffix(e.Name(), suffix); isMark {
			if info, err := e.Info(); err == nil && info.ModTime().Before(before) {
				names = append(names, name)
			}
		}
	}
	return names, err
}
