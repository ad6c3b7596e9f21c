package pager

import (
	"cmp"
	"slices"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/trap"
)

const (
	// smallSharedPages load in about the time of one fault.
	smallSharedPages = 64
	// maxSharedSpans keeps the filter quick to compile.
	maxSharedSpans = 8
)

// TrapFilter returns the seccomp program that a restored tree must run under. Its listener goes to
// Pager.Trap. It holds syncs. On memory that has no markers, which is V8's heap and, unless Options.LoadShared
// is set, large shared memory, it refuses the calls that userfaultfd cannot follow. Held, they could fail at any signal.
//
//   - mremap takes pages to other addresses, and grows a mapping without an event.
//   - MADV_DOFORK lets forks copy pending pages.
//   - MADV_REMOVE sends the same event as MADV_DONTNEED, which keeps shared content.
//   - remap_file_pages replaces a mapping without an event.
//
// The sandbox must refuse what can be followed nowhere: process_madvise, io_uring, guard regions, SHM_REMAP and MREMAP_DONTUNMAP.
func (p *Pager) TrapFilter() []unix.SockFilter {
	var bare, shared []pageRange
	for i, o := range p.originals {
		bare = append(bare, o.bare...)
		for _, m := range p.layout.Spaces[i].Mappings {
			shared = append(shared, m.Pages)
		}
	}
	if !p.hasLazyShared() {
		shared = nil
	}
	bare = cover(bare, 1)
	unmarked := append(cover(shared, maxSharedSpans), bare...)
	var program []unix.SockFilter
	if len(unmarked) > 0 {
		program = slices.Concat(
			inCall(unix.SYS_MADVISE, allowUnless(argumentAt(2), unix.MADV_REMOVE, unix.MADV_DOFORK)),
			onlyIf(numberAt, unix.BPF_JEQ, []uint32{unix.SYS_MADVISE, unix.SYS_MREMAP, unix.SYS_REMAP_FILE_PAGES}, refuseOverlap(0, 1, unmarked)),
		)
	}
	if len(bare) > 0 { // nothing may grow or move into it either
		program = append(program, inCall(unix.SYS_MREMAP, refuseOverlap(0, 2, bare),
			onlyIf(argumentAt(3), unix.BPF_JSET, []uint32{unix.MREMAP_FIXED}, refuseOverlap(4, 2, bare)))...)
	}
	return trap.HoldSyncs(append(program, allow)...)
}

// hasLazyShared reports whether the tree runs before its shared memory is loaded.
func (p *Pager) hasLazyShared() bool { return !p.opts.LoadShared && !p.hasLittleShared() }

func (p *Pager) hasLittleShared() bool {
	pages := 0
	for _, o := range p.objects {
		pages += o.Pages()
	}
	return pages <= smallSharedPages
}

// cover joins the ranges that touch, and all of them if that leaves more than most.
func cover(ranges []pageRange, most int) (joined []pageRange) {
	slices.SortFunc(ranges, func(a, b pageRange) int { return cmp.Compare(a.Start, b.Start) })
	for _, r := range ranges {
		if last := len(joined) - 1; last >= 0 && r.Start <= joined[last].End {
			joined[last].End = max(joined[last].End, r.End)
		} else {
			joined = append(joined, r)
		}
	}
	if len(joined) > most {
		return []pageRange{between(joined[0].Start, joined[len(joined)-1].End)}
	}
	return joined
}

// Offsets in a struct seccomp_data. An argument's high half follows its low one.
const numberAt, highHalf = 0, 4

func argumentAt(n uint32) uint32 { return 16 + 8*n }

var (
	allow  = statement(unix.BPF_RET, unix.SECCOMP_RET_ALLOW)
	refuse = statement(unix.BPF_RET, unix.SECCOMP_RET_ERRNO|uint32(unix.ENOMEM)) // upon which realloc copies
)

func statement(code uint16, k uint32) unix.SockFilter { return unix.SockFilter{Code: code, K: k} }

func loadWord(at uint32) unix.SockFilter { return statement(unix.BPF_LD|unix.BPF_ABS, at) }

func jump(test uint16, k uint32, skipIfSo, skipIfNot int) unix.SockFilter {
	return unix.SockFilter{Code: unix.BPF_JMP | test, K: k, Jt: uint8(skipIfSo), Jf: uint8(skipIfNot)}
}

// onlyIf skips the body unless the word at that offset passes the test with one of the values.
func onlyIf(at uint32, test uint16, values []uint32, body []unix.SockFilter) []unix.SockFilter {
	program := []unix.SockFilter{loadWord(at)}
	for i, value := range values {
		program = append(program, jump(test, value, len(values)-1-i, 0))
	}
	program[len(values)].Jf = uint8(len(body))
	return append(program, body...)
}

func inCall(number uint32, body ...[]unix.SockFilter) []unix.SockFilter {
	return onlyIf(numberAt, unix.BPF_JEQ, []uint32{number}, slices.Concat(body...))
}

func allowUnless(at uint32, values ...uint32) []unix.SockFilter {
	return append(onlyIf(at, unix.BPF_JEQ, values, []unix.SockFilter{statement(unix.BPF_JMP|unix.BPF_JA, 1)}), allow)
}

// refuseOverlap refuses a call if the range that two of its arguments give reaches into one of the spans.
func refuseOverlap(address, size uint32, spans []pageRange) []unix.SockFilter {
	const endLow, endHigh = 0, 1 // scratch words
	start, bytes := argumentAt(address), argumentAt(size)
	add, toX := statement(unix.BPF_ALU|unix.BPF_ADD|unix.BPF_X, 0), statement(unix.BPF_MISC|unix.BPF_TAX, 0)
	one := statement(unix.BPF_ALU|unix.BPF_ADD, 1)
	program := []unix.SockFilter{
		loadWord(bytes), jump(unix.BPF_JEQ, 0, 0, 1), one, // with a size of 0, mremap maps shared memory again
		toX, loadWord(start), add, statement(unix.BPF_ST, endLow),
		jump(unix.BPF_JGE|unix.BPF_X, 0, 3, 0), loadWord(bytes + highHalf), one, statement(unix.BPF_JMP|unix.BPF_JA, 1), // the carry
		loadWord(bytes + highHalf), toX, loadWord(start + highHalf), add, statement(unix.BPF_ST, endHigh),
	}
	for _, span := range spans {
		from, to := span.Start*pageSize, span.End*pageSize
		program = append(program,
			loadWord(start+highHalf), jump(unix.BPF_JGT, uint32(to>>32), 9, 0), jump(unix.BPF_JEQ, uint32(to>>32), 0, 2),
			loadWord(start), jump(unix.BPF_JGE, uint32(to), 6, 0),
			statement(unix.BPF_LD|unix.BPF_MEM, endHigh), jump(unix.BPF_JGT, uint32(from>>32), 3, 0), jump(unix.BPF_JEQ, uint32(from>>32), 0, 3),
			statement(unix.BPF_LD|unix.BPF_MEM, endLow), jump(unix.BPF_JGT, uint32(from), 0, 1),
			refuse)
	}
	return program
}
