package api

import (
	"tidewell/internal/app"
	"tidewell/internal/front/client"
	"tidewell/internal/host"
	"tidewell/internal/stack"
)

// The role read gets no text that an app, its settings or its visitors can shape. These name what it does get, so a new field is left out until it is added here.

const withheld = "the reason may hold the app's output, which the role read does not show"

func appForReader(a client.App) client.App {
	shown := client.App{
		Name: a.Name, State: a.State, Account: a.Account, Suspension: a.Suspension, Owner: a.Owner, HomeSilent: a.HomeSilent, Replicas: a.Replicas,
		Version: a.Version, Full: a.Full, Forks: a.Forks, Outdated: a.Outdated, Error: a.Error, DiskBytes: a.DiskBytes, LastUsed: a.LastUsed,
	}
	if a.Failure != "" {
		shown.Failure = withheld
	}
	return shown
}

func statusForReader(s client.Status) client.Status {
	return client.Status{
		App: appForReader(s.App), Parts: s.Parts, ID: s.ID, URL: s.URL, Epoch: s.Epoch, Level: s.Level, Awaited: s.Awaited, RolledBack: s.RolledBack,
		OutdatedParts: s.OutdatedParts, Behind: s.Behind, Short: s.Short, Unconfirmed: s.Unconfirmed, WokenBy: s.WokenBy,
		DiskUsedBytes: s.DiskUsedBytes, DiskLimitBytes: s.DiskLimitBytes, Archive: s.Archive, Origin: s.Origin, Off: s.Off,
		Details: partsForReader(s.Details), Background: app.Background{NextWake: s.NextWake},
	}
}

func partsForReader(parts map[app.Part]host.PartStatus) map[app.Part]host.PartStatus {
	shown := map[app.Part]host.PartStatus{}
	for part, d := range parts {
		shown[part] = host.PartStatus{State: d.State, Origin: d.Origin, Asked: d.Asked, Ready: d.Ready, Phases: d.Phases, BytesRead: d.BytesRead, Faults: d.Faults, FaultTime: d.FaultTime}
	}
	return shown
}

func wakeForReader(w stack.Wake) stack.Wake {
	shown := stack.Wake{ID: w.ID, Epoch: w.Epoch, Cause: w.Cause, Began: w.Began, Why: w.Why, Claim: w.Claim, Took: w.Took, Parts: partsForReader(w.Parts)}
	if w.Failure != "" {
		shown.Failure = withheld
	}
	return shown
}
