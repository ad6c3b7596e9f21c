package audit

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"tidewell/internal/store/statefile"
)

// What limited tokens may add in a day. Beyond that their calls are refused, since dropping old lines would let a flood wipe out its traces.
const (
	tokenBytesPerDay = 8 << 20
	trailBytesPerDay = 2 * tokenBytesPerDay
)

// ErrSpent means that a token or its account has had all its lines for the day.
var ErrSpent = errors.New("has filled its audit for today, so until midnight UTC it can neither change anything nor read secrets")

// page is one trail's day.
type page struct {
	Trail Trail  `cbor:"1,keyasint"`
	Day   string `cbor:"2,keyasint"`
}

func (p page) check() error {
	if _, err := time.Parse(time.DateOnly, p.Day); err != nil || !p.Trail.IsValid() {
		return fmt.Errorf("bad page %.100q of %.20q", p.Trail, p.Day)
	}
	return nil
}

// files are the pages on this node's disk.
type files struct {
	dir string

	merging sync.Mutex
	digests sync.Map // a knownDigest by page, until the next daily round
	shares  sync.Map // an operatorShare by page, likewise
	mu      sync.Mutex
	// recent has the pages whose names are known to be synced, with the bytes that each token has added since. It is emptied daily.
	recent map[page]map[string]int
}

func (f *files) pathOf(p page) string { return filepath.Join(f.dir, string(p.Trail), p.Day) }

// spend counts a limited token's line against its day, unless that is full.
func (f *files) spend(p page, token string, bytes int) bool {
	if info, err := os.Stat(f.pathOf(p)); err == nil && info.Size() >= trailBytesPerDay && info.Size()-f.operatorBytes(p) >= trailBytesPerDay {
		return false
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	spent := f.recent[p]
	if spent[token] >= tokenBytesPerDay {
		return false
	} else if spent != nil {
		spent[token] += bytes
	}
	return true
}

// operatorShare is what the operator's lines take of a page's first bytes.
type operatorShare struct{ read, bytes int64 }

// operatorBytes reads only what the page has gained. A failure leaves the count as it was.
func (f *files) operatorBytes(p page) int64 {
	known, _ := f.shares.Load(p)
	share, _ := known.(operatorShare)
	file, err := os.Open(f.pathOf(p))
	if err != nil {
		return share.bytes
	}
	defer file.Close()
	gained, _ := io.ReadAll(io.NewSectionReader(file, share.read, math.MaxInt64-share.read))
	for line := range wholeLines(gained) {
		if decoded, ok := line.decode(); ok && decoded.Token == Operator {
			share.bytes += int64(len(line))
		}
	}
	share.read += int64(len(gained))
	f.shares.Store(p, share)
	return share.bytes
}

// add returns once the lines are durable.
func (f *files) add(p page, lines []byte) error {
	path := f.pathOf(p)
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := file.Write(lines); err != nil {
		return err
	} else if err := file.Sync(); err != nil {
		return err
	}
	return f.syncName(p)
}

func (f *files) syncName(p page) error {
	f.mu.Lock()
	isSynced := f.recent[p] != nil
	if f.mu.Unlock(); isSynced {
		return nil
	}
	for _, dir := range []string{filepath.Dir(f.pathOf(p)), f.dir, filepath.Dir(f.dir)} {
		if err := statefile.SyncDir(dir); err != nil {
			return err
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.recent[p] == nil {
		f.recent[p] = map[string]int{}
	}
	return nil
}

func (f *files) read(p page) ([]byte, error) {
	content, err := os.ReadFile(f.pathOf(p))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return content, err
}

// hashes tells a page's lines apart. A line that was sent twice is there twice.
func hashes(content []byte) map[uint64]bool {
	set := map[uint64]bool{}
	for line := range wholeLines(content) {
		set[xxh3.Hash(line)] = true
	}
	return set
}

func digestOf(content []byte) (digest uint64) {
	for hash := range hashes(content) {
		digest += hash
	}
	return digest
}

type knownDigest struct {
	bytes  int64
	digest uint64
}

// digest reads a page only if it has grown, so that a trail which is compared often costs only today's.
func (f *files) digest(p page) (uint64, error) {
	info, err := os.Stat(f.pathOf(p))
	if err != nil {
		return 0, unlessAbsent(err)
	} else if known, ok := f.digests.Load(p); ok && known.(knownDigest).bytes == info.Size() {
		return known.(knownDigest).digest, nil
	}
	content, err := f.read(p)
	now := knownDigest{int64(len(content)), digestOf(content)}
	if err == nil {
		f.digests.Store(p, now)
	}
	return now.digest, err
}

// merge adds those of the lines that the page lacks.
func (f *files) merge(p page, lines []byte) error {
	f.merging.Lock()
	defer f.merging.Unlock()
	content, err := f.read(p)
	if err != nil {
		return err
	}
	var fresh []byte
	has := hashes(content)
	for line := range wholeLines(lines) {
		if hash := xxh3.Hash(line); !has[hash] {
			fresh, has[hash] = append(fresh, line...), true
		}
	}
	if len(fresh) == 0 {
		return nil
	}
	return f.add(p, fresh)
}

func (f *files) trails() (trails []Trail, _ error) {
	entries, err := os.ReadDir(f.dir)
	for _, entry := range entries {
		if t := Trail(entry.Name()); entry.IsDir() && t.IsValid() {
			trails = append(trails, t)
		}
	}
	return trails, unlessAbsent(err)
}

// pagesOf lists the oldest first.
func (f *files) pagesOf(t Trail) (pages []page, _ error) {
	entries, err := os.ReadDir(filepath.Join(f.dir, string(t)))
	for _, entry := range entries {
		if p := (page{t, entry.Name()}); p.check() == nil {
			pages = append(pages, p)
		}
	}
	return pages, unlessAbsent(err)
}

func unlessAbsent(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (f *files) forgetBefore(now time.Time) {
	f.shares.Clear()
	f.mu.Lock()
	defer f.mu.Unlock()
	for p := range f.recent {
		if p.Day < dayOf(now) {
			delete(f.recent, p)
		}
	}
}

// expire deletes the pages that are older than KeptFor.
func (f *files) expire(now time.Time) error {
	trails, failures := f.trails()
	for _, t := range trails {
		pages, err := f.pagesOf(t)
		for ; len(pages) > 0 && isExpired(pages[0], now); pages = pages[1:] {
			err = errors.Join(err, os.Remove(f.pathOf(pages[0])))
		}
		if failures = errors.Join(failures, err); len(pages) == 0 {
			_ = os.Remove(filepath.Join(f.dir, string(t))) // unless a line has just come
		}
	}
	return failures
}

func isExpired(p page, now time.Time) bool { return p.Day < dayOf(now.Add(-KeptFor)) }
