package host

import (
	"context"
	"slices"
	"time"

	"tidewell/internal/app"
)

// A server that a stack has never used is made at its first connection, which is held meanwhile. One that it has used
// comes up before the app does, since a recovery can outlast a client's patience. See journal/design/idle-stacks.md.

// server is what PostgreSQL and Redis have in common: a connection to a known port wakes them. So their wakes
// wait for a turn as long as it takes, since the request that needs them may have been delivered.
type server struct {
	part
	plain
}

func (s *server) init(in *Instance, name app.Part, of kind) *part {
	s.part = part{in: in, name: name, kind: of, wholeWithin: 15 * time.Millisecond} // a query or a key is a few dozen pages
	return s.adopt(in.spec.Sealed.Parts[name])
}

// hasRun needs mu.
func (s *server) hasRun() bool {
	return !s.status.Asked.IsZero() || !s.sealed.Image.IsZero() || s.sealed.Note != "" || slices.Contains(s.in.spec.Likely, s.name)
}

// afterFailure ends the connections that wait for the server, and lets the next one
// try again. Its image, if it still has one, goes too: its sockets are gone.
func (s *server) afterFailure(failed *start) {
	network, err := s.in.network()
	if err != nil {
		return
	}
	failed.forgetImage()
	if err := network.holdCallers(s.name); err != nil {
		s.in.log.Printf("%s will not start on a connection: %v", s.name, err)
	}
	network.links.Reset(s.name)
	network.links.Refuse(s.name)
}

// finishStop keeps the app frozen, since its pools would call the server straight back.
func (s *server) finishStop(ctx context.Context, proc *process) error {
	proc.thaw()
	return s.in.wait(ctx, proc.gone)
}

// usedServers lists the servers that are not left to their first connection.
func (in *Instance) usedServers() (names []app.Part) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.db.isUsed() {
		names = append(names, app.DB)
	}
	if in.cache.isUsed() {
		names = append(names, app.Cache)
	}
	return names
}

// queuesJobs reports whether the release's cache must be there first. A worker is known by its connection's port, which a held connection loses.
func queuesJobs(release app.Release) bool {
	return len(release.Workers) > 0 || release.WantsDurableCache()
}

// mustBoot lists the used servers that neither run nor have an image.
func (in *Instance) mustBoot() []app.Part {
	return slices.DeleteFunc(in.usedServers(), func(name app.Part) bool {
		state := in.parts[name].state()
		return state.isUp() || state.sealed.HasProcess()
	})
}
