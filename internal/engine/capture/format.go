package capture

import (
	"encoding/binary"
	"fmt"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sys/unix"

	"tidewell/internal/engine/fdstate"
	"tidewell/internal/engine/kept"
)

// An image's metadata is one version byte, a tree in CBOR and, from version 2, a CBOR list of
// the digests of its Files and then, perhaps, of its Modules. The image package has checked it before it is decoded here.
// Version 3 is laid out as version 2. It marks the images that a reader of version 2 would restore wrongly.
const (
	formatVersion    = 3
	maxMetadataBytes = 1 << 30
	maxPID           = 1 << 22
	initPID          = 1
	signalCount      = 64
	siginfoBytes     = 128
	limitCount       = 16
)

var le = binary.LittleEndian

// tree is everything about a frozen tree but its pages. All ids are as its own
// pid namespace sees them.
type tree struct {
	_           struct{} `cbor:",toarray"`
	Machine     machine
	MainPID     int
	LastPID     int
	MonotonicNs int64
	BoottimeNs  int64
	Files       []mappedFile
	Processes   []*process // parents first
	Descriptors *fdstate.State
	Modules     kept.Digest `cbor:"-"` // see Keeping
}

// mappedFile is a file that is opened again by its path.
type mappedFile struct {
	_        struct{} `cbor:",toarray"`
	Path     string
	Writable bool
	// A file on a volume has no fingerprint: the seal vouches for it.
	OnVolume   bool
	SizeBytes  int64
	ModifiedNs int64
	Digest     kept.Digest `cbor:"-"`
}

type process struct {
	_          struct{} `cbor:",toarray"`
	PID        int
	Parent     int
	Group      int
	Session    int
	ExitSignal int
	Name       string
	Zombie     bool // then only WaitStatus counts of what follows
	WaitStatus uint32

	Areas          areas
	VDSOStart      uint64
	Landmarks      [11]uint64 // the addresses of struct prctl_mm_map
	Auxv           []byte
	Executable     int // index in tree.Files
	ProtectionKeys uint16

	Dir         string
	Umask       int
	Limits      [limitCount][2]uint64
	Dumpable    bool
	Subreaper   bool
	THPDisabled int
	Membarrier  int // the commands that it has registered for
	OOMScoreAdj string

	Actions        []action
	Pending        [][]byte // siginfo
	IntervalTimers [3][4]int64
	Timers         []posixTimer
	Threads        []*thread // the leader first
}

// action is a struct sigaction as the kernel takes it.
type action struct {
	_                              struct{} `cbor:",toarray"`
	Signal                         int
	Handler, Flags, Restorer, Mask uint64
}

type posixTimer struct {
	_       struct{} `cbor:",toarray"`
	ID      int
	Clock   int
	Signal  int
	Value   uint64
	Notify  int
	Thread  int
	Setting [4]int64 // struct itimerspec
}

type thread struct {
	_           struct{} `cbor:",toarray"`
	TID         int
	Name        string
	Registers   []byte // struct user_regs_struct
	XState      []byte // the XSAVE area
	Blocked     uint64
	Pending     [][]byte
	AltStack    [3]uint64
	ClearTID    uint64
	RobustList  [2]uint64
	Rseq        [3]uint64 // address, size, signature
	DeathSignal int
	Personality int
	SlackNs     int64
	Policy      int
	Nice        int
	Affinity    []byte // nil unless the thread has narrowed it
}

func (t *thread) registers() (regs unix.PtraceRegs) {
	copy(bytesOf(&regs), t.Registers)
	return regs
}

// Paths are bytes, not always UTF-8.
var (
	encoder, _ = cbor.EncOptions{String: cbor.StringToByteString}.EncMode()
	decoder, _ = cbor.DecOptions{
		ByteStringToString: cbor.ByteStringToStringAllowed, FieldNameByteString: cbor.FieldNameByteStringAllowed,
		MaxArrayElements: 1 << 22,
	}.DecMode()
)

func (t *tree) encode() ([]byte, error) {
	body, err := encoder.Marshal(t)
	if err != nil {
		return nil, fmt.Errorf("encode process state: %w", err)
	}
	digests := make([]kept.Digest, len(t.Files))
	for i, file := range t.Files {
		digests[i] = file.Digest
	}
	if t.Modules != (kept.Digest{}) {
		digests = append(digests, t.Modules)
	}
	list, err := encoder.Marshal(digests)
	if err != nil {
		return nil, fmt.Errorf("encode file digests: %w", err)
	}
	if body = append(body, list...); len(body) >= maxMetadataBytes {
		return nil, unsupported("%d MB of kernel state", len(body)>>20)
	}
	if !t.outgrowsVersion2() {
		return append([]byte{2}, body...), nil
	}
	return append([]byte{formatVersion}, body...), nil
}

// outgrowsVersion2 must be false of an ordinary tree, which may have to wake on a node that is yet to be upgraded.
func (t *tree) outgrowsVersion2() bool {
	return t.Descriptors.OutgrowsEarlierRelease()
}

func decodeTree(metadata []byte) (*tree, error) {
	if len(metadata) == 0 || len(metadata) > maxMetadataBytes {
		return nil, unusable("process state of %d bytes", len(metadata))
	}
	if metadata[0] < 1 || metadata[0] > formatVersion {
		return nil, unusable("process state has version %d, and this program reads up to %d", metadata[0], formatVersion)
	}
	t := &tree{}
	var digests []kept.Digest
	rest, err := decoder.UnmarshalFirst(metadata[1:], t)
	if err == nil && metadata[0] > 1 {
		err = decoder.Unmarshal(rest, &digests)
	}
	if err != nil {
		return nil, unusable("decode process state: %w", err)
	}
	for i := range min(len(digests), len(t.Files)) {
		t.Files[i].Digest = digests[i]
	}
	if len(digests) > len(t.Files) {
		t.Modules = digests[len(t.Files)]
	}
	if err := t.validate(); err != nil {
		return nil, unusable("check process state: %w", err)
	}
	return t, nil
}

// validate checks what the node itself relies on. The kernel checks the rest,
// as it would for the tenant.
func (t *tree) validate() error {
	known := map[int]bool{initPID: true}
	for _, p := range t.Processes {
		if p == nil || p.PID <= initPID || p.PID > maxPID || known[p.PID] || !known[p.Parent] {
			return fmt.Errorf("process %d is out of order", len(known))
		}
		known[p.PID] = true
		if !p.Zombie {
			if err := p.validate(len(t.Files)); err != nil {
				return fmt.Errorf("process %d: %w", p.PID, err)
			}
		}
	}
	if t.MainPID == initPID || !known[t.MainPID] || t.Descriptors == nil {
		return fmt.Errorf("main process %d or its descriptors are missing", t.MainPID)
	}
	return nil
}

func (p *process) validate(files int) error {
	if len(p.Threads) == 0 || p.Executable < 0 || p.Executable >= files {
		return fmt.Errorf("%d threads, executable %d", len(p.Threads), p.Executable)
	}
	if p.VDSOStart == 0 || !isTenantRange(p.VDSOStart, p.VDSOStart+pageBytes) {
		return fmt.Errorf("vdso at %#x", p.VDSOStart)
	}
	for _, timer := range p.Timers {
		if timer.ID < 0 || timer.ID > maxTimerID {
			return fmt.Errorf("timer %d", timer.ID)
		}
	}
	if !areSiginfos(p.Pending) {
		return fmt.Errorf("bad pending signal")
	}
	for i, th := range p.Threads {
		if th == nil || len(th.XState) < xsaveMinBytes || !areSiginfos(th.Pending) {
			return fmt.Errorf("bad thread %d", i)
		}
	}
	return p.Areas.validate(files)
}

func areSiginfos(list [][]byte) bool {
	for _, info := range list {
		if len(info) != siginfoBytes {
			return false
		}
	}
	return true
}
