package archive

import (
	"context"
	"crypto/rand"
	"errors"
	"path"
	"strings"
	"sync"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/store/bucket"
	"tidewell/internal/wait"
)

const (
	lineageKey = "archive-lineage"
	// The roster is read every rosterEvery, or less often if it is large. How long it took does not count, since one slow call would put off the next.
	rosterEvery, pausePerEntry = 10 * time.Second, time.Millisecond
)

// Roster is what the directory held at a time.
type Roster struct {
	UnixMS  int64             `cbor:"1,keyasint"`
	Apps    map[app.ID]bool   `cbor:"2,keyasint"`
	Domains map[string]app.ID `cbor:"3,keyasint"`
	Tokens  [][]byte          `cbor:"4,keyasint"`
}

func (r Roster) pause() time.Duration {
	return min(max(rosterEvery, time.Duration(len(r.Apps)+len(r.Domains)+len(r.Tokens))*pausePerEntry), surveyEvery)
}

// OwnLineage returns the cluster's name in any archive, which the first caller makes up.
func OwnLineage(ctx context.Context, dir *directory.Directory) (string, error) {
	entry, err := dir.Get(ctx, lineageKey)
	if errors.Is(err, directory.ErrNotFound) {
		name := time.Now().UTC().Format("2006-01-02-") + strings.ToLower(rand.Text()[:8])
		_, _ = dir.Put(ctx, lineageKey, []byte(name), directory.Absent) // the next read tells who has won
		entry, err = dir.Get(ctx, lineageKey)
	}
	return string(entry.Value), err
}

// followLineage runs work under one name at a time. The cluster gets another if the shard that had it is made again,
// and a node that kept to the old one would leave neither whole.
func followLineage(ctx context.Context, read func() (string, error), work func(context.Context, string)) {
	var working sync.WaitGroup
	current, stop := "", func() {}
	for pause := time.Duration(0); wait.For(ctx, pause); {
		name, err := read()
		if pause = surveyEvery; err != nil {
			pause = retryPause
		} else if name != current {
			stop()
			working.Wait()
			under, cancel := context.WithCancel(ctx)
			current, stop = name, cancel
			working.Go(func() { work(under, name) })
		}
	}
}

// Roster reads the lineage's.
func (l Lineage) Roster(ctx context.Context) (roster Roster, _ error) {
	err := l.load(ctx, l.rosterPath(), &roster)
	return roster, err
}

func (l Lineage) rosterPath() string { return path.Join(l.Name, "roster") }

// checkKey keeps a node with another key from adding objects that a restore could not open.
func (a *Archiver) checkKey(ctx context.Context) error {
	if a.keyFits.Load() {
		return nil
	}
	_, err := a.lineage.Roster(ctx)
	if a.keyFits.Store(err == nil); errors.Is(err, bucket.ErrMissing) || errors.Is(err, bucket.ErrDamaged) {
		return nil
	}
	return err
}

// keepRoster is the work of one node of the first shard. It writes one that has not changed too: its time tells a destroyed app from a new one.
func (a *Archiver) keepRoster(ctx context.Context) {
	for pause := time.Duration(0); wait.For(ctx, pause); {
		var saved Roster
		var err error
		began := time.Now()
		if a.isFirstUp(a.Cluster.Directory.Voters(0)) {
			saved, err = a.saveRoster(ctx)
		}
		a.mu.Lock()
		if pause = saved.pause(); err == nil {
			a.rosterDue = time.Time{}
		} else if a.rosterDue.IsZero() {
			a.rosterDue = began
			a.Logger.Warn("names, domains and tokens were not archived; it will be tried again", "error", err)
		}
		a.mu.Unlock()
	}
}

func (a *Archiver) saveRoster(ctx context.Context) (Roster, error) {
	ctx, cancel := context.WithTimeout(ctx, surveyEvery)
	defer cancel()
	if err := a.checkKey(ctx); err != nil {
		return Roster{}, err
	}
	now := time.Now()
	roster, err := a.Roster(ctx)
	if err != nil {
		return Roster{}, err
	}
	roster.UnixMS = now.UnixMilli()
	return roster, a.lineage.save(ctx, a.lineage.rosterPath(), roster)
}
