# A walk of a folder in `/data` skipped or repeated names across a sleep.

Status: fixed. Rank B9.

**Found by** the storage tester, a model: `storage/readdir_skips`. Of 5,000 files that an app deleted as it walked them, 2,046 were never returned.

**Cause.** Offsets were positions in a sorted listing that lived in the mount's memory. After a wake the old position indexed a new listing.

**Fix.** A name's offset is a 62-bit hash of it, and listings are in that order, as on ext4. Two names with one hash could still hide one of them, if a read ends between the two.
Inode numbers would never collide by chance, but hard links share them. Offsets start at 2^32, so an older image that holds a position is recognised, and boots.

**Cost.** Listings are no longer sorted by name, which was never promised. A node of an earlier release would take such a walk for finished, so it [is kept from the image](../fixed/old-node-misreads-image.md).

**Tests.** `TestAWalkGoesOnInAnotherMountThoughNamesHaveGone`, `TestAnOldImageIsRefusedIfItWasListingAFolderByPosition`.
