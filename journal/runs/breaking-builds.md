# Breaking builds, sites and shared files

Topic: Tests and measurements. A model that wrote none of it read the changed tests, and tried builds on real nodes: what went wrong was fixed.

## Second reading

| Changed test | Verdict |
|---|---|
| `TestPackingEndsAtTheLimitOrWithItsCaller` calls `ReceiveTree` | As strict |
| `folderSettingsAndBuild` expects the build's own uid | As strict; the behaviour changed |
| `TestWithoutAShardsQuorumDomainsAnswerAndMovedOnesDoNotGoBack` has a site too | Stricter |
| The new tests of builds, as they were edited | As strict |

The tester changed one: `TestBuilds/large` now looks for sharing between the second and third release, since an upload can no longer lend.

## Found and fixed

- [Shared files looked changed, and shared their locks](../bugs/fixed/shared-files-look-changed.md).
- [A site served its file of variables, or a server's source](../bugs/fixed/site-publishes-secrets.md).
- Folders that ran on `193cba1` were now built, and some lost their packages: an environment named by `/app/...`, a script or `PATH`; packages in other folders; Yarn's own cache;
  a bundled script; a compiled program beside a `package.json`; a new app on the node's Python or Ruby packages. All but the last were found by reading.

## What held

| Tried | Result |
|---|---|
| 22 paths to hidden files and out of a site, by escapes and links | Only the above, and a link of the owner's own to a hidden file |
| A replica paused through a deploy, a rollback, and changes between site and server, then asked at once: 8 times | Never the old release. Alone, it gave 503 |
| Refs and URLs with shell characters, a leading dash, or a folder's name | Plain text |
| A build's cache, variables and `/tmp`, from another app and after a `destroy` | Not seen |
| A shared release with a damaged file, a missing one, or no masks | The boot that failed had it mended |
| A failed first build | Leaves no app |
| One node upgraded of three, old and new clients, 12 deploys, then moves, the rest of the upgrade and a rollback | The app always served its last accepted release |
| 19 small repositories, some with a byte order mark, CRLF or UTF-16 | Read as clean ones |

## Masks, by a second tester

This one is a model too, and wrote none of it. It found no wrong or empty file, on three real nodes. The app compared each of its files with what it should hold,
and kept two native libraries (one borrowed), a shared and a private mapping and a folder open. It had persisted and scratch folders.

| Tried | Result |
|---|---|
| Four releases and three rollbacks, each with a sleep and a move | Right each time, from the image. No write to the persisted folder was lost |
| The home killed while the app slept, and then all nodes | Right, from the image. A kill straight after the sleep gave a boot, also right |
| The home (twice) or a replica killed with 66 to 184 of about 1,500 masks made | The deploy failed and said so. That node served the last release whole, and the next deploy worked |
| The lender's folder deleted on two replicas, then a move, a deploy and a rollback to the lender | Right |
| 13 releases, built with a grace of 20 s and a sweep every 3 s | The second was collected, and the first kept as a lender. A wake and a rollback were right on every node |

`TestBuilds/large` is **looser, on purpose**: it no longer asks that the second release shares with the upload, as the product no longer does that. It asks as much of the third, and a unit test that an upload lends nothing.

By reading, not tried: when a whole folder of masks has been lost, mending wrote them in place, so a kill could leave a few that showed as empty files until the next check.
The folder is now made under the spare name and renamed. `TestLostMasksComeBackAllAtOnce` saw 1 mask of 2,000 before that. No second tester has read this fix.

## Left

- Until all nodes are upgraded, a build or a site is refused with `unknown field "path"` or a 404, which does not say to upgrade.
- A Node folder with no `node_modules` is built if it has a build script or names a version, even if it ran without. That needs a registry for its development packages.
- A Python app that uses a package of the node's without listing it needs `runtime = "none"`, unless the node has all that it lists.
- `Procfile.txt` or `procfile` gets no hint. A start script that sets its own `PORT` fails only after 60 s, though clearly.
- By reading: a name that was never deployed keeps a failed build's cache for its next claimant. A replica links a new release to a lender that may be damaged, until the next check.
- Not tried: a real partition, a power cut while masks are made, a real Next.js app with masks, and a wake's time through them.
