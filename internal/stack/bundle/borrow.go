package bundle

import (
	"archive/tar"
	"cmp"
	"errors"
	"io"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sys/unix"

	"tidewell/internal/store/mask"
)

// An archive that a node has made may borrow files from other bundles, its lenders. Its first entry
// names those, and a borrowed file is a hard link to /DIGEST/PATH, which releases before level 5 refuse.
const (
	lendersRecord = "TIDEWELL.lenders"
	parentRecord  = "TIDEWELL.parent"
	sharesRecord  = "TIDEWELL.shares"
)

// lineage is what an archive's first entry says.
type lineage struct {
	lenders []string
	parent  string // the lender that is an earlier release, if any
	// shares says that its files may be links, now or once it lends. They then get masks, before any app sees them.
	shares bool
}

func (l lineage) write(archive *tar.Writer) error {
	if !l.shares {
		return nil
	}
	records := map[string]string{lendersRecord: strings.Join(l.lenders, " "), parentRecord: l.parent, sharesRecord: "yes"}
	return archive.WriteHeader(&tar.Header{Typeflag: tar.TypeXGlobalHeader, PAXRecords: records})
}

func readLineage(archive io.Reader) (lineage, error) {
	decoder, err := zstd.NewReader(archive, zstd.WithDecoderMaxWindow(maxWindowBytes), zstd.WithDecoderConcurrency(1))
	if err != nil {
		return lineage{}, err
	}
	defer decoder.Close()
	first, err := tar.NewReader(decoder).Next()
	if errors.Is(err, io.EOF) {
		return lineage{}, nil
	} else if err != nil {
		return lineage{}, err
	}
	return lineage{strings.Fields(first.PAXRecords[lendersRecord]), first.PAXRecords[parentRecord], first.PAXRecords[sharesRecord] != ""}, nil
}

// lineageOf is empty for an archive that cannot be read. Its files need no lender, and Mend fetches both again.
func (s *Store) lineageOf(digest string) lineage {
	if known, ok := s.lineages.Load(digest); ok {
		return known.(lineage)
	}
	archive, err := s.readArchive(digest)
	if err != nil {
		return lineage{}
	}
	defer archive.Close()
	found, err := readLineage(archive)
	if err == nil {
		s.lineages.Store(digest, found)
	}
	return found
}

// Borrows reports whether a bundle that this node has needs others.
func (s *Store) Borrows(digest string) bool { return len(s.lineageOf(digest).lenders) > 0 }

// Shares reports whether a bundle that this node has may borrow and lend.
func (s *Store) Shares(digest string) bool { return s.lineageOf(digest).shares }

// WithLenders returns the bundles and all that they borrow from, each once.
func (s *Store) WithLenders(digests []string) (all []string) {
	seen := map[string]bool{}
	for digests = slices.Clone(digests); len(digests) > 0; digests = digests[1:] {
		if digest := digests[0]; !seen[digest] {
			seen[digest], all = true, append(all, digest)
			digests = append(digests, s.lineageOf(digest).lenders...)
		}
	}
	return all
}

// loans is what an archive may borrow.
type loans struct {
	// from has the folder of each lender's files.
	from map[string]string
	// copies makes private files, where links would be the lenders' own.
	copies bool
	// linked has the names that were linked, whose content is on disk already.
	linked map[string]bool
	// times gets those of the files that may be pooled, and so lack their own.
	times map[string]time.Time
}

// finder returns the folder of a bundle's files.
type finder func(digest string) (dir string, err error)

func (s *Store) findHere(digest string) (string, error) {
	if dir, ok := s.Dir(digest); ok {
		return dir, nil
	}
	return "", ErrMissing
}

func borrowFrom(lenders []string, find finder) (l loans, err error) {
	l = loans{from: map[string]string{}, linked: map[string]bool{}, times: map[string]time.Time{}}
	for _, digest := range lenders {
		if l.from[digest], err = find(digest); err != nil {
			break
		}
	}
	return l, err
}

// linkOnlyIfMasked has files copied where an app would see the links: in dir, or in its parent.
func (l *loans) linkOnlyIfMasked(dir, parent string) {
	_, isMasked := mask.Of(dir)
	_, isParentMasked := mask.Of(l.from[parent])
	l.copies = !isMasked || parent != "" && !isParentMasked
}

// loan is a file in a lender's folder.
type loan struct{ dir, name string }

func (l loan) path() string { return filepath.Join(l.dir, l.name) }

// noteTime is for each entry.
func (l loans) noteTime(name string, header *tar.Header) {
	if l.times == nil || !isOfPackage(name) {
		return
	}
	if lent, isLoan := l.source(header); isLoan {
		l.times[name] = mask.TimeOf(lent.dir, lent.name)
	} else if header.Typeflag == tar.TypeReg {
		l.times[name] = header.ModTime
	}
}

// source returns the lender's file that an entry stands for, if it does.
func (l loans) source(header *tar.Header) (_ loan, isLoan bool) {
	name, isAbsolute := strings.CutPrefix(header.Linkname, "/")
	digest, name, _ := strings.Cut(name, "/")
	if dir, lends := l.from[digest]; lends && isAbsolute && header.Typeflag == tar.TypeLink && filepath.IsLocal(name) {
		return loan{dir, name}, true
	}
	return loan{}, false
}

// borrow copies a file that has as many links as its file system allows, as a runtime's may.
func (u *unpacker) borrow(name string, lent loan) error {
	source := lent.path()
	if !u.loans.copies {
		if dir := path.Dir(name); u.open == nil || dir != u.openName {
			_ = u.open.Close()
			var err error
			if u.open, err = u.root.Open(dir); err != nil {
				return err
			}
			u.openName = dir
		}
		if err := unix.Linkat(unix.AT_FDCWD, source, int(u.open.Fd()), path.Base(name), 0); !errors.Is(err, unix.EMLINK) {
			u.loans.linked[name] = true
			return err
		}
	}
	file, err := os.Open(source)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	return u.writeFile(name, &tar.Header{Mode: int64(info.Mode().Perm()), ModTime: mask.TimeOf(lent.dir, lent.name)}, u.room.reading(file))
}

// checkLoan fails unless a borrowed file is its lender's, which has been checked, or equals it.
func checkLoan(root *os.Root, name, source string) error {
	own, err := root.Lstat(name)
	lent, lentErr := os.Lstat(source)
	if err != nil || lentErr != nil || os.SameFile(own, lent) {
		return cmp.Or(err, lentErr)
	}
	return differsUnless(own.Mode() == lent.Mode() && hasContentOf(root, name, source))
}
