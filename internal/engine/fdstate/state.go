package fdstate

import (
	"net/netip"
	"time"

	"tidewell/internal/engine/sockopt"
)

const stateVersion = 1

// State is everything that Capture found. Lists refer to each other by index.
type State struct {
	Version      int           `cbor:"1,keyasint"`
	Tables       []table       `cbor:"2,keyasint,omitempty"`
	Descriptions []description `cbor:"3,keyasint,omitempty"`
	Externals    []string      `cbor:"4,keyasint,omitempty"` // tokens
	Pipes        []pipe        `cbor:"5,keyasint,omitempty"`
	Objects      []object      `cbor:"6,keyasint,omitempty"`
	Temp         []tempEntry   `cbor:"7,keyasint,omitempty"` // parents first
	IPC          sysV          `cbor:"8,keyasint"`

	// Older images lack the following, and older readers skip them.
	SavedNanos       int64             `cbor:"9,keyasint,omitempty"`  // the wall clock
	Linkable         map[int]linkable  `cbor:"10,keyasint,omitempty"` // by object
	Pinned           []pinnedFile      `cbor:"11,keyasint,omitempty"` // older images list only the files that looked like databases
	Modes            map[int]int       `cbor:"12,keyasint,omitempty"` // by object
	Reserved         []int             `cbor:"13,keyasint,omitempty"` // the objects on a volume that had room for their whole size
	Flocks           []mappedFlock     `cbor:"14,keyasint,omitempty"`
	StartTicks       map[int]uint64    `cbor:"15,keyasint,omitempty"` // by pid; the caller's, whose own format cannot grow unseen
	ThreadStartTicks map[string]uint64 `cbor:"40,keyasint,omitempty"` // by folder in /proc

	BootedToCountSleeps bool           `cbor:"20,keyasint,omitempty"` // the caller's too: the monotonic clock was meant to count sleeps when the tree booted
	LastGoCollections   map[int]uint64 `cbor:"21,keyasint,omitempty"` // the caller's too: by pid, where Go has that time
	Label               string         `cbor:"22,keyasint,omitempty"` // the caller's too: see capture.SaveOptions
	TempAccessedNanos   map[int]int64  `cbor:"30,keyasint,omitempty"` // by entry, unless it is the time of modification
	TempMounted         []tempEntry    `cbor:"31,keyasint,omitempty"` // folders that the sandbox makes, and whose modes and times are the program's

	TempInodes       []uint64              `cbor:"50,keyasint,omitempty"` // by entry
	LastInodes       map[string]uint64     `cbor:"51,keyasint,omitempty"` // by temporary folder: no other file may get a number up to this
	TimesWaited      map[int]time.Duration `cbor:"52,keyasint,omitempty"` // the caller's too: by thread
	ShunnedDevices   []uint64              `cbor:"61,keyasint,omitempty"` // no temporary folder may get one of these numbers
	ParentThreads    map[int]int           `cbor:"53,keyasint,omitempty"` // the caller's too: by pid, where it matters and is no leader
	PostgresTimeouts map[int][2]uint64     `cbor:"54,keyasint,omitempty"` // the caller's too: by pid
	Libraries        map[int][]Library     `cbor:"55,keyasint,omitempty"` // the caller's too: by pid
	Origin           []byte                `cbor:"70,keyasint,omitempty"` // the caller's too: the machine that it was saved on
	UsedTicks        map[string][4]uint64  `cbor:"80,keyasint,omitempty"` // the caller's too: processor times, by folder in /proc
}

// Library says where a dynamic loader has noted the numbers of a file.
type Library struct {
	_                  struct{} `cbor:",toarray"`
	NoteAt             uint64
	Numbers            [2]uint64 // device and inode
	CodeStart, CodeEnd uint64
}

// Slept returns the time since the capture, or 0 if that is unknown.
func (s *State) Slept() time.Duration {
	if s.SavedNanos == 0 {
		return 0
	}
	return max(time.Since(time.Unix(0, s.SavedNanos)), 0)
}

// table is one process's descriptor table, in ascending order.
type table struct {
	_     struct{} `cbor:",toarray"`
	NSPID int
	FDs   []descriptor
}

type descriptor struct {
	_           struct{} `cbor:",toarray"`
	Number      int
	Description int
	CloseOnExec bool
	Locks       []lock
}

type kind uint8

const (
	kindPath     kind = iota + 1 // Path, Offset, Stamp
	kindObject                   // Index into Objects, Offset
	kindPipe                     // Index into Pipes
	kindExternal                 // Index into Externals
	kindEventFD                  // Value is the count
	kindSemaphoreFD
	kindSignalFD // Value is the mask
	kindPidFD    // Value is the pid
	kindTimerFD
	kindEpoll
	kindInotify
	kindUnix
	kindUDP
)

// description is an open file description: what dup and fork share.
type description struct {
	Kind    kind           `cbor:"1,keyasint"`
	Flags   int            `cbor:"2,keyasint,omitempty"`
	Path    []byte         `cbor:"3,keyasint,omitempty"` // paths need not be UTF-8
	Offset  int            `cbor:"4,keyasint,omitempty"`
	Index   int            `cbor:"5,keyasint,omitempty"`
	Value   uint64         `cbor:"6,keyasint,omitempty"`
	Stamp   *stamp         `cbor:"7,keyasint,omitempty"`
	Owner   *owner         `cbor:"8,keyasint,omitempty"`
	Timer   *timer         `cbor:"9,keyasint,omitempty"`
	Watches []epollWatch   `cbor:"10,keyasint,omitempty"`
	Notify  []inotifyWatch `cbor:"11,keyasint,omitempty"`
	Unix    *unixSocket    `cbor:"12,keyasint,omitempty"`
	UDP     *udpSocket     `cbor:"13,keyasint,omitempty"`

	// Older images lack the following.
	Reset       bool   `cbor:"14,keyasint,omitempty"` // a Unix socket has yet to report that its peer left bytes unread
	NoHangUp    bool   `cbor:"15,keyasint,omitempty"` // a named pipe's reader has a writer, or has had none yet
	NextWatchID int    `cbor:"16,keyasint,omitempty"`
	Digest      []byte `cbor:"17,keyasint,omitempty"` // of a file with a Stamp, which it then overrules
	PeerPID     int    `cbor:"40,keyasint,omitempty"` // what SO_PEERCRED gives in the sandbox, if anything; for a listener, who made it listen
	Senders     []int  `cbor:"50,keyasint,omitempty"` // the pid of each unread message, if the socket asks for them
	Refused     bool   `cbor:"51,keyasint,omitempty"` // a UDP socket has yet to report ECONNREFUSED
}

// stamp identifies the version of a read-only file, such as a JAR, that the
// program may have indexed.
type stamp struct {
	_             struct{} `cbor:",toarray"`
	SizeBytes     int64
	ModifiedNanos int64
}

// owner says who is signalled when a description becomes ready.
type owner struct {
	_      struct{} `cbor:",toarray"`
	Type   int
	NSPID  int
	Signal int
}

type lockClass uint8

const (
	lockPOSIX lockClass = iota
	lockOFD
	lockFlock
)

type lock struct {
	_      struct{} `cbor:",toarray"`
	Class  lockClass
	Write  bool
	Start  int64
	Length int64 // 0 reaches to the end of the file
}

// mappedFlock is a flock that only the mappings of its file hold.
type mappedFlock struct {
	_     struct{} `cbor:",toarray"`
	Path  []byte
	Write bool
}

type timer struct {
	_             struct{} `cbor:",toarray"`
	Clock         int
	SetFlags      int
	ValueNanos    int64 // a wall-clock time if SetFlags says so, otherwise the time left
	IntervalNanos int64
	Ticks         uint64
}

type epollWatch struct {
	_           struct{} `cbor:",toarray"`
	Number      int      // the descriptor that it was added under
	Description int
	Events      uint32
	Data        uint64
}

type inotifyWatch struct {
	_    struct{} `cbor:",toarray"`
	ID   int
	Mask uint32
	Path []byte
}

type pipe struct {
	_         struct{} `cbor:",toarray"`
	Path      []byte   // of a named pipe
	SizeBytes int
	Unread    []byte
}

// Values of unixSocket.Peer that are not descriptions.
const (
	peerNone   = -1
	peerClosed = -2
)

type unixSocket struct {
	_         struct{} `cbor:",toarray"`
	Type      int
	Name      []byte // an absolute path, or an abstract name after a zero byte
	Listening bool
	Backlog   int
	Peer      int
	Shutdown  uint8
	Unread    [][]byte
	Options   []sockopt.Option
}

type udpSocket struct {
	_       struct{} `cbor:",toarray"`
	Local   netip.AddrPort
	Remote  netip.AddrPort
	Options []sockopt.Option
}

// object is a file without a name: a memfd, or a file deleted while in use.
type object struct {
	_       struct{} `cbor:",toarray"`
	Name    []byte
	Seals   int
	Content content
}

// linkable is what else an object needs if O_TMPFILE made it, or it was on a volume.
type linkable struct {
	_      struct{} `cbor:",toarray"`
	Folder []byte
	Mode   int
}

// pinnedFile is open on a volume, whose device number the program may remember.
type pinnedFile struct {
	_      struct{} `cbor:",toarray"`
	Path   []byte
	Device uint64
}

// tempEntry is one file, folder, link or node under /tmp or /dev/shm.
type tempEntry struct {
	_             struct{} `cbor:",toarray"`
	Path          []byte
	Mode          uint32 // with the type bits
	ModifiedNanos int64
	Target        []byte // of a symbolic link, or an earlier name of the same file
	Content       content
}

type sysV struct {
	Segments   []segment      `cbor:"1,keyasint,omitempty"`
	Semaphores []semaphoreSet `cbor:"2,keyasint,omitempty"`
	Queues     []messageQueue `cbor:"3,keyasint,omitempty"`
	// NextIDs has, by class, the id of the next object unless that is 0. Older images lack it.
	NextIDs map[string]int `cbor:"4,keyasint,omitempty"`
}

type ipcIdentity struct {
	_    struct{} `cbor:",toarray"`
	Key  int
	ID   int
	Mode int
}

type segment struct {
	_        struct{} `cbor:",toarray"`
	Identity ipcIdentity
	Content  content
}

type semaphoreSet struct {
	_        struct{} `cbor:",toarray"`
	Identity ipcIdentity
	Values   []byte // two bytes each, as GETALL gives them
}

type messageQueue struct {
	_        struct{} `cbor:",toarray"`
	Identity ipcIdentity
	Messages [][]byte // each starts with its 8-byte type
}
