package archive

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/front/account"
	"tidewell/internal/front/route"
	"tidewell/internal/front/token"
	"tidewell/internal/wait"
)

const (
	lineageKey = "archive-lineage"
	// The roster is read every rosterEvery, or less often if it is large. How long it took does not count, since one slow call would put off the next.
	rosterEvery, pausePerEntry = 10 * time.Second, time.Millisecond
)

// Roster is what the directory held at a time, and what it had lost by then.
// Domains and Tokens keep an entry until it is removed on purpose, and a destroyed app keeps its domains until another takes them.
type Roster struct {
	UnixMS  int64             `cbor:"1,keyasint"`
	Apps    map[app.ID]bool   `cbor:"2,keyasint"`
	Domains map[string]app.ID `cbor:"3,keyasint"`
	Tokens  [][]byte          `cbor:"4,keyasint"`
	// SinceMS is the time from which every removal has left a note. It is zero while a node's release leaves none.
	SinceMS   int64           `cbor:"5,keyasint,omitempty" level:"6,optional"`
	Destroyed map[app.ID]bool `cbor:"6,keyasint,omitempty" level:"6,optional"`
	// Lost and LostTokens have left the directory with no note.
	Lost       map[app.ID]bool `cbor:"7,keyasint,omitempty" level:"6,optional"`
	LostTokens []string        `cbor:"8,keyasint,omitempty" level:"6,optional"`
	// Origins count as Destroyed only because a copy was, so they may get their names back.
	Origins map[app.ID]bool `cbor:"9,keyasint,omitempty" level:"6,optional"`
	// RestoredFrom has the origin of each stack that a restore has made, unless that stack is destroyed.
	RestoredFrom map[app.ID]app.ID `cbor:"10,keyasint,omitempty" level:"6,optional"`
	// Accounts has all that the cluster ever had. Of two with one name, as after a loss, the later comes first.
	Accounts []account.Account `cbor:"11,keyasint,omitempty" level:"7,optional"`
	// Unread is nil if the whole directory has answered.
	Unread *Unread `cbor:"-"`
}

// Unread is what a reading of the directory says nothing of: some shards, and the keys that depend on them.
type Unread struct {
	Shards directory.Gaps
	Keys   []string
}

// Has is false for nil.
func (u *Unread) Has(key string) bool {
	return u != nil && (u.Shards.Has(directory.ShardOfKey(key)) || slices.Contains(u.Keys, key))
}

var errUnread = errors.New("the directory was read only in part")

func (u *Unread) failure() error {
	if u == nil {
		return nil
	}
	return fmt.Errorf("%w: %s", errUnread, u.Shards.Lacks("entries"))
}

// inheritDestroyed returns the names that the directory has for destroyed stacks, as a shard does that was recovered from an old copy.
func (r *Roster) inheritDestroyed(last Roster, retired directory.Retirements) (outdated map[string]bool) {
	r.Destroyed, r.Origins, outdated = map[app.ID]bool{}, map[app.ID]bool{}, map[string]bool{}
	maps.Copy(r.Destroyed, last.Destroyed)
	maps.DeleteFunc(r.Destroyed, func(id app.ID, _ bool) bool { return last.Origins[id] })
	for _, id := range retired.Destroyed() {
		r.Destroyed[id] = true
	}
	for id := range r.Apps {
		if r.Destroyed[id] {
			delete(r.Apps, id)
			outdated[id.Name()] = true
		}
	}
	origins := slices.AppendSeq(retired.Origins(), maps.Keys(last.Origins))
	for id, origin := range last.RestoredFrom { // the directory may have lost its notes of these
		for ; r.Destroyed[id] && origin.Name() == id.Name(); origin = last.RestoredFrom[origin] {
			origins = append(origins, origin)
		}
	}
	for _, id := range origins {
		if !r.Apps[id] && !r.Destroyed[id] {
			r.Destroyed[id], r.Origins[id] = true, true
		}
	}
	return outdated
}

// inherit adds to a reading of the directory all that the last roster had and nobody has removed.
// While a node leaves no notes, whatever goes may have been removed through it.
func (r *Roster) inherit(last Roster, retired directory.Retirements) error {
	for id := range last.Apps {
		if r.Unread.Has(directory.AppKey(id.Name())) {
			r.Apps[id] = true
		}
	}
	outdated := r.inheritDestroyed(last, retired)
	r.Lost = map[app.ID]bool{}
	allNoted := r.SinceMS != 0 && last.SinceMS != 0
	for _, apps := range []map[app.ID]bool{last.Apps, last.Lost} {
		for id := range apps {
			if !r.Apps[id] && !r.Destroyed[id] && (allNoted || last.Lost[id]) {
				r.Lost[id] = true
			}
		}
	}
	origins := map[app.ID]app.ID{}
	maps.Copy(origins, last.RestoredFrom)
	maps.Copy(origins, r.RestoredFrom)
	maps.DeleteFunc(origins, func(id, _ app.ID) bool { return r.Destroyed[id] })
	r.RestoredFrom = origins
	for host, id := range last.Domains {
		key, holder := route.DomainKey(host), r.Domains[host]
		isFree := holder == "" || r.Destroyed[holder] && !r.Destroyed[id]
		if r.Unread.Has(key) || isFree && (allNoted || r.Lost[id] || r.Destroyed[id]) && !retired.Has(key, string(id)) {
			r.Domains[host] = id
		}
	}
	r.inheritAccounts(last)
	return r.inheritTokens(last, retired, outdated, allNoted)
}

func (r *Roster) inheritAccounts(last Roster) {
	present := map[app.AccountID]bool{}
	for _, each := range r.Accounts {
		present[each.ID] = true
	}
	for _, each := range last.Accounts {
		if !present[each.ID] {
			r.Accounts = append(r.Accounts, each)
		}
	}
}

func (r *Roster) inheritTokens(last Roster, retired directory.Retirements, outdated map[string]bool, allNoted bool) (err error) {
	for i, exported := range r.Tokens {
		if r.Tokens[i], err = token.WithEnded(exported, func(name string) bool { return outdated[name] }); err != nil {
			return err
		}
	}
	if err := token.KeepReached(last.Tokens, r.Tokens, func(id app.ID) bool { return r.Apps[id] || r.Lost[id] }); err != nil {
		return err
	}
	lost, err := token.Lost(last.Tokens, r.Tokens, retired)
	maps.DeleteFunc(lost, func(name string, _ []byte) bool {
		return !allNoted && !r.Unread.Has(directory.TokenKeyPrefix+name) && !slices.Contains(last.LostTokens, name)
	})
	destroyed := map[string]bool{}
	for id := range last.Granted() {
		destroyed[id.Name()] = r.Destroyed[id]
	}
	for name, exported := range lost {
		if lost[name], err = token.WithEnded(exported, func(name string) bool { return destroyed[name] }); err != nil {
			return err
		}
	}
	r.Tokens, r.LostTokens = slices.AppendSeq(r.Tokens, maps.Values(lost)), slices.Sorted(maps.Keys(lost))
	r.LostTokens = slices.DeleteFunc(r.LostTokens, func(name string) bool {
		return r.Unread.Has(directory.TokenKeyPrefix+name) && !slices.Contains(last.LostTokens, name)
	})
	return err
}

// Granted returns the stacks that the tokens' names stand for.
func (r Roster) Granted() map[app.ID]bool {
	byName, granted := map[string]app.ID{}, map[app.ID]bool{}
	for _, apps := range []map[app.ID]bool{r.Lost, r.Apps} {
		for id := range apps {
			byName[id.Name()] = id
		}
	}
	for _, id := range byName {
		granted[id] = true
	}
	return granted
}

// fateOf takes the time of a stack's last point, or 0 if that is not known.
func (r Roster) fateOf(id app.ID, pointMS int64) Fate {
	switch {
	case r.Destroyed[id]:
		return Destroyed
	case r.Lost[id]:
		return Lost
	case r.Apps[id], pointMS > r.UnixMS, r.UnixMS == 0:
		return Live
	case r.SinceMS != 0 && pointMS > r.SinceMS: // it came and went between two rosters
		return Lost
	}
	return Unlisted
}

func (r Roster) pause() time.Duration {
	return min(max(rosterEvery, time.Duration(len(r.Apps)+len(r.Domains)+len(r.Tokens)+len(r.Accounts))*pausePerEntry), surveyEvery)
}

// OwnLineage returns the cluster's name in any archive, which the first caller makes up.
func OwnLineage(ctx context.Context, dir *directory.Directory) (string, error) {
	name, err := dir.Constant(ctx, lineageKey, []byte(time.Now().UTC().Format("2006-01-02-")+strings.ToLower(rand.Text()[:8])))
	return string(name), err
}

// followLineage runs work under one name at a time. A node of format 5 makes up another if the shard that had it is made again,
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
	if a.keyFits.Store(err == nil); isUnreadable(err) {
		return nil
	}
	return err
}
