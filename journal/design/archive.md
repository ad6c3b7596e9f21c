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

## Uploads and restores in detail

`status` shows an app's last uploaded point. An app with `--history none` or a short disk is uploaded too. **One whose only disk, or two of whose three, are [down to the last 96 to 288 MiB](../../docs/history.md#which-points-there-are) falls behind**, which `status` and the lag show. It is then uploaded only asleep and whole, with a pause of 8 s for each of its MiB, or 6 hours at most.
An orderly stop waits up to 30 s for its last uploads, and logs the apps that it leaves behind.

The verb can be repeated: an app is left alone unless all its nodes were removed, and what you have destroyed, removed or revoked since stays so.
An app that has lost its name with a shard of the directory fails while a node holds it, or one that is down may: run `recover --all` first.
If a node dies meanwhile, the next restore or deploy of that name clears away the half, and asks to be repeated.
Each cluster writes only under its own **lineage**; `--lineage` chooses if there are several. For a whole restore the cluster's own counts once it has lost an app's nodes or a shard of its directory.

Only `destroy`, `domains remove` and `tokens revoke` keep a thing out of a restore. What the cluster has merely lost comes back, a token too: revoke that even if it is no longer listed. That needs every node at level 6.
A whole restore also gives each app back to the tokens that covered it and have outlasted its loss. `--app` changes no token.
Of several apps with one name, a restore takes the one that was not destroyed, or else the latest. If an app went back, as after `recover`, it takes the present history. It names the others, which stay in the archive.

Each upload is read back, and each app's objects again once a week. In a restore, a missing or damaged object fails its app by name.
What the store loses is uploaded again at the app's next point, after a `status`, or in about an hour.
So is what it moves to cold storage, such as Glacier, so exempt the archive from such rules. A restore names any cold object that it needs, which the store must bring back first.
A call to S3 that makes no progress for 2 minutes is tried again; completing a large upload may take 30. Unfinished uploads are removed, for which the keys must be allowed to list and abort multipart uploads. An object can have 5 TB.
An app is uploaded whole again once its changes outgrow it, and the older objects go a day later. Destroyed apps, old lineages and releases' files stay until you delete their folders.
