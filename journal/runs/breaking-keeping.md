# Trying to make a node give things up

Topic: Tests and measurements. A tester who wrote none of the fixes, a model, found seven more losses of releases, images and caches, and none in files' times.

It ran from 10:50 to 11:25 on one busy machine, beginning with `5d87f81`.

## What broke, and is fixed

| Input | Loss | Test |
|---|---|---|
| [A deploy of over an hour](../bugs/fixed/long-deploy-loses-files.md) | Its files, everywhere | See there |
| [A stop beside a deploy and long polls](../bugs/fixed/stop-outlasts-grace.md) | The cache | See there |
| A request to a single node with a full disk | A sleeper's images | `TestALoneNodeWhoseDiskIsFullKeepsItsSleepersImages` |
| No memory during a rebuild, which shows as a kill and not as `ENOMEM` | The image, within a second | `TestAShortageOfMemoryCostsNoImage` |
| No descriptor as a clean stop begins | The cache | `TestAShortageOfDescriptorsAtACleanStopCostsNoKeys` |
| A request while the release is out of reach | The app's image | `TestAReleaseThatIsOutOfReachCostsNoImage` |
| One `EIO` | A block counted as damaged | `TestAReadThatFailsOnceIsNoDamage` |

The last three were found by reading, and shown only by their tests.

## What held

- 24 deploys on five nodes beside kills, pauses and drains, with a sweep each second and a grace of 20 s. All nodes were killed after every three, and the files dated back. Each release could be rolled back to.
- Three pairs of drains at once, with eight stacks, half of them under load: no boot, refusal or lost count.
- A restarted entry node with three of seven nodes away: none of 45 certificates was issued twice, and no app was made anew.
- No tasks for 7 s during a wake.
- Births and times of access through renames, links, sleeps, a half-upgraded cluster and a full volume, where reads still work.
- The times of 60,000 files through a backup, a restore and a takeover. Restoring 20,000 took 41 s, and 40 s on `193cba1`; reading them once took 11 s and 8 s, in one run each. By the code, a read waits for no commit.

## Left as it is

- A shortage that lasts 30 s, or a read that keeps failing, ends in a boot. Images can be made again, and a part's own limit would deny it for ever.
- A part that the kernel kills once it runs has crashed. So with a parent cgroup that the node does not watch held at its limit, all four wakes still lost their cache. In one, the rebuild waited a minute for a report that never came.
- An awake stack on a single node with a full disk boots, since its log cannot be written.
- A node that restarts more often than hourly only keeps too much.
- Births in `/tmp` and most guessed births err late, so a sweep keeps a file too long. Linux too moves a time of access at `mmap`, and not at later reads of the mapping.

`TestSleepingStacksWakeElsewhereIfTheirHomeIsFull` failed once in four runs, at a load of 200, and never in three before these fixes: the full node served a stack, rightly and with no warning.
The cause is unknown. The test fills its disk only once, so room may have come free.

## The changed tests

| Test | Verdict |
|---|---|
| `TestFolderIsPackedWithoutExcludedFilesAndStoredOnce` | Stricter. It fails without the fix |
| `TestAPlannedStopGivesABuildTheTimeOfACommand` | Fails without the fix. It stops a node where its script drained one; that script passes too |
| The simulation's instance | Stricter than before. Its old versions ignore being hurried |
| `TestASlowRequestKeepsItsTimeBesideManyQuickOnes` | Blind under the race detector. `TestALatecomerNeverPassesForAnEarlierUser` is not |
| `test/seeding` | As strict wherever a quorum lasts, which is all that its script tried. After `recover` no more is promised than it demands. It has no repair under load |
