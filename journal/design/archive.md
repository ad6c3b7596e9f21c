# The archive: chains of deltas between points

Topic: Data and ownership. A stack's home uploads what differs between two points, under names that fix their content.

**Problem.** A lost cluster took its code, variables, domains and tokens with it. The only copy elsewhere was `backup`, which wakes each app and took 11 s for 197 MB.

Only the choices were built, so the other ways have no measurements.

| Question | Choice | The other way |
|---|---|---|
| What is uploaded | A comparison of two points' pointers | A replica's diff has every point, the cache and the images' names, and goes by dates that a rewind breaks. Blocks named by content would need a stronger sum than 64 bits, and a collector |
| Two homes at once | Every name has its point, its base and its chain, and the highest point wins | One manifest that is replaced needs a conditional write, which not every S3 store has |
| Where progress is kept | In the store, and for an hour in memory | A record in the log would need a claim of each sleeping stack |
| Long chains | Begin again once the changes outgrow the volumes, or at 1,000 links | Merging would download all that the node has on its disk |
| Deleting a chain | A day after [one that continues it](archive-retires-by-record.md) is whole | At once, a former home could still add a link to it |
| Restoring | Rebuild the volumes aside, write them through a new stack's log, and record the release last | Installing a folder as a replica is quicker, but is one more way for a group to begin. As it is, half a restore is a first deploy that failed |
| The key | Any random text, as age's passphrase with the least stretching | A public key would keep nodes from reading the archive, but they read their last link, and anyone with it could forge objects |
| Names, domains and tokens | One object, read from the directory every 10 s | Uploading at each change would make those verbs wait for the store, or lose the change in a crash |

After a rewind a delta leads back in time. The first version of `Between` stopped at the target's last inode, and `Patch` skips a lower index and reports success. Both were found by reading.
So `Follow` takes no index from the stream, and a seeded test leads between points in any order.

A token names apps by name. One that is restored beside a stranger's app of that name must not reach it, so the directory notes where each restored stack came from.

**Not built.** Idle apps do not leave the local disks. Bundles are never collected, nor is the note of a restored stack's origin.
