# Nothing is deleted or given up on a hint or a passing error

Topic: Data and ownership. Each place that removes something now goes by proof of damage, or by all that a replica's log names.

**Problem.** Four bugs had one shape. [A restart deleted the current release](../bugs/fixed/restart-deletes-release.md), [a mend removed good files](../bugs/fixed/mend-deletes-good-files.md),
[good images were thrown away](../bugs/fixed/idle-connections-wipe-neighbours.md), and [valid certificates were replaced](../bugs/fixed/shard-outage-reissues.md). Each time a question with three answers (yes, no, could not tell) had been given a `bool`.

## Two rules

**An error proves damage only if `damage.Proved` says so.** A lack of descriptors, memory, tasks or room, a deadline and a cancellation prove nothing. We list those, and not the proofs:
the parsers have dozens of errors, and one that was missed would keep a damaged image from ever booting.

**What is unused is decided by `ledger.Needs`:** the replica's state, and every release and seal in its log, committed or not. `Peek` returns a `ledger.Hint`, which no collector takes.

| Option for "unused" | Why not |
|---|---|
| A checkpoint after each release | Narrows the window only |
| A quorum read of every stack | An election for each sleeping stack at each sweep, and one stranded stack stops all collection |
| Wait until each log is applied | A stranded stack with an uncommitted tail stops it too |
| **Read the log's tail** | Chosen. The sweep reads each log anyway, and now does so twice |

A replica may also lack the record altogether. So the hour of grace counts from the node's start too: a node that is restarted more often than hourly collects no release.
A deploy holds its files however long it lasts, and after half an hour copies them to the replicas again before it records them.

## Images under a shortage

The first plan was to look for `EMFILE` in a restore's error. Reading showed that to be too little: a digest that cannot be read counts as a changed file, and a descriptor that is
passed to a full table is dropped with no error. So a start also asks how full the table is.

| A restore fails | The part |
|---|---|
| While under 512 descriptors are free | Is tried again until they are |
| With any other shortage, or by a kill for memory | Is tried again for 30 s, since its own limits could deny it for ever. Then it boots |
| With a disk's error, or with nothing found wrong in the image | Gets three tries within 2 s |
| With a missing or damaged image | Boots at once, as before |

A node that is short of descriptors also refuses wakes before their claim, since a session that loses its log meanwhile would take the spent images with it. That costs a wake two system calls.
So does a node with a full disk, if the stack has no other replica.

## Every place

| Place | Removes or gives up | Verdict |
|---|---|---|
| `node.sweep`, `bundle.Collect` | Releases | **Went by a hint.** Now by `Needs`. A state that is older than its log's checkpoint stops it too |
| `bundle.Mend`, files | A release's file | **Took any error for damage, and removed first.** Now needs proof, and renames a whole file over it |
| `bundle.Mend`, archive | Nothing: a verified copy replaces it | Fetched needlessly; now needs proof |
| `bundle.Discard`, `host.trial`, `prepared`, `kept.Open`, `ClearMounts` | Scratch, and what is made again | Sound |
| `start.run` | An image whose restore fails | **Any error.** See above. That also covers `turnCallersAway`, which follows it |
| `openNetwork` | All three images | **Any error,** and a failure was kept for the epoch. Now needs proof |
| `leaveFailedReplica` | All images, when a volume cannot be mounted | **Any error.** Now not for descriptors. After others the stack must move to be served at all |
| `loadData`, `giveUpData` | The cache's saved file | **Any error,** also of the sandbox. Now as for images |
| `prepareFarewell`, `saveData` | The cache, at a clean stop | **Any error.** Now as for images. A disk that stays full for 30 s still loses it, and `sleep` says so |
| `digestWithin` | A part's memory, by a clean stop | **Any error.** Now the save fails, and the stack stays awake |
| `findBundle` | The app's image | **Any error.** Now never for a request. Only a deploy, command, backup or restore that the image would keep out does it, if no replica that answers has the release |
| `image.readAt` | A block, and with no standby its image or its running part | **One failed read.** Now three in 0.2 s, as for other files |
| `image.Open`, for `passImagesOn` | Images, at a hand-over | **Any error was `ErrUnusable`.** Now needs proof |
| `image.receive` | The manifest of the image that is arriving | **Any error.** Now needs proof |
| `image.receive`, base | An older image | Sound: a block of it has failed its checksum or its read |
| `standby.tidyAfter` | Older copies | **Went by a hint,** so a late copy could push out the newest. Now by `Needs` |
| `afterSeal`, `dropSave`, `image.Compact` | Older images; one never proposed | Sound: the owner's own seal. An unreadable manifest keeps every layer |
| `node.sweep`, `Forget` | Images and output of a stack that is not held | Sound: the list of replicas is in memory, and a node that cannot read it does not start |
| `kept.Open` | A library's entry | **Any error.** Now needs proof |
| `renewal.survey`, `kept.Collect` | Libraries | **Went by a hint, and an unreadable image mapped nothing.** Now by `Needs`, and stops if it cannot tell |
| `certs.Exists` | A certificate, by a new order | **Any error meant missing.** No order is made now unless all four entries can be read |
| `certs.Delete` | A key and its certificate | **Undid half a store.** Now only a compromised key goes |
| `copies.prune` | A node's copy of a certificate | **Any error.** Now needs proof |
| `verb.Destroy` | All of a stack, on order | Sound: its hint only picks the revision that the other replicas are asked about |
| `volume.restore`, orphans | Old blocks; files with no name | Sound: after the checkpoint, and in a confirmed epoch |

**Left as they are.** A takeover spends images that only a silent home has, and a page that cannot be read or fetched in time ends its part. So does a log that cannot be written, whatever the error. All are crashes, for which a boot is promised.
A replica that has not yet got the newest seal at all can still lose that standby copy to a late one. The home has the images, and sends them again at the next sleep.
