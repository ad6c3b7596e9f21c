package capture

import (
	"golang.org/x/sys/unix"

	"tidewell/internal/engine/pager"
)

const uffdioMove = 0xc028aa05

func planFrames(served *pager.Pager, t *tree) (frames [][]pager.Span) {
	for _, p := range t.Processes {
		if p.Zombie {
			continue
		}
		var plain []pager.Span
		for _, a := range p.Areas {
			if a.Backing == storedMemory && a.protection() == readWrite && a.Traits&^noReserve == 0 && a.Protection>>keyShift == 0 {
				plain = append(plain, pager.Span{Start: a.Start, End: a.End})
			}
		}
		frames = append(frames, served.PlanFrames(len(frames), plain))
	}
	return frames
}

func (b *program) framesOf(p *process) (frames []pager.Span, bytes uint64) {
	if b.frames != nil {
		frames = b.frames[b.spaces[p.PID]]
	}
	for _, f := range frames {
		bytes += f.End - f.Start
	}
	return frames, bytes
}

func (b *program) addStage(p *process) {
	if _, bytes := b.framesOf(p); bytes > 0 {
		b.Call(unix.SYS_MMAP, pager.StageAddress, bytes, readWrite, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_FIXED_NOREPLACE, noFile, 0)
		b.Call(unix.SYS_MADVISE, pager.StageAddress, bytes, unix.MADV_HUGEPAGE)
	}
}

func (b *program) addMoves(p *process) {
	frames, bytes := b.framesOf(p)
	if bytes == 0 {
		return
	}
	b.staged.await(&b.Table)
	from := uint64(pager.StageAddress)
	for _, f := range frames {
		b.Call(unix.SYS_IOCTL, b.uffdFD, uffdioMove, b.Words(f.Start, from, f.End-f.Start, 0, 0)).Note("move huge pages")
		b.Call(unix.SYS_IOCTL, b.uffdFD, uffdioWriteprotect, b.Words(f.Start, f.End-f.Start, protectOn)).Note("watch huge pages")
		from += f.End - f.Start
	}
	b.Call(unix.SYS_MUNMAP, pager.StageAddress, bytes)
}
