package api

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/member"
	"tidewell/internal/front/client"
	"tidewell/internal/peer"
	"tidewell/internal/stack"
)

const (
	summariesCall    = "api.summaries"
	summariesTimeout = 2 * time.Second
	// summaryReaders share a full page, each of whose stacks is a file to read.
	summaryReaders = 4
)

// summary is what one replica knows of a stack without loading its log.
type summary struct {
	from peer.ID // set by the asker

	State    app.State `cbor:"1,keyasint"`
	Failure  string    `cbor:"12,keyasint,omitempty"`
	Owner    peer.ID   `cbor:"2,keyasint"`
	Epoch    uint64    `cbor:"3,keyasint"`
	Version  int       `cbor:"4,keyasint"`
	Replicas []peer.ID `cbor:"5,keyasint"`
	Full     []string  `cbor:"6,keyasint,omitempty"`
	Outdated bool      `cbor:"7,keyasint,omitempty"`
	Learners []peer.ID `cbor:"13,keyasint,omitempty"`

	HeldBytes int64 `cbor:"54,keyasint,omitempty"`
	UsedUnix  int64 `cbor:"55,keyasint,omitempty"`

	Suspended    app.Suspension `cbor:"240,keyasint,omitempty"`
	AccountOrder int64          `cbor:"241,keyasint,omitempty"`
}

func summarize(s stack.Status) summary {
	return summary{
		State: s.State, Suspended: s.Suspended, Failure: s.Failure, Owner: s.Owner, Epoch: s.Epoch,
		Version: s.Release.Version, Replicas: s.Replicas, Learners: s.Learners, Full: s.Full, Outdated: len(s.Outdated) > 0,
		HeldBytes: s.HeldBytes, UsedUnix: s.UsedUnix, AccountOrder: s.AccountOrder,
	}
}

func (a *API) serveSummaries(_ context.Context, _ peer.ID, ids []app.ID) (map[app.ID]summary, error) {
	var mu sync.Mutex // guards known
	known := make(map[app.ID]summary, len(ids))
	var readers sync.WaitGroup
	for share := range slices.Chunk(ids, max(client.MaxPage, len(ids))/summaryReaders) {
		readers.Go(func() {
			for _, id := range share {
				if status, err := a.Stacks.Summary(id); err == nil {
					mu.Lock()
					known[id] = summarize(status)
					mu.Unlock()
				}
			}
		})
	}
	readers.Wait()
	return known, nil
}

// summaries asks each replica's node once, and keeps for each stack the word of the
// newest epoch's owner, or failing that of any replica that knows that epoch.
func (a *API) summaries(ctx context.Context, apps []directory.App) map[app.ID]summary {
	held := map[peer.ID][]app.ID{}
	for _, entry := range apps {
		for _, node := range entry.Replicas {
			held[node] = append(held[node], entry.ID)
		}
	}
	var mu sync.Mutex // guards best
	best := map[app.ID]summary{}
	var calls errgroup.Group
	calls.SetLimit(128)
	for node, ids := range held {
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, summariesTimeout)
			defer cancel()
			known, _ := peer.Call[map[app.ID]summary](ctx, a.peers, node, summariesCall, ids) // the other replicas may answer
			mu.Lock()
			defer mu.Unlock()
			for id, s := range known {
				old, ok := best[id]
				if !ok || s.Epoch > old.Epoch || s.Epoch == old.Epoch && (s.Owner == node || s.Outdated && old.from != old.Owner) {
					s.from = node
					best[id] = s
				}
			}
			return nil
		})
	}
	_ = calls.Wait()
	return best
}

func readPaging(r *http.Request) (client.Paging, error) {
	paging := client.Paging{Prefix: r.FormValue("prefix"), After: r.FormValue("after"), Limit: client.MaxPage}
	if text := r.FormValue("limit"); text != "" {
		var err error
		if paging.Limit, err = strconv.Atoi(text); err != nil || paging.Limit < 1 || paging.Limit > client.MaxPage {
			return paging, failure(http.StatusBadRequest, "bad limit %q: a page holds 1 to %d", text, client.MaxPage)
		}
	}
	return paging, nil
}

// gapsFor returns nil unless the caller takes a partial listing. One that does not know of those would take it for whole.
func gapsFor(r *http.Request) *directory.Gaps {
	if r.FormValue("partial") != "true" {
		return nil
	}
	return new(directory.Gaps)
}

// visibleApps returns up to scan of the caller's apps, and the name after which more may follow. For an account it reads only that account's.
func (a *API) visibleApps(r *http.Request, paging client.Paging, scan int, gaps *directory.Gaps) (apps []directory.App, next string, err error) {
	by := callerOf(r)
	if !by.limited && by.account() == "" && r.PathValue("account") == "" {
		if apps, err = a.Cluster.Directory.Apps(r.Context(), paging.Prefix, paging.After, scan, gaps); len(apps) == scan {
			next = apps[scan-1].ID.Name()
		}
		return slices.DeleteFunc(apps, func(entry directory.App) bool { return by.mayUse(entry) != nil }), next, err
	}
	owner, err := a.namedAccount(r)
	ids := slices.DeleteFunc(owner.Apps, func(id app.ID) bool {
		return id.Name() <= paging.After || !strings.HasPrefix(id.Name(), paging.Prefix) || by.limited && !by.grant.Covers(id.Name())
	})
	slices.SortFunc(ids, func(a, b app.ID) int { return strings.Compare(a.Name(), b.Name()) })
	return a.accounts().Find(r.Context(), ids), "", err // one page holds them all, unless the caller stops it short
}

func (a *API) listApps(w http.ResponseWriter, r *http.Request) error {
	paging, err := readPaging(r)
	if err != nil {
		return err
	}
	state, node, scan := app.State(r.FormValue("state")), r.FormValue("node"), paging.Limit
	if state != "" || node != "" {
		scan = client.MaxPage
	}
	gaps := gapsFor(r)
	apps, next, err := a.visibleApps(r, paging, scan, gaps)
	if err != nil {
		return err
	}
	page := client.Page[client.App]{Items: []client.App{}, Next: next}
	if gaps != nil {
		page.Lacks = gaps.Lacks("apps")
	}
	apps = slices.DeleteFunc(apps, func(entry directory.App) bool { return node != "" && !slices.Contains(a.names(entry.Replicas), node) })
	known := a.summaries(r.Context(), apps)
	for i, entry := range apps {
		s, answered := known[entry.ID]
		item := a.describe(entry.ID, s)
		item.HomeSilent = item.HomeSilent || s.from != s.Owner && slices.Contains(entry.Replicas, s.Owner)
		if !answered {
			item.State, item.Replicas, item.Error = app.Unknown, a.names(entry.Replicas), "no replica answers"
		}
		if callerOf(r).isReader() {
			item = appForReader(item)
		}
		if state == "" || item.State == state {
			if page.Items = append(page.Items, item); len(page.Items) == paging.Limit && i < len(apps)-1 {
				page.Next = item.Name
				break
			}
		}
	}
	return Answer(w, page, nil)
}

func (a *API) listNodes(w http.ResponseWriter, r *http.Request) error {
	paging, err := readPaging(r)
	if err != nil {
		return err
	}
	state, zone := r.FormValue("state"), r.FormValue("zone")
	page := client.Page[client.Node]{Items: []client.Node{}}
	for _, n := range a.Cluster.Members.All() {
		item := client.Node{Name: n.Name, ID: n.ID.String(), State: "up", Zone: n.Zone, Machine: n.Machine, HTTP: n.HTTPAddr, API: n.APIAddr, Peer: n.PeerAddr}
		item.Level, item.Slow = int(a.Cluster.Members.LevelOf(n.ID)), n.Slow && n.Health == member.Up
		item.Short = n.Short && n.Health == member.Up
		if n.Health != member.Up {
			item.State = "down"
		} else if n.Draining {
			item.State = "draining"
		}
		if n.Name <= paging.After || !strings.HasPrefix(n.Name, paging.Prefix) || state != "" && item.State != state || zone != "" && n.Zone != zone {
			continue
		}
		if len(page.Items) == paging.Limit {
			page.Next = page.Items[paging.Limit-1].Name
			break
		}
		page.Items = append(page.Items, item)
	}
	if r.FormValue("vitals") == "true" {
		a.addVitals(r.Context(), page.Items)
	}
	return Answer(w, page, nil)
}
