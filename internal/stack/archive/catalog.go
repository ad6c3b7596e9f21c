package archive

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewell/internal/app"
	"tidewell/internal/store/bucket"
)

const listedAtOnce = 16

// Fate is what a lineage knows of a stack's end. Of two stacks with one name, that with the higher fate has the better claim.
type Fate int

// The fates.
const (
	Destroyed Fate = iota
	// Unlisted left a cluster that kept no record of what it destroyed.
	Unlisted
	// Lost left its cluster without being destroyed.
	Lost
	Live
)

func (f Fate) String() string {
	return [...]string{"destroyed", "destroyed or lost", "lost", "live"}[f]
}

// End is the last point of one of a stack's histories.
type End struct {
	Number uint64
	Time   time.Time
}

// Holding is what a lineage has of one stack.
type Holding struct {
	ID   app.ID
	Fate Fate
	// Ends begins with the stack's latest history, which is not known to continue the others. It is empty if no data is stored.
	Ends []End
	// Undated is an Unlisted stack whose last link is damaged, so that it may be newer than the roster.
	Undated bool
}

// IsDue reports whether a restore of the whole cluster must bring the stack back, or fail.
func (h Holding) IsDue() bool { return h.Fate >= Lost || h.Fate == Unlisted && h.Undated }

func (h Holding) time() time.Time {
	if len(h.Ends) == 0 {
		return time.Time{}
	}
	return h.Ends[0].Time
}

// Matches reports whether a stack has that name, or that ID.
func Matches(id app.ID, nameOrID string) bool { return id.Name() == nameOrID || string(id) == nameOrID }

// Stored lists the stacks that have data here, destroyed or not.
func (l Lineage) Stored(ctx context.Context) (ids []app.ID, _ error) {
	folders, err := l.Bucket.List(ctx, l.folderOf(""))
	for _, folder := range folders {
		if folder.Written.IsZero() {
			ids = append(ids, app.ID(folder.Name))
		}
	}
	return ids, err
}

// Catalog describes the stacks that match, or all for "", in order of ID. It includes those that ought to have data and have none.
func (l Lineage) Catalog(ctx context.Context, roster Roster, nameOrID string) ([]Holding, error) {
	ids, err := l.Stored(ctx)
	if err != nil {
		return nil, err
	}
	ids = slices.AppendSeq(slices.AppendSeq(ids, maps.Keys(roster.Apps)), maps.Keys(roster.Lost))
	slices.Sort(ids)
	ids = slices.DeleteFunc(slices.Compact(ids), func(id app.ID) bool { return nameOrID != "" && !Matches(id, nameOrID) })
	holdings := make([]Holding, len(ids))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(listedAtOnce)
	for i, id := range ids {
		reads.Go(func() (err error) {
			holdings[i], err = l.holdingOf(ctx, roster, id)
			return err
		})
	}
	err = reads.Wait()
	return slices.DeleteFunc(holdings, func(h Holding) bool { return len(h.Ends) == 0 && !roster.Apps[h.ID] && !roster.Lost[h.ID] }), err
}

func (l Lineage) holdingOf(ctx context.Context, roster Roster, id app.ID) (Holding, error) {
	objects, err := l.objectsOf(ctx, id)
	if err != nil {
		return Holding{}, err
	}
	holding := Holding{ID: id, Fate: roster.fateOf(id, 0)}
	var continued []place
	for i, last := range lastLinks(objects) {
		if slices.Contains(continued, last.place) {
			continue
		}
		end := End{Number: last.Point, Time: last.Written} // a damaged link fails its own restore, and no other
		if found, err := l.readLink(ctx, id, last.place); err == nil {
			if end.Time, continued = found.point().Time(), append(continued, found.Continues...); i == 0 {
				holding.Fate = roster.fateOf(id, found.point().UnixMS)
			}
		} else if !errors.Is(err, bucket.ErrDamaged) && !errors.Is(err, bucket.ErrCold) {
			return Holding{}, err
		} else if i == 0 && holding.Fate == Unlisted {
			holding.Undated = true
		}
		holding.Ends = append(holding.Ends, end)
	}
	return holding, nil
}

// Choose returns, for each name, the stack with the best claim to it: one that was not destroyed, and then the latest.
func Choose(holdings []Holding) map[string]Holding {
	chosen := map[string]Holding{}
	for _, h := range holdings {
		best, found := chosen[h.ID.Name()]
		if !found || cmp.Or(cmp.Compare(max(h.Fate, Unlisted), max(best.Fate, Unlisted)), h.time().Compare(best.time())) > 0 {
			chosen[h.ID.Name()] = h
		}
	}
	return chosen
}
