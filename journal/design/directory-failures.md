# The directory spreads no failure

Topic: The cluster and its front. Stacks vouch for their domains, listings and recovery do with what answers, and slow nodes say so. Stands: yes.

**Problem.** On 66 nodes, healthy apps failed for the directory's sake. In a 50/50 partition 59% of requests by domain were refused, against 3% by name. With three nodes 400 ms away, 91 of 265 by domain
took over 390 ms, and none by name. One shard without its quorum failed `ls` for everyone. One unrelated node that was down refused every `recover`. One tenant spent the account's 300 orders in 50 s.

## Domains

A name may be a hint because its stack checks it. A domain [was once treated so](../bugs/fixed/moved-domain.md), though nobody checked, and since then needed a quorum's word no older than a second.

| Option | Why not |
|---|---|
| Use an expired lease while the quorum is away | That is the old bug, in a partition |
| Longer leases | A removal must wait one out, and a node that is new to the domain has none |
| Gossip each removal | A node that is cut off misses it, and rows would pile up for ever |
| Domains in the release | Each add would be a deploy, and a rollback would bring old ones back |
| **A list in the stack's log** | Chosen. The gate already needs that quorum, so the request depends on nothing new |

The list may lack a domain, but never has one too many. The entry follows a hint and reads the quorum beside it. If the stack does not know the domain, the entry waits for the quorum, and then has the stack
list it. That is also the migration. If the quorum contradicts the hint first, the wait for the old app is cut short, as that one may be dead.

- **Listing races with removal.** A request can have the domain listed again between a removal's two steps. Tombstones in the log would need collecting. Instead the lister first writes the directory's entry again, so the removal's
  conditional delete fails and it starts over. Our first test of this passed without that write, because it raced with `domains add`, which has one of its own. It now races with a request.
- **A deposed home has an old list.** It hands requests to its app for 0.5 s after its last round at most, and a removal still takes 1 s.
- **Static sites** are served with no claim, so they have a check of their own, on the state that a quorum has confirmed.
- **Earlier releases** remove a domain without telling the stack. So hints are used only while every listed node, up or down, is at level 5. One that returns later meets [a guard in the shard](../bugs/fixed/earlier-node-removes-domain.md).

**Costs.** A removal needs the app's quorum, and an add or removal takes an epoch. A domain can also leave an app that is never told, and the first version then [answered wrongly](../bugs/fixed/hint-reaches-old-app.md).
So a hint is kept for a second only, and an app with domains is given up only once its silent nodes are removed.

## Listings

A shard is read by its quorum, or else from any copy, or else left out, and the answer says which. Gossip spares the wait for shards that are known to be away. The API does this only on request: an earlier client
would show a partial list as a whole one. `status` and `logs` use a hint while the name's shard has no quorum.

## Recovery

A silent node now holds up only the groups that name it, by the survivor's log or by the directory. The survivor asks the directory's nodes itself, since one may have come back after the census.
At first that [passed over a copy](../bugs/fixed/recover-passes-over-silent-copy.md) whose move both had missed. Making a shard again still needs the node with the lowest ID, so that two orders cannot make two.
The search for lost names was a quorum read for each app, and is now one listing.

## Slow nodes

| Who decides | Verdict |
|---|---|
| Each caller, by its own calls | Callers would disagree on a shard's leader, and depose each other's. Most have never called the node |
| Neighbours, as for `down` | One bad link would make two nodes accuse each other |
| **The node, by comparing its probes' median with its neighbours' medians** | Chosen. All agree, and zones that are 80 ms apart make nobody slow |

The first version announced each verdict at once. On 66 nodes whose one network stalled for all alike, it changed 495 times in two minutes: a node sees its own delay a probe before its neighbours'. A verdict must now hold for 15 s.

A sleeping stack leaves a slow home by itself, as a standby bears only 100 ms of silence. **An awake one stays**: moving it means copying its images over the slow link while its requests are held.

## Certificates

A pair that fits and is in date needs no quorum to vouch for it. So a handshake reads key and chain from any copies, at once, while certmagic makes its five quorum reads behind it. One record for both was not needed, and earlier releases could not read it.

Orders are counted for each app, in the directory. A flat budget cannot work: an honest app needs 40 certificates at once, and 40 failing ones cost 80 orders. So an attempt counts as a failure until it succeeds, ten of those are allowed
in an hour, and a burst waits for outcomes. The tenant that had caused 300 orders now caused 20. Five such tenants could still spend the account in three hours, so [failures are also added up](../bugs/fixed/tenants-spend-certificate-orders.md).

## What each operation needs

| Operation | Needs |
|---|---|
| Route a request, by name or by domain; serve an issued certificate; `status`, `logs` | Any one copy of the shard. An old answer does no harm, since the stack's own log checks it. |
| Route by a domain that the stack has yet to learn: one from before an upgrade or a `recover`, until its first request, or any while a node runs an earlier release | The shard's quorum within the last second; otherwise 503. |
| Other verbs that name an app; answer "no such app" | The shard's quorum; otherwise 503. `domains remove` needs the app's too. |
| `ls`, `tokens list` | Nothing. They name on standard error the shards that were read without a quorum, or not at all. The API fails instead, unless it is given `?partial=true`, and then names them in `lacks`. |
