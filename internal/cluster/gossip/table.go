// Package gossip keeps a small table the same on every node, without a coordinator.
//
// For each key the entry with the highest version wins. News floods over each
// node's few partners, so it arrives in a logarithmic number of hops, and a quiet
// table costs nothing. Nodes that find their digests differ compare entry hashes
// and swap what the other lacks. The table informs; it never decides.
package gossip

import (
	"strings"
	"sync"

	"github.com/zeebo/xxh3"
)

// Entry is one row of the table. Its Value must not be changed.
type Entry struct {
	_       struct{} `cbor:",toarray"`
	Key     string
	Version uint64
	Value   []byte
}

type hashedEntry struct {
	Entry
	hash uint64
}

func hashed(e Entry) hashedEntry {
	return hashedEntry{e, xxh3.HashSeed(e.Value, xxh3.HashStringSeed(e.Key, e.Version))}
}

// beats breaks a tie by hash, so that every node keeps the same entry.
func (e hashedEntry) beats(other hashedEntry) bool {
	return e.Version > other.Version || e.Version == other.Version && e.hash > other.hash
}

// Table is one node's copy. Its zero value is empty and ready.
type Table struct {
	mu        sync.Mutex
	entries   map[string]hashedEntry
	digest    uint64 // XOR of all hashes
	observers []func(Entry)
	// Expired, if set before use, names entries to drop. Such an entry takes an older one with it.
	Expired func(Entry) bool
}

// Observe calls fn for each entry whose key has the prefix: now, and whenever one
// changes. A dropped entry has no Value. It runs under the table's lock, so it must not use the table.
func (t *Table) Observe(prefix string, fn func(Entry)) {
	observer := func(e Entry) {
		if strings.HasPrefix(e.Key, prefix) {
			fn(e)
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.observers = append(t.observers, observer)
	for _, e := range t.entries {
		observer(e.Entry)
	}
}

// Merge keeps the entries that are newer than the table's, and returns them.
func (t *Table) Merge(entries []Entry) (news []Entry) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.entries == nil {
		t.entries = map[string]hashedEntry{}
	}
	for _, entry := range entries {
		e := hashed(entry)
		old, known := t.entries[e.Key]
		if known && !e.beats(old) {
			continue
		}
		if t.Expired != nil && t.Expired(entry) {
			if known {
				t.drop(old)
			}
			continue
		}
		t.entries[e.Key] = e
		t.digest ^= old.hash ^ e.hash
		news = append(news, entry)
		t.notify(entry)
	}
	return news
}

// DropExpired drops the entries that have expired since they came.
func (t *Table) DropExpired() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, e := range t.entries {
		if t.Expired(e.Entry) {
			t.drop(e)
		}
	}
}

// drop needs t.mu.
func (t *Table) drop(e hashedEntry) {
	delete(t.entries, e.Key)
	t.digest ^= e.hash
	t.notify(Entry{Key: e.Key})
}

// notify needs t.mu.
func (t *Table) notify(e Entry) {
	for _, observer := range t.observers {
		observer(e)
	}
}

// Digest is equal on two nodes when their tables are.
func (t *Table) Digest() uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.digest
}

// All returns every entry.
func (t *Table) All() []Entry {
	all, _ := t.compare(nil)
	return all
}

func (t *Table) hashes() []uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	hashes := make([]uint64, 0, len(t.entries))
	for _, e := range t.entries {
		hashes = append(hashes, e.hash)
	}
	return hashes
}

// compare returns the entries that are only here, and the hashes that are only in theirs.
func (t *Table) compare(theirs []uint64) (onlyHere []Entry, onlyThere []uint64) {
	unmatched := setOf(theirs)
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, e := range t.entries {
		if !unmatched[e.hash] {
			onlyHere = append(onlyHere, e.Entry)
		}
		delete(unmatched, e.hash)
	}
	for hash := range unmatched {
		onlyThere = append(onlyThere, hash)
	}
	return onlyHere, onlyThere
}

func (t *Table) withHashes(hashes []uint64) (found []Entry) {
	wanted := setOf(hashes)
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, e := range t.entries {
		if wanted[e.hash] {
			found = append(found, e.Entry)
		}
	}
	return found
}

func setOf(hashes []uint64) map[uint64]bool {
	set := make(map[uint64]bool, len(hashes))
	for _, hash := range hashes {
		set[hash] = true
	}
	return set
}
