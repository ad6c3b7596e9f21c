# Towards one state machine for a stack's life

Topic: Data and ownership. What has left `stack`, what the simulation of planned steps found, and the rules that a rebuild must keep.

## The problem

At `193cba1` `stack` was one object with 127 methods, a stack's phase was kept in ten places, and fixes of outages caused one another. The plan has five steps:

| Step | State |
|---|---|
| 1. Put planned steps and their checks into the simulation, and fix what they find | Done |
| 2. Move out what is no part of the life cycle | Done |
| 3. Replace the search for a home by a pure `stack/home` | Not begun |
| 4. Bring in a pure `stack/life`, with events in and effects out: visits, then claiming and sleeping, then leaving | Not begun |
| 5. Change the seam to `host`, and have every seed replay | Not begun |

## The seams

- **`stack/verb`** has the verbs as procedures. They get in by a `Visit`, which has a `Purpose`, and ask for a sleep with an `Order`. Step 4 can keep all three types. The other way was to export the session, which would have tied the verbs to the flags that are to go.
- **`standby.Keeper`** prunes, copies and remembers the standby, under a lock of its own. It asks the life cycle two things: `HasLeft` and `IfAtRest`.
- **What stayed:** `PassTo` and its receiver, since only the life cycle may take an epoch. They belong with leaving.
- **The three waits on a silent node looked like one, and are not.** `peer.Silences` shares one count among callers who each have their own patience, from 100 ms. `WhileAnswering` lasts as long as the connection to a stream's *first hop*. Repair's watches the *goal*, since calls take no detour. Joined, either a detour would be cut or a dead goal waited for.

No speed was measured for these steps. A wake takes the same calls and locks, but for one more check in `instanceFor`; a request's end takes one lock instead of two.

## What step 1 found

| Bug | Found by |
|---|---|
| [A slow hand-over succeeds with the stack awake](../bugs/fixed/slow-hand-over.md) | Review |
| [A seal can name an image that has run](../bugs/fixed/seal-names-run-image.md) | Review |
| [One stack blocks the relief of memory](../bugs/fixed/unsavable-blocks-relief.md) | Review |
| [A stop breaks off a slow request](../bugs/fixed/stop-cuts-slow-request.md), and [holds all requests after a deploy](../bugs/fixed/stop-waits-for-old-version.md) | Load on real nodes |
| [A drain cuts a build](../bugs/fixed/drain-cuts-build.md) | Known, and 32 of the first 250 seeds of `TestPlannedSteps` |
| [A held request misses the successor, and boots](../bugs/fixed/held-ask-misses-successor.md) | 1 of those 250 |

The seeds found none of the first five. Their saves take at most 3 s and never fail, and they have one stack. So each bug has a scripted test too.

Each new check fails once a guard is out, in this many of 32 seeds: nothing runs while away 30, every visit ends in time 12, no cache is lost 5.
Two alarms were the test's own: the fake kept the app's image over a deploy, and the check forgot an eviction that had ended before the build that it cut.

**Not simulated:** repair itself (`drain` imitates it), the proxy and so the absence of refusals, backups, destroys, copies that fail on the network, and two nodes out of service at once.
**What keeps a seed from replaying:** `math/rand` in `stayAwake` and `nextNonce`, walks over maps, and goroutines that the world does not release.

## Rules that live only in the order of statements

**Claiming**
- `offerBeforeBoot` and `AdmitWake` precede the claim, which spends the images. The claim names the revision that the offer saw.
- The instance starts *before* the claim is sent, so the two overlap. Nothing of it runs until `spend` returns.
- `withdraw` precedes closing `claimed`: those who wait turn to other replicas next. A claim that was merely outdated is not withdrawn.
- `serveRelay` proves that the disk answers before all else, or a node with a hung disk would answer pings for ever.
- `Ask.Offered` says that every holder has declined. It is not set if one is leaving, and the replicas must be read after each wait.

**Serving**
- `ConfirmIfQuiet` comes before a part's start and after it. `settleSyncs` precedes the gate, and `calledOut` is set before that.
- `mountVolume` spends first, and tests the session's context under the mount's lock. `abort` follows the end of that context.
- `seclusion` reads `entries` and `users` in one instant. Every source of input must count, verbs too.
- A user leaves all counts in one instant. A health check does not put sleep off.
- A release that was not tried is noted under the lock that starts the instance.

**Sleeping**
- The turn in `Pace` is taken unfrozen, and idleness is tested again after it.
- `NextWake` precedes the freeze, and so does closing idle connections. The volumes are flushed before the save and again after it. A failed flush ends the epoch unsealed.
- Who cancels a save waits for its thaw. The thaw precedes the reopening. After `closeForSeal` nothing thaws, whatever becomes of the seal.
- A save that finds no instance keeps one from starting until it is over.
- The stack's own seal can end the tenure before the sleep hears of it. `endWithTenure` must take that for a sleep.
- `tearDown` ends the tenure, aborts the mounts, and only then kills. It prunes and starts the copy while the session still bars the next wake.

**Leaving**
- The hand-over is noted before the eviction, under the lock that starts sessions. It lasts as long as the caller's context.
- A node that has left declines only after its copy, unless its disk alone is slow.
- Requests are held last: after verbs, earlier requests and old versions have been waited for. Each wait behind a closed turnstile is an outage.
- `giveUp` notes that the stack is away before it ends the session.
- `Close` waits for a replica that is catching up before it evicts. `serveStopping` says no once `Close` has ended.
- A destroy confirms before it proposes its seal, and a failed release is final only under a later epoch.

## Still weak

- `verbs` in the turnstile and `guests` in `host` are two lists of who is inside. Step 4 should leave one, and give a visit a context, so that a build that has lost its stack stops at once.
- An eviction's [cutoff](../bugs/fixed/stop-outlasts-grace.md) does not shorten the clean stop of a part that cannot be captured, which comes after it.
- A renewal that evicts is tried once, and fails beside any verb.
- A sleep for memory skips a stack that its idle timer has found busy.
