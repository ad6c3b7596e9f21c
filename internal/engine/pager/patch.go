package pager

import (
	"fmt"
	"os"

	"tidewell/internal/engine/image"
	"tidewell/internal/engine/proc"
	"tidewell/internal/pace"
)

// userfaultfd cannot serve a file mapping. So a Patched area is mapped as it was, and the
// pages that the process had made its own are written over it before it runs.

// addPatches plans the pages of a Patched area that are no longer the file's.
func (sp *spacePlan) addPatches(pagemap int, area pageRange) error {
	runs, err := scanPages(nil, pagemap, area, 0)
	if err != nil {
		return err
	}
	ofFile, err := scanPages(nil, pagemap, area, pageOfFile)
	unchanged := rangesOf(ofFile, pageRun.isInMemory)
	for _, inMemory := range rangesOf(runs, pageRun.isInMemory) {
		for r := range unchanged.outside(inMemory) {
			sp.addChanged(r)
			sp.layout.Patches = append(sp.layout.Patches, r)
		}
	}
	return err
}

// setPatchesAside keeps the patches from being installed as other pages are.
func (s *store) setPatchesAside(patches []pageRange) {
	for _, r := range patches {
		for e := range s.within(r) {
			s.settled.add(e.Ordinal, e.Count)
		}
	}
}

// patch needs the process's files to be mapped.
func (s *space) patch(patches []pageRange) error {
	if len(patches) == 0 {
		return nil
	}
	memory, err := os.OpenFile(proc.Path(s.pid, "mem"), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer memory.Close()
	for _, r := range patches {
		for start := r.Start; start < r.End && err == nil; start += image.MaxReadPages {
			err = s.writePatch(memory, between(start, min(start+image.MaxReadPages, r.End)))
		}
	}
	if err != nil {
		return fmt.Errorf("restore a private file mapping: %w", err)
	}
	return nil
}

func (s *space) writePatch(memory *os.File, r pageRange) error {
	p, content := s.pager, make([]byte, r.count()*pageSize) // pages of zeros are not stored
	for e := range s.private.within(r) {
		pages, err := p.image.Read(p.ctx, pace.WorkingSet, appendBlocks(nil, e))
		if err != nil {
			return err
		}
		copy(content[(e.Page-r.Start)*pageSize:], pages.Bytes)
		pages.Release()
		s.private.noteLoaded(e.Ordinal, e.Count)
	}
	return p.tree.withRoom(int(r.count()), func() error {
		_, err := memory.WriteAt(content, int64(r.Start*pageSize))
		return err
	})
}

// loadNeeded loads the pages that the kernel may use without waiting for them.
func (s *space) loadNeeded(pages []uint64) error {
	for _, page := range pages {
		at := s.resolve(page)
		if at.object == nil && s.pager.isWhole() {
			continue
		}
		if err := s.pager.load(s.pager.ctx, pace.WorkingSet, s, at.object, onePage(at.page)); err != nil {
			return err
		}
	}
	return nil
}
