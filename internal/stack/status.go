package stack

import (
	"context"
	"fmt"
	"slices"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/format"
	"tidewell/internal/host"
	"tidewell/internal/peer"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/stack/life"
	"tidewell/internal/wait"
)

// Status describes a stack.
type Status struct {
	ID            app.ID
	State         app.State
	Owner         peer.ID
	Epoch         uint64
	Level         format.Level
	Replicas      []peer.ID
	Learners      []peer.ID
	Release       app.Release // zero before the first deploy
	Origin        ledger.Origin
	Suspended     app.Suspension
	AccountOrder  int64
	Parts         map[app.Part]host.PartStatus
	DiskUsedBytes map[app.Part]int64
	// HeldBytes is what all volumes hold, and UsedUnix when the stack was last used, or zero.
	HeldBytes, UsedUnix int64
	// Failure says why State is app.Failing.
	Failure string
	// Behind lists the replicas that lack much of the data, or are not heard from. Summary leaves it out.
	Behind []peer.ID
	// Short lists the replicas whose disks are short for the stack.
	Short []peer.ID
	// Unconfirmed says that no quorum answered, so all this may be old. Summary leaves it out.
	Unconfirmed bool
	// Awaited then lists the nodes that have yet to vouch for a replica's disk.
	Awaited []peer.ID
	// RolledBack says that such a disk has lost writes for certain.
	RolledBack bool
	// Full has a sentence for each volume that has no room.
	Full []string
	// Outdated lists the parts that wait to be renewed. Only the stack's home knows.
	Outdated []app.Part
	// AwakeBecause says why a stack that is awake does not sleep.
	AwakeBecause string
	// WokenByRequest is the route of the request that woke it, if one did.
	WokenByRequest string
	// LastWake is the stack's latest wake, if this node remembers it.
	LastWake *Wake
}

// Status describes the stack, after catching up with the other replicas if they
// answer. It wakes nothing.
func (m *Manager) Status(ctx context.Context, id app.ID) (Status, error) {
	_, confirmed, err := m.bestKnown(ctx, id)
	if err != nil {
		return Status{}, err
	}
	behind := m.behind(ctx, id)
	status, err := m.Summary(id)
	status.Behind, status.Unconfirmed = behind, !confirmed
	if err == nil && !confirmed {
		status.Awaited, status.RolledBack, err = m.Groups.Awaited(ctx, directory.GroupID(id))
	}
	return status, err
}

// behind gives the replicas a moment to answer, since the log may have elected its leader just now.
func (m *Manager) behind(ctx context.Context, id app.ID) []peer.ID {
	ctx, cancel := context.WithTimeout(ctx, sealNewsTimeout)
	defer cancel()
	for {
		if lagging := m.Groups.Lagging(directory.GroupID(id)); len(lagging) == 0 || !wait.For(ctx, 2*time.Millisecond) {
			return lagging
		}
	}
}

// Summary is Status from what this node already knows, without loading the log.
func (m *Manager) Summary(id app.ID) (Status, error) {
	state, err := m.Peek(id)
	if err != nil {
		return Status{}, err
	}
	status := Status{
		ID: id, State: app.Stopped, Owner: state.Owner, Epoch: state.Epoch, Level: max(state.Level, format.Oldest), Replicas: m.Replicas(id),
		Parts: map[app.Part]host.PartStatus{}, LastWake: m.lastWake(id, state.Epoch), Outdated: m.outdatedParts(id), Learners: m.Learners(id),
	}
	status.Release, _ = state.Release()
	status.Origin, status.HeldBytes, status.UsedUnix = state.Origin, state.HeldBytes(), state.Usage.UsedUnix
	status.Suspended, status.AccountOrder = state.Suspended, state.AccountOrder
	m.describeVolumes(state.State, &status)
	for _, part := range app.Parts {
		sealed := state.Sealed.Parts[part]
		described := host.PartStatus{State: app.Stopped, Note: sealed.Note}
		if state.HasImage(part) && !sealed.DataOnly {
			described.State = app.Asleep
		}
		if !state.Open && (state.HasImage(part) || sealed.Note != "") {
			status.State = app.Asleep
		}
		status.Parts[part] = described
	}
	if s := m.session(id); s != nil {
		s.describe(&status)
		status.UsedUnix = max(status.UsedUnix, s.Meter.UsedUnix())
		status.Failure = s.Failure(state.State)
	} else if !state.Open {
		status.Failure = state.Failure
	} else {
		describeUnsealed(&status, state.Owner != m.self && slices.Contains(status.Replicas, state.Owner))
	}
	if state.Destroyed {
		status.Failure = ErrDestroyed.Error()
	}
	if status.Failure != "" {
		status.State = app.Failing
	}
	return status, nil
}

// describeUnsealed is for a stack that has woken and not slept since, and does not run on this node.
func describeUnsealed(status *Status, mayRunElsewhere bool) {
	if mayRunElsewhere {
		status.State = app.Unknown
	}
	for part, described := range status.Parts {
		switch {
		case described.State == app.Asleep:
		case mayRunElsewhere:
			status.Parts[part] = host.PartStatus{State: app.Unknown}
		default:
			described.Note = "its node stopped or gave it up without a sleep, so whether it was well is not known"
			status.Parts[part] = described
		}
	}
}

func (s *session) describe(status *Status) {
	instance, view := s.Running(), s.view()
	if instance == nil {
		return
	}
	status.Parts = instance.Parts()
	in := func(state app.State) bool {
		return slices.ContainsFunc(app.Parts, func(part app.Part) bool { return status.Parts[part].State == state })
	}
	switch {
	case view.Sleeping:
		status.State = app.Saving
		return
	case status.Parts[app.Web].State == app.Waking, !in(app.Awake) && (in(app.Waking) || view.Phase == life.Claiming):
		status.State = app.Waking
		return
	}
	status.State = app.Awake
	wake := s.trace(instance)
	if status.LastWake = &wake; s.firstAsk.Route != "" {
		status.WokenByRequest = s.firstAsk.describe()
	}
	switch {
	case status.Release.StaysAwake() && status.Parts[app.Web].State == app.Awake:
		status.AwakeBecause = status.Release.WhyAwake()
	case view.Inside > 0:
		status.AwakeBecause = fmt.Sprintf("open requests, tunnels or commands: %d (%s)", view.Inside, s.occupants())
	case view.KeptAwake != "":
		status.AwakeBecause = view.KeptAwake
	case view.LastVisited.IsZero():
		status.AwakeBecause = fmt.Sprintf("only probes, crawlers or monitors have come, the last %v ago; it sleeps again shortly", view.IdleFor(time.Now()).Round(time.Second))
	default:
		status.AwakeBecause = fmt.Sprintf("last used %v ago; it sleeps after %v", time.Since(view.LastVisited).Round(time.Second), status.Release.Idle)
		if last := s.lastVisit(); last != "" {
			status.AwakeBecause += "; last visit: " + last
		}
	}
}
