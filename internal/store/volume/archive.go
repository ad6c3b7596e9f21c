package volume

import (
	"archive/tar"
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"

	"tidewell/internal/store/volume/cow"
)

const (
	tarBlockBytes = 512
	// A deeper path cannot be extracted, and would be held in memory at every level.
	maxArchivedPathBytes = unix.PathMax - 128
)

// WriteTar writes the snapshot's files as a tar archive, without sockets and without the name omit in its root.
func (s *Snapshot) WriteTar(ctx context.Context, w io.Writer, omit string) error {
	a := &archiver{Snapshot: s, ctx: ctx, raw: w, out: tar.NewWriter(w), omit: "./" + omit, linked: map[uint64]string{}}
	err := a.add(".", rootInode)
	if err == nil {
		err = a.out.Close()
	}
	if err != nil {
		return fmt.Errorf("archive volume: %w", s.report(err))
	}
	return nil
}

type archiver struct {
	*Snapshot
	ctx    context.Context
	raw    io.Writer
	out    *tar.Writer
	omit   string
	linked map[uint64]string // the first name of each file that has several
}

func (a *archiver) add(name string, number uint64) error {
	if len(name) > maxArchivedPathBytes {
		return fmt.Errorf("the path %.200q is over %d bytes long", name, maxArchivedPathBytes)
	}
	if len(a.state.inodes) > maxLoadedInodes {
		a.state.unload()
	}
	n, err := a.state.inode(number)
	if err != nil || name == a.omit || n.mode&unix.S_IFMT == unix.S_IFSOCK {
		return err
	}
	header := &tar.Header{Name: name, Mode: int64(n.mode &^ unix.S_IFMT), Format: tar.FormatPAX}
	n.dateHeader(header)
	if first, seen := a.linked[number]; seen {
		header.Typeflag, header.Linkname = tar.TypeLink, first
		return a.out.WriteHeader(header)
	} else if n.links > 1 && !n.isDir() {
		a.linked[number] = name
	}
	switch n.mode & unix.S_IFMT {
	case unix.S_IFDIR:
		return a.addFolder(header, n)
	case unix.S_IFREG:
		return a.addFile(header, number, n)
	case unix.S_IFLNK:
		var target bytes.Buffer
		if err := a.copyRun(&target, number, n, byteRun{0, n.size}); err != nil {
			return err
		}
		header.Typeflag, header.Linkname = tar.TypeSymlink, target.String()
	default:
		header.Typeflag = tar.TypeFifo
	}
	return a.out.WriteHeader(header)
}

func (a *archiver) addFolder(header *tar.Header, n *inode) error {
	names, err := n.listing()
	if err != nil {
		return err
	}
	header.Typeflag, header.Name = tar.TypeDir, header.Name+"/"
	if err := a.out.WriteHeader(header); err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(names)) {
		if err := a.add(header.Name+name, names[name].inode); err != nil {
			return err
		}
	}
	return nil
}

// byteRun is a part of a file that starts at a block.
type byteRun struct{ start, length uint64 }

func (a *archiver) addFile(header *tar.Header, number uint64, n *inode) error {
	runs, storedBytes, err := n.storedRuns()
	if err != nil {
		return err
	}
	header.Typeflag, header.Size = tar.TypeReg, int64(n.size)
	if storedBytes == n.size { // any hole must stay one, or the files might not fit their quota again
		runs, err = []byteRun{{0, n.size}}, a.out.WriteHeader(header)
	} else {
		err = a.beginSparse(header, runs, storedBytes)
	}
	for i := 0; i < len(runs) && err == nil; i++ {
		err = a.copyRun(a.out, number, n, runs[i])
	}
	return err
}

// storedRuns returns the parts of a file that are not holes.
func (n *inode) storedRuns() (runs []byteRun, storedBytes uint64, err error) {
	err = n.content.Walk(func(first uint64, pointers []cow.Pointer) error {
		for i, p := range pointers {
			start := (first + uint64(i)) * blockBytes
			if p.Slot == 0 || start >= n.size {
				continue
			}
			if last := len(runs) - 1; last < 0 || runs[last].start+runs[last].length != start {
				runs = append(runs, byteRun{start: start})
			}
			length := min(blockBytes, n.size-start)
			runs[len(runs)-1].length += length
			storedBytes += length
		}
		return nil
	})
	return runs, storedBytes, err
}

// beginSparse writes what comes before a file's runs in GNU tar's sparse format 1.0.
func (a *archiver) beginSparse(header *tar.Header, runs []byteRun, storedBytes uint64) error {
	sparseMap := fmt.Appendln(nil, len(runs)+1)
	for _, run := range runs {
		sparseMap = fmt.Appendf(sparseMap, "%d\n%d\n", run.start, run.length)
	}
	sparseMap = fmt.Appendf(sparseMap, "%d\n0\n", header.Size)
	sparseMap = append(sparseMap, make([]byte, -len(sparseMap)&(tarBlockBytes-1))...)

	// Package tar drops these records, so they pass it under another prefix. No checksum covers them.
	const passing, proper = " GNU-sparse.", " GNU.sparse."
	key := passing[1:]
	records := map[string]string{
		key + "major": "1", key + "minor": "0", key + "realsize": strconv.FormatInt(header.Size, 10),
	}
	maps.Copy(header.PAXRecords, records)
	header.Size = int64(len(sparseMap)) + int64(storedBytes)
	if err := a.out.Flush(); err != nil {
		return err
	}
	var encoded bytes.Buffer
	destination := &struct{ io.Writer }{&encoded}
	a.out = tar.NewWriter(destination)
	if err := a.out.WriteHeader(header); err != nil {
		return err
	}
	destination.Writer = a.raw
	fixed := encoded.Bytes() // a header block, then the records in the order of their keys, so ours first
	copy(fixed[tarBlockBytes:], bytes.Replace(fixed[tarBlockBytes:], []byte(passing), []byte(proper), len(records)))
	if _, err := a.raw.Write(fixed); err != nil {
		return err
	}
	_, err := a.out.Write(sparseMap)
	return err
}

func (a *archiver) copyRun(w io.Writer, number uint64, n *inode, run byteRun) error {
	for end := run.start + run.length; run.start < end; run.start += maxRequestBytes {
		length, first := min(end-run.start, maxRequestBytes), run.start/blockBytes
		pointers := make([]cow.Pointer, blocksFor(length))
		var err error
		for i := 0; i < len(pointers) && err == nil; i++ {
			pointers[i], err = n.content.Find(first + uint64(i))
		}
		content := make([]byte, len(pointers)*blockBytes)
		if err == nil {
			err = a.readBlocks(a.ctx, number, first, pointers, content)
		}
		if err == nil {
			_, err = w.Write(content[:length])
		}
		if err != nil {
			return err
		}
	}
	return nil
}
