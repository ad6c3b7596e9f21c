package api

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/member"
	"tidewell/internal/cluster/placement"
	"tidewell/internal/cluster/repair"
	"tidewell/internal/failpoint"
	"tidewell/internal/front/client"
	"tidewell/internal/peer"
)

const (
	removePingTimeout = 3 * time.Second
	removeNewsTimeout = 3 * time.Second
	recoverParallel   = 16
)

// removeNode gives up, for good, every node of that name that does not answer. So after a wipe
// the name stands for the node's former self.
func (a *API) removeNode(w http.ResponseWriter, r *http.Request) error {
	name := r.PathValue("node")
	named := a.Cluster.Members.Named(name)
	if id, err := peer.ParseID(name); len(named) == 0 && err == nil && id.String() == name {
		named = []member.Node{{ID: id, Health: member.Retired}} // it has left the list, but groups may still name it
	}
	if len(named) == 0 {
		return failure(http.StatusNotFound, "no node is called %q: `tidewell nodes` lists them", name)
	}
	ctx, cancel := context.WithTimeout(r.Context(), removePingTimeout)
	defer cancel()
	gone := slices.DeleteFunc(named, func(n member.Node) bool { return n.Health == member.Up || a.peers.Ping(ctx, n.ID) == nil })
	if len(gone) == 0 {
		return failure(http.StatusConflict, "%s is up: drain it, or switch it off for good and wait until `tidewell nodes` lists it as down", name)
	}
	if err := r.Context().Err(); err != nil {
		return err
	}
	telling, done := context.WithTimeout(r.Context(), removeNewsTimeout)
	defer done()
	return Answer(w, struct{}{}, a.Cluster.Members.RemoveEverywhere(telling, placement.IDs(gone)...))
}

func (a *API) listStranded(w http.ResponseWriter, r *http.Request) error {
	found, _, err := a.Cluster.Repair.FindStranded(r.Context())
	list := []client.Stranded{}
	for _, s := range found {
		item := client.Stranded{Name: repair.NameOf(s.Group), Awaited: []string{}, Rivals: a.names(s.Rivals)}
		if s.Survivor != 0 {
			item.Survivor = a.Cluster.Members.Name(s.Survivor)
		}
		for _, id := range s.Awaited {
			item.Awaited = append(item.Awaited, id.String())
		}
		list = append(list, item)
	}
	if err != nil {
		return err
	}
	nameless, err := a.Cluster.Repair.FindNameless(r.Context(), found)
	for _, id := range nameless {
		list = append(list, client.Stranded{Name: id.Name(), Nameless: true, Awaited: []string{}})
	}
	return Answer(w, list, err)
}

// recoverStranded takes the app's name from the query, so that a token for that app does not allow it.
func (a *API) recoverStranded(w http.ResponseWriter, r *http.Request) error {
	name := r.FormValue("only")
	found, silent, err := a.Cluster.Repair.FindStranded(r.Context())
	if err != nil {
		return err
	}
	chosen := func(s repair.Stranded) bool { return name == "" || repair.NameOf(s.Group) == name }
	others := slices.DeleteFunc(slices.Clone(found), chosen)
	found = slices.DeleteFunc(found, func(s repair.Stranded) bool { return !chosen(s) })
	if len(found) == 0 && name != "" {
		if nameless, err := a.findNameless(r.Context(), name, others); err != nil {
			return err
		} else if len(nameless) == 0 {
			return failure(http.StatusConflict, "%s has its quorum, or no copy at all: `tidewell recover --list` shows what can be recovered", name)
		}
	}
	from := r.FormValue("from")
	for i, s := range found {
		if at := slices.Index(a.names(s.Rivals), from); at >= 0 {
			found[i].Survivor = s.Rivals[at]
		} else if name != "" && from != "" && len(s.Rivals) == 0 && from != a.Cluster.Members.Name(s.Survivor) {
			return failure(http.StatusConflict, "%s has one history, and its newest copy is not on %s: leave out --from", name, from)
		}
	}
	return streamed(w, func(events *client.EventWriter) (client.End, error) {
		if len(silent) > 0 {
			fmt.Fprintf(events.Stderr(), "going on without %s, which did not answer\n", strings.Join(slices.Sorted(slices.Values(a.names(silent))), " "))
		}
		var failed atomic.Int64
		// Shards go first, as a stack's recovery ends with a write to the directory.
		for _, shards := range []bool{true, false} {
			var recoveries errgroup.Group
			recoveries.SetLimit(recoverParallel)
			for _, s := range found {
				if _, isShard := directory.ShardOf(s.Group); isShard == shards {
					recoveries.Go(func() error {
						if !a.recoverOne(r.Context(), s, events.Stderr()) {
							failed.Add(1)
						}
						return nil
					})
				}
			}
			_ = recoveries.Wait()
		}
		failpoint.Hit("recover.salvaged")
		err := errors.Join(a.restoreNames(r.Context(), name, others, events.Stderr()), a.mendAccounts(r, events.Stderr()))
		if failed.Load() > 0 {
			return client.End{}, failure(http.StatusConflict, "%d of %d were not recovered", failed.Load(), len(found))
		}
		return client.End{}, err
	})
}

func (a *API) recoverOne(ctx context.Context, s repair.Stranded, out io.Writer) bool {
	if id, ok := directory.StackOf(s.Group); ok && len(s.Awaited) == 0 { // its jobs must not run beside those of the name's new app
		if _, err := a.Cluster.Repair.CheckName(ctx, id); err != nil {
			fmt.Fprintf(out, "%s: %v\n", id.Name(), err)
			return errors.Is(err, repair.ErrDestroyed)
		}
	}
	survivor, err := a.Cluster.Repair.Recover(ctx, s)
	if err != nil {
		fmt.Fprintf(out, "%s: %v\n", repair.NameOf(s.Group), err)
	} else if survivor == 0 {
		fmt.Fprintf(out, "%s: had no whole copy, and was made again, empty\n", repair.NameOf(s.Group))
	} else {
		fmt.Fprintf(out, "%s: recovered from %s\n", repair.NameOf(s.Group), a.Cluster.Members.Name(survivor))
	}
	return err == nil
}
