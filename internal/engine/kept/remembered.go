package kept

import (
	"log/slog"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"tidewell/internal/store/statefile"
)

// The digests of large files outlast the node, so that no wake reads such a file again. They do not outlast
// the machine's boot: a system that is updated as an image may give new files the old numbers and times.

const (
	digestsFormat statefile.Format = "tidewell digests 1"
	// A file of leastRememberedBytes takes some 10 ms to read.
	leastRememberedBytes, mostRemembered = 16 << 20, 1024
)

type rememberedDigest struct {
	_             struct{} `cbor:",toarray"`
	Device, Inode uint64
	ChangedNs     int64
	Digest        Digest
}

type rememberedDigests struct {
	BootID  string             `cbor:"1,keyasint"`
	Digests []rememberedDigest `cbor:"2,keyasint"` // oldest first
}

var remembered struct {
	sync.Mutex
	rememberedDigests
	path string // empty if nothing is to be stored
}

// RememberDigests takes in those that an earlier node has left in a file, and keeps new ones there.
func RememberDigests(path string) {
	if id, err := os.ReadFile("/proc/sys/kernel/random/boot_id"); err == nil {
		rememberSince(path, string(id))
	}
}

func rememberSince(path, bootID string) {
	var stored rememberedDigests
	if digestsFormat.Load(path, &stored) != nil || stored.BootID != bootID { // the files are then read again
		stored = rememberedDigests{BootID: bootID}
	}
	for _, d := range stored.Digests {
		digests.Add(fileVersion{d.Device, d.Inode, unix.NsecToTimespec(d.ChangedNs)}, d.Digest)
	}
	remembered.Lock()
	defer remembered.Unlock()
	remembered.rememberedDigests, remembered.path = stored, path
}

func remember(version fileVersion, digest Digest) {
	r := &remembered
	r.Lock()
	defer r.Unlock()
	if r.path == "" {
		return
	}
	r.Digests = slices.Delete(r.Digests, 0, max(len(r.Digests)+1-mostRemembered, 0))
	r.Digests = append(r.Digests, rememberedDigest{Device: version.device, Inode: version.inode, ChangedNs: version.changed.Nano(), Digest: digest})
	if err := digestsFormat.Save(r.path, r.rememberedDigests); err != nil {
		slog.Debug("a large file will be read again after a restart", "error", err)
	}
}
