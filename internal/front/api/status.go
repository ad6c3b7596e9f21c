package api

import (
	"cmp"
	"net"
	"net/http"

	"tidewell/internal/app"
	"tidewell/internal/front/client"
	"tidewell/internal/peer"
)

func (a *API) status(w http.ResponseWriter, call stackCall) error {
	found, err := a.Stacks.Status(call.Context(), call.id)
	if err != nil {
		return err
	}
	status := client.Status{
		App: a.describe(call.id, summarize(found)), ID: call.id, URL: a.url(call), Epoch: found.Epoch, Level: int(found.Level),
		Unconfirmed: found.Unconfirmed, Behind: a.names(found.Behind), Short: a.names(found.Short), AwakeBecause: found.AwakeBecause, Parts: map[app.Part]app.State{}, Details: found.Parts,
		DiskUsedBytes: found.DiskUsedBytes, DiskLimitBytes: found.Release.Limits.DiskBytes, Background: a.Stacks.Background(call.id),
		Origin: describeOrigin(found.Origin), Off: found.Release.Off,
	}
	status.RolledBack, status.OutdatedParts = found.RolledBack, found.Outdated
	for _, id := range found.Awaited {
		status.Awaited = append(status.Awaited, client.Awaited{Name: a.Cluster.Members.Name(id), ID: id.String()})
	}
	if a.Archiver != nil {
		status.Archive = new(a.Archiver.Status(call.id))
	}
	for part, detail := range found.Parts {
		status.Parts[part] = detail.State
		if wake := found.LastWake; wake != nil && detail.Origin == "" {
			last := wake.Parts[part]
			last.State, last.Note = detail.State, cmp.Or(detail.Note, last.Note)
			status.Details[part] = last
		}
	}
	if found.LastWake != nil && found.AwakeBecause != "" {
		status.WokenBy, status.WokenByRequest = found.LastWake.Cause, found.WokenByRequest
	}
	if call.reader {
		status = statusForReader(status)
	}
	return Answer(w, status, nil)
}

func (a *API) describe(id app.ID, s summary) client.App {
	described := client.App{Name: id.Name(), Account: id.Account().Name(), State: s.State, Failure: s.Failure, Version: s.Version, Replicas: a.names(s.Replicas), Full: s.Full, Outdated: s.Outdated}
	described.Suspension = describeSuspension(s.Suspended)
	described.HomeSilent, described.Forks = s.State == app.Unknown, a.forksOf(id)
	described.DiskBytes, described.LastUsed = s.HeldBytes, timeOfUse(s.UsedUnix)
	if s.Owner != 0 {
		described.Owner = a.Cluster.Members.Name(s.Owner)
	}
	return described
}

func (a *API) names(nodes []peer.ID) []string {
	names := make([]string, len(nodes))
	for i, node := range nodes {
		names[i] = a.Cluster.Members.Name(node)
	}
	return names
}

// url returns where the node that the client called serves the app.
func (a *API) url(call stackCall) string {
	host := a.Router.Host(call.id.Name())
	entry, _ := a.Cluster.Members.Get(call.entry)
	if _, port, err := net.SplitHostPort(entry.HTTPAddr); err == nil && port != "80" {
		host = net.JoinHostPort(host, port)
	}
	return "http://" + host + "/"
}

func (a *API) sleep(w http.ResponseWriter, call stackCall) error {
	return Answer(w, struct{}{}, a.Stacks.Sleep(call.Context(), call.id))
}
