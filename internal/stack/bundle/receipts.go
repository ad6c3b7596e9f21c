package bundle

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
)

// Receipts says which bundles one owner has brought to this node within Grace.
type Receipts struct {
	store *Store
	dir   string
}

// ReceiptsOf stores no more than a digest of the owner, which may be a secret.
func (s *Store) ReceiptsOf(owner string) Receipts {
	return Receipts{s, filepath.Join(s.receipts, fmt.Sprintf("%x", sha256.Sum256([]byte(owner))))}
}

// Add only warns if it fails, since a full disk must not stop a deploy to other nodes.
func (r Receipts) Add(digest string) {
	r.store.collecting.RLock()
	defer r.store.collecting.RUnlock()
	err := errors.Join(CheckDigest(digest), os.MkdirAll(r.dir, 0o700))
	if err == nil {
		err = os.WriteFile(filepath.Join(r.dir, digest), nil, 0o600)
	}
	if err != nil {
		slog.Warn("an upload was not noted", "error", err)
	}
}

// Digests lists the bundles.
func (r Receipts) Digests() (digests []string) {
	entries, _ := os.ReadDir(r.dir) // the owner must then upload them again
	for _, entry := range entries {
		if isNewer(filepath.Join(r.dir, entry.Name()), Grace) {
			digests = append(digests, entry.Name())
		}
	}
	return digests
}

// dropOldReceipts leaves to the next call what it cannot remove.
func (s *Store) dropOldReceipts() {
	files, _ := filepath.Glob(filepath.Join(s.receipts, "*", "*"))
	for _, file := range files {
		s.collecting.Lock()
		if !isNewer(file, Grace) && os.Remove(file) == nil {
			_ = os.Remove(filepath.Dir(file)) // unless it has others
		}
		s.collecting.Unlock()
	}
}
