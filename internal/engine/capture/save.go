package capture

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"tidewell/internal/engine/fdstate"
	"tidewell/internal/engine/image"
	"tidewell/internal/engine/pager"
	"tidewell/internal/engine/platform"
	"tidewell/internal/engine/proc"
	"tidewell/internal/engine/starttime"
	"tidewell/internal/engine/stub"
)

const (
	procReaders = 4
)

// SaveOptions configures Save.
type SaveOptions struct {
	Dir      string // the part's image folder; for a restored tree, the one that it came from
	Image    image.Options
	External fdstate.Claimer // may be nil
	Keeping  Keeping
	// MemoryBytes is the tree's memory limit, or 0 if that is ample.
	MemoryBytes int64
	HasLostName func(path string, open *unix.Stat_t) bool // see fdstate.Tree
	// IgnoresStartTimes is for a program that is known to read its stat files only for other fields.
	IgnoresStartTimes bool
	// AfterNoise and Precedent are those of pager.Plan.
	AfterNoise bool
	Precedent  *pager.Precedent
	// Label stays with the image, for LabelOf. Earlier releases ignore it.
	Label string
	// Draft is what the package's Draft has stored of the tree. Save takes nil too.
	Draft *pager.Draft
}

// Save writes the tree as a durable image. The processes stay as they were, so
// they can be thawed, and saved again later. The error is an *Unsupported if they
// hold state that cannot be saved, and ErrBusy if that will pass.
func (f *Frozen) Save(ctx context.Context, opts SaveOptions) (image.Ref, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(f.thawed, cancel)()
	ref, err := f.save(ctx, opts)
	if f.thawed.Err() != nil {
		err = ErrThawed
	}
	if err != nil {
		return image.Ref{}, fmt.Errorf("save processes: %w", err)
	}
	return ref, nil
}

func (f *Frozen) save(ctx context.Context, opts SaveOptions) (image.Ref, error) {
	s := &saver{Frozen: f, keeping: opts.Keeping}
	plan, err := s.inspect(ctx, opts)
	if err != nil {
		return image.Ref{}, err
	}
	if opts.MemoryBytes > 0 && plan.Bytes() > pager.MostCopies*opts.MemoryBytes {
		return image.Ref{}, unsupported("forks that would take %d MiB with a copy each of the memory that they share", plan.Bytes()>>20)
	}
	s.tree.Descriptors.Label, f.shunned = opts.Label, s.tree.Descriptors.ShunnedDevices
	here, err := thisMachine()
	if err != nil {
		return image.Ref{}, err
	} else if err := s.tree.setMachine(here); err != nil {
		return image.Ref{}, err
	}
	metadata, err := s.tree.encode()
	if err != nil {
		return image.Ref{}, err
	}
	if f.platform = here.Platform(); s.tree.outgrowsVersion2() {
		f.platform.Build = platform.Upgraded(f.platform.Build)
	}
	plan.BuildOn(opts.Draft)
	plan.AfterNoise, plan.Precedent = opts.AfterNoise, opts.Precedent
	ref, err := plan.Write(ctx, opts.Dir, metadata, opts.MemoryBytes, opts.Image)
	if errors.Is(err, pager.ErrOverLimit) {
		err = unsupported("more memory than its limit of %d MiB, counting what it has not touched since it woke", opts.MemoryBytes>>20)
	}
	return ref, err
}

// Platform returns what the image of the last Save was saved on.
func (f *Frozen) Platform() platform.Platform { return f.platform }

// ShunnedDevices returns the numbers that /tmp and /dev/shm must not have where the image of the last Save is restored.
func (f *Frozen) ShunnedDevices() []uint64 { return f.shunned }

// LabelOf returns the label that an image with this metadata was saved with.
func LabelOf(metadata []byte) (string, error) {
	saved, err := decodeTree(metadata)
	if err != nil {
		return "", err
	}
	return saved.Descriptors.Label, nil
}

// earlierTree returns the tree that this one was restored from, or an empty one.
func (s *saver) earlierTree() (*tree, error) {
	if s.pager == nil {
		return &tree{}, nil
	}
	return decodeTree(s.pager.Meta())
}

// saver gathers the state of a frozen tree.
type saver struct {
	*Frozen
	keeping    Keeping
	tree       tree
	live       []*liveProcess
	uid        int
	wallNs     int64 // when the tree's clocks were read
	initStatus proc.Fields
	mounts     map[int]*mountinfo.Info
	shared     map[[2]uint64]int // see layout
	reopened   []fdstate.MappedFile
	mappings   atomic.Int64 // of all processes
}

// liveProcess is a process that is not a zombie, as it is being saved.
type liveProcess struct {
	*tracedProcess
	saved    *process
	statuses []proc.Fields // by thread
	mappings []mapping
	space    addressSpace
}

// inspect fills in s.tree and plans the writing of pages.
func (s *saver) inspect(ctx context.Context, opts SaveOptions) (*pager.Plan, error) {
	s.inspecting.Lock()
	defer s.inspecting.Unlock()
	if s.thawed.Err() != nil {
		return nil, ErrThawed
	}
	if err := s.readTree(ctx); err != nil {
		return nil, err
	}
	if err := s.checkSettled(); err != nil {
		return nil, err
	}
	s.dropLazilyFreed(ctx)
	if err := s.readLayout(ctx); err != nil {
		return nil, err
	}
	var starts starttime.Times
	_, err := planFamily(&s.tree)
	if err == nil && !opts.IgnoresStartTimes {
		starts, err = s.readStartTimes()
	}
	if err != nil {
		return nil, err
	}
	earlier, err := s.earlierTree()
	if err != nil {
		return nil, err
	}
	objects := fdstate.Tree{
		InitPID: s.init.PID(), UID: s.uid, Mounts: s.mounts, Paged: s.shared, Mapped: s.reopened, DigestLarge: s.keeping.digestOfSystemFile(ctx),
		PeerPID: s.init.PeerPID, Recvmsg: s.init.Recvmsg, HasLostName: opts.HasLostName, Earlier: earlier.Descriptors,
	}
	spaces := make([]pager.Space, len(s.live))
	for i, p := range s.live {
		objects.Procs = append(objects.Procs, fdstate.Process{PID: p.pid, NSPID: p.innerID, Maps: p.space.unnamed, Named: p.namedMappings()})
		spaces[i] = pager.Space{PID: p.pid, Areas: p.space.content, Surveyed: s.usage.of(p, s.live)}
	}

	var group errgroup.Group
	group.Go(func() (err error) {
		s.tree.Descriptors, err = fdstate.Capture(objects, opts.External)
		return err
	})
	// Running a thread writes to its rseq area, so pages are scanned afterwards.
	var plan *pager.Plan
	var collections map[int]uint64
	var timeouts map[int][2]uint64
	var libraries map[int][]fdstate.Library
	err = s.onTracer(s.queryThreads)
	if err == nil {
		collections, timeouts = s.findLastGoCollections(earlier), s.findPostgresTimeouts(earlier)
		libraries = s.findLibraries(earlier)
		for i, p := range s.live {
			spaces[i].Needed = p.exitWords()
		}
		if plan, err = pager.Scan(ctx, s.pager, spaces); errors.Is(err, pager.ErrLostTrack) {
			err = unsupported("memory that was moved during a fork")
		}
	}
	if err = errors.Join(err, group.Wait()); err != nil {
		return nil, err
	}
	if err := s.checkDescriptorRoom(); err != nil {
		return nil, err
	}
	s.tree.Descriptors.LastGoCollections, s.tree.Descriptors.TimesWaited = collections, s.timesWaited()
	s.stampClocks(earlier)
	s.tree.Descriptors.ParentThreads, s.tree.Descriptors.PostgresTimeouts = s.parentThreads(), timeouts
	s.tree.Descriptors.Libraries = libraries
	storeStartTimes(s.tree.Descriptors, starts)
	for i, p := range s.live {
		settleAreas(p.saved, p.space.unnamed, func(start, end uint64) bool { return plan.Stored(i, start, end) })
	}
	return plan, nil
}

// checkDescriptorRoom makes sure that those of a rebuild fit above the program's own.
func (s *saver) checkDescriptorRoom() error {
	var limit unix.Rlimit
	if err := unix.Prlimit(s.init.PID(), unix.RLIMIT_NOFILE, nil, &limit); err != nil {
		return fmt.Errorf("read the stub's limits: %w", err)
	}
	return s.tree.Descriptors.CheckRoom(inheritedFDs+len(s.tree.Files)+len(s.shared), limit.Cur)
}

// readTree records all that /proc shows.
func (s *saver) readTree(ctx context.Context) (err error) {
	if s.initStatus, err = proc.Status(s.init.PID()); err != nil {
		return err
	}
	s.tree.MainPID = s.init.MainPID()
	var group errgroup.Group
	group.SetLimit(procReaders)
	for _, traced := range s.processes {
		saved := &process{PID: traced.innerID, Parent: traced.parent.innerID}
		s.tree.Processes = append(s.tree.Processes, saved)
		p := &liveProcess{tracedProcess: traced, saved: saved}
		group.Go(p.readProcess)
		if !traced.isZombie() {
			s.live = append(s.live, p)
			group.Go(func() (err error) {
				p.mappings, err = readMappings(ctx, p.pid, &s.mappings)
				return err
			})
		}
	}
	group.Go(s.readLastPID)
	if err := group.Wait(); err != nil {
		return err
	}
	s.uid = s.live[0].statuses[0].Int("Uid")
	for _, p := range s.live {
		if err := p.checkOrdinary(s.uid, s.initStatus); err != nil {
			return err
		}
	}
	return nil
}

// readLastPID lets new processes go on getting new pids after a restore. Only
// a member of the namespace can ask.
func (s *saver) readLastPID() error {
	t := &stub.Table{}
	const digits = 16
	text := t.Space(digits)
	file := t.Call(unix.SYS_OPEN, stub.LastPIDPath, unix.O_RDONLY).Allow()
	t.Call(unix.SYS_READ, file, text, digits).Allow()
	t.Call(unix.SYS_CLOSE, file).Allow()
	if err := s.init.Run(t); err != nil {
		return err
	}
	// A sandbox may hide the file. Pids then start again from the lowest free one.
	s.tree.LastPID, _ = strconv.Atoi(strings.TrimSpace(unix.ByteSliceToString(t.Data(text, digits))))
	return nil
}

func (s *saver) dropLazilyFreed(ctx context.Context) {
	for _, p := range s.live {
		for i := range p.mappings {
			if m := &p.mappings[i]; m.lazilyFreed && m.device == 0 {
				pager.DropLazilyFreed(ctx, p.pid, pager.Span{Start: m.Start, End: m.End})
			}
		}
	}
}

func (s *saver) newLayout(ctx context.Context) (_ *layout, err error) {
	if s.mounts, err = proc.Mounts(s.init.PID()); err != nil {
		return nil, err
	}
	l := &layout{uid: s.uid, volumes: proc.FUSEDevices(s.mounts), byInode: map[fileKey]int{}, shared: map[[2]uint64]int{}}
	l.digest, l.keeping, l.byName, l.earlier = digestWithin(ctx), s.keeping, map[string]int{}, sync.OnceValues(s.earlierTree)
	return l, nil
}

func (s *saver) readLayout(ctx context.Context) error {
	l, err := s.newLayout(ctx)
	if err != nil {
		return err
	}
	if l.paged, err = findPagedMemfds(s.live); err != nil {
		return err
	}
	for _, p := range s.live {
		if p.space, err = l.add(p.pid, p.saved, p.mappings); err != nil {
			return err
		}
	}
	s.tree.Files, s.shared, s.reopened = l.files, l.shared, l.reopened
	return l.keepModules(&s.tree)
}
