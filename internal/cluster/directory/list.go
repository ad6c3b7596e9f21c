package directory

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewell/internal/wait"
)

const (
	// A survey gives a shard's quorum, and then any one copy, this long.
	quorumSurveyTime, copySurveyTime = 5 * time.Second, 2 * time.Second
	// quorumCheckGap is how often it looks whether gossip has given the quorum up.
	quorumCheckGap = 250 * time.Millisecond
	// A shard at rest must elect a leader first. On slow nodes, all those elections at once would time out.
	listedAtOnce = 16
)

// Gaps lets a listing go on without some shards' quorums, and notes which. The zero value is ready for use.
type Gaps struct{ of [Shards]gap }

type gap uint8

const (
	noGap gap = iota
	oneCopy
	noCopy
)

// Has reports whether the shard was read without its quorum, or not at all.
func (g *Gaps) Has(s Shard) bool { return g.of[s] != noGap }

// Lacks says what a listing of such things may lack, or returns "" if it is whole.
func (g *Gaps) Lacks(things string) string {
	shards := map[gap][]string{}
	for s, kind := range g.of {
		if kind != noGap {
			shards[kind] = append(shards[kind], fmt.Sprint(s))
		}
	}
	var notes []string
	for _, kind := range slices.Sorted(maps.Keys(shards)) {
		format := "the %s in %d of the directory's %d shards may be out of date, as these have no quorum: %s"
		if kind == noCopy {
			format = "the %s in %d of the directory's %d shards are missing, as no copy of these answers: %s"
		}
		notes = append(notes, fmt.Sprintf(format, things, len(shards[kind]), Shards, strings.Join(shards[kind], " ")))
	}
	return strings.Join(notes, "; ")
}

// List returns, in order, up to limit entries whose keys have the prefix and sort
// after the key after. It returns fewer only at the end. It needs every shard's quorum.
func (d *Directory) List(ctx context.Context, prefix, after string, limit int) ([]Entry, error) {
	return d.list(ctx, prefix, after, limit, nil)
}

// Walk visits, in order, every entry whose key has the prefix, until visit fails. It needs every shard's quorum.
func (d *Directory) Walk(ctx context.Context, prefix string, visit func(Entry) error) error {
	return d.Survey(ctx, prefix, nil, visit)
}

// Survey is Walk, but unless gaps is nil it does with what answers.
func (d *Directory) Survey(ctx context.Context, prefix string, gaps *Gaps, visit func(Entry) error) error {
	const pageSize = 4000
	for after := ""; ; {
		page, err := d.list(ctx, prefix, after, pageSize, gaps)
		if err != nil {
			return err
		}
		for _, entry := range page {
			if err := visit(entry); err != nil {
				return err
			}
			after = entry.Key
		}
		if len(page) < pageSize {
			return nil
		}
	}
}

func (d *Directory) list(ctx context.Context, prefix, after string, limit int, gaps *Gaps) (entries []Entry, _ error) {
	for more := true; more && len(entries) < limit; {
		// Keys spread evenly, so each shard is asked for little more than its share.
		share := min((limit-len(entries))/Shards*3/2+8, maxScanEntries)
		var replies [Shards]reply
		calls, ctx := errgroup.WithContext(ctx)
		calls.SetLimit(listedAtOnce)
		for shard := range Shard(Shards) {
			calls.Go(func() (err error) {
				req := request{Shard: shard, Scan: &scan{prefix, after, share}}
				if gaps == nil {
					replies[shard], err = d.ask(ctx, req)
					return err
				}
				replies[shard], gaps.of[shard] = d.scanWhatAnswers(ctx, req, gaps.of[shard])
				return ctx.Err()
			})
		}
		if err := calls.Wait(); err != nil {
			return nil, err
		}
		var page []Entry
		if page, more = mergeScans(replies[:]); more {
			after = page[len(page)-1].Key
		}
		entries = append(entries, page...)
	}
	return entries[:min(max(limit, 0), len(entries))], nil
}

// scanWhatAnswers does not wait again for what an earlier page has found to be missing.
func (d *Directory) scanWhatAnswers(ctx context.Context, req request, known gap) (reply, gap) {
	if known == noGap && d.HasQuorum(req.Shard) {
		asking, cancel := context.WithTimeout(ctx, quorumSurveyTime)
		defer cancel()
		go func() {
			for wait.For(asking, quorumCheckGap) && d.HasQuorum(req.Shard) {
			}
			cancel()
		}()
		if r, err := d.ask(asking, req); err == nil {
			return r, noGap
		}
	}
	if known != noCopy && d.countUp(req.Shard) > 0 {
		asking, cancel := context.WithTimeout(ctx, copySurveyTime)
		defer cancel()
		anyCopy := req
		anyCopy.AnyCopy = true
		if r, err := d.ask(asking, anyCopy); err == nil {
			return r, oneCopy
		}
	}
	return reply{}, noCopy
}

// mergeScans returns the entries up to the first key at which any shard stopped short.
func mergeScans(replies []reply) (page []Entry, more bool) {
	var end string
	for _, r := range replies {
		page = append(page, r.Entries...)
		if r.More {
			if last := r.Entries[len(r.Entries)-1].Key; !more || last < end {
				end, more = last, true
			}
		}
	}
	page = slices.DeleteFunc(page, func(e Entry) bool { return more && e.Key > end })
	slices.SortFunc(page, func(a, b Entry) int { return strings.Compare(a.Key, b.Key) })
	return page, more
}
