// Package volume is a file system whose every change goes through a replicated log.
//
// The node that owns a stack mounts the volume through FUSE. The mount turns
// changes into batches and appends them to a [Log]; fsync returns once the log
// has committed them. Every replica, the owner too, changes its [Store] only by
// applying committed batches, so a fenced mount's writes reach no disk. Until a
// batch is applied, the mount serves it from a bounded overlay in memory.
//
//	program ─► page cache ─► mount ─► Log ─► Store.Apply, on every replica
//	                           └──── reads: overlay, then Store
//
// A Store is a folder with two files:
//
//	blocks.N    4 KiB blocks, copied on write (package cow): the inode table, each
//	            folder's listing, each file's content, and the trees that find them
//	checkpoint  a statefile with the log index, N, the inode table's root, the slots in use, and the points
//
// It may also read blocks that another on the same disk has lent it: see loan.go.
//
// Every pointer carries the checksum of its block. After a crash a Store is
// exactly its last checkpoint, so replaying the log from there is always right.
//
// Lock order: fileSystem.mu, Store.saving, Store.mu.
package volume
