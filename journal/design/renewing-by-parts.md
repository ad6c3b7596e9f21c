# A renewal that costs no more than a deploy

Topic: Saving and waking processes. An awake app is renewed beside its predecessor, servers wait for a sleep, and parts that are current keep their memory. Stands: yes.

## The problem

[A renewal](updates.md#renewal) stopped all three parts, whichever was outdated, and held an awake stack's requests until they had booted.
With a boot of 6 s and 10 requests a second, 24 requests failed and 48 were late. `restart` booted the same app with a longest wait of 80 ms.
In 2025 a Node stack's packages were updated in 23 weeks, and 18 of those concerned only its servers.

## The app

| Option | Verdict |
|---|---|
| Record a release, as `restart` does | No new code, but the list of releases would fill with the node's own entries, and push out those that users roll back to. `rollback` would go to the same files |
| **Try the current release as a candidate, and record nothing** | Chosen. The log does not change, so a crash at any step is an ordinary crash |

The deploy's code took version 1 for "nothing has run before", and so would have started its workers early and let it meet the predecessor's first file in `/data`. That is now the deploy's to say.
A successor that fails leaves the predecessor serving, where a bad library used to take the app down.

The first version renewed an app again and again. A successor shares its predecessor's view of the system's files, so that they meet each other's locks, and has the updated ones mounted over it.
It was taken to hold whatever had been covered for it. `restart` had the same flaw, which cost one needless boot. The tests of the renewal passed, since they ended at the first one; the benchmark's check of every answer found it.

A renewal keeps deploys out, as any change does. An owner would not understand "another deploy is running", so a deploy or a restore calls the renewal off.

## The servers

Neither can run twice on its files. Only their own app and its owner reach them, so an awake one gets 30 days to meet a sleep.

Sleeping stacks could use the long period too. That would merge several updates into one boot, but a stack that sleeps once a week would have to be caught asleep at the right moment. They keep the short one, in which no visitor waits.

The long period counts from the update, by the files of the image that the server woke from. Counted from when the node noticed, as the app's is, a stack that each monthly kernel patch moves would never be renewed.

## Which parts stop

| Outdated | Stops |
|---|---|
| The app | Nothing: [a sleeper too](../bugs/open/roll-holds-busy-apps.md) is now renewed beside its predecessor. The servers see its connections end, as in a deploy |
| A server that the app has no connection to | That server. The app's image is not even woken |
| A server that it has a connection to, or had one that it has not yet seen end | Both, the app first. Plain pools answer 500 on a dead connection |

An app that connects between that look and the freeze is caught by the rule of every wake: one whose connections were lost is restarted before it gets a request. The renewal looks again, so that it pays for that boot and no visitor does.

## Measured

One run each, on three busy cores: an update of a library that only the app maps, a boot of 6 s, 10 requests a second.

| | Failed | Over 500 ms | Longest wait |
|---|---|---|---|
| All three parts stopped | 24 | 48 | The whole boot |
| The app beside its predecessor | 0 of 431 | 0 | 50 ms |

## The benchmark

`fleet-share` replaces libc as before, and its sleepers are renewed as before, since every part maps that. It waited for each awake stack to be no longer outdated, and now waits for its app.
