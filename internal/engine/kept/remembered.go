package kept

import (
	"log/slog"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"tidewell/internal/store/statefile"
)

// The digests of large files outlast the node, so that no wake reads such a file again. A boot may number
// the devices anew, so after one a file is found by its name. A system that is updated as an image may give new files
// the old inode numbers and times, so only a time of change that has a fraction of a second vouches for one then.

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

// namedDigest is that of a file whose name is the same outside a sandbox.
type namedDigest struct {
	_    struct{} `cbor:",toarray"`
	Path string
	Of   rememberedDigest
}

type rememberedDigests struct {
	BootID  string             `cbor:"1,keyasint"`
	Digests []rememberedDigest `cbor:"2,keyasint"` // oldest first
	Named   []namedDigest      `cbor:"3,keyasint"` // likewise; these outlast the boot
}

var remembered struct {
	sync.Mutex
	rememberedDigests
	path string // empty if nothing is to be stored
}

// RememberDigests takes in those that an earlier node has left in a file, and keeps new ones there.
func RememberDigests(path string) {
	if id, err := os.ReadFile("/proc/sys/kernel/random/boot_id"); err == nil {
		go findByName(rememberSince(path, string(id))) // a shared folder may hang
	}
}

func rememberSince(path, bootID string) []namedDigest {
	var stored rememberedDigests
	if digestsFormat.Load(path, &stored) != nil { // the files are then read again
		stored = rememberedDigests{}
	}
	if stored.BootID != bootID {
		stored.BootID, stored.Digests = bootID, nil
	}
	for _, d := range stored.Digests {
		digests.Add(fileVersion{d.Device, d.Inode, unix.NsecToTimespec(d.ChangedNs)}, d.Digest)
	}
	remembered.Lock()
	defer remembered.Unlock()
	remembered.rememberedDigests, remembered.path = stored, path
	return slices.Clone(stored.Named)
}

func findByName(named []namedDigest) {
	for _, n := range named {
		if version, ok := versionAt(n.Path); ok && version.inode == n.Of.Inode && version.changed.Nano() == n.Of.ChangedNs {
			digests.Add(version, n.Of.Digest)
		}
	}
}

func versionAt(path string) (fileVersion, bool) {
	var stat unix.Stat_t
	err := unix.Stat(path, &stat)
	return versionOf(&stat), err == nil
}

// appendWithin drops the oldest past mostRemembered.
func appendWithin[T any](list []T, added T) []T {
	return append(slices.Delete(list, 0, max(len(list)+1-mostRemembered, 0)), added)
}

func remember(name string, version fileVersion, digest Digest) {
	outside, exists := versionAt(name)
	r := &remembered
	r.Lock()
	defer r.Unlock()
	if r.path == "" {
		return
	}
	d := rememberedDigest{Device: version.device, Inode: version.inode, ChangedNs: version.changed.Nano(), Digest: digest}
	if r.Digests = appendWithin(r.Digests, d); exists && outside == version && version.changed.Nsec != 0 {
		r.Named = appendWithin(slices.DeleteFunc(r.Named, func(n namedDigest) bool { return n.Path == name }), namedDigest{Path: name, Of: d})
	}
	if err := digestsFormat.Save(r.path, r.rememberedDigests); err != nil {
		slog.Debug("a large file will be read again after a restart", "error", err)
	}
}
