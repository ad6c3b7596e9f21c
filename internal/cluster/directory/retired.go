package directory

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tidewell/internal/app"
)

// An entry that is absent may have been lost with its shard. So one that is removed on purpose
// first leaves a note under this prefix, in its own shard, which lists the key's last holders.
const (
	retiredKeyPrefix = "retired/"
	retiredPerKey    = 256
	// releasedPrefix marks a stack that is destroyed itself.
	releasedPrefix = "released:"
	// originPrefix marks a stack of which only a copy is known to be destroyed. A bare ID proves no more than that.
	originPrefix = "origin:"
)

// AppKey returns the key of an app's name.
func AppKey(name string) string { return appKeyPrefix + name }

// Retire notes that a key is about to be taken from a holder, which is any word. It can be repeated.
func (d *Directory) Retire(ctx context.Context, key, holder string) error {
	_, err := d.editRetired(ctx, key, func(holders []string) []string {
		if slices.Contains(holders, holder) {
			return holders
		}
		return append(holders[max(0, len(holders)+1-retiredPerKey):], holder)
	})
	return err
}

// Reinstate takes back the note of a holder that has the key again, and reports whether there was one.
func (d *Directory) Reinstate(ctx context.Context, key, holder string) (bool, error) {
	before, err := d.editRetired(ctx, key, func(holders []string) []string {
		return slices.DeleteFunc(holders, func(other string) bool { return other == holder })
	})
	return slices.Contains(before, holder), err
}

// RetireOrigin notes that a stack's copy from the archive is being destroyed. The stack itself may live on without its name.
func (d *Directory) RetireOrigin(ctx context.Context, id app.ID) error {
	return d.Retire(ctx, AppKey(id.Name()), originPrefix+string(id))
}

// ReinstateOrigin takes that note back.
func (d *Directory) ReinstateOrigin(ctx context.Context, id app.ID) error {
	_, err := d.Reinstate(ctx, AppKey(id.Name()), originPrefix+string(id))
	return err
}

// Released reports whether a stack has given up its name, which it does only once it is destroyed.
func (d *Directory) Released(ctx context.Context, id app.ID) (bool, error) {
	holders, err := d.Retired(ctx, AppKey(id.Name()))
	return slices.Contains(holders, releasedPrefix+string(id)), err
}

// Retired returns the holders that are noted for a key.
func (d *Directory) Retired(ctx context.Context, key string) ([]string, error) {
	return d.editRetired(ctx, key, slices.Clone)
}

func (d *Directory) editRetired(ctx context.Context, key string, edit func([]string) []string) (before []string, _ error) {
	for {
		entry, err := d.Get(ctx, retiredKeyPrefix+key)
		if err != nil && !errors.Is(err, ErrNotFound) {
			return nil, err
		}
		before = strings.Fields(string(entry.Value))
		after := edit(slices.Clone(before))
		if slices.Equal(before, after) {
			return before, nil
		}
		if _, err := d.Put(ctx, retiredKeyPrefix+key, []byte(strings.Join(after, " ")), entry.Version); !errors.Is(err, ErrConflict) {
			return before, err
		}
	}
}

// Retirements has, by key, the holders that Retire has noted.
type Retirements map[string][]string

// Has reports whether a key was taken from a holder.
func (r Retirements) Has(key, holder string) bool { return slices.Contains(r[key], holder) }

// HasEnded reports whether a stack is among Destroyed or Origins.
func (r Retirements) HasEnded(id app.ID) bool {
	return slices.ContainsFunc(r[AppKey(id.Name())], func(holder string) bool {
		noted, _ := notedStack(holder)
		return noted == id
	})
}

func notedStack(holder string) (_ app.ID, released bool) {
	id, released := strings.CutPrefix(holder, releasedPrefix)
	return app.ID(strings.TrimPrefix(id, originPrefix)), released
}

// Destroyed lists the stacks that have given up their names.
func (r Retirements) Destroyed() []app.ID { return r.stacks(true) }

// Origins lists the stacks whose copies have.
func (r Retirements) Origins() []app.ID { return r.stacks(false) }

func (r Retirements) stacks(released bool) (ids []app.ID) {
	for key, holders := range r {
		if strings.HasPrefix(key, appKeyPrefix) {
			for _, holder := range holders {
				if id, isReleased := notedStack(holder); isReleased == released {
					ids = append(ids, id)
				}
			}
		}
	}
	return ids
}

// Retirements reads them all.
func (d *Directory) Retirements(ctx context.Context) (Retirements, error) {
	return d.SurveyRetirements(ctx, nil)
}

// SurveyRetirements is Survey for them.
func (d *Directory) SurveyRetirements(ctx context.Context, gaps *Gaps) (Retirements, error) {
	all := Retirements{}
	if err := d.Survey(ctx, retiredKeyPrefix, gaps, func(entry Entry) error {
		all[strings.TrimPrefix(entry.Key, retiredKeyPrefix)] = strings.Fields(string(entry.Value))
		return nil
	}); err != nil {
		return nil, fmt.Errorf("read what was removed: %w", err)
	}
	return all, nil
}
