package volume

import "strings"

// commit returns once the given batch is applied. It releases the lock meanwhile.
func (f *fileSystem) commit(number uint64) error {
	if number == f.open.number {
		f.send()
	}
	for f.applied < min(number, f.open.number-1) && f.failure() == nil {
		f.progress.Wait()
	}
	return f.failure()
}

// commitAll is commit for every change so far.
func (f *fileSystem) commitAll() error {
	last := f.open.number
	if len(f.open.nodes) == 0 {
		last-- // freeing orphans can wait, and a sealed volume takes no batch
	}
	return f.commit(last)
}

// commitNaming follows the removal or renaming of a file, which is how programs end a transaction: SQLite
// unlinks its journal, and others rename what they have synced. Few sync the folder then, since a local disk
// forgets the step only in a power cut. Here any takeover would. Other files do not wait, or rm -r would crawl.
// But one from before the mount may have been synced then, so the program's next output waits in its place.
func (f *fileSystem) commitNaming(n *node, oldName string, synced bool) error {
	switch {
	case f.cachesWrites():
	case !n.isDir() && (synced || isJournalName(oldName)):
		return f.commitAll()
	case (synced || n.stored) && f.opts.OweFlush != nil:
		f.opts.OweFlush()
	}
	return nil
}

// isJournalName knows SQLite's journal even if it was synced before a sleep, or is emptied and not removed.
func isJournalName(name string) bool { return strings.HasSuffix(name, "-journal") }
