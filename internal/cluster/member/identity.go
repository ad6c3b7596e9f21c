package member

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tidewell/internal/cluster/gossip"
	"tidewell/internal/peer"
	"tidewell/internal/store/statefile"
	"tidewell/internal/wait"
)

const (
	identityFormat statefile.Format = "tidewell identity 1"
	tableFormat    statefile.Format = "tidewell gossip 1"

	identityName = ".identity"
	tableName    = "gossip"

	// counterGap bounds the rollback that can go unseen on a busy node.
	// On a swamped disk it stretches, so that saving takes a tenth of the time at most.
	counterGap       = time.Second
	maxCounterGap    = 15 * time.Second
	saveShareInverse = 10
	// Neighbours' counters are saved less often: one is lost only if all its witnesses crash too.
	witnessedSaveTicks = 5
)

type identity struct {
	ID      peer.ID `cbor:"1,keyasint"`
	Cluster uint64  `cbor:"2,keyasint"` // zero until the node has joined
	// Counter rises at each start, and as long as the node takes part in groups.
	Counter uint64 `cbor:"3,keyasint"`
	// Witnessed holds the highest counter that each neighbour has shown.
	Witnessed map[peer.ID]uint64 `cbor:"4,keyasint"`
	Draining  bool               `cbor:"5,keyasint,omitempty"`
	Founders  []peer.ID          `cbor:"6,keyasint,omitempty"`
	Seedless  bool               `cbor:"7,keyasint,omitempty"`
	// YieldTo is an address in the cluster that this node should have joined.
	YieldTo string `cbor:"8,keyasint,omitempty"`
	// Birth is that of the file which this was written to.
	Birth statefile.Birth `cbor:"9,keyasint"`
}

// identityFile shows a change only once it is on disk, as a neighbour must never
// witness a counter that a crash could take back.
type identityFile struct {
	path    string
	reserve *statefile.Reserve
	// doubted says that it was found in a copy of its file, as after a restore from a backup, and has yet to be vouched for.
	doubted atomic.Bool
	saveMu  sync.Mutex // taken before mu

	mu        sync.Mutex
	saved     identity
	witnessed map[peer.ID]uint64 // runs ahead of saved.Witnessed
}

// loadIdentity returns a fresh, unsaved identity if dir has none, and then leaves dir empty.
func loadIdentity(dir string) (*identityFile, error) {
	f := &identityFile{path: filepath.Join(dir, identityName), witnessed: map[peer.ID]uint64{}}
	err := identityFormat.Load(f.path, &f.saved)
	switch {
	case err == nil && f.saved.YieldTo == "":
		maps.Copy(f.witnessed, f.saved.Witnessed)
		birth, err := statefile.BirthOf(f.path)
		f.doubted.Store(f.saved.Birth != statefile.Birth{} && f.saved.Birth != birth)
		return f, err
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("load %s: %w; to rejoin as a new node, move %s away", f.path, err, dir)
	}
	f.saved = identity{ID: peer.NewID(), YieldTo: f.saved.YieldTo}
	if entries, err := os.ReadDir(dir); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	} else if len(entries) > 0 {
		if _, err := discard(dir); err != nil {
			return nil, err
		}
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	return f, statefile.SyncDir(filepath.Dir(dir))
}

func discardedDir(dir string) string { return dir + ".discarded" }

// DiscardedDirs returns the folders that this node's former selves have left.
func DiscardedDirs(guardedDir string) (dirs []string, _ error) {
	entries, err := os.ReadDir(filepath.Dir(guardedDir))
	for _, entry := range entries {
		if dir := filepath.Join(filepath.Dir(guardedDir), entry.Name()); entry.IsDir() && strings.HasPrefix(dir, discardedDir(guardedDir)) {
			dirs = append(dirs, dir)
		}
	}
	return dirs, err
}

// IsOfSecondCluster reports whether one of those was set aside as its node yielded.
func IsOfSecondCluster(dir string) bool {
	var was identity
	return identityFormat.Load(filepath.Join(dir, identityName), &was) == nil && was.YieldTo != ""
}

// discard sets a folder aside in one step, identity and all. It may have the only copy
// of some writes, so only the operator deletes it.
func discard(dir string) (aside string, _ error) {
	aside = discardedDir(dir)
	err := os.Rename(dir, aside)
	for n := 2; errors.Is(err, fs.ErrExist); n++ {
		aside = fmt.Sprint(discardedDir(dir), ".", n)
		err = os.Rename(dir, aside)
	}
	if err != nil {
		return "", fmt.Errorf("set old replicas aside: %w", err)
	}
	return aside, statefile.SyncDir(filepath.Dir(dir))
}

func (f *identityFile) get() identity {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.saved
}

func (f *identityFile) update(change func(*identity)) error {
	f.saveMu.Lock()
	defer f.saveMu.Unlock()
	f.mu.Lock()
	next := f.saved
	next.Witnessed = maps.Clone(f.witnessed)
	f.mu.Unlock()
	change(&next)
	born := func(birth statefile.Birth) any {
		if !f.doubted.Load() {
			next.Birth = birth
		}
		return next
	}
	if err := f.reserve.Lend(func() error { return identityFormat.SaveBorn(f.path, born) }); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.saved = next
	return nil
}

func (f *identityFile) raiseCounter() error { return f.update(func(i *identity) { i.Counter++ }) }

// witness notes another node's counter, and returns the highest that it has shown.
func (f *identityFile) witness(id peer.ID, counter uint64) uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.witnessed[id] = max(f.witnessed[id], counter)
	return f.witnessed[id]
}

// flush saves what was witnessed since the last save.
func (f *identityFile) flush() error {
	f.mu.Lock()
	clean := maps.Equal(f.witnessed, f.saved.Witnessed)
	f.mu.Unlock()
	if clean {
		return nil
	}
	return f.update(func(*identity) {})
}

// loadTable restores the last run's table. A node that has lost its identity
// keeps only some addresses from it, to find its cluster again.
func (l *List) loadTable() {
	var entries []gossip.Entry
	if err := tableFormat.Load(filepath.Join(l.cfg.Dir, tableName), &entries); err != nil && !errors.Is(err, fs.ErrNotExist) {
		l.cfg.Logger.Warn("ignoring the saved list of nodes", "error", err)
	}
	identity := l.identity.get()
	switch {
	case identity.Cluster != 0:
		l.Gossip.Merge(entries)
	case identity.YieldTo != "":
		l.joining.addSighting(identity.YieldTo)
	default:
		for _, e := range entries {
			if r, ok := decodeRecord(e); ok && r.Health != Retired && r.PeerAddr != l.cfg.Advertise {
				l.joining.addSighting(r.PeerAddr)
			}
		}
	}
}

// SaveTable makes the gossip table durable now. It is also saved as it changes.
func (l *List) SaveTable() error {
	l.saveMu.Lock()
	defer l.saveMu.Unlock()
	digest := l.Gossip.Digest()
	if digest == l.savedDigest {
		return nil
	}
	save := func() error { return tableFormat.Save(filepath.Join(l.cfg.Dir, tableName), l.Gossip.All()) }
	if err := l.cfg.Reserve.Lend(save); err != nil {
		return err
	}
	l.savedDigest = digest
	return nil
}

// Touch says that the guarded folder may be changing, so the counter must rise soon.
func (l *List) Touch() {
	if !l.touched.Load() {
		l.touched.Store(true)
	}
}

// persistLoop writes nothing while the node and the cluster are idle.
func (l *List) persistLoop() {
	failing, gap := false, counterGap
	var lastExpiry time.Time
	lastWell := time.Now()
	for tick := 0; wait.For(l.ctx, gap); tick++ {
		var err error
		began := time.Now()
		if time.Since(lastExpiry) > expiryGap {
			lastExpiry = began
			l.forgetRetired()
		}
		l.cfg.Reserve.Refill()
		if l.touched.Swap(false) || l.mayBeUnwritable() {
			err = l.identity.raiseCounter()
			l.wakeProbes()
		}
		if !isRefusal(err) {
			lastWell = time.Now()
		} else if began.Sub(lastWell) > unwritableGaps*l.cfg.ProbeGap && l.isReplaceable() {
			l.cancel(fmt.Errorf("%w: %w", errUnwritable, err))
		}
		if tick%witnessedSaveTicks == 0 {
			err = errors.Join(err, l.identity.flush())
		}
		if tick%(1+l.Count()/200) == 0 { // a large table is saved less often
			err = errors.Join(err, l.SaveTable())
		}
		if err != nil && !failing {
			l.cfg.Logger.Warn("could not save membership state", "error", err)
		}
		failing = err != nil
		l.unwritable.Store(isRefusal(err))
		gap = min(max(counterGap, time.Since(began)*saveShareInverse), maxCounterGap)
	}
}
