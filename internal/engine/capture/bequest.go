package capture

import (
	"cmp"
	"slices"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/pager"
)

// The areas of a parent and of its workers have drifted apart since it forked them. So the parent maps envelopes
// that cover them all, has the pager fill those, and forks. Each process then cuts its own areas out.

const (
	uffdioUnregister   = 0x8010aa01
	uffdioWriteprotect = 0xc018aa06
	protectOn          = 1
	readWrite          = unix.PROT_READ | unix.PROT_WRITE
)

// bequest is a parent that is loaded before it forks. The zero bequest is none.
type bequest struct {
	parent    *member
	envelopes areas
	shares    map[*member]share // of the parent and its heirs
}

// share is what a process keeps of the envelopes.
type share struct {
	areas areas
	pager.Inheritance
}

func planBequest(served *pager.Pager, t *tree, f *family) (b bequest, err error) {
	parent, heirs := served.Heirs()
	var live []*member
	for _, p := range t.Processes {
		if !p.Zombie {
			live = append(live, f.byPID[p.PID])
		}
	}
	heirs = slices.DeleteFunc(heirs, func(heir int) bool { return !slices.Contains(live[parent].children, live[heir]) })
	groups := map[int][]areas{}
	if len(heirs) > 0 {
		for _, i := range append(heirs, parent) {
			groups[i] = live[i].saved.Areas.heritableGroups()
		}
		b = bequest{parent: live[parent], envelopes: envelop(groups, parent), shares: map[*member]share{}}
	}
	if len(b.envelopes) == 0 {
		_, err := served.PlanBequest(nil)
		return bequest{}, err
	}
	kept, spans := map[int]areas{}, map[int][]pager.Span{}
	for i, own := range groups {
		spans[i] = nil
		for _, group := range own {
			if whole := group.span(); b.envelopes.cover(whole) {
				kept[i], spans[i] = append(kept[i], group...), append(spans[i], pager.Span{Start: whole.Start, End: whole.End})
			}
		}
	}
	inheritances, err := served.PlanBequest(spans)
	for i, inheritance := range inheritances {
		b.shares[live[i]] = share{kept[i], inheritance}
	}
	return b, err
}

// heritableGroups returns the stored areas that begin as plain writable memory, as mapAreas groups them.
func (list areas) heritableGroups() (groups []areas) {
	for n, rest := 0, list.servedTogether(); len(rest) > 0; rest = rest[n:] {
		n = rest.storedTogether()
		if first := rest[0]; first.Backing == storedMemory && first.Traits&(growsDown|droppable) == 0 && (n > 1 || first.protection() == readWrite) {
			groups = append(groups, rest[:n])
		}
	}
	return groups
}

// span returns the one mapping that a group is made out of.
func (list areas) span() area {
	return area{Start: list[0].Start, End: list[len(list)-1].End, Traits: list[0].Traits & noReserve, Backing: storedMemory, Protection: readWrite}
}

// envelop joins the groups that overlap. It leaves out those that are not alike, or in which the parent has no part.
func envelop(groups map[int][]areas, parent int) (envelopes areas) {
	var all, parents areas
	for i, own := range groups {
		for _, group := range own {
			if all = append(all, group.span()); i == parent {
				parents = append(parents, group.span())
			}
		}
	}
	slices.SortFunc(all, func(a, b area) int { return cmp.Compare(a.Start, b.Start) })
	for len(all) > 0 {
		envelope, alike := all[0], true
		for ; len(all) > 0 && all[0].Start < envelope.End; all = all[1:] {
			envelope.End, alike = max(envelope.End, all[0].End), alike && all[0].Traits == envelope.Traits
		}
		if alike && envelope.size() <= committedAtOnce() && parents.overlap(envelope) {
			envelopes = append(envelopes, envelope)
		}
	}
	return envelopes
}

// from returns the areas that end after an address.
func (list areas) from(address uint64) areas {
	i, _ := slices.BinarySearchFunc(list, address+1, func(a area, after uint64) int { return cmp.Compare(a.End, after) })
	return list[i:]
}

func (list areas) overlap(a area) bool {
	rest := list.from(a.Start)
	return len(rest) > 0 && rest[0].Start < a.End
}

func (list areas) cover(a area) bool {
	rest := list.from(a.Start)
	return len(rest) > 0 && rest[0].Start <= a.Start && a.End <= rest[0].End
}

// addBequest has the parent filled, under a userfaultfd that its forks know nothing of.
func (b *program) addBequest() {
	b.makeUserfaultfd(0)
	for _, a := range b.bequest.envelopes {
		b.mapArea(a)
	}
	for _, a := range b.bequest.envelopes {
		b.Call(unix.SYS_IOCTL, b.uffdFD, uffdioRegister, b.Words(a.Start, a.size(), pager.SharedRegisterMode, 0)).Note("register memory for the forks")
	}
	sendReport(&b.Table, b.reportFD, reportBequest, b.uffdFD)
	b.bequeathed.await(&b.Table)
	for _, a := range b.bequest.envelopes {
		b.Call(unix.SYS_IOCTL, b.uffdFD, uffdioUnregister, b.Words(a.Start, a.size())).Note("release memory for the forks")
	}
	b.Call(unix.SYS_CLOSE, b.uffdFD)
}

// cutOut makes those areas of the envelopes, and unmaps the rest.
func (b *program) cutOut(kept areas) {
	for _, envelope := range b.bequest.envelopes {
		at := envelope.Start
		unmapUpTo := func(end uint64) {
			if at < end {
				b.Call(unix.SYS_MUNMAP, at, end-at)
			}
		}
		for ; len(kept) > 0 && kept[0].Start < envelope.End; kept = kept[1:] {
			unmapUpTo(kept[0].Start)
			b.shape(kept[0])
			at = kept[0].End
		}
		unmapUpTo(envelope.End)
	}
}

// addInheritance needs the areas to be registered.
func (b *program) addInheritance(got pager.Inheritance) {
	for _, s := range got.Given {
		b.Call(unix.SYS_IOCTL, b.uffdFD, uffdioWriteprotect, b.Words(s.Start, s.End-s.Start, protectOn)).Note("watch inherited pages")
	}
	for _, s := range got.Foreign {
		b.Call(unix.SYS_MADVISE, s.Start, s.End-s.Start, unix.MADV_DONTNEED)
	}
}
