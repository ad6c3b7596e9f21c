# Testers at `62b2aab3`

Topic: Tests and measurements. Three testers, all models, showed one new loss and sixteen known faults, and reached only a small share of their parts.

| Part | Shown, each with a control | Held | Not reached |
|---|---|---|---|
| Clients | **New:** a worker's running job is lost when the web server exits by itself. Known: a restart loses a job under `sidekiq -t 60` or on the `web` line; an unread body passes for a request with forged headers; a release that gives only 400, 404 or 503 passes; a crashed child's response looks whole; a request overtakes a due timer's query, or a long timer; SQLite in `/tmp` turns read-only; a refused scheduled call counts as done; `ok` replaces a health page; ioredis times out at a wake; polled files look changed | 258 Sidekiq and 177 BullMQ jobs ended once each through sleeps and moves. A heap of 1 GB outlasted 13 sleeps | Java, Go, HTTP/2, kills of nodes, earlier images |
| Core | A takeover brings back a file whose removal was not synced. After `--no-start` and a crash, an app boots on half an import | | The record of requests under faults |
| Operator | An app serves a damaged release file. A site serves a hidden file through a link. Errors in a half-upgraded cluster mislead | A whole backup with `citext` | Nearly all verbs, and the archive |

**Leads, by reading.** `hasRelease` may take one of two releases that differ only in variables for the other. A fork that fails after its record cannot be repeated. `markBefore` drops most errors.
A crash between a candidate's write in a persisted folder and the undoing leaves the folder with its files. After `--no-start`, a long command fails the boot of a release that changes such a folder.

**Changed tests, as a second model read them.** Those of the open bugs, the archive's faults and the visitors' address are as strict. These are weaker, and need mending:

- `TestNoFileChangesWhileAnotherProgramHasTheVolume` holds no file open.

Three more were weaker, and are mended:

- `TestManyDeploysAndLabelsPushOutNeitherARecentLabelNorItsRelease` again allows 30 releases, and wants 10 automatic points.
- The scripts on short disks and old releases run on real nodes again, with their sizes: `TestMarksOutlastADiskThatTheyMakeShort` and `TestMarkedReleasesKeepToTheHistorysRoom`. The first now accepts a refused mark, and wants every confirmed one.
- The test of an app that came and went again shows that a whole restore leaves it out, and `TestAWholeRestoreLeavesOutAnAppThatCameAndWent` does so on a node.
