package capture

import (
	"fmt"
	"os"
	"regexp"
	"strings"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/fdstate"
	"tidewell/internal/engine/pager"
	"tidewell/internal/engine/proc"
	"tidewell/internal/engine/stub"
)

// programData names the files that are part of a program, and may have no code: libraries, and the JVM's class archives.
var programData = regexp.MustCompile(`\.(so(\.\d+)*|jsa)$`)

// layout sorts the mappings of a tree by who restores their content.
type layout struct {
	uid      int
	volumes  map[uint64]bool
	keeping  Keeping
	earlier  func() (*tree, error) // the image that the tree was restored from
	digest   fdstate.Digester
	reopened []fdstate.MappedFile // those of files that are on volumes
	byName   map[string]int       // index in files of those that are only read, by the name that /proc shows
	files    []mappedFile
	byInode  map[fileKey]int    // index in files
	shared   map[[2]uint64]int  // device and inode to the pager's object number
	paged    map[[2]uint64]bool // see findPagedMemfds

	sharedNames map[[2]uint64]string // see takeLivingName
}

type fileKey struct {
	device, inode uint64
	writable      bool
}

// addressSpace is one process's share of a layout.
type addressSpace struct {
	vdso    stub.Area
	content []pager.Area
	unnamed []fdstate.Mapping
}

func (l *layout) add(pid int, p *process, mappings []mapping) (space addressSpace, err error) {
	mappings = joinScattered(pid, mappings)
	p.Areas = make(areas, 0, len(mappings))
	space.content = make([]pager.Area, 0, len(mappings))
	code := map[[2]uint64]bool{} // by device and inode
	for i := range mappings {
		if m := &mappings[i]; m.device != 0 && m.protection()&unix.PROT_EXEC != 0 {
			code[[2]uint64{m.device, m.inode}] = true
		}
	}
	for _, m := range mappings {
		switch {
		case m.isKernels():
			if p.VDSOStart == 0 {
				p.VDSOStart = m.Start
			}
			if m.name == "[vdso]" {
				space.vdso = stub.Area{Start: m.Start, End: m.End}
			}
			continue
		case m.Start >= engineStart && m.End <= engineEnd && strings.HasPrefix(m.name, "/memfd:"+workspaceName):
			continue
		case !isTenantRange(m.Start, m.End):
			return space, unsupported("memory at the reserved address %#x in process %d", m.Start, p.PID)
		case m.oddFlag != "":
			return space, unsupported("memory with flag %q (%s) in process %d", m.oddFlag, m.name, p.PID)
		}
		if err := l.takeLivingName(pid, &m); err != nil {
			return space, err
		}
		content, err := l.classify(pid, &m, m.changed && m.device != 0 && (code[[2]uint64{m.device, m.inode}] || programData.MatchString(m.name)))
		if err != nil {
			return space, err
		}
		if m.changed && m.Traits&isShared == 0 && (m.Backing == namedFile || m.Backing == unnamedFile) {
			content = pager.Patched
		}
		if content != 0 {
			space.content = append(space.content, pager.Area{
				Start: m.Start, End: m.End, Kind: content, Object: int(m.Source), Offset: m.Offset,
				WipeOnFork: m.Traits&wipeOnFork != 0, Gaps: m.gaps,
			})
		}
		if m.Backing == unnamedFile || m.Backing == sysvSegment {
			space.unnamed = append(space.unnamed, fdstate.Mapping{Start: m.Start, End: m.End, Dev: m.device, Inode: m.inode, Path: m.name})
		}
		p.Areas = append(p.Areas, m.area)
	}
	if space.vdso.Start == 0 || !isTenantRange(p.VDSOStart, space.vdso.End) {
		return space, unsupported("process %d, which has moved its vdso", p.PID)
	}
	p.Executable, err = l.executable(pid)
	return space, err
}

// classify sets the mapping's backing, and returns how the pager is to treat it, if at all.
func (l *layout) classify(pid int, m *mapping, ofProgram bool) (pager.Kind, error) {
	shared := m.Traits&isShared != 0
	switch {
	case m.Traits&droppable != 0:
		m.Backing = emptyMemory // its owner must expect to lose it at any time
		return 0, nil
	case !shared && (m.device == 0 || m.name == "/dev/zero"):
		m.Backing, m.Offset = storedMemory, 0
		return pager.Private, nil
	case !shared && m.changed && ofProgram:
		// userfaultfd cannot serve a file mapping, so this comes back anonymous. No loader asks for the file's pages again.
		m.Backing, m.Offset = storedMemory, 0
		return pager.Copied, nil
	case !shared && m.isSharedAnonymous():
		return 0, unsupported("a private mapping of a large memfd")
	case m.isSharedAnonymous() || l.paged[[2]uint64{m.device, m.inode}]:
		key := [2]uint64{m.device, m.inode}
		if _, known := l.shared[key]; !known {
			l.shared[key] = len(l.shared)
		}
		m.Backing, m.Source = sharedMemory, uint32(l.shared[key])
		return pager.Shared, nil
	case strings.HasPrefix(m.name, "/SYSV") && strings.HasSuffix(m.name, proc.DeletedSuffix):
		m.Backing, m.Source = sysvSegment, uint32(m.inode)
		return 0, nil
	case strings.HasSuffix(m.name, proc.DeletedSuffix) && !l.keeping.isFormer(m.name):
		m.Backing = unnamedFile
		return 0, nil
	case !strings.HasPrefix(m.name, "/"):
		return 0, unsupported("a mapping of %s", m.name)
	}
	key := fileKey{m.device, m.inode, m.mayWrite}
	index, known := l.byInode[key]
	if !known {
		var err error
		if index, err = l.addFile(m, proc.MappedFile(pid, m.Start, m.End)); err != nil {
			return 0, err
		}
		l.byInode[key] = index
	}
	if !m.mayWrite { // for each process anew, since another may run another version under this name
		l.byName[strings.ReplaceAll(m.name, `\012`, "\n")], l.byName[m.name] = index, index
	}
	m.Backing, m.Source = namedFile, uint32(index)
	if l.volumes[m.device] || m.mayWrite {
		return 0, nil
	}
	return pager.File, nil
}

// addFile records a mapping's file, which is behind that link in /proc.
func (l *layout) addFile(m *mapping, link string) (index int, err error) {
	onVolume, writable := l.volumes[m.device], m.mayWrite
	file := mappedFile{Path: m.name, Writable: writable, OnVolume: onVolume}
	if m.wasMisnamed { // and so is the link
		file.Path = strings.ReplaceAll(m.name, `\012`, "\n")
	} else if strings.Contains(m.name, `\012`) { // a line break, or just that
		if file.Path, err = os.Readlink(link); err != nil {
			return 0, fmt.Errorf("name a mapped file: %w", err)
		}
	}
	if !onVolume {
		var stat unix.Stat_t
		if err := unix.Stat(link, &stat); err != nil {
			return 0, fmt.Errorf("examine %s: %w", file.Path, err)
		}
		if stat.Mode&unix.S_IFMT != unix.S_IFREG {
			return 0, unsupported("a mapping of the device %s", file.Path)
		}
		file.SizeBytes, file.ModifiedNs = stat.Size, stat.Mtim.Nano()
		// A file of the tenant's own is saved with its times.
		if !writable && int(stat.Uid) != l.uid {
			if file.Digest, err = l.digest(file.Path, link, &stat); err != nil {
				return 0, err
			}
		}
		if stat.Nlink == 0 && l.keeping.covers(file.Path) && !l.keeping.isFormer(file.Path) {
			file.Path += proc.DeletedSuffix // an overlay is not told of a removal beneath it
		}
		if err := l.keep(&file, link); err != nil {
			return 0, err
		}
	} else {
		l.reopened = append(l.reopened, fdstate.MappedFile{Path: file.Path, Writable: writable})
	}
	l.files = append(l.files, file)
	return len(l.files) - 1, nil
}

func (l *layout) executable(pid int) (index int, err error) {
	path, err := os.Readlink(proc.Path(pid, "exe"))
	if err != nil {
		return 0, fmt.Errorf("name a program: %w", err)
	}
	index, found := l.byName[path]
	if !found { // the link's overlay is not told of a removal beneath it, but the mapping's may be
		index, found = l.byName[path+proc.DeletedSuffix]
	}
	if !found {
		return 0, unsupported("the program %s, which is deleted or no longer mapped", path)
	}
	return index, nil
}

// settleAreas completes a process's areas with what the pager and fdstate have found.
func settleAreas(p *process, unnamed []fdstate.Mapping, stored func(start, end uint64) bool) {
	for i := range p.Areas {
		switch a := &p.Areas[i]; a.Backing {
		case storedMemory:
			if !stored(a.Start, a.End) {
				a.Backing = emptyMemory
			}
		case unnamedFile:
			a.Source = uint32(unnamed[0].Object)
			fallthrough
		case sysvSegment:
			unnamed = unnamed[1:]
		}
	}
}
