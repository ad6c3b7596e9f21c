package archive

import (
	"context"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/wait"
)

const (
	// A stop waits at most stopPatience for uploads, since a lone node's apps are away meanwhile.
	// The store has answerPatience to show that it is there, and so has the directory.
	stopPatience, answerPatience = 30 * time.Second, 3 * time.Second
	stopPoll                     = 20 * time.Millisecond
)

// SaveRosterNow begins a node's stop, while nodes that stop with it still answer. Only the roster's keeper does anything.
func (a *Archiver) SaveRosterNow(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, answerPatience)
	defer cancel()
	_ = a.askForRoster(ctx, false) // the keeper logs its failure
}

// FinishUploads ends a node's stop. It waits for the points that are due by now, but not for a second try of any.
func (a *Archiver) FinishUploads(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, stopPatience)
	defer cancel()
	began := time.Now()
	behind, hopeful := a.dueBy(began)
	for answers := hopeful && a.storeAnswers(ctx); answers && hopeful && wait.For(ctx, stopPoll); {
		behind, hopeful = a.dueBy(began)
	}
	if len(behind) > 0 {
		a.Logger.Warn("the node stops, though the archive may lack these stacks' last points", "stacks", behind)
	}
}

// dueBy lists the stacks that have waited since then, and reports whether any of them has not failed.
func (a *Archiver) dueBy(then time.Time) (ids []app.ID, hopeful bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for id, p := range a.stacks {
		if !p.due.IsZero() && !p.due.After(then) {
			ids, hopeful = append(ids, id), hopeful || p.failure == nil
		}
	}
	return ids, hopeful
}

func (a *Archiver) storeAnswers(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, answerPatience)
	defer cancel()
	a.mu.Lock()
	lineage := a.lineage.Name
	a.mu.Unlock()
	if lineage == "" { // so nothing is being uploaded
		return false
	}
	_, err := a.Bucket.List(ctx, lineage)
	return err == nil
}
