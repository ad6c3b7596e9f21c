# Breaking the walls between apps

Topic: Tests and measurements. A tester, a model, tried visitors' addresses, memory kills, overlays, `/etc`, tunnels and images' hidden files; nearly all that broke was an update beneath an overlay.

Three real nodes ran in a mount namespace with its own `/etc` and `/opt`. They began on `193cba1` and were upgraded in turn. Trials and fixes together took from 11:24 to 11:50, which is under half an hour.

## What broke

| Trial | Result | Test of the fix |
|---|---|---|
| Replace a socket or file that `--share` names | The node could make no more sandboxes, for any app, and leaked descriptors at each try | `TestWhatIsSharedMayBeReplacedOrRemoved` |
| Update a tool and its library while the app maps the library | The tool failed with an undefined symbol. A file that was opened again was old, and a replaced folder was empty | `TestAnAppSeesEachUpdateOfWhatItHolds` |
| Replace an open file, then sleep | The image was unusable, so the app lost its memory without a clean stop | `TestAReplacedFileStaysOpenAcrossASleep`, `TestAnAppStopsCleanlyOverAReplacedFileThatCannotBeKept` |
| Replace the app's working folder | Commands saw it empty | `TestACommandSeesAFolderThatWasReplacedUnderTheApp` |
| A runtime behind a link such as `/opt/node` | Not found, even with `--share` | `TestLinksInOptLeadToWhatIsShown` |
| Add a TLS root | A running app that had looked for it never saw it | `TestARunningCellSeesChangesInEtc` |
| A folder in an image's `/tmp` whose name is not UTF-8 | No boot | `TestEachCommandGetsItsOwnCopyOfAnImagesTmp` |
| An image whose `/data` is a file | Hidden in silence | `TestFilesThatASandboxCoversAreCopiedRefusedOrGivenUp` |
| Files in `/tmp`, on a half upgraded cluster | Refused with a field's name and no remedy | `TestARefusedCopyOfTmpNamesItsRemedy` |

The first fix costs a wake two `stat` calls for each shared path. By reading alone, the list for `/etc` gained the files of OpenLDAP, matplotlib, .NET and a few more.

## What stays

- Device numbers in `/app` and `/usr` change at each wake, and no call chooses an overlay's. A remembered `stat` then differs, and `dlopen` by a second name loaded a second copy, with its own variables.
  The same name, an open file against its path, and read-only SQLite were right. Java's `fileKey` was not tried. The manual states it.
- Locks in `/sys` still meet other stacks'. The manual states it.
- [Sockets in shared folders](../bugs/open/socket-in-shared-folder.md).

## What held

- gunicorn, uvicorn and Rails on `127.0.0.1` believed the proxy's headers, and so did an earlier gunicorn image. Scheduled calls come from the proxy's address, and health checks from 127.0.0.2 as before.
- Six spellings of the platform's names were refused to a limited token.
- A memory kill was named for a worker, a request, a full `/tmp`, a query, a build and a command. The command's left the app running.
- Earlier images of Python, Java, Puma and a container woke after the upgrade, and again on a standby, with their open files, a lock and the cache.
- Ten of the compatibility programs passed three sleeps each; Node 26 and Miniflux were not run. Erlang, Chromium, ImageMagick and Maven ran.
- Through a tunnel: `psql` with a cancel, parallel `pg_dump` and `pg_restore`, `redis-cli`, seven drivers, and a password full of punctuation.

## The changed tests

All are as strict as before but one. `TestEtcStaysCoveredWhenTheMachineReplacesAFile` had dropped its hidden folder, which only a unit test of the copy still checked. `TestARunningCellSeesChangesInEtc` now checks it in a sandbox.
The test of locks covers more paths than its script did. The tests of images follow the decision, but none ran a command on the copy of `/tmp`, as the script had; one now does.

## A second tester

Another model ran trials from 12:03:08 to 12:12:42, nearly all beside the same on `193cba1`. The machine was busy. It fixed nothing, and filed three regressions:

- [A polled file looks changed at each wake](../bugs/fixed/polled-file-looks-changed.md). Java's `fileKey` differs too.
- [A link in `/opt` keeps its old target](../bugs/fixed/link-in-opt-stays.md).
- [An open file that was renamed away costs the app its memory](../bugs/fixed/renamed-open-file-boots.md).

The new device number did not disturb nginx's `open_file_cache`, WEBrick's ETags, `require` in Ruby and Node, PHP's `require_once` or Java's jars, nor `find`, `tar`, `os.fwalk` and `Files.walk` across a sleep.
The fixes above held for replaced files that were open or mapped, a shared file or folder made anew, chains of links in `/opt`, a TLS root that was added, rewritten and removed, odd names in an image's `/tmp`, and a `/data` or `/tmp` that is a file.
A replaced socket or working folder, and a half upgraded cluster, were not tried again.

Three nodes with three awake stacks all got SIGTERM. No confirmed row was lost in 86 stops, and every node exited with 0.

| Seconds until the last node exited | Now | `193cba1` |
|---|---|---|
| Signals up to 0.3 s apart: quiet, under writes, after a deploy, or with a long poll | 1 to 22, in 23 stops | 1 to 23, in 24; one app booted |
| 0.7 s apart, which is past the manual's half second | Up to 28; apps booted after 7 of 13 | Up to 28; after 6 of 14 |
| A child is blocked in writing to a pipe | 12; its app [boots, by design](../design/stopping-outside-transfers.md) | 2 |
| A command and a tunnel are open | 37 and 49 | 37 and 48 |
| A worker cannot be saved and ignores SIGTERM | 48 | 48 |
| That worker's stack also runs a command | 70 and 72 | 71 and 72 |

So a stop of over a minute is no regression: the command's 30 s and the worker's 35 s add up, within the grace of 80 s. Whether the first tester's slow stop had that cause is not known.
