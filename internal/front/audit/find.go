package audit

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewell/internal/cluster/member"
	"tidewell/internal/peer"
)

const (
	findCall    = "audit.find"
	askedAtOnce = 64
)

// Query selects lines. A zero field selects all.
type Query struct {
	Trail Trail `cbor:"1,keyasint,omitempty"`
	// App is a name, whichever stacks have had it.
	App   string    `cbor:"2,keyasint,omitempty"`
	Token string    `cbor:"3,keyasint,omitempty"`
	Since time.Time `cbor:"4,keyasint,omitzero"`
	// Before is a Cursor, or the start of one.
	Before string `cbor:"5,keyasint,omitempty"`
	Limit  int    `cbor:"6,keyasint"`
}

func (q Query) selects(l Line) bool {
	return (q.App == "" || q.App == l.App || q.App == l.Details[FromDetail]) && (q.Token == "" || q.Token == l.Token) &&
		!l.Time.Before(q.Since) && (q.Before == "" || l.Cursor() < q.Before)
}

func (q Query) skips(p page) bool {
	return p.Day < dayOf(q.Since) || q.Before != "" && p.Day > q.Before
}

func newest(lines []Line, limit int) []Line {
	slices.SortFunc(lines, newestFirst)
	lines = slices.CompactFunc(lines, func(a, b Line) bool { return a.ID == b.ID })
	return lines[:min(len(lines), limit)]
}

// Find returns the newest lines, the newest first, and says if some may be missing. Without a trail it asks every node.
func (l *Log) Find(ctx context.Context, q Query) (lines []Line, lacks string, _ error) {
	nodes := l.members.All()
	if q.Trail != "" {
		nodes = l.members.From(q.Trail.point(), stretch)
	}
	var mu sync.Mutex // guards the results
	var silent []string
	var calls errgroup.Group
	calls.SetLimit(askedAtOnce)
	nodes = slices.DeleteFunc(nodes, func(n member.Node) bool { return !isUpgraded(n) })
	for _, n := range nodes {
		calls.Go(func() error {
			var found []byte
			err := peer.ErrUnreachable
			if n.Health == member.Up {
				found, err = ask[[]byte](ctx, l, n.ID, findCall, q)
			}
			theirs := q.linesIn(found)
			mu.Lock()
			defer mu.Unlock()
			if lines = newest(append(lines, theirs...), q.Limit); err != nil {
				silent = append(silent, n.Name)
			}
			return nil
		})
	}
	if _ = calls.Wait(); len(silent) >= min(leastCopies, len(nodes)) {
		slices.Sort(silent)
		lacks = fmt.Sprintf("the lines that only these nodes have are missing, as they do not answer: %.500s", strings.Join(silent, " "))
	}
	return lines, lacks, ctx.Err()
}

func (q Query) linesIn(content []byte) (lines []Line) {
	for text := range wholeLines(content) {
		if bytes.Contains(text, []byte(q.App)) && bytes.Contains(text, []byte(q.Token)) { // which spares most of the decoding
			if line, ok := text.decode(); ok && q.selects(line) {
				lines = append(lines, line)
			}
		}
	}
	return lines
}

func (l *Log) serveFind(ctx context.Context, _ peer.ID, q Query) (found []byte, _ error) {
	pages, err := l.pagesFor(q)
	if err != nil {
		return nil, err
	}
	var lines []Line
	l.mu.Lock()
	for _, a := range l.unwritten {
		if q.Trail == "" || q.Trail == a.Page.Trail {
			lines = append(lines, q.linesIn(a.Line)...)
		}
	}
	l.mu.Unlock()
	for i, p := range pages {
		if isNewDay := i > 0 && p.Day != pages[i-1].Day; isNewDay || len(lines) > 4*q.Limit {
			if lines = newest(lines, q.Limit); len(lines) == q.Limit && p.Day < dayOf(lines[len(lines)-1].Time) || ctx.Err() != nil {
				break
			}
		}
		l.reading.Lock()
		content, err := l.files.read(p)
		lines = append(lines, q.linesIn(content)...)
		if l.reading.Unlock(); err != nil {
			return nil, err
		}
	}
	for _, line := range newest(lines, q.Limit) {
		found = append(found, encode(line)...)
	}
	return found, ctx.Err()
}

// pagesFor lists the newest first.
func (l *Log) pagesFor(q Query) (all []page, err error) {
	trails := []Trail{q.Trail}
	if q.Trail == "" {
		trails, err = l.files.trails()
	}
	if q.Trail != "" && !q.Trail.IsValid() || q.Limit < 1 {
		return nil, fmt.Errorf("bad query for %d lines of %.100q", q.Limit, q.Trail)
	}
	for i := 0; i < len(trails) && err == nil; i++ {
		var pages []page
		pages, err = l.files.pagesOf(trails[i])
		all = append(all, slices.DeleteFunc(pages, q.skips)...)
	}
	slices.SortFunc(all, func(a, b page) int { return strings.Compare(b.Day, a.Day) })
	return all, err
}
