package api

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewell/internal/app"
	"tidewell/internal/cluster/member"
	"tidewell/internal/front/client"
	"tidewell/internal/peer"
	"tidewell/internal/stack/usage"
)

// Each node ranks the replicas that it holds, from their files. An index would be quicker, and cost memory for each sleeping app.

const (
	topCall = "api.top"
	// topTimeout leaves time to read many replicas from a disk that is cold.
	topTimeout = 20 * time.Second
)

var topScores = map[string]func(client.AppUsage) float64{
	"cpu":      func(u client.AppUsage) float64 { return u.CPUSeconds },
	"memory":   func(u client.AppUsage) float64 { return u.MemoryMiBSeconds },
	"awake":    func(u client.AppUsage) float64 { return u.AwakeSeconds },
	"wakes":    func(u client.AppUsage) float64 { return float64(u.Wakes) },
	"requests": func(u client.AppUsage) float64 { return float64(u.Requests) },
	"errors":   func(u client.AppUsage) float64 { return float64(u.Errors + u.Refused) },
	"disk":     func(u client.AppUsage) float64 { return float64(u.DiskBytes) },
}

type topQuery struct {
	By     string       `cbor:"1,keyasint"`
	Window usage.Window `cbor:"2,keyasint"`
	Limit  int          `cbor:"3,keyasint"`
}

type ranked struct {
	Usage client.AppUsage `cbor:"1,keyasint"`
	Score float64         `cbor:"2,keyasint"`
	// Freshness is highest for the copy that has the most of the log, and among those for the home's.
	Freshness uint64 `cbor:"3,keyasint"`
	ID        app.ID `cbor:"4,keyasint"`
}

func highest(all []ranked, limit int) []ranked {
	slices.SortFunc(all, func(a, b ranked) int {
		return cmp.Or(cmp.Compare(b.Score, a.Score), strings.Compare(a.Usage.Name, b.Usage.Name))
	})
	return all[:min(len(all), limit)]
}

func (a *API) top(w http.ResponseWriter, r *http.Request) (err error) {
	q := topQuery{By: cmp.Or(r.FormValue("by"), "cpu")}
	if topScores[q.By] == nil {
		return failure(http.StatusBadRequest, "cannot rank by %.20q: choose among %s", q.By, strings.Join(slices.Sorted(maps.Keys(topScores)), ", "))
	}
	if q.Limit, err = strconv.Atoi(cmp.Or(r.FormValue("limit"), "20")); err != nil || q.Limit < 1 || q.Limit > client.MaxTop {
		return failure(http.StatusBadRequest, "bad limit %.20q: use 1 to %d", r.FormValue("limit"), client.MaxTop)
	}
	if q.Window, err = readWindow(r, time.Hour); err != nil {
		return err
	}
	best, silent := a.askAllToRank(r.Context(), q)
	page := client.Page[client.AppUsage]{Items: []client.AppUsage{}}
	for _, entry := range highest(slices.Collect(maps.Values(best)), q.Limit) {
		page.Items = append(page.Items, entry.Usage)
	}
	if silent > 0 {
		page.Lacks = fmt.Sprintf("nodes that are down, silent or not upgraded: %d, so their apps may be missing or behind", silent)
	}
	return Answer(w, page, nil)
}

func (a *API) askAllToRank(ctx context.Context, q topQuery) (best map[app.ID]ranked, silent int) {
	best = map[app.ID]ranked{}
	var mu sync.Mutex // guards the results
	var calls errgroup.Group
	calls.SetLimit(256)
	for _, node := range a.Cluster.Members.All() {
		calls.Go(func() error {
			var theirs []ranked
			err := peer.ErrUnreachable
			if node.Health == member.Up {
				ctx, cancel := context.WithTimeout(ctx, topTimeout)
				defer cancel()
				ctx, stop := a.peers.WhileAnswering(ctx, node.ID)
				defer stop()
				theirs, err = peer.Call[[]ranked](ctx, a.peers, node.ID, topCall, q)
			}
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				silent++
			}
			for _, entry := range theirs {
				if old, known := best[entry.ID]; !known || entry.Freshness > old.Freshness {
					best[entry.ID] = entry
				}
			}
			return nil
		})
	}
	_ = calls.Wait()
	return best, silent
}

// serveTop ranks for one caller at a time, on half of the processors, so that wakes keep the rest.
func (a *API) serveTop(ctx context.Context, _ peer.ID, q topQuery) ([]ranked, error) {
	score := topScores[q.By]
	if score == nil {
		return nil, fmt.Errorf("cannot rank by %q", q.By)
	}
	a.ranking.Lock()
	defer a.ranking.Unlock()
	ids, now := a.Stacks.Held(), time.Now()
	shares := make([][]ranked, (runtime.NumCPU()+1)/2)
	var readers sync.WaitGroup
	for i := range shares {
		readers.Go(func() {
			for at := i; at < len(ids) && ctx.Err() == nil; at += len(shares) {
				found, isHome, err := a.Stacks.PeekUsage(ids[at])
				entry := ranked{ID: ids[at], Freshness: 2 * found.Applied, Usage: client.AppUsage{
					Name: ids[at].Name(), Figures: found.Book.Total(q.Window, now), DiskBytes: found.DiskBytes,
				}}
				if isHome {
					entry.Freshness++
				}
				if entry.Score = score(entry.Usage); err == nil && entry.Score > 0 { // the other replicas stand in for one that is damaged
					if shares[i] = append(shares[i], entry); len(shares[i]) >= 4*q.Limit {
						shares[i] = highest(shares[i], q.Limit)
					}
				}
			}
		})
	}
	readers.Wait()
	return highest(slices.Concat(shares...), q.Limit), ctx.Err()
}
