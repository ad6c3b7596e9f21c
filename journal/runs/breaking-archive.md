# Breaking the archive and forks of apps

Topic: Tests and measurements. The archive gave seven wrong answers and `turn` one loss, all fixed before a release; forks' data held.

The tester was a model that had written none of the code. The machine was overloaded, so no time was judged. No release has these features, so the control was the build before each fix.

## Second reading of the history checker

| Change in `0cdd2975..0a419c3b` | Verdict |
|---|---|
| A refused connection is excused until its node has rejoined | Looser. The old rule was wrong to call it a dropped request, since the kernel had taken nothing. But the new one lost the bound of 2 s on a start, and also excused a paused node and one that had already answered. Those two break `outcomes` again, and the others the timed promise `start-time`, which fails a measured run but not CI |
| A reboot excuses a boot, a flood its own stack's refusals, and a job a move | As strict: only the new faults and the varied load have those |
| Nodes of one zone count as one replica away; a 404 at a new name and the order of appends count | Stricter |
| Two unit tests also expect `planned` | Stricter |
| Seeds, loads and limits of `test/chaos` | Unchanged. A run without `--faults` draws from more kinds, so its seed gives another order |

## Found

[Seven ways](../bugs/fixed/archive-called-current.md) for the archive to seem current and not be, and [jobs lost](../bugs/fixed/workers-off-drops-jobs.md) while workers were off.

## What held, once each on real nodes

| Tried | Result |
|---|---|
| A mock S3 store that hangs in an upload | Sleep, wake, rewind, destroy and the node's stop go on. `status` shows the lag |
| A full store; then the home killed in an upload | `status` names the error. The next home goes on, and the restore is right |
| `recover` from a replica that was behind; destroy and deploy of one name | The restore has the living history |
| A static site, a built release, and releases with lenders, onto an empty node | Each serves its last version, and is archived under the new lineage |
| A variable's value in the store; the S3 secret in logs or an app's environment | Not there. Apps' names are in the store, which the manual now says |
| A limited token at the archive's routes, or forking a stranger's app of a name that it once had | Refused |
| A fork of a fork, all three written to; the middle one destroyed, history dropped, all nodes killed, the first destroyed, a drain | Checksums and `pg_amcheck` as expected |
| That fork from the archive | The same data, and still turned off |
| A fork that calls out from its server, release command and `run`, through a sleep, deploy, rollback, rewind and kill | No connection until `turn on` |

## Left as it is

A second reader, a model, went through these. None loses data or gives a wrong answer, but beside the last lay [one that did](../bugs/fixed/namesake-stands-in.md).

- [An upload that hangs](../bugs/fixed/hung-upload-holds-on.md) is waited for too long, and a roster's is not counted as lag meanwhile.
- [A kill in an upload leaves its part behind](../bugs/fixed/killed-upload-leaves-litter.md).
- [Damage in an object's first hundred bytes](../bugs/fixed/damage-looks-like-wrong-key.md) is reported as a wrong key.
- By design, `--app` reaches only the last app of a name, and only the newest of its histories.

**Not tried:** two uploaders across a partition, a fetched runtime or an image, power loss, the real loss of a shard, a fork on a full disk, and mixed releases.
