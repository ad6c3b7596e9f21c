# A head start at the TLS hello

Topic: Speed under load. A stack's processes are rebuilt from the TLS hello on, and only the claim waits for the request. Stands: yes.

**Problem.** Over HTTPS the hello names the app a round trip or two before the request. That time, 20 to 100 ms on a real network, was unused. Nothing may run or be spent in it:
the request may be a health check, or never come.

| Option | Verdict |
|---|---|
| Advise the kernel to read the files | Images are read past the page cache, so it would bring nothing |
| Look the app up, connect to its home, load its log, open its images and read their working sets | Released in `53947997`, and now removed: [it gained 1 to 2 ms](#reading-alone) |
| Wake the stack outright | A monitor's call or a scanner's would then keep it awake |
| **Rebuild the processes, and put off only the claim** | Chosen |

We first turned the last one down, since a session that may never claim seemed a new state for sleeps, moves, offers and health checks. It need not be one. A rebuild already runs beside the claim, and waits for it at every step that could be seen.
So a **head start** is a session that the stack's life does not know of. A claim takes it over if it rests on exactly the same state and wants the same parts. Any other claim first waits until it is gone, and after a second it goes by itself.
The home also has the other replicas load the log, so its connections to them are open for the claim.

| What it could cost | Bound |
|---|---|
| A rebuild for each call of a monitor | One head start in each sleep |
| Sandboxes and memory for requests that never come | Four at a time on a node, each within a promise of memory |
| A turn among the node's rebuilds, while a database waits for its volume | It gives the turn up there |
| Work on a home that will offer the wake to its standby | None begins while the home expects a long delay |
| An `alarm` that falls due between the rebuild and the request | Its time left is written at the resume. At first it was late by that wait |

**Own gain.** The time for which the request is held, in ms: medians of 6 to 8 wakes a side, in turns, with and without any word at the hello. Three nodes shared four cores, with heaps of 512 MB to 1 GB. The client paused between the handshake and the request.

| Pause | Node | Python | Go | The claim |
|---|---|---|---|---|
| 2 ms | 29 → 26 | 31 → 28 | 27 → 25 | 3.5 → 4.0 |
| 30 ms | 32 → 13 | 33 → 13 | 28 → 15 | 3.4 → 1.8 |

So it hides the whole rebuild from a client that is 20 ms away, and a few ms from a benchmark's. What is left is the claim, the database's files and the timers. The whole wait varied by more than the gain: Node's was 104 → 109 with the long pause.

**Test.** `TestProcessesThatAHandshakeRebuildsRunOnlyForARequest`.

## Reading alone

That gained little on one machine. Three nodes on two cores with Linux 6.18, the example app, and 30 ms between the handshake and the request, which is not counted.
Wakes alternated between a hello with the app's name and one with another. Quartiles, in ms:

| Disk | Wakes a side | Named | Not named |
|---|---|---|---|
| 2 GB/s | 45 | 31.7, 34.8, 40.2 | 32.9, 35.5, 38.0 |
| Capped at 250 MB/s and 3,000 IOPS | 30 | 31.6, 34.2, 38.9 | 32.4, 36.5, 41.0 |
| 2 GB/s, a build without it | 45 | 34.1, 38.0, 59.1 | 34.4, 40.0, 46.7 |

So 1 to 2 ms, which the last row shows to be within the noise. We had expected 10. A small app's reads already hide behind its rebuild, and the cap lets a few MB pass at full speed.
It should matter more in a large cluster, where the lookup and first connections take several round trips, and for working sets of tens of MB. Neither was measured.
