// Package pager saves the memory of a frozen process tree, and brings it back on demand.
//
// The caller owns the layout of the mappings; this package owns what is in them. A restored
// process starts with empty areas that are registered with a userfaultfd. The working set is
// copied in before it runs, and any other page when it is first touched. Pages go in
// write-protected, so the next save finds the changed ones in the page tables.
//
// Each stored page of each address space is in one of three states:
//
//	pending  only in the image; a fault reads it
//	loaded   was copied in once; if it faults again the kernel dropped it, so it is zeros
//	void     was unmapped or discarded; the image's block says nothing about it any more
//
// A loaded page never becomes pending again. Events are only hints, so each pending page has a marker in
// the page tables, which tells whether a process, or its fork, still has it; see dropUnmarked. mremap changes
// only where a page is shown; see followMove. A few rare calls that neither can follow are held by a seccomp
// filter until nothing in their range is pending; see TrapFilter.
//
// Lock order: copies.mu; glimpses.mu; space.mu, a parent's before its fork's, then object.mu, then tree.mu or tree.tagging; watch.mu, then usage.mu. No lock is held during a disk read.
package pager
