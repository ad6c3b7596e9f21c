# A type and a phase for each part

Topic: Saving and waking processes. How `host.Instance` was split into three parts with hooks, why they still share one lock, and how backups and deploys left it.

## The problem

`host.Instance` had grown from 144 methods to 184 between two reviews. 62 comparisons asked which part was at hand, so what PostgreSQL needs in a wake was spread over nine files,
and `Freeze` began by sweeping PHP's sessions. A part's condition was whatever three pointers happened to say, and a deploy held the app's place by writing a fake start into one of them.
Several instances of an app, renewing one part alone and usage would each have added to all that.

## What it is now

- **`part`** runs the life that all share: ensure, launch, install, watch, save. It never asks for its own name, except to print it or to find a folder or a port.
- **`partState`** has six phases, and only its methods change one. It has no lock, clock or I/O, so a test walks every state that events can reach, and compares the phase with what the pointers say.
- **`appPart`, `postgresPart` and `redisPart`** each embed a `part`, fill the hooks of `kind`, and own their fields: the app's predecessor and folders, the cache's mode.
- **`deploy` and `backup`** hold the decisions, and declare what they need. The parts' types fill those interfaces. Neither package can reach a lock or a process.

| Counted in the files at the top of `internal/host`, without tests | Before | After |
|---|---|---|
| Methods of `Instance` | 184 | 64, and 8 that it gains from `Deployer` and `Keeper` |
| Files that have one | 39 | 19 |
| Comparisons with a part's name | 62 | 6, of which four are about images on disk |
| Uses of `isOfApp`, which is one of those six | | 8 |
| Mentions of `app.Web` | 103 | 27 |
| Lines | 8,382 | 7,742, and 1,658 in `backup`, `deploy`, `guest` and `footprint` |

So the whole is about 1,000 lines longer. Those are the interfaces, their comments, the adapters and the phases.

## The wake

The sample app was woken 21 times with all three parts rebuilt ahead, from `Start` until the app's `Ensure` returned. A copy of the code counted the locks.

| Least, median, most | Before | After |
|---|---|---|
| Takings of the instance's three locks | 45, 55, 61 | 39, 49, 58 |
| Goroutines that the instance spawned | 23 | 23 |
| Allocations of the whole process | 10,078, 10,919, 12,454 | 9,847, 10,879, 12,469 |
| Traced steps | 32 | The same 32 |

The servers used to work out which neighbours had to boot, which only the app then used. That is the six locks. The machine was too busy to time anything, and no storm was run for this entry.

## Options

| Question | Option | Verdict |
|---|---|---|
| Locks | One for each part | No. A freeze must find all three at rest and no guest at one instant, and a deploy changes the release, the cache's mode and the app's process in one step. That would take four locks in an order, in the wake too |
| | **Keep the instance's** | Chosen. `guest.List` borrows it |
| State | Events in and effects out, as `life` has | No. A start is a goroutine that blocks on the engine and on its neighbours. As effects, each of its waits would be another hand-off in the wake |
| | Derive the phase from the pointers whenever it is asked for | It names the phases, but anything could still write a pointer. It is now the test's twin |
| | **A stored phase, and named transitions** | Chosen |
| Boots | One procedure with hooks | No. The three boots share two steps, so it would be little but hooks |
| | **Each kind has its own `boot`**, and calls the shared steps | Chosen |
| Imports | `deploy` and `backup` import `host` | No. The app's boot must settle an interrupted restore, so that would be a cycle, and `host` would have to export its insides |
| | **`host` imports them**, and embeds `Deployer` and `Keeper` | Chosen. Callers still see one instance, with no forwarding methods |

None of the rejected options was built, so they have no numbers.

## What I had wrong

- **Four conditions were not enough,** although the old comment named four. A deploy's stand-in is a fifth, `reserved`. And a start that a deploy cancels can succeed all the same, so that for a moment the part has both a process and a reservation: `overtaken`.
- **Hooks by part were not enough.** A command, a backup's step and a restore's server are no part, but get a part's volume, and need what goes with that. Hence `volumeKeeper`, which is chosen by the volume.
- The first walk of the states served a part in the middle of a start, and found a wrong phase. The product always finishes the start first, so `serve` now says that it must.

## What differs

Nothing that a user can see. Two things changed on the way:

- The cache's stand-in for `/proc/cpuinfo` is mounted before its boot waits for a turn, and no longer after.
- A reservation now ends only itself. Before, `displace` closed whichever start the part had by then, so two at once would have left one waiting for ever. No way to bring that about is known.

## What builds on it

| Feature | Where it goes | What still resists |
|---|---|---|
| Several instances of an app | `appPart` holds several `partState`s | `Sealed`, the image folders and the links are keyed by a part's name |
| Renewing one part alone | `part.stopFrozen` and `finishStop` already stop one | `Spec.Renewing` is one flag for all three |
| Usage | `install` and `watch` bracket every process of a part, and `observe` reads it | Guests' processes pass through neither |

`process` is still one type for every tree of programs, with 71 methods, and `Spec` has as many callbacks as before.
