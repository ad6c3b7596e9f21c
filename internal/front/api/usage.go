package api

import (
	"context"
	"net/http"

	"golang.org/x/sync/errgroup"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/peer"
	"tidewell/internal/user/client"
)

const usageCall = "api.usage"

func describeUsage(id app.ID, s summary) client.Usage {
	return client.Usage{Name: id.Name(), ID: id, Usage: s.Usage, StoredBytes: s.StoredBytes}
}

func (a *API) serveUsage(ctx context.Context, _ peer.ID, id app.ID) (summary, error) {
	status, err := a.Stacks.Status(ctx, id)
	return summarize(status), err
}

func (a *API) usage(w http.ResponseWriter, call stackCall) error {
	s, err := a.serveUsage(call.Context(), 0, call.id)
	return Answer(w, describeUsage(call.id, s), err)
}

func (a *API) listUsage(w http.ResponseWriter, r *http.Request) error {
	paging, err := readPaging(r)
	if err != nil {
		return err
	}
	apps, next, err := a.visibleApps(r.Context(), paging, paging.Limit)
	if err != nil {
		return err
	}
	known := a.summaries(r.Context(), apps)
	page := client.Page[client.Usage]{Items: make([]client.Usage, len(apps)), Next: next}
	var calls errgroup.Group
	calls.SetLimit(32)
	for i, entry := range apps {
		calls.Go(func() error {
			page.Items[i] = a.settleUsage(r.Context(), entry, known[entry.ID])
			return nil
		})
	}
	_ = calls.Wait()
	return Answer(w, page, nil)
}

// settleUsage has the replica that gave a summary catch up, if it may have to.
func (a *API) settleUsage(ctx context.Context, entry directory.App, s summary) client.Usage {
	usage := describeUsage(entry.ID, s)
	if s.from == 0 {
		usage.Error = noAnswer
	} else if s.MayLag {
		ctx, cancel := context.WithTimeout(ctx, 2*summariesTimeout)
		defer cancel()
		if settled, err := peer.Call[summary](ctx, a.peers, s.from, usageCall, entry.ID); err != nil {
			usage.Error = err.Error()
		} else {
			usage = describeUsage(entry.ID, settled)
		}
	}
	usage.HomeSilent = s.homeSilent(entry)
	return usage
}
