package bucket

import (
	"context"
	"errors"
	"io"
	"iter"
	"path"
	"strings"
)

const mostWitnesses = 5

var errOpened = errors.New("the key opens it")

// whyLocked tells a damaged header from a wrong key, which age cannot. All objects under one top folder have
// the same key, so it is right if it opens most of a few others.
func (b *Bucket) whyLocked(ctx context.Context, name string) error {
	opened, locked := 0, 0
	for other, err := range b.beside(ctx, name) {
		if err == nil {
			err = b.whyFailed(ctx, other, b.read(ctx, other, func(io.Reader) error { return errOpened }))
		}
		switch {
		case errors.Is(err, errOpened):
			opened++
		case errors.Is(err, ErrWrongKey):
			locked++
		case !errors.Is(err, ErrDamaged) && !errors.Is(err, ErrMissing) && !errors.Is(err, ErrCold):
			return err
		}
		if opened+locked == mostWitnesses {
			break
		}
	}
	if opened > locked {
		return ErrDamaged
	}
	return ErrWrongKey
}

// beside yields the other objects under a name's top folder, the shallowest first.
func (b *Bucket) beside(ctx context.Context, name string) iter.Seq2[string, error] {
	top, _, nested := strings.Cut(name, "/")
	if !nested {
		top = ""
	}
	return func(yield func(string, error) bool) {
		for folders := []string{top}; len(folders) > 0; folders = folders[1:] {
			entries, err := b.List(ctx, folders[0])
			if err != nil {
				yield("", err)
				return
			}
			for _, entry := range entries {
				if other := path.Join(folders[0], entry.Name); entry.Written.IsZero() {
					folders = append(folders, other)
				} else if other != name && !yield(other, nil) {
					return
				}
			}
		}
	}
}
