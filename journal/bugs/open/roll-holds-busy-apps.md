# A roll of reboots can hold a busy app's requests for up to 5 s, and a visitor who meets the renewal of a sleeper that is connected to an outdated server waits for its boot.

Status: partly fixed. Rank C.

From the developers' own runs; they are models.

**How it shows.** In [the latest run of `rolling`](../../design/what-a-roll-waits-for.md#measured), 145 of 34,565 awake requests and 7 of 193 wakes took over 500 ms. None was cold or refused.

**Cause.** Each turn holds a busy stack twice, for `prepare-reboot` and for the stop, and a hold's median is 0.6 to 0.7 s. About 0.1 s of that passes before the freeze, 0.2 to 0.3 in the save, and in a stop 0.25 in the copy.
One app's save took 4.8 s, which is not traced. A visitor can also meet a sleeper that is being saved for the reboot.
A sleeper that has gone unused for long enough is still renewed by a stop. That run's short `--renew-within` makes that 40 s, where the default has 10 minutes.
[On a disk of 3,000 requests a second](../../runs/rush-on-machines.md#on-capped-disks) such a boot outlasted the 5 s, and its visitor was refused. Sleepers that were renewed beside their old versions held nobody.

**Fixed for most renewals of sleepers.** An app is now stopped only if it holds a connection to a server that must stop. Any other is renewed beside its old image, which answers whoever comes, and goes on if its successor fails. The next try then stops it first: a tester, a model, found that an app which takes a lock in its database to boot was otherwise never renewed.
Its outdated servers are renewed first, while its image lies untouched, and a visitor can wait for those. The cost is the memory of both versions during the boot, and one more wake when servers go first.

**Left: an app that is connected to an outdated server,** as the benchmark's is after an update of libc. The old app needs the old servers, which cannot run twice on their files, and its successor needs the new ones. So its boot lies between the two.

| Weighed, and not built | Why not |
|---|---|
| Renew the app beside its old version first, and the servers later | The successor connects too, and so boots a second time, with the same wait |
| Let the old app serve from the new servers | A plain pool answers 500 on its dead connection |
| Give a sleeper's servers the 30 days of an awake stack's | It only makes the wait rarer, and leaves holes unpatched for longer than is promised |
| Hold the visitor past 5 s, as in a hand-over | A boot may take a minute, and may fail |

**Tests.** `TestAVisitorWhoMeetsASleepersRenewalGetsTheOldImage` and `TestASleeperThatCannotRunTwiceIsStoppedForItsRenewal` for what is fixed. `TestASleeperThatIsConnectedToAnOutdatedServerStillStopsForItsRenewal` is expected to fail. `tidelab bench rolling`. `TestATurnOfARollOfRebootsHoldsABusyStackOnce` is expected to fail, and shows only the second hold.
