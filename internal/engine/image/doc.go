// Package image stores the memory of sleeping process trees.
//
// Each part has one folder, which only its owner can read. An image is three kinds of file:
//
//	NAME.image   the manifest
//	FILE.hot     the working set's blocks: a base, which later images share, and a delta
//	LAYER.layer  blocks; never changed, and shared with the images that follow
//
// Both are lists of records. A record is a block's page, as the codec package has packed it, and its checksum:
//
//	| up to 4096 bytes | xxh3(page) XOR BlockID |
//
// The manifest has their sizes, so a fault costs one small read. In version 1 no layer's page is packed.
// A page that changed while it was in the working set is in no layer, until it leaves that set.
//
// Every saved version of a page has a BlockID of its own. A block that is stale, misplaced
// or foreign therefore fails its check just as a damaged one does.
//
// The manifest is a list of sections, each a 64-bit length and bytes padded to 8. Numbers are
// little-endian, and tables are used where they lie, without decoding:
//
//	magic and version
//	content:   meta | layout | extents, hot pages (once per memory)    what the image says
//	placement: layers | runs | ends of S2 pieces | hot files | places | sizes (once per layer)
//	                                                                   where this copy keeps it
//	xxh3-128(placement)
//
// A Ref holds the digest of the content alone. So compaction, and a standby on another node,
// can place the blocks as they like without changing the Ref.
//
// Readers and writers hold a shared flock on the folder; whoever deletes holds an exclusive
// one and never waits for it. All files bypass the page cache.
package image
