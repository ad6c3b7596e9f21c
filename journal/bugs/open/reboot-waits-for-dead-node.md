# An app answers 503 until `remove` if one of its nodes dies while another reboots, or shortly before another crashes.

Status: partly fixed. Rank C.

**Found by** the developers, who are models, in [the model of a year's faults](../../design/reboot-beside-dead-node.md).

**Cause.** A rebooted replica [may be on an old disk](../../design/old-disks.md), so it waits for both other voters. Only one that has been demoted is not waited for, and a demotion takes both that stay.

**Fixed: a death just before a prepared reboot.** A stop demoted only a voter that had been listed as down for 12 s, which is about 20 s after its death. After `prepare-reboot`, and so in each roll of reboots, the stop now asks its fellow voters once it has handed its apps over.
If one is silent and the other stays, it waits up to 40 s for that one to answer, keeping the quorum meanwhile, and then demotes it. A plain stop does not wait, since a plain restart needs only one other voter.

**Its cost.** Such a stop takes up to 40 s longer, also where an operator stops prepared nodes one after another. And if the silent node returns after that without having rebooted, it is no help until the reboot has ended, where it used to make a quorum.
A tester, a model, showed that with an absence of 18 s, when the wait ended as soon as a demotion was allowed. The longer wait covers a restart, but any demotion has such a case. It trades an outage as long as a reboot for one that lasts until a person comes, and most absences of over 40 s outlast a reboot.

**No safe fix for the rest,** from what the nodes know. Call the rebooted node R, the dead one D and the third V. In one world nothing has happened since R's disk was last written. In another V was cut off, R and D acknowledged a write, and R's disk was put back.
R and V have the same disks and memories in both, and hear only each other. To serve in the first is to lose the write in the second. `remove` is the operator's word that it is the first.

| Way around | Why not |
|---|---|
| Leave a receipt with V at an orderly stop | [Built, and lost writes](../../design/reboot-beside-dead-node.md#why-the-deposits-went): R can run again unheard by V |
| Leave it in the directory, and have each start spend it | Each start after a reboot would wait for the directory, which has rebooted too. A release without that rule would not spend it. It does nothing for a crash. Not built |
| Record elsewhere that V is behind, before any commit without it | Nearly every commit is without one of three for a moment, so all would wait for the slowest disk |
| A counter that no snapshot takes back, as in a TPM | Virtual ones are in the snapshot, and we have no machine with a real one |

**Tests.** `TestAPreparedRebootHealsBesideAVoterThatHasOnlyJustDied` and, on real nodes, `TestAPreparedRebootJustAfterADeathNeedsNoRemove`, both under the tag `long`. `TestARebootAmidWhichAVoterDiesWaitsForIt` is expected to fail.
