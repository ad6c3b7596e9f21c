package directory

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"tidewell/internal/format"
	"tidewell/internal/store/group"
	"tidewell/internal/store/statefile"
)

const (
	storeFormat  statefile.Format = "tidewell directory shard 1"
	changeFormat statefile.Format = "dir 1"

	// refused is the verdict of a change whose condition failed. Otherwise it is the change's index.
	refused uint64 = 0
	// rememberedChanges is how many verdicts a shard keeps for repeated requests.
	rememberedChanges = 256
	// changeLife is the part of that in which a repeat is proposed. The rest is for proposals that are under way.
	changeLife = rememberedChanges / 2

	maxScanEntries = 4096
	maxScanBytes   = 1 << 20
)

// change is a record in a shard's log.
type change struct {
	Key       string `cbor:"1,keyasint"`
	Value     []byte `cbor:"2,keyasint,omitempty"`
	Delete    bool   `cbor:"3,keyasint,omitempty"`
	IfVersion uint64 `cbor:"4,keyasint,omitempty"`
	// Token is random, and the same on every repeat of one request.
	Token uint64 `cbor:"5,keyasint"`
	// Level is the sender's. It and Guard are explained in guard.go.
	Level format.Level `cbor:"6,keyasint,omitempty"`
	Guard bool         `cbor:"7,keyasint,omitempty"`
}

type outcome struct {
	_              struct{} `cbor:",toarray"`
	Token, Verdict uint64
}

type contents struct {
	Applied uint64          `cbor:"1,keyasint"`
	Entries []Entry         `cbor:"2,keyasint"` // sorted by key
	Recent  []outcome       `cbor:"3,keyasint"`
	Guarded map[string]bool `cbor:"4,keyasint,omitempty"` // by key
}

// store is one replica of a shard: all in memory, and checkpointed as one file.
type store struct {
	path string

	mu sync.RWMutex
	contents
}

// OpenShard opens the machine of a shard's group.
func OpenShard(dir string) (group.Machine, error) {
	s := &store{path: filepath.Join(dir, "entries"), contents: contents{Guarded: map[string]bool{}}}
	err := storeFormat.Load(s.path, &s.contents)
	if errors.Is(err, statefile.ErrOtherFormat) {
		err = guardedStoreFormat.Load(s.path, &s.contents)
	}
	if errors.Is(err, statefile.ErrDamaged) {
		return nil, fmt.Errorf("%w: %w", group.ErrDamaged, err)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return s, nil
}

func (s *store) Applied() uint64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.contents.Applied
}

func (s *store) Apply(index uint64, record []byte) (any, error) {
	var c change
	if err := decodeEither(changeFormat, guardingFormat, record, &c); err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.contents.Applied = index
	if i := slices.IndexFunc(s.Recent, func(o outcome) bool { return o.Token == c.Token }); i >= 0 {
		return s.Recent[i].Verdict, nil
	}
	verdict := s.change(index, c)
	s.Recent = append(s.Recent[max(0, len(s.Recent)+1-rememberedChanges):], outcome{Token: c.Token, Verdict: verdict})
	return verdict, nil
}

func (s *store) change(index uint64, c change) (verdict uint64) {
	at, found := s.find(c.Key)
	version := Absent
	if found {
		version = s.Entries[at].Version
	}
	entry := Entry{Key: c.Key, Value: c.Value, Version: index}
	switch {
	case c.IfVersion != AnyVersion && c.IfVersion != version:
		return refused
	case s.Guarded[c.Key] && !c.passesGuard(s.Entries[at].Value):
		return refused
	case c.Delete && found:
		delete(s.Guarded, c.Key)
		s.Entries = slices.Delete(s.Entries, at, at+1)
	case c.Delete:
	case found:
		s.Entries[at] = entry
	default:
		s.Entries = slices.Insert(s.Entries, at, entry)
	}
	if c.Guard && !c.Delete {
		s.Guarded[c.Key] = true
	}
	return index
}

func (s *store) find(key string) (int, bool) {
	return slices.BinarySearchFunc(s.Entries, key, func(e Entry, key string) int { return strings.Compare(e.Key, key) })
}

func (s *store) get(key string) reply {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if at, found := s.find(key); found {
		return reply{Entries: []Entry{s.Entries[at]}, Guarded: s.Guarded[key]}
	}
	return reply{}
}

func (s *store) scan(want scan) (r reply) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	at, _ := s.find(max(want.Prefix, want.After+"\x00"))
	size := 0
	for _, e := range s.Entries[at:] {
		if !strings.HasPrefix(e.Key, want.Prefix) {
			break
		}
		if r.More = len(r.Entries) >= max(want.Limit, 1) || size > maxScanBytes; r.More {
			break
		}
		r.Entries = append(r.Entries, e)
		size += len(e.Key) + len(e.Value)
	}
	return r
}

func (s *store) clone() contents {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return contents{s.contents.Applied, slices.Clone(s.Entries), slices.Clone(s.Recent), maps.Clone(s.Guarded)}
}

// Salvage implements group.Salvager. The changes that are lost may have revoked any token.
func (s *store) Salvage(uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.Entries = slices.DeleteFunc(s.Entries, func(e Entry) bool {
		name, isToken := strings.CutPrefix(e.Key, TokenKeyPrefix)
		if isToken {
			slog.Warn("a token was revoked with the recovery of its shard; make it again if it is still wanted", "token", name)
		}
		return isToken
	})
}

func (s *store) Checkpoint() error {
	c := s.clone()
	return c.format().Save(s.path, c)
}

func (s *store) Snapshot() (uint64, group.SnapshotData, error) {
	c := s.clone()
	data, err := c.format().Encode(c)
	return c.Applied, snapshot{bytes.NewReader(data)}, err
}

type snapshot struct{ *bytes.Reader }

func (snapshot) Close() error { return nil }

func (s *store) Restore(index uint64, data io.Reader) error {
	content, err := io.ReadAll(io.LimitReader(data, statefile.MaxBytes))
	if err != nil {
		return fmt.Errorf("read a shard's copy: %w", err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	clear(s.Guarded)
	err = decodeEither(storeFormat, guardedStoreFormat, content, &s.contents)
	s.contents.Applied = index
	return err
}

func (s *store) Close() error { return nil }
