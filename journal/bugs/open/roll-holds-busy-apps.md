# A roll of reboots can hold a busy app's requests for up to 5 s, and a visitor who meets a sleeper's renewal waits for its boot.

Status: open. Rank C.

From the developers' own runs; they are models.

**How it shows.** In [the latest run of `rolling`](../../design/what-a-roll-waits-for.md#measured), 145 of 34,565 awake requests and 7 of 193 wakes took over 500 ms. None was cold or refused.

**Cause.** Each turn holds a busy stack twice, for `prepare-reboot` and for the stop, and a hold's median is 0.6 to 0.7 s. About 0.1 s of that passes before the freeze, 0.2 to 0.3 in the save, and in a stop 0.25 in the copy.
One app's save took 4.8 s, which is not traced. A visitor can also meet a sleeper that is being saved for the reboot.
A sleeper that has gone unused for long enough is still renewed by a stop. That run's short `--renew-within` makes that 40 s, where the default has 10 minutes.
[On a disk of 3,000 requests a second](../../runs/rush-on-machines.md#on-capped-disks) such a boot outlasted the 5 s, and its visitor was refused. Sleepers that were renewed beside their old versions held nobody.

**Tests.** `tidelab bench rolling`. `TestATurnOfARollOfRebootsHoldsABusyStackOnce` is expected to fail, and shows only the second hold.
