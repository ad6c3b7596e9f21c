package bucket

import (
	"context"
	"errors"
	"io"
	"path"
	"strings"
)

const keyWitnesses = 5

var errOpened = errors.New("the key opens it")

// whyLocked tells a damaged header from a wrong key, which age cannot. All objects under one top folder have
// the same key, so it is right if it opens most of a few others.
func (b *Bucket) whyLocked(ctx context.Context, name string) error {
	top, _, nested := strings.Cut(name, "/")
	if !nested {
		top = ""
	}
	opened, locked := 0, 0
	for folders := []string{top}; len(folders) > 0 && opened+locked < keyWitnesses; folders = folders[1:] {
		entries, err := b.List(ctx, folders[0])
		if err != nil {
			return err
		}
		for _, entry := range entries {
			other := path.Join(folders[0], entry.Name)
			if entry.Written.IsZero() {
				folders = append(folders, other)
			} else if other != name && opened+locked < keyWitnesses {
				switch err := b.read(ctx, other, func(io.Reader) error { return errOpened }); {
				case errors.Is(err, errOpened):
					opened++
				case errors.Is(err, ErrWrongKey):
					locked++
				case !errors.Is(err, ErrDamaged) && !errors.Is(err, ErrMissing) && !errors.Is(err, ErrCold):
					return err
				}
			}
		}
	}
	if opened > locked {
		return ErrDamaged
	}
	return ErrWrongKey
}
