# Reading at the TLS hello

Topic: Speed under load. Reading starts at the TLS hello. Stands: yes; no gain has been shown.

**Problem.** Over HTTPS the hello names the app a round trip or two before the request. That time, 20 to 100 ms on a real network, was unused. Nothing may run or be spent in it:
the request may be a health check, or never come.

| Option | Verdict |
|---|---|
| Advise the kernel to read the files | Images are read past the page cache, so it would bring nothing |
| Begin the session and rebuild the processes, and put off only the claim | It would hide the rebuild too, about 20 ms. But a session that may never claim is a new state for sleeps, moves, offers and health checks, and each scanner's hello would cost a rebuild. Not built |
| Look the app up, connect to its home, load its log, open its images and read their working sets | Chosen. The open image waits 2 s for the wake to take it |

An uptime monitor would make a node read 10 MB at every check, so a stack is read early once in each sleep.

**What it gains.** Little on one machine. Three nodes on two cores with Linux 6.18, the example app, and 30 ms between the handshake and the request, which is not counted.
Wakes alternated between a hello with the app's name and one with another. Quartiles, in ms:

| Disk | Wakes a side | Named | Not named |
|---|---|---|---|
| 2 GB/s | 45 | 31.7, 34.8, 40.2 | 32.9, 35.5, 38.0 |
| Capped at 250 MB/s and 3,000 IOPS | 30 | 31.6, 34.2, 38.9 | 32.4, 36.5, 41.0 |
| 2 GB/s, a build without it | 45 | 34.1, 38.0, 59.1 | 34.4, 40.0, 46.7 |

So 1 to 2 ms, which the last row shows to be within the noise. We had expected 10. A small app's reads already hide behind its rebuild, and the cap lets a few MB pass at full speed.
It should matter more in a large cluster, where the lookup and first connections take several round trips, and for working sets of tens of MB. Neither was measured.
