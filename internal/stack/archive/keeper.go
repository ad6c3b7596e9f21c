package archive

import (
	"cmp"
	"context"
	"path"
	"time"

	"tidewell/internal/cluster/directory"
	"tidewell/internal/format"
	"tidewell/internal/peer"
)

// keepers lists the nodes of all shards, since those of the first may be gone.
func (a *Archiver) keepers() (nodes []peer.ID) {
	for shard := range directory.Shard(directory.Shards) {
		nodes = append(nodes, a.Cluster.Directory.Voters(shard)...)
	}
	return nodes
}

type rosterRequest struct {
	asDeputy bool
	outcome  chan error
}

func (a *Archiver) askForRoster(ctx context.Context, asDeputy bool) error {
	request := rosterRequest{asDeputy, make(chan error, 1)}
	select {
	case a.rosterAsked <- request:
	case <-ctx.Done():
		return ctx.Err()
	}
	select {
	case err := <-request.outcome:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// keepRoster is the work of one node.
func (a *Archiver) keepRoster(ctx context.Context) {
	for pause := time.Duration(0); ; {
		request := rosterRequest{outcome: make(chan error, 1)}
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause):
		case request = <-a.rosterAsked:
		}
		var saved Roster
		var err error
		if request.asDeputy {
			saved, err = a.saveRoster(ctx)
		} else if began := time.Now(); a.isFirstUp(a.keepers()) {
			saved, err = a.saveRoster(ctx)
			asking, cancel := context.WithTimeout(ctx, surveyEvery)
			err = a.orDeputy(asking, err, rosterCall, struct{}{})
			cancel()
			a.noteRoster(began, err)
		} else {
			a.noteRoster(began, nil)
		}
		pause = saved.pause()
		request.outcome <- err
	}
}

func (a *Archiver) noteRoster(began time.Time, failure error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if failure == nil {
		a.rosterDue = time.Time{}
	} else if a.rosterDue.IsZero() {
		a.rosterDue = began
		a.Logger.Warn("names, domains and tokens were not archived; it will be tried again", "error", failure)
	}
}

func (a *Archiver) saveRoster(ctx context.Context) (Roster, error) {
	ctx, cancel := context.WithTimeout(ctx, surveyEvery)
	defer cancel()
	last, err := a.lineage.Roster(ctx)
	if isLost(err) {
		last = a.savedRoster
	} else if err != nil {
		return Roster{}, err
	}
	today := a.Clock.Now().UnixMilli() / oldChainsStay.Milliseconds()
	tidies := a.savedRoster.UnixMS/oldChainsStay.Milliseconds() != today // at first, and then daily
	var revoked []string
	if tidies && a.savedRoster.UnixMS != 0 {
		revoked, _ = a.lineage.Revoked(ctx) // or else they stay for another day
	}
	now, noted := a.Clock.Now(), a.Level() >= format.Six
	roster, retired, err := a.Roster(ctx)
	if last.UnixMS == 0 { // nothing could stand in for what was not read
		err = cmp.Or(err, roster.Unread.failure())
	}
	if roster.UnixMS = now.UnixMilli(); noted && a.Level() >= format.Six {
		roster.SinceMS = cmp.Or(last.SinceMS, roster.UnixMS)
	}
	if err == nil {
		err = roster.inherit(last, retired)
	}
	if err != nil {
		return Roster{}, err
	}
	if tidies {
		a.sweep(ctx, a.lineage.Name, a.Clock.Earliest(oldChainsStay).Add(-oldChainsStay))
		if err := a.lineage.save(ctx, path.Join(a.lineage.Name, "key-check"), true); err != nil {
			return Roster{}, err
		}
	}
	a.savedRoster = roster
	if err = cmp.Or(a.lineage.save(ctx, a.lineage.rosterPath(), roster), roster.Unread.failure()); err == nil {
		a.forgetRevoked(ctx, revoked)
	}
	return roster, err
}
