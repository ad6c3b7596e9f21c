package host

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/engine/capture"
	"tidewell/internal/engine/image"
	"tidewell/internal/engine/pager"
	"tidewell/internal/failpoint"
)

// Drafted is the latest version of a part's draft. It is an image that cannot run, and that no seal may name.
type Drafted struct {
	Part app.Part
	Ref  image.Ref
	// Woken is the image that the part runs from, if any. Other copies of it may still be needed to heal this one.
	Woken image.Ref
}

// draftState is what has been stored of a process while it ran.
type draftState struct {
	draftMu sync.Mutex // guards the fields below. It comes after Instance.sleepMu
	draft   pager.Draft
	isOver  bool // the process is closed
	isBuilt bool // a save that may yet be sealed uses the draft's files
	isSpare bool // it is to be dropped with that save
}

// Draft stores what the running parts have changed, while they run on, so that a Save has only the rest to write.
// It passes each part's draft to send, and returns how much was new. It may be repeated. DropDrafts must follow.
func (in *Instance) Draft(ctx context.Context, send func(Drafted)) (newBytes int64, err error) {
	defer in.traffic.putOffSurveys()()
	in.surveyForDrafts(ctx)
	var total atomic.Int64
	failures := in.eachRunning(func(name app.Part, proc *process) error {
		ref, bytes, err := in.parts[name].revise(ctx, proc)
		if total.Add(bytes); err != nil || ref.IsZero() {
			return err
		}
		failpoint.HitFor(in.spec.ID.Name(), "drafted."+string(name))
		drafted := Drafted{Part: name, Ref: ref}
		if proc.pager != nil {
			drafted.Woken = in.spec.Sealed.Parts[name].Image
		}
		send(drafted)
		return nil
	})
	for name, failure := range failures {
		err = errors.Join(err, fmt.Errorf("draft %s: %w", name, failure))
	}
	return total.Load(), err
}

func (in *Instance) surveyForDrafts(ctx context.Context) {
	in.sleepMu.Lock()
	defer in.sleepMu.Unlock()
	in.eachRunning(func(_ app.Part, proc *process) error {
		if proc.frozen == nil {
			proc.surveyForDraft(ctx)
		}
		return nil
	})
}

func (p *process) hasDraft() bool {
	p.draftMu.Lock()
	defer p.draftMu.Unlock()
	return !p.draft.IsEmpty()
}

// revise returns no draft of a process that is leaving.
func (p *part) revise(ctx context.Context, proc *process) (_ image.Ref, bytes int64, _ error) {
	alive, cancel := proc.whileAlive()
	defer cancel()
	defer context.AfterFunc(ctx, cancel)()
	proc.draftMu.Lock()
	defer proc.draftMu.Unlock()
	if proc.isOver || proc.isBuilt || proc.leaving() {
		return image.Ref{}, 0, nil
	}
	ref, bytes, err := capture.Draft(image.WithProgress(alive, image.ProgressOf(ctx)), proc.cell.Init, proc.pager, capture.SaveOptions{
		Dir: p.imageDir(), Image: p.imageOptions(), Keeping: p.in.host.keeping(proc.program), Draft: &proc.draft,
	})
	if err != nil && proc.leaving() {
		return image.Ref{}, 0, nil
	}
	return ref, bytes, err
}

// DropDrafts removes the drafts. Those that a save has built on go with that save, unless it is sealed.
func (in *Instance) DropDrafts() {
	in.mu.Lock()
	processes := slices.Collect(maps.Keys(in.processes))
	in.mu.Unlock()
	for _, proc := range processes {
		proc.draftMu.Lock()
		if proc.isSpare = proc.isBuilt; !proc.isBuilt {
			proc.draft.Drop()
		}
		proc.draftMu.Unlock()
	}
}

// saveOnDraft is frozen.Save, with whatever draft there is.
func (p *process) saveOnDraft(ctx context.Context, opts capture.SaveOptions) (image.Ref, error) {
	p.draftMu.Lock()
	defer p.draftMu.Unlock()
	opts.Draft = &p.draft
	ref, err := p.frozen.Save(ctx, opts)
	p.isBuilt = err == nil
	return ref, err
}

// releaseDraft follows the removal of a save.
func (p *process) releaseDraft() {
	p.draftMu.Lock()
	defer p.draftMu.Unlock()
	if p.isSpare {
		p.draft.Drop()
	}
	p.isBuilt, p.isSpare = false, false
}

// closeDraft follows the end of the process, and comes before that of its pager.
func (p *process) closeDraft() {
	p.draftMu.Lock()
	defer p.draftMu.Unlock()
	if p.isOver = true; p.isBuilt {
		p.draft.Close()
	} else {
		p.draft.Drop()
	}
}

// DropStaleDrafts removes the drafts that a crash, or a move that was called off, has left of a stack before then.
func (h *Host) DropStaleDrafts(id app.ID, before time.Time) (err error) {
	for _, part := range app.Parts {
		err = errors.Join(err, image.DropStaleDrafts(h.ImageDir(id, part), image.Options{Pace: h.opts.Pace}, before))
	}
	return err
}

// CompactDrafted gives back the room of the drafts that a stack's images were built on before then.
func (h *Host) CompactDrafted(ctx context.Context, id app.ID, before time.Time) (err error) {
	for _, part := range app.Parts {
		err = errors.Join(err, image.CompactLoose(ctx, h.ImageDir(id, part), image.Options{Pace: h.opts.Pace, Stack: string(id)}, before))
	}
	return err
}
