# Which machines can run an image

Topic: Memory. A platform is the kernel's series, the XSAVE layout and the features; another vDSO is bridged, and a reboot keeps both images and keys. Stands: yes.

## The problem

A platform was a hash of the kernel's build name and all of `/proc/cpuinfo`'s flags. So each kernel patch booted every app, and a microcode update could too.
A study of a fleet's year put that at 5.5 million boots, some 800 hours in which an awake app misses 500 ms, against 24 for all failures.
It rolled a new build name over three machines:

| | Sleepers booted | A busy app's boots | Its failed requests | Caches |
|---|---|---|---|---|
| With `prepare-reboot` | 3 of 3 | 3 to 4 | 29 to 48 | Kept |
| Without | 3 of 3 | 1 | 0 | Lost |
| A trial that compared the vDSO in place of the name | 0 | 0 | 0 | Kept |

## The name

Eleven Debian builds of 6.12 had the same vDSO but for its build note. `platform.Check` now makes every comparison.

- **"The same features or more" is not enough.** glibc's loader sizes a buffer by the XSAVE area at its start. In the study, a larger area let a lazily bound call overwrite 64 bytes of its caller, and the app answered 200.
  So the area's size, XCR0, each part's offset and the signal frame's size must be equal.
- **Features are raw CPUID words.** The trial used a library's names and ignored some by a pattern. Names change with the library's version, which would have booted all at an upgrade, and it cannot see a feature that it has no name for.
  Now an unknown bit counts, and each ignored one is listed.
- **The earlier name stays** in gossip, seals and images, with the traits beside it. If either side lacks them, the names must be equal. Replacing the name would have cost each image a boot, and a rolling upgrade its hand-overs.
- **No new version of the image.** 53947997 refuses a later version, and bytes after the metadata. It skips unknown keys among the descriptors, so the traits and the vDSO lie there.

A wrong turn: `Check` first also accepted the name plus one, which marks images for upgraded readers. That is true of images and not of nodes, and a test of placement with the names 1 and 2 showed it.

## The bridge

As in CRIU, the old vDSO stays at its address as plain memory, and its entries jump to the new one. A later save stores it like any memory, so a second bridge chains to the first, and any release can read the image.

| A thread that would go on inside the old code | |
|---|---|
| Stopped there | Its part boots |
| In the handler of a signal that came there | Its part boots. A bridging wake looks for the frame in the top 256 KiB of each stack, and follows handlers' own stacks. Looking at each save would tax every sleep |
| By a context kept elsewhere, or a deeper handler | It meets a trap, and crashes. Keeping the old code over zeroed data was rejected: coarse clocks would read 1970 |

The vDSO's `getrandom` keeps its state in droppable memory, which comes back empty.

## `prepare-reboot`

It cannot know the next kernel, so it keeps both.

| Option | |
|---|---|
| Save the keys at every sleep | Doubles a cache's cost for a monthly event |
| Stop only the cache | The app wakes with its connections reset, and plain pools answer 500 |
| Have Redis save into its `/tmp` before the freeze | Bound to 128 MiB, and the file outlives the wake, with older keys |
| **Save the image, then stop Redis while the app stays frozen** | Chosen. The keys hold all that the app was told. They are a field of the cache's sealed part, so the record that spends the image spends them |

A node with those keys counts as a holder on any platform, or the stack might boot on a replica that lacks them. `--stop` remains for the fleet's audit, which must read each replica's disk and not an image's memory.

## New machines

Three that joined with another build held 0 of 180 replicas after two minutes. Most now count as the same platform. For the rest, a replica crosses if it has no images and the other two can run each other's.
So they take up to a third of the replicas. Moving more would cost boots or standbys.

## What was seen

One run each, on a busy machine. The rolled build name booted nothing, failed no request and kept every cache, with `prepare-reboot` (587 requests, the longest 0.55 s) and without (593, 0.69 s).
The three new machines took 20 replicas each.

Under QEMU's emulation, with Debian's cloud kernels:

| Change | Node, Python with its servers, Ruby, Go, Java |
|---|---|
| 6.12.100 to 6.12.124, and back | Woke with their memory and the right time |
| Haswell with MPX, which has a larger XSAVE area | Booted, and `status` gave both sizes |
| `clearcpuid=rdtscp`, with which the kernel patches its vDSO otherwise | Woke over a bridge |
| 6.12.100, 6.12.124, 6.18.15 and 7.3.11 in turn, with one disk | Woke on each with their memory, rows, keys and the right time |
| Then Haswell with MPX on 7.3.11 | Booted. `status` said "it was saved on a CPU whose XSAVE area has 832 bytes, and this one's has 1088" |

## The rule in detail

An image runs on a node whose kernel and processor, its **platform**, compare like this with those that it was saved on. Otherwise its part boots.

| | Must be |
|---|---|
| The kernel's series, such as 6.12 | The same or later. Its build does not count |
| The vDSO | Any that has the same functions. On another, a part boots if one of its threads was saved in the middle of one |
| The processor's vendor and XSAVE area | The same. AVX-512 and AMX, among others, enlarge that area |
| Its features | The same or more, apart from those that only a kernel uses |

This saves the stacks whose home it is, with their caches' keys beside their images, and so do its later sleeps and the node's stop. Requests wait for such a save. A stack wakes if the node comes back able to run its images.
If not, it boots with its keys, and `status` says why. Without this step such a stack wakes on a standby that can run it, and once none is left it boots, with an empty cache unless that is durable.

An app that boots so has had no stop signal. If you know that the images will not run, as on another processor, give `--stop`: stacks are then stopped cleanly, and keep only their keys.
So is a stack with unlogged tables, and one with a replica below format level 7.

A stack that a reboot or a crash has left without an image is booted and put to sleep within a few minutes, so that no visitor waits for that. If its home stays down, that comes after five more.

If a cache could not be kept, or the other replicas' Redis is too old to load it, the verb names the app and fails.
