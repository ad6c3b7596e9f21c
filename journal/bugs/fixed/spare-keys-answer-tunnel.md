# After `prepare-reboot`, a cache could lack a write that it had confirmed through a tunnel.

Status: fixed. Rank A.

**Found by** `cache-order`, in `TestPromisesHoldWhenAPowerLossTakesTheMachinesMemory` at `c4c59a1c`. It came with `16067471`, and was never released.

**How it showed.** Two increments in one life of a cache both returned 21.

| Second | The record |
|---|---|
| 40.34 | A node is told to prepare for a reboot |
| 40.88 | A tunnel gets its first answer. No eviction waits for a tunnel that opens during it |
| 41.64 | Its increment returns 20, after 16 ms |
| 41.66 | It sends the next, and waits |
| 42.40 | That returns 21, and the tunnel ends |
| 43.01 | The cache has woken from its image, and the app's increment returns 21 |

**Cause.** A sleep on a prepared node keeps both the cache's image and its keys, in case the next kernel cannot run the image. Redis writes the keys itself, so it is thawed after its image is saved. It first served what had arrived meanwhile.
The design had thought of the app, which stays frozen, and not of tunnels. The gate let the answer pass, since the epoch was still current. The keys had the write, and the image did not.

**Fix.** The node's own connections to the cache are cut before it is thawed, and new ones wait. They would have ended with that stop anyway. A command that has arrived may still reach the keys, but nobody is told so.

**Not chosen.**

| Option | Why not |
|---|---|
| Cut all visits when any save begins | A save that fails would cost tunnels and WebSockets that now live through it. No other part runs between its image and the seal |
| Have the gate hold output until the seal is decided | It would also hold the last answers from before the freeze, which the image bears out, and every request would pay for the look |
| Write the keys first | Redis runs then too, so the keys would be the stale copy |

**Wrong guesses.** The checker, the head start of a wake, and an image that ran twice. The witness reads the cache's identity and its counter in one script, and the image ran once.
The idle sleep that keeps both (`13b95dac`) cannot meet this, since it begins with no visit inside.

**Can the keys be stale?** No. They are written after the image, one record spends both, and a wake falls back on them only if the image has not run.

**Test.** `TestNoTunnelIsAnsweredBetweenACachesImageAndItsKeys` in `internal/host` sends a write between the two, and then starts from each. Without the fix, the wake from the image failed 3 times of 3.
