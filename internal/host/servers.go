package host

import (
	"slices"

	"tidewell/internal/app"
)

// A server that a stack has never used is made at its first connection, which is held meanwhile. One that it has used
// comes up before the app does, since a recovery can outlast a client's patience. See journal/design/idle-stacks.md.

// usedServers lists the servers that are not left to their first connection.
func (in *Instance) usedServers() (names []app.Part) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for name := range serverPorts {
		p := in.parts[name]
		hasRun := !p.status.Asked.IsZero() || !p.sealed.Image.IsZero() || p.sealed.Note != "" || slices.Contains(in.spec.Likely, name)
		if hasRun || name == app.DB && !in.spec.NewDatabase || name == app.Cache && (in.cache.durable || queuesJobs(in.release)) {
			names = append(names, name)
		}
	}
	return names
}

// queuesJobs reports whether the release's cache must be there first. A worker is known by its connection's port, which a held connection loses.
func queuesJobs(release app.Release) bool {
	return len(release.Workers) > 0 || release.WantsDurableCache()
}

// mustBoot lists the used servers that neither run nor have an image.
func (in *Instance) mustBoot() []app.Part {
	return slices.DeleteFunc(in.usedServers(), in.hasProcess)
}

func (in *Instance) hasProcess(name app.Part) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	p := in.parts[name]
	return p.running != nil || p.sealed.HasProcess()
}
