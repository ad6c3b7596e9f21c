package directory

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"tidewell/internal/app"
	"tidewell/internal/peer"
	"tidewell/internal/store/group"
)

const (
	appKeyPrefix     = "app/"
	stackGroupPrefix = "app-"
)

// App says which stack has a name, and where to look for it.
type App struct {
	ID app.ID `cbor:"1,keyasint"`
	// Replicas lists the preferred home first.
	Replicas []peer.ID `cbor:"2,keyasint"`
	// MovedAt is the index in the stack's log of the membership that Replicas
	// shows, or zero for the one that the stack was created with.
	MovedAt uint64 `cbor:"3,keyasint,omitempty"`
	// Tenure says which owner of the name the stack belongs to.
	Tenure uint64 `cbor:"4,keyasint,omitempty"`
	// Joining lists the nodes that may have become voters since MovedAt.
	Joining []peer.ID `cbor:"5,keyasint,omitempty"`
}

// GroupID returns the group that holds a stack's log.
func GroupID(id app.ID) group.ID { return group.ID(stackGroupPrefix + id) }

// StackOf returns the stack that a group belongs to, if it belongs to one.
func StackOf(id group.ID) (app.ID, bool) {
	stack, ok := strings.CutPrefix(string(id), stackGroupPrefix)
	return app.ID(stack), ok
}

func decodeApp(e Entry, err error) (a App, _ error) {
	if err != nil {
		return App{}, err
	}
	if err := cbor.Unmarshal(e.Value, &a); err != nil {
		return App{}, fmt.Errorf("decode %s: %w", e.Key, err)
	}
	return a, nil
}

// HintApp is Lookup from any one replica, so a hit may name a stack that has been destroyed. ErrNotFound is never stale.
func (d *Directory) HintApp(ctx context.Context, name string) (App, error) {
	a, err := decodeApp(d.Hint(ctx, appKeyPrefix+name))
	if d.Abandoned(a.ID) {
		return d.Lookup(ctx, name)
	}
	return a, err
}

// PeekApp is Lookup from any one replica, which may also lack a new name.
func (d *Directory) PeekApp(ctx context.Context, name string) (App, error) {
	return decodeApp(d.Peek(ctx, appKeyPrefix+name))
}

// Lookup returns the app that has a name now, or ErrNotFound.
func (d *Directory) Lookup(ctx context.Context, name string) (App, error) {
	return decodeApp(d.Get(ctx, appKeyPrefix+name))
}

// Claim gives a its name if that is free. It returns the app that has the name,
// which is a only for the one winner.
func (d *Directory) Claim(ctx context.Context, a App) (App, error) {
	if a.ID.Account() != "" { // an earlier release goes by the tenure alone, so it must be one that no token has
		a.Tenure = EndedTenure(string(a.ID), 0)
	}
	for {
		err := d.putApp(ctx, a, Absent)
		if !errors.Is(err, ErrConflict) {
			return a, err
		}
		if winner, err := d.Lookup(ctx, a.ID.Name()); !errors.Is(err, ErrNotFound) {
			return winner, err
		}
	}
}

// Release frees a stack's name. It leaves alone another stack that has the name by now.
func (d *Directory) Release(ctx context.Context, id app.ID) error {
	return d.editApp(ctx, id, func(_ App, version uint64) error {
		if err := d.Retire(ctx, AppKey(id.Name()), releasedPrefix+string(id)); err != nil {
			return err
		}
		return d.Delete(ctx, appKeyPrefix+id.Name(), version)
	})
}

// Forget is Release for a stack that is lost, and so leaves no note.
func (d *Directory) Forget(ctx context.Context, id app.ID) error {
	return d.editApp(ctx, id, func(_ App, version uint64) error { return d.Delete(ctx, AppKey(id.Name()), version) })
}

// SetReplicas records a stack's membership, unless a newer one is recorded. Nodes
// that stay keep their order, and a new one takes the place of one that left.
func (d *Directory) SetReplicas(ctx context.Context, id app.ID, members group.Members) error {
	return d.editApp(ctx, id, func(a App, version uint64) error {
		if !a.move(members) {
			return nil
		}
		return d.putApp(ctx, a, version)
	})
}

// move takes on voters that are newer and differ. That ends each change which was planned for the last ones.
func (a *App) move(members group.Members) (moved bool) {
	replicas := succeed(a.Replicas, members.Voters)
	if moved = a.MovedAt < members.Index && !slices.Equal(replicas, a.Replicas); moved {
		a.Replicas, a.MovedAt, a.Joining = replicas, members.Index, nil
	}
	return moved
}

func succeed(old, voters []peer.ID) (replicas []peer.ID) {
	fresh := slices.DeleteFunc(slices.Clone(voters), func(id peer.ID) bool { return slices.Contains(old, id) })
	for _, id := range old {
		if slices.Contains(voters, id) {
			replicas = append(replicas, id)
		} else if len(fresh) > 0 {
			replicas, fresh = append(replicas, fresh[0]), fresh[1:]
		}
	}
	return append(replicas, fresh...)
}

// editApp calls edit until it meets no conflict, and not at all if id does not have its name.
func (d *Directory) editApp(ctx context.Context, id app.ID, edit func(a App, version uint64) error) error {
	for {
		entry, err := d.Get(ctx, appKeyPrefix+id.Name())
		a, err := decodeApp(entry, err)
		if errors.Is(err, ErrNotFound) || err == nil && a.ID != id {
			return nil
		}
		if err == nil {
			err = edit(a, entry.Version)
		}
		if !errors.Is(err, ErrConflict) {
			return err
		}
	}
}

func (d *Directory) putApp(ctx context.Context, a App, ifVersion uint64) error {
	value, err := cbor.Marshal(a)
	if err != nil {
		return fmt.Errorf("encode %s: %w", a.ID, err)
	}
	_, err = d.Put(ctx, appKeyPrefix+a.ID.Name(), value, ifVersion)
	return err
}

// Apps returns, in order of name, up to limit apps whose names have the prefix and
// sort after the name after. It returns fewer only at the end. Gaps is as for Survey.
func (d *Directory) Apps(ctx context.Context, prefix, after string, limit int, gaps *Gaps) ([]App, error) {
	entries, err := d.list(ctx, appKeyPrefix+prefix, appKeyPrefix+after, limit, gaps)
	if err != nil {
		return nil, err
	}
	apps := make([]App, len(entries))
	for i, e := range entries {
		if apps[i], err = decodeApp(e, nil); err != nil {
			return nil, err
		}
	}
	return apps, nil
}

// SurveyApps is Survey for all the apps.
func (d *Directory) SurveyApps(ctx context.Context, gaps *Gaps, visit func(App)) error {
	return d.Survey(ctx, appKeyPrefix, gaps, func(e Entry) error {
		a, err := decodeApp(e, nil)
		if err == nil {
			visit(a)
		}
		return err
	})
}
