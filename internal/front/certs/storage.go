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
	// lockLifetime frees the lock of a node that died. Taking one too early costs
	// only a second certificate.
	lockLifetime = 2 * time.Minute
	lockPoll     = 250 * time.Millisecond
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
	held      sync.Map // lock name to the version of its entry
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
	remove := func(entry directory.Entry) error { return s.directory.Delete(ctx, entry.Key, directory.AnyVersion) }
	if _, err := s.read(ctx, key); err == nil {
		return remove(directory.Entry{Key: filePrefix + key})
	}
	return s.directory.Walk(ctx, filePrefix+key+"/", remove)
}

func (s *storage) Exists(ctx context.Context, key string) bool {
	_, err := s.Stat(ctx, key)
	return err == nil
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
	for ctx.Err() == nil {
		entry, err := s.directory.Get(ctx, lockPrefix+name)
		if err != nil && !errors.Is(err, directory.ErrNotFound) {
			return err
		}
		if taken, _ := time.Parse(time.RFC3339, string(entry.Value)); time.Since(taken).Abs() < lockLifetime {
			wait.For(ctx, lockPoll)
			continue
		}
		version, err := s.directory.Put(ctx, lockPrefix+name, []byte(time.Now().Format(time.RFC3339)), entry.Version)
		if err == nil {
			s.held.Store(name, version)
		}
		if !errors.Is(err, directory.ErrConflict) {
			return err
		}
	}
	return ctx.Err()
}

func (s *storage) Unlock(ctx context.Context, name string) error {
	version, ok := s.held.LoadAndDelete(name)
	if !ok {
		return nil
	}
	return s.directory.Delete(ctx, lockPrefix+name, version.(uint64))
}
