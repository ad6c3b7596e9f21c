package furnish

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"

	"tidewell/internal/app"
)

// The platform's own names on the volume.
const (
	recordName = app.PersistedDir + "/.record.json"
	draftName  = app.PersistedDir + "/.draft"
	// asideDir gets, under their whole paths, the files of releases that could not take their places.
	asideDir = app.PersistedDir + "/.from-release"

	maxRecordBytes = 256 << 20
)

// record is what releases have brought so far. It lives among the files, and so is backed up and restored with them.
type record struct {
	// Merged names the bundle and folders of the last whole merge.
	Merged string
	// Brought has the latest version of each file, by the digest of its path.
	Brought map[string]version
	// Preceded has the files that were there before a release brought the same, or were being written then. They stay the app's.
	Preceded map[string]bool `json:",omitempty"`
}

type merger struct {
	files, data *os.Root
	record
	setAside []string
}

func onVolume(name string) string { return "." + strings.TrimPrefix(name, app.DataDir) }

// merge brings what is new in the release into the persisted folders. It never deletes a file, nor undoes what the app has done.
func (j Job) merge(files, data *os.Root, notices io.Writer) error {
	for _, folder := range append(slices.Clone(j.Persist), "") {
		if err := data.MkdirAll(onVolume(app.PersistedAt(folder)), 0o755); err != nil {
			return err
		}
	}
	own, err := data.OpenFile(onVolume(app.PersistedDir), os.O_RDONLY|syscall.O_DIRECTORY, 0)
	if err != nil {
		return err
	}
	defer own.Close()
	if err := syscall.Flock(int(own.Fd()), syscall.LOCK_EX); err != nil { // a command may start beside a boot
		return os.NewSyscallError("flock", err)
	}
	m, source := &merger{files: files, data: data, record: readRecord(data)}, fmt.Sprintf("%s %q", j.Bundle, j.Persist)
	if m.Merged == source {
		return nil
	}
	for _, folder := range j.Persist {
		from := app.InBundle(folder, j.OwnRoot)
		err := eachFolder(files, from, "", func(below string, entries []fs.FileInfo) error {
			return m.mergeFolder(folder+below, from+below, onVolume(app.PersistedAt(folder))+below, entries)
		})
		if err != nil {
			return err
		}
	}
	if count := len(m.setAside); count > 0 {
		fmt.Fprintf(notices, "Keeping the app's own files in place of %d of the release's, such as %q. The release's are in %s.\n", count, m.setAside[:min(count, 3)], asideDir)
	}
	if m.Merged = source; len(m.Brought) == 0 {
		return nil // a volume without files lets two versions overlap
	}
	return m.writeRecord()
}

// mergeFolder treats a folder's files together, as they may be one store: a database's file does not go with another's journal.
// So none is added where the app has changed one of the release's, or if it is named after one of the app's.
// None is replaced where the app has any file of its own.
func (m *merger) mergeFolder(shown, from, to string, entries []fs.FileInfo) error {
	entries = slices.DeleteFunc(entries, isPlaceholder)
	var present []fs.FileInfo
	err := m.data.MkdirAll(to, 0o755)
	if err == nil && len(entries) > 0 {
		present, err = list(m.data, to)
	}
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) { // any other is the app's doing
		return err
	}
	hasChanged, isStock := err != nil, map[string]bool{}
	type news struct {
		info          fs.FileInfo
		last, new, is version
	}
	var due []news
	for _, info := range entries {
		name := "/" + info.Name()
		key := digestOf(shown + name)
		n := news{info: info, last: m.Brought[key], new: versionOf(m.files, from+name, info.Size())}
		if n.new == unknown {
			return fmt.Errorf("cannot read the release's %q", shown+name)
		}
		n.is = versionOf(m.data, to+name, n.last.Size, n.new.Size)
		isStock[info.Name()] = n.is == n.last && !m.Preceded[key] || n.is == n.new
		if n.new != n.last && (n.is == n.new || n.is == inUse) {
			m.Preceded[key] = true
		}
		hasChanged = hasChanged || n.is != absent && !isStock[info.Name()]
		if m.Brought[key] = n.new; n.new != n.last && n.new != n.is {
			due = append(due, n)
		}
	}
	own := map[string]bool{}
	for _, info := range present {
		if info.IsDir() || isStock[info.Name()] {
			continue
		}
		key := digestOf(shown + "/" + info.Name())
		last, brought := m.Brought[key] // by an earlier release
		if !brought || m.Preceded[key] || versionOf(m.data, to+"/"+info.Name(), last.Size) != last {
			own[info.Name()] = true
		}
	}
	for _, n := range due {
		name, draft := "/"+n.info.Name(), onVolume(draftName)
		if err := cmp.Or(m.data.RemoveAll(draft), copyFile(m.data, draft, m.files, from+name, n.info)); err != nil {
			return err
		}
		place := to + name
		if hasChanged || n.is != n.last || n.is != absent && len(own) > 0 || isNamedAfter(n.info.Name(), own) ||
			versionOf(m.data, place, n.is.Size) != n.is { // the last version may have written it meanwhile
			place, m.setAside = onVolume(asideDir)+shown+name, append(m.setAside, shown+name)
			if err := m.clearWay(place); err != nil {
				return err
			}
		}
		if err := m.data.Rename(draft, place); err != nil {
			return err
		}
	}
	return nil
}

// isNamedAfter reports whether a name is one of the others with a suffix, as that of a database's journal is.
func isNamedAfter(name string, others map[string]bool) bool {
	for at, c := range name {
		if (c == '-' || c == '.') && others[name[:at]] {
			return true
		}
	}
	return false
}

// clearWay removes what earlier releases have set aside at a place, or as a file on the way there.
func (m *merger) clearWay(place string) error {
	for dir := path.Dir(place); strings.Contains(dir, path.Base(asideDir)); dir = path.Dir(dir) {
		if info, err := m.data.Lstat(dir); err == nil && !info.IsDir() {
			_ = m.data.Remove(dir) // or the next step tells
		}
	}
	return cmp.Or(m.data.MkdirAll(path.Dir(place), 0o755), m.data.RemoveAll(place))
}

// isPlaceholder matches the files by which git keeps an empty folder.
func isPlaceholder(info fs.FileInfo) bool {
	return info.Name() == ".gitignore" || info.Size() == 0 && (info.Name() == ".keep" || info.Name() == ".gitkeep")
}

// readRecord returns an empty one if it is damaged. Then all files that differ count as the app's.
func readRecord(data *os.Root) record {
	var r record
	file, err := data.OpenFile(onVolume(recordName), os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err == nil {
		defer file.Close()
		err = json.NewDecoder(io.LimitReader(file, maxRecordBytes)).Decode(&r)
	}
	if err != nil || r.Brought == nil {
		r = record{Brought: map[string]version{}}
	}
	if r.Preceded == nil {
		r.Preceded = map[string]bool{}
	}
	return r
}

// writeRecord comes last. After a crash before it, the next merge finds the files that were copied equal to the release's, and leaves them to the app.
func (m *merger) writeRecord() error {
	draft := onVolume(draftName)
	if err := m.data.RemoveAll(draft); err != nil {
		return err
	}
	file, err := m.data.OpenFile(draft, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return err
	}
	if err := cmp.Or(json.NewEncoder(file).Encode(m.record), file.Sync(), file.Close()); err != nil {
		return err
	}
	return m.data.Rename(draft, onVolume(recordName))
}
