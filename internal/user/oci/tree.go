package oci

import (
	"archive/tar"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"

	"tidewell/internal/stack/bundle"
)

const (
	whiteoutPrefix = ".wh."
	opaqueWhiteout = ".wh..wh..opq"
	maxLinkHops    = 40 // as in Linux
	maxLinkBytes   = 4096
)

// tree is the file system that applying layers in order gives. Files' contents are in the spool.
type tree struct {
	root       *file
	spool      *os.File
	spoolBytes int64
	implied    int // folders that no entry has named
}

// file is an inode: hard links share one.
type file struct {
	header   *tar.Header
	spooled  int64
	children map[string]*file // nil unless it is a folder
}

func newTree(spool *os.File) *tree { return &tree{root: impliedFolder(), spool: spool} }

func impliedFolder() *file {
	return &file{header: &tar.Header{Typeflag: tar.TypeDir, Mode: 0o755, ModTime: time.Unix(0, 0)}, children: map[string]*file{}}
}

// apply carries out a layer's whiteouts first, wherever they stand in it: they hide only lower layers.
func (t *tree) apply(layer v1.Layer, diffID v1.Hash) error {
	entries, err := t.read(layer, diffID)
	if err != nil {
		return err
	}
	// Where the layer puts a folder in the place of a link, its whiteouts must not follow the link.
	for _, f := range entries {
		if parent, old := t.lookUp(f.header.Name); f.header.Typeflag == tar.TypeDir && old != nil && old.children == nil {
			delete(parent.children, path.Base(f.header.Name))
		}
	}
	entries = slices.DeleteFunc(entries, t.whiteOut)
	for _, f := range entries {
		if err := t.add(f); err != nil {
			return fmt.Errorf("%.200q: %w", f.header.Name, err)
		}
	}
	return nil
}

// read spools a layer, and returns its entries with clean, absolute names.
func (t *tree) read(layer v1.Layer, diffID v1.Hash) (entries []*file, _ error) {
	hash, err := v1.Hasher(diffID.Algorithm)
	if err != nil {
		return nil, err
	}
	stream, err := layer.Uncompressed()
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	content := io.TeeReader(stream, hash)
	for archive := tar.NewReader(content); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			_, err = io.Copy(io.Discard, content) // a wrong digest shows only after the end marker
			if err == nil && hex.EncodeToString(hash.Sum(nil)) != diffID.Hex {
				err = errDamaged
			}
			return entries, err
		} else if err != nil {
			return nil, err
		}
		header.Name = path.Join("/", header.Name)
		if header.Name == "/" || header.Typeflag == tar.TypeXGlobalHeader {
			continue
		}
		if err := bundle.CheckPath(header.Name[1:]); err != nil {
			return nil, fmt.Errorf("%.200q: %w", header.Name, err)
		}
		if len(header.Linkname) > maxLinkBytes || len(entries) >= bundle.MaxEntries {
			return nil, fmt.Errorf("%.200q: its link is over %d bytes long, or its layer has over %d files", header.Name, maxLinkBytes, bundle.MaxEntries)
		}
		header = &tar.Header{ // the rest may take a megabyte
			Name: strings.Clone(header.Name), Linkname: strings.Clone(header.Linkname), Typeflag: header.Typeflag, Mode: header.Mode, ModTime: header.ModTime,
		}
		entries = append(entries, &file{header: header, spooled: t.spoolBytes})
		if header.Size, err = io.Copy(t.spool, archive); err != nil {
			return nil, err
		}
		t.spoolBytes += header.Size
	}
}

// whiteOut removes what f hides, and reports whether it is a whiteout.
func (t *tree) whiteOut(f *file) bool {
	name := path.Base(f.header.Name)
	hidden, isWhiteout := strings.CutPrefix(name, whiteoutPrefix)
	if !isWhiteout {
		return false
	}
	if parent, _ := t.lookUp(f.header.Name); parent != nil && name == opaqueWhiteout {
		clear(parent.children)
	} else if parent != nil {
		delete(parent.children, hidden)
	}
	return true
}

func (t *tree) add(f *file) error {
	dir, name := path.Split(f.header.Name)
	parent, err := t.folder(dir, true)
	if err != nil {
		return err
	}
	switch old := parent.children[name]; f.header.Typeflag {
	case tar.TypeDir:
		if f.children = map[string]*file{}; old != nil && old.children != nil {
			f.children = old.children
		}
	case tar.TypeLink:
		target := f.header.Linkname
		if _, f = t.lookUp(path.Join("/", target)); f == nil || f.children != nil {
			return fmt.Errorf("it is a hard link to %.200q, which is no file", target)
		}
	case tar.TypeGNUSparse, tar.TypeCont:
		f.header.Typeflag = tar.TypeReg
	}
	parent.children[name] = f
	return nil
}

// lookUp returns a file and its folder, or nil for those that do not exist.
func (t *tree) lookUp(name string) (parent, f *file) {
	parent, err := t.folder(path.Dir(name), false)
	if err != nil {
		return nil, nil
	}
	return parent, parent.children[path.Base(name)]
}

// folder finds a folder as a process inside the image would, through symbolic links, and may make it.
func (t *tree) folder(dir string, create bool) (*file, error) {
	found, _, err := t.follow(dir, create)
	return found, err
}

// follow is folder, and also returns the path that has no link in it.
func (t *tree) follow(dir string, create bool) (*file, string, error) {
	trail, names, ahead := []*file{t.root}, []string{"/"}, strings.Split(dir, "/")
	for hops := 0; len(ahead) > 0; {
		here, name := trail[len(trail)-1], ahead[0]
		ahead, names = ahead[1:], append(names[:len(trail)], name)
		switch next := here.children[name]; {
		case name == "" || name == ".":
		case name == "..":
			trail = trail[:max(len(trail)-1, 1)]
		case next == nil && create:
			if t.implied++; len(trail) > bundle.MaxPathDepth || t.implied > bundle.MaxEntries {
				return nil, "", fmt.Errorf("it leads over %d folders deep, or the image has over %d", bundle.MaxPathDepth, bundle.MaxEntries)
			}
			here.children[name] = impliedFolder()
			trail = append(trail, here.children[name])
		case next != nil && next.children != nil:
			trail = append(trail, next)
		case next != nil && next.header.Typeflag == tar.TypeSymlink && hops < maxLinkHops:
			if hops++; path.IsAbs(next.header.Linkname) {
				trail = trail[:1]
			}
			ahead = append(strings.Split(next.header.Linkname, "/"), ahead...)
		default:
			return nil, "", fmt.Errorf("%.200q is not a folder", name)
		}
	}
	return trail[len(trail)-1], path.Join(names[:len(trail)]...), nil
}

// unlink turns a top folder that is a link into a folder of links, as a sandbox mounts on it and follows no link of a tenant's.
func (t *tree) unlink(name string) {
	link := t.root.children[name]
	target, err := t.folder(name, false)
	if err != nil || target == link {
		return
	}
	folder := impliedFolder()
	for child := range target.children {
		folder.children[child] = &file{header: &tar.Header{
			Typeflag: tar.TypeSymlink, Linkname: "/" + strings.Trim(link.header.Linkname, "/") + "/" + child, Mode: 0o777, ModTime: link.header.ModTime,
		}}
	}
	t.root.children[name] = folder
}

// write archives the tree, each folder before its files and each file before its other names.
func (t *tree) write(archive *tar.Writer) error {
	return t.writeFolder(archive, "./", t.root, map[*file]string{})
}

func (t *tree) writeFolder(archive *tar.Writer, dir string, folder *file, firstNames map[*file]string) error {
	for _, name := range slices.Sorted(maps.Keys(folder.children)) {
		f := folder.children[name]
		header := &tar.Header{Name: dir + name, Typeflag: tar.TypeLink, Linkname: firstNames[f], Format: tar.FormatPAX}
		if err := bundle.CheckPath(path.Clean(header.Name)); err != nil { // links can make it longer than it was
			return fmt.Errorf("%.200q: %w", header.Name, err)
		}
		switch f.header.Typeflag {
		case tar.TypeReg, tar.TypeDir, tar.TypeSymlink:
		default:
			continue // devices and pipes, which a release does not keep
		}
		if firstNames[f] == "" {
			firstNames[f] = header.Name
			header.Typeflag, header.Linkname, header.Size = f.header.Typeflag, f.header.Linkname, f.header.Size
			header.Mode, header.ModTime = f.header.Mode, f.header.ModTime
		}
		err := archive.WriteHeader(header)
		if err == nil {
			_, err = io.Copy(archive, io.NewSectionReader(t.spool, f.spooled, header.Size))
		}
		if err == nil {
			err = t.writeFolder(archive, header.Name+"/", f, firstNames)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
