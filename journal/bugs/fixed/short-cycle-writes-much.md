# A monitor that wakes an app each minute costs its nodes' disks 2 to 4 TB of writes a year.

Status: closed. Rank C.

**Found by** the developer, a model, with `tidelab bench noise`: 4 to 8 MB for [each short cycle](../../design/sleeping-through-noise.md#measured). A node with 133 such apps would write about a TB a day.

**Cause.** One cycle with a heap of 128 MB, in KB on the home. The standby writes as much, and the third replica 300 to 700.

| | Node | Python | Go |
|---|---|---|---|
| Pages | 760 | 880 | 720 to 2,040 |
| Manifests, which are written whole | 230 | 650 | 2,120 |
| The log, the state and the rest | 300 | 400 to 700 | About 600 |

Point monitors at `/.well-known/tidewell/health`, which wakes nothing. No test holds this, as it is a benchmark's figure.

**Closed, and not fixed.** It is a missed aim of cost, which neither the brief nor the manual promises.
