# Founding a cluster takes an order

Topic: The cluster and its front. Seeds found a cluster only after `tidewell init`, as an empty disk proves nothing. Stands: yes.

## The problem

A first start and a start after a reinstall look the same to a node. If it founds a cluster in the second case, it denies apps that exist, and takes deploys that later become forks.

## Options

| Option | Outcome |
|---|---|
| Found once all seeds are empty and agree | We took three seeds for safe. With seven members, three that were wiped together founded again in 3 runs of 5, and yielded within 3 s |
| Listen for callers, also with a foreign key, and answer 503 until the first app | Helps only while the old cluster can reach the seed, and until someone deploys |
| [A note beside the key](../bugs/fixed/wiped-seed-founds-again.md) | Goes with the machine |
| A flag, such as `--bootstrap` | Not built. It would stay in the unit's file, and be there at the reinstall |
| A file in the node's folder, made by a verb and deleted by the node | Chosen. It is lost with the disk, which is the safe way round. With one seed or three, wiped seeds now wait |

The verb writes a file and calls no API, because a node without a cluster serves none, and so that it works before the node starts.
The order may be on any seed: greetings carry it to the one with the lowest ID. Earlier releases ignore the file, so one script can start either.

The first version let `init` succeed on a running member. The file then lay there until the next start, and would have founded a cluster had only `groups` been lost. It is now refused.

## Costs

Installing has one more step. A node with no `--join` still starts with no order, so it may have no members; one that has some from an earlier release does not start until it gets the flag.
An `init` by mistake can still found a second cluster, so [yielding](membership.md#a-single-seed) stays.
