package certs

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/caddyserver/certmagic"

	"tidewell/internal/cluster/directory"
	"tidewell/internal/wait"
)

const (
	filePrefix = "acme/"
	lockPrefix = "acme-lock/"
	// A holder writes its lock again every lockRenewal, and one that has not changed for lockLifetime is
	// a dead node's. Taking one too early costs only a second certificate.
	lockRenewal, lockLifetime = time.Second, 4 * time.Second
	lockPoll                  = 250 * time.Millisecond
)

// entries is what storage uses of the directory.
type entries interface {
	Get(ctx context.Context, key string) (directory.Entry, error)
	Put(ctx context.Context, key string, value []byte, ifVersion uint64) (uint64, error)
	Delete(ctx context.Context, key string, ifVersion uint64) error
	Walk(ctx context.Context, prefix string, visit func(directory.Entry) error) error
}

// storage is certmagic.Storage on the directory.
type storage struct {
	directory entries
	held      sync.Map // lock name to the func(context.Context) error that frees it
}

func (s *storage) Store(ctx context.Context, key string, value []byte) error {
	if isSiteKey(key) {
		if err := s.keepSiteKey(ctx, key); err != nil {
			return err
		}
	}
	return s.write(ctx, key, value)
}

func (s *storage) Load(ctx context.Context, key string) ([]byte, error) {
	if isSiteKey(key) {
		return s.loadSiteKey(ctx, key)
	}
	return s.read(ctx, key)
}

func (s *storage) write(ctx context.Context, key string, value []byte) error {
	_, err := s.directory.Put(ctx, filePrefix+key, value, directory.AnyVersion)
	return err
}

func (s *storage) read(ctx context.Context, key string) ([]byte, error) {
	entry, err := s.directory.Get(ctx, filePrefix+key)
	if errors.Is(err, directory.ErrNotFound) {
		err = fs.ErrNotExist
	}
	return entry.Value, err
}

func (s *storage) Delete(ctx context.Context, key string) error {
	if s.outlastsDelete(ctx, key) {
		return nil
	}
	remove := func(entry directory.Entry) error { return s.directory.Delete(ctx, entry.Key, directory.AnyVersion) }
	if _, err := s.read(ctx, key); err == nil {
		return remove(directory.Entry{Key: filePrefix + key})
	}
	return s.directory.Walk(ctx, filePrefix+key+"/", remove)
}

// Exists is asked only about files. It cannot fail, and false has a new certificate ordered, so that takes the directory's word.
func (s *storage) Exists(ctx context.Context, key string) bool {
	_, err := s.Load(ctx, key)
	return !errors.Is(err, fs.ErrNotExist)
}

func (s *storage) Stat(ctx context.Context, key string) (certmagic.KeyInfo, error) {
	value, err := s.Load(ctx, key)
	if errors.Is(err, fs.ErrNotExist) {
		_, err = s.List(ctx, key, false)
		return certmagic.KeyInfo{Key: key}, err
	}
	return certmagic.KeyInfo{Key: key, Size: int64(len(value)), IsTerminal: true}, err
}

func (s *storage) List(ctx context.Context, path string, recursive bool) (keys []string, err error) {
	folder := filePrefix + path + "/"
	err = s.directory.Walk(ctx, folder, func(entry directory.Entry) error {
		name := strings.TrimPrefix(entry.Key, folder)
		if !recursive {
			name, _, _ = strings.Cut(name, "/")
		}
		keys = append(keys, path+"/"+name)
		return nil
	})
	if err == nil && len(keys) == 0 {
		err = fs.ErrNotExist
	}
	return slices.Compact(keys), err
}

func (s *storage) Lock(ctx context.Context, name string) error {
	var seen uint64
	for seenAt := time.Now(); ctx.Err() == nil; {
		entry, err := s.directory.Get(ctx, lockPrefix+name)
		if err != nil && !errors.Is(err, directory.ErrNotFound) {
			return err
		}
		if entry.Version != seen {
			seen, seenAt = entry.Version, time.Now()
		}
		if err == nil && time.Since(seenAt) < lockLifetime {
			wait.For(ctx, lockPoll)
			continue
		}
		version, err := s.writeLock(ctx, name, entry.Version)
		if err == nil {
			s.held.Store(name, s.hold(name, version))
		}
		if !errors.Is(err, directory.ErrConflict) {
			return err
		}
	}
	return ctx.Err()
}

// writeLock stores the time, by which older nodes judge a lock.
func (s *storage) writeLock(ctx context.Context, name string, ifVersion uint64) (uint64, error) {
	return s.directory.Put(ctx, lockPrefix+name, []byte(time.Now().Format(time.RFC3339)), ifVersion)
}

// hold renews a lock until it is freed or taken.
func (s *storage) hold(name string, version uint64) (free func(context.Context) error) {
	holding, stop := context.WithCancel(context.Background())
	var renewing sync.WaitGroup
	renewing.Go(func() {
		for err := error(nil); !errors.Is(err, directory.ErrConflict) && wait.For(holding, lockRenewal); {
			ctx, cancel := context.WithTimeout(context.Background(), lockLifetime)
			var next uint64
			if next, err = s.writeLock(ctx, name, version); err == nil {
				version = next
			}
			cancel()
		}
	})
	return func(ctx context.Context) error {
		stop()
		renewing.Wait()
		return s.directory.Delete(ctx, lockPrefix+name, version)
	}
}

func (s *storage) Unlock(ctx context.Context, name string) error {
	free, ok := s.held.LoadAndDelete(name)
	if !ok {
		return nil
	}
	return free.(func(context.Context) error)(ctx)
}
