package volume

import (
	"maps"
	"math/rand/v2"
	"path"
	"slices"
)

// Each epoch has a new mount, so the kernel knows no name and no page of it, and
// a new PostgreSQL backend would ask for them in some twenty round trips, one
// after another. Hints let the helper process ask first, while the program is
// still being rebuilt. They are this replica's own, and only ever cost time.
const (
	maxHints       = 384       // the sessions of a large app open some 260 files
	maxHintBytes   = 256 << 10 // a file this small that is read at all is read ahead whole
	headBytes      = 32 << 10  // of a larger one, for ReadBuffered: most B-trees have their root there
	maxFetchBytes  = 16 << 20  // of all files together
	maxHintPath    = 256
	hintMinWakes   = 32
	hintExtraWakes = 32 // at random, so that hints do not all lapse in one wake
)

// hint is what is known of a path that a recent wake looked up, in vain or not.
//
// The mount cannot see a program use what the helper has fetched. So a path is
// fetched for some wakes once two in a row have asked for it, and then left for
// one wake, in which it must be asked for again.
type hint struct {
	_         struct{} `cbor:",toarray"`
	WakesLeft int      // 0: not fetched, and forgotten unless the next wake asks for it
	Content   bool
}

type fetch struct {
	Path  string
	Bytes int64 // of its content, if it is larger than maxHintBytes; zero for none at all
}

// Buffering says what a program does with a file that it has read.
type Buffering int

// The ways.
const (
	Unbuffered   Buffering = iota // it may read it again in any wake
	Buffered                      // it keeps the content, so only its first wake needs that
	BufferedSoon                  // the same, and it has read it before its first sleep
)

// ReadBuffered fetches the start of each Buffered file that recent wakes have used, for a program that has yet to read them. It does not block.
func (m *Mounted) ReadBuffered() {
	var fetches []fetch
	for _, name := range slices.Sorted(maps.Keys(m.fs.hints)) {
		if m.fs.buffering(name) == Buffered {
			fetches = append(fetches, fetch{name, headBytes})
		}
	}
	m.fetch(fetches)
}

func (f *fileSystem) buffering(name string) Buffering {
	if f.opts.Buffering == nil {
		return Unbuffered
	}
	return f.opts.Buffering(name)
}

// LookUpAhead has the kernel learn the paths, from the mount's root, that a program is about to open one after another. It does not block.
func (m *Mounted) LookUpAhead(paths []string) {
	var fetches []fetch
	for _, name := range paths {
		if m.fs.hints[name].WakesLeft == 0 {
			fetches = append(fetches, fetch{Path: name})
		}
	}
	m.fetch(fetches)
}

func (m *Mounted) fetch(fetches []fetch) {
	if len(fetches) > 0 {
		go func() { _ = askHelper(helperRequest{Dir: m.dir, Fetch: fetches}) }() // it only saves time
	}
}

// learner turns one mount's first requests into the next one's hints.
type learner struct {
	before, after map[string]hint
	paths         map[uint64]string // by inode
	room          int
}

// newLearner also returns what to fetch now.
func newLearner(before map[string]hint, buffering func(string) Buffering) (*learner, []fetch) {
	l := &learner{before: before, after: map[string]hint{}, paths: map[uint64]string{rootInode: ""}, room: maxHints}
	var fetches []fetch
	for _, name := range slices.Sorted(maps.Keys(before)) {
		if h := before[name]; h.WakesLeft > 0 {
			wanted := fetch{Path: name}
			if h.Content && buffering(name) == Unbuffered {
				wanted.Bytes = maxHintBytes
			}
			fetches = append(fetches, wanted)
			h.WakesLeft--
			l.after[name] = h
			l.room--
		}
	}
	return l, fetches
}

// lookedUp notes a name, and the inode that it stands for or 0.
func (l *learner) lookedUp(dir uint64, name string, number uint64) {
	parent, known := l.paths[dir]
	if !known || len(parent)+len(name) > maxHintPath {
		return
	}
	name = path.Join(parent, name)
	if _, have := l.after[name]; !have {
		if l.room <= 0 {
			return
		}
		l.room--
		var h hint
		if _, twice := l.before[name]; twice {
			h.WakesLeft = hintMinWakes + rand.IntN(hintExtraWakes)
		}
		l.after[name] = h
	}
	if number != 0 && len(l.paths) <= maxHints {
		l.paths[number] = name
	}
}

func (l *learner) read(n *node) {
	if name, known := l.paths[n.number]; known && n.size <= maxHintBytes {
		h := l.after[name]
		h.Content = true
		l.after[name] = h
	}
}
