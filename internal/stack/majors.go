package stack

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/peer"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/store/group"
)

// Only its own major version of PostgreSQL can run a database. While all nodes have the same ones, nothing here reads a disk.

// ErrLacksPostgres refuses a node that could not run the stack's database.
var ErrLacksPostgres = errors.New("it lacks the database's PostgreSQL")

// MajorThatMayLack returns the major version of the stack's database, if a node with these could lack it. Else it returns zero.
func (m *Manager) MajorThatMayLack(ctx context.Context, id app.ID, has app.Majors) (int, error) {
	if m.MajorsOf == nil || !slices.ContainsFunc(m.Replicas(id), func(node peer.ID) bool { return has.Lacks(m.MajorsOf(node)) }) {
		return 0, nil
	}
	g, err := m.Groups.Open(directory.GroupID(id))
	if err != nil {
		return 0, err
	}
	defer g.Close()
	machine, ok := g.Machine().(*ledger.Machine)
	if !ok {
		return 0, group.ErrDamaged
	} else if machine.State().DBWritten == 0 {
		return 0, nil
	}
	store, err := machine.Volume(app.DB)
	if err != nil {
		return 0, err
	}
	for _, cluster := range []string{"restored", "pg"} { // the next boot puts the first in the second's place
		if text, err := store.ReadStart(ctx, cluster+"/PG_VERSION"); err == nil {
			return strconv.Atoi(strings.TrimSpace(string(text)))
		} else if !errors.Is(err, fs.ErrNotExist) {
			return 0, err
		}
	}
	return 0, nil
}

// CheckPostgresOn fails with ErrLacksPostgres if a node is known to. A volume that cannot be read is for the boot to report.
func (m *Manager) CheckPostgresOn(ctx context.Context, id app.ID, node peer.ID) error {
	if m.MajorsOf == nil {
		return nil
	}
	has := m.MajorsOf(node)
	if major, err := m.MajorThatMayLack(ctx, id, has); err == nil && major != 0 && has.Lacks(app.MajorsOf(major)) {
		return fmt.Errorf("%w: install postgresql-%d on every node", ErrLacksPostgres, major)
	}
	return nil
}

func (m *Manager) lacksPostgres(id app.ID, node peer.ID) bool {
	return m.CheckPostgresOn(m.ctx, id, node) != nil
}

// leftTo is a refusal that sends even a verb on to another replica, as that of a replica which is behind does.
type leftTo struct {
	error
	node peer.ID
}

func (l leftTo) Unwrap() []error { return []error{l.error, &group.Behind{Node: l.node}} }

// declineWithoutPostgres leaves the stack to a replica that can run its database. With none up, the app at least runs here.
func (m *Manager) declineWithoutPostgres(ctx context.Context, id app.ID, state ledger.State) error {
	if len(state.Releases) == 0 { // nothing can run yet, and the restore that fills it must end where it began
		return nil
	}
	lack := m.CheckPostgresOn(ctx, id, m.self)
	if lack == nil {
		return nil
	}
	for _, node := range m.otherReplicas(id) {
		if !m.IsDown(node) && m.MajorsOf(node) != 0 && !m.lacksPostgres(id, node) {
			return declined(leftTo{lack, node})
		}
	}
	return nil
}

// LacksPostgres reports whether this node could not run the database that the visit has brought.
func (v Visit) LacksPostgres() bool {
	return v.user.manager.lacksPostgres(v.user.ID, v.user.manager.self)
}
