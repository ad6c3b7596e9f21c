package capture

import (
	"fmt"
	"slices"
	"strings"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"tidewell/internal/engine/pager"
	"tidewell/internal/engine/proc"
)

// Only smaps shows a mapping's traits, and it takes five times as long to read as maps. A plain tree
// was restored without traits, under a filter that refuses to set any. So maps says all about it.

// hints are the traits that a plain tree may have, and lose: every thread's stack and heap asks for them.
const hints = noReserve | noHugePages

// isPlain reports whether maps would show all that matters of the tree's areas.
func (t *tree) isPlain() bool {
	return !slices.ContainsFunc(t.Processes, func(p *process) bool {
		return p.ProtectionKeys != 0 || slices.ContainsFunc(p.Areas, func(a area) bool {
			shown := isShared
			if stack := p.Landmarks[landmarkStack]; a.Start <= stack && stack <= a.End {
				shown |= growsDown
			}
			return a.Traits&^(shown|hints) != 0 || a.Protection>>keyShift != 0
		})
	})
}

// refuseTraits returns the start of a seccomp filter. It answers as a kernel without those features would.
func refuseTraits() []unix.SockFilter {
	const numberAt, callerHighAt, thirdAt, fourthAt = 0, 12, 16 + 2*8, 16 + 3*8
	load := func(at uint32) bpf.Instruction { return bpf.LoadAbsolute{Off: at, Size: 4} }
	when := func(test bpf.JumpTest, value uint32, body ...bpf.Instruction) []bpf.Instruction {
		return append([]bpf.Instruction{bpf.JumpIf{Cond: test, Val: value, SkipFalse: uint8(len(body))}}, body...)
	}
	refuse := func(errno unix.Errno) bpf.Instruction {
		return bpf.RetConstant{Val: unix.SECCOMP_RET_ERRNO | uint32(errno)}
	}
	program := []bpf.Instruction{load(numberAt)}
	for _, call := range []uint32{unix.SYS_MLOCK, unix.SYS_MLOCK2, unix.SYS_MLOCKALL, unix.SYS_MSEAL, unix.SYS_PKEY_ALLOC} {
		program = append(program, when(bpf.JumpEqual, call, refuse(unix.ENOSYS))...)
	}
	advising := []bpf.Instruction{load(thirdAt)}
	for _, entry := range advices {
		advising = append(advising, when(bpf.JumpEqual, uint32(entry.advice), refuse(unix.EINVAL))...)
	}
	mapping := slices.Concat([]bpf.Instruction{load(fourthAt)},
		when(bpf.JumpBitsSet, unix.MAP_GROWSDOWN|unix.MAP_LOCKED|unix.MAP_HUGETLB|unix.MAP_DROPPABLE, refuse(unix.EINVAL)))
	for call, checks := range map[uint32][]bpf.Instruction{unix.SYS_MADVISE: advising, unix.SYS_MMAP: mapping} {
		const engineShift = 8 // the rebuild's own calls come from addresses that differ only below this bit of their high half
		body := slices.Concat([]bpf.Instruction{load(callerHighAt), bpf.ALUOpConstant{Op: bpf.ALUOpShiftRight, Val: engineShift}},
			when(bpf.JumpNotEqual, engineStart>>32>>engineShift, checks...), []bpf.Instruction{load(numberAt)})
		program = append(program, when(bpf.JumpEqual, call, body...)...)
	}
	raw, _ := bpf.Assemble(program) // fails only for a malformed instruction
	filter := make([]unix.SockFilter, len(raw))
	for i, in := range raw {
		filter[i] = unix.SockFilter{Code: in.Op, Jt: in.Jt, Jf: in.Jf, K: in.K}
	}
	return filter
}

// readPlainMappings is readMappings for a process of a plain tree. It leaves the sizes zero.
func readPlainMappings(pid int) ([]mapping, error) {
	text, err := proc.Read(pid, "maps")
	if err != nil {
		return nil, err
	}
	list := make([]mapping, 0, strings.Count(text, "\n"))
	for line := range strings.Lines(text) {
		m, err := parseMapping(strings.TrimSuffix(line, "\n"))
		if err != nil {
			return nil, fmt.Errorf("parse %q: %w", line, err)
		}
		switch {
		case m.Traits&isShared == 0:
		case m.protection()&unix.PROT_WRITE != 0:
			m.mayWrite = true
		case !m.isWorkspace(): // the link's mode says how the file was opened
			var link unix.Stat_t
			if err := unix.Lstat(proc.MappedFile(pid, m.Start, m.End), &link); err != nil {
				return nil, fmt.Errorf("examine %s: %w", m.name, err)
			}
			m.mayWrite = link.Mode&unix.S_IWUSR != 0
		}
		if m.name == "[stack]" {
			m.Traits |= growsDown
		}
		list = append(list, m)
	}
	return list, noteChanged(pid, list)
}

// noteChanged finds the private file mappings that have pages of their own.
func noteChanged(pid int, list []mapping) error {
	var spans []pager.Span // between shared mappings, whose many pages say nothing
	joins := false
	for i := range list {
		switch m := &list[i]; {
		case m.Traits&isShared != 0:
			joins = false
		case m.device != 0 && joins:
			spans[len(spans)-1].End = m.End
		case m.device != 0:
			spans, joins = append(spans, pager.Span{Start: m.Start, End: m.End}), true
		}
	}
	own, err := pager.OwnPages(pid, spans)
	for i := range list {
		for len(own) > 0 && own[0].End <= list[i].Start {
			own = own[1:]
		}
		list[i].changed = len(own) > 0 && own[0].Start < list[i].End
	}
	return err
}
