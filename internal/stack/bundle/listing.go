package bundle

import (
	"archive/tar"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"hash/crc32"
	"io"
	"path"
	"strings"

	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"
)

const (
	// BlockBytes is how much of a file each of its sums covers.
	BlockBytes = 32 << 10
	maxLinks   = 40
	// maxListingBytes bounds the memory of one listing, and of all that are kept.
	maxListingBytes, listedEntryBytes = 256 << 20, 128
)

// Listing says what a bundle's files must be, as its archive has them.
type Listing struct {
	// Entries is keyed by a digest of the path, since paths may be long.
	Entries map[xxh3.Uint128]Entry
	// Bytes is about the memory that it takes.
	Bytes int
}

// Entry is a file, a folder or a link.
type Entry struct {
	IsFolder bool
	Link     string
	Size     int64
	Sums     []uint32
}

// Has reports whether a file's block is as it was stored.
func (e Entry) Has(block int64, data []byte) bool { return e.Sums[block] == crc32.ChecksumIEEE(data) }

// Find follows links, as far as they stay within the bundle, and returns the path at which they end.
func (l *Listing) Find(name string) (at string, entry Entry, found bool) {
	at, entry = ".", Entry{IsFolder: true}
	for steps, links := strings.Split(name, "/"), 0; len(steps) > 0; {
		next := path.Join(at, steps[0])
		behind, found := l.Entries[xxh3.HashString128(next)]
		if steps = steps[1:]; !found || !entry.IsFolder || path.IsAbs(behind.Link) || links > maxLinks {
			return "", Entry{}, false
		} else if behind.Link != "" {
			steps, links = append(strings.Split(behind.Link, "/"), steps...), links+1
		} else {
			at, entry = next, behind
		}
	}
	return at, entry, true
}

// add puts an entry where unpacking would, and returns that path.
func (l *Listing) add(name string, entry Entry) string {
	if at, _, found := l.Find(name); found && entry.IsFolder {
		return at
	}
	name = path.Join(l.add(path.Dir(name), Entry{IsFolder: true}), path.Base(name))
	l.Entries[xxh3.HashString128(name)] = entry
	l.Bytes += listedEntryBytes + len(entry.Link) + crc32.Size*len(entry.Sums)
	return name
}

// readListing fails unless the archive has that digest.
func readListing(archive io.Reader, digest string, lenders map[string]*Listing) (*Listing, error) {
	hash := sha256.New()
	archive = io.TeeReader(archive, hash)
	decoder, err := zstd.NewReader(archive, zstd.WithDecoderMaxWindow(maxWindowBytes), zstd.WithDecoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	defer decoder.Close()
	l := &Listing{Entries: map[xxh3.Uint128]Entry{xxh3.HashString128("."): {IsFolder: true}}}
	if err := l.addAll(tar.NewReader(decoder), lenders); err != nil {
		return nil, err
	} else if _, err := io.Copy(io.Discard, archive); err != nil {
		return nil, err
	} else if hex.EncodeToString(hash.Sum(nil)) != digest {
		return nil, ErrWrongContent
	}
	return l, nil
}

func (l *Listing) addAll(entries *tar.Reader, lenders map[string]*Listing) error {
	for block := make([]byte, BlockBytes); l.Bytes < maxListingBytes; {
		header, err := entries.Next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		name := path.Clean(header.Name)
		if err := CheckPath(name); err != nil {
			return err
		}
		switch header.Typeflag {
		case tar.TypeDir:
			l.add(name, Entry{IsFolder: true})
		case tar.TypeSymlink:
			l.add(name, Entry{Link: strings.Clone(header.Linkname)})
		case tar.TypeLink:
			holder, first := l, header.Linkname
			if lender, lent, _ := strings.Cut(strings.TrimPrefix(first, "/"), "/"); path.IsAbs(first) && lenders[lender] != nil {
				holder, first = lenders[lender], lent
			}
			_, entry, found := holder.Find(first)
			if !found {
				return ErrMissing
			}
			l.add(name, entry)
		case tar.TypeReg:
			entry := Entry{Size: header.Size}
			for left := header.Size; left > 0; left -= BlockBytes {
				n, err := io.ReadFull(entries, block[:min(left, BlockBytes)])
				if err != nil {
					return err
				}
				entry.Sums = append(entry.Sums, crc32.ChecksumIEEE(block[:n]))
			}
			l.add(name, entry)
		}
	}
	return errTooLarge
}
