package certs

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/cluster/directory"
)

// oneEntry is a directory that holds a single lock.
type oneEntry struct {
	entries
	mu      sync.Mutex
	entry   directory.Entry
	changes uint64
}

func (d *oneEntry) Get(context.Context, string) (directory.Entry, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.entry.Version == 0 {
		return d.entry, directory.ErrNotFound
	}
	return d.entry, nil
}

func (d *oneEntry) Put(_ context.Context, _ string, value []byte, ifVersion uint64) (uint64, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if ifVersion != d.entry.Version {
		return 0, directory.ErrConflict
	}
	d.changes++
	d.entry = directory.Entry{Value: value, Version: d.changes}
	return d.changes, nil
}

func (d *oneEntry) Delete(_ context.Context, _ string, ifVersion uint64) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if ifVersion != d.entry.Version {
		return directory.ErrConflict
	}
	d.entry = directory.Entry{}
	return nil
}

func TestALockLastsAsLongAsItsNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := new(oneEntry)
		lockWithin := func(s *storage, patience time.Duration) error {
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			return s.Lock(ctx, domain)
		}
		_, err := dir.Put(t.Context(), "", []byte(time.Now().Format(time.RFC3339)), 0)
		require.NoError(t, err)
		first, second := &storage{directory: dir}, &storage{directory: dir}
		require.NoError(t, lockWithin(first, 5*time.Second), "its holder has died")
		require.ErrorIs(t, lockWithin(second, 5*time.Minute), context.DeadlineExceeded, "its holder lives")
		require.NoError(t, first.Unlock(t.Context(), domain))
		require.NoError(t, lockWithin(second, time.Second))
		require.NoError(t, second.Unlock(t.Context(), domain))
	})
}
