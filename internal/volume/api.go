// Package volume is a replicated file system.
package volume

import (
	"context"
	"errors"
	"io"
)

// ErrCorrupt marks damage that this replica cannot mend by itself.
var ErrCorrupt = errors.New("volume is damaged")

// BlockID names the content of one block of a file, on any replica.
type BlockID struct {
	Inode uint64 `cbor:"1,keyasint"`
	Block uint64 `cbor:"2,keyasint"`
	Sum   uint64 `cbor:"3,keyasint"`
}

// Options configures a Store. The zero value is valid.
type Options struct {
	// FetchBlock asks the other replicas' ReadBlock for a block that failed its checksum.
	FetchBlock func(ctx context.Context, id BlockID) ([]byte, error)
	// OnDamage is called once, on its own goroutine, when the replica must be rebuilt.
	OnDamage func(error)
}

// Store is one replica of a volume.
type Store struct{}

// Open loads the last checkpoint in dir. It creates nothing until the first Apply.
func Open(dir string, opts Options) (*Store, error) { return nil, errors.ErrUnsupported }

// Apply carries out a committed batch. It skips an index that it already has.
func (s *Store) Apply(index uint64, batch []byte) error { return errors.ErrUnsupported }

// Checkpoint makes everything applied so far durable.
func (s *Store) Checkpoint() error { return errors.ErrUnsupported }

// Warm starts reading the blocks that recent wakes needed, and returns at once.
func (s *Store) Warm() {}

// UsedBytes returns what the volume counts against its quota.
func (s *Store) UsedBytes() int64 { return 0 }

// ReadBlock serves another replica's FetchBlock.
func (s *Store) ReadBlock(id BlockID) ([]byte, error) { return nil, errors.ErrUnsupported }

// Snapshot is a volume as of one index.
type Snapshot struct{}

// Snapshot pins the present state; Apply may go on while it is streamed.
func (s *Store) Snapshot() (*Snapshot, error) { return nil, errors.ErrUnsupported }

// WriteTo streams the snapshot. The stream marks its own end.
func (s *Snapshot) WriteTo(w io.Writer) (int64, error) { return 0, errors.ErrUnsupported }

// Close releases the snapshot.
func (s *Snapshot) Close() error { return nil }

// Restore durably replaces the store by a snapshot. It reads no byte past the snapshot's end.
func (s *Store) Restore(r io.Reader) error { return errors.ErrUnsupported }

// Close releases the store without a checkpoint.
func (s *Store) Close() error { return nil }

// Log replicates batches.
type Log interface {
	// Append proposes a batch after all earlier ones, without blocking. The channel yields nil once
	// the batch is on a quorum's disks and applied to the mounted Store. An error is final.
	Append(batch []byte) (done <-chan error)
}

// MountOptions configures Mount.
type MountOptions struct {
	Dir        string // the mount point, made if missing
	UID        int    // user and group that own every file
	QuotaBytes int64  // zero: no limit
}

// Mounted is a volume that this node may write, for one epoch.
type Mounted struct{}

// Mount serves store at opts.Dir. Call it once every batch of earlier epochs is applied.
func Mount(store *Store, log Log, opts MountOptions) (*Mounted, error) {
	return nil, errors.ErrUnsupported
}

// Dir returns the mount point.
func (m *Mounted) Dir() string { return "" }

// SetQuota changes the limit.
func (m *Mounted) SetQuota(bytes int64) {}

// Flush returns once all that was written before the call is committed.
func (m *Mounted) Flush(ctx context.Context) error { return errors.ErrUnsupported }

// Abort fails every waiting and later call, drops what is not committed, and unmounts.
func (m *Mounted) Abort() {}
