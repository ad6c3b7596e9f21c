# Ceilings, one CPU limit, and usage

A token for one app could deploy with `--memory 900G --disk 50T`, PostgreSQL ran outside `--cpus`, and nothing said what an app had used.

## Where a ceiling is checked

| Place | Why not, or why |
|---|---|
| The node that is called, on the request | It sees only the change. A rollback names a version, and would bring back any setting that an app ever had. |
| The replicas, on the record | They would need the token, and older ones would disagree with newer ones. |
| **The home, on the finished release** | Every verb that changes a setting ends there, one at a time. The call carries the token's name. |

The rule is that a token may not *raise* a setting past its ceiling. Refusing every release above it would break `env set` for an app that the operator gave more, and the next deploy of every
earlier token whose app is large. "No CPU limit" is the one setting that may not stay, or an app that the operator made for a customer would keep all cores. Earlier tokens get no
CPU ceiling for that reason: their next deploy would throttle an app that nobody asked to change.

Settings were not the only way round. Each `run` and each replaced version has the app's memory limit to itself, so a loop of either had no bound. Commands are now counted, and a deploy
waits while two old versions are still stopping. One memory limit for the whole stack was the alternative; it would let a command get the server killed.

## The number of apps

A token named its apps, so a number meant nothing until it could name a prefix. Names hash to different shards, and no transaction spans them.

| Option | Fault |
|---|---|
| Count, then claim | Racers all see room. |
| A counter or a list for each token | A node that dies between the two writes leaks a place. Only a clock could tell that from a deploy in progress. Every destroy must know the token. |
| Claim, count, and give up if over | Safe, but nine racers for three places can all lose. |
| **The same, giving up in turn** | A racer that counts too many adds itself to a list by compare-and-swap, and the others count again without it. |

The names themselves are the count, so nothing can leak, and a deploy that has room writes nothing extra. It costs a scan of the prefix for each new app, and nothing for a token that names no more
apps than it may have. The check runs under the stack's deploy lock, where a failed first deploy is already undone safely. In `TestRacingDeploysFillExactlyTheTokensPlaces`, nine deploys through three
nodes fill exactly three places.

## One CPU limit

A quota on each part would allow three times the limit, and more with commands. So each box of sandboxes has a cgroup, made ahead of time with it, and the quota is set there. A wake still writes
one quota under cgroups version 1. Under version 2 the app's own cgroup has it too, since that is where runtimes look.

That made a new hazard. The node's thread entered a sandbox's cgroup to fork the stub, and that cgroup could now be throttled by a busy neighbour, with Go's collector waiting for the thread.
Lifting the quota for the fork would refill it at each `run`. The stub now enters by itself. Under version 2 that waits for a grace period, so it is done only where a quota is already set.
The sandbox's tests pass under version 2 on Debian's Linux 6.12 in QEMU; that wait has not been timed.

Medians of 12 wakes of a small Node server, in ms, the builds in turn, three rounds on a machine with a load of about 30:

| | Claiming the sandbox, before | After | The whole wake, before | After |
|---|---|---|---|---|
| No limit | 2.46, 2.42, 2.49 | 2.30, 2.42, 2.47 | 36, 24, 23 | 37, 22, 19 |
| `--cpus 2` | 3.29, 3.38, 3.42 | 3.35, 3.22, 3.12 | 32, 23, 21 | 26, 21, 20 |

Their sleeps took 83 to 110 ms before and 91 to 108 after.

## Usage

A file on each node would not survive its loss, and the directory would cost each sleep a round trip. The seal is written anyway, so it carries the totals, in about 30 bytes. A sleep reads one
cgroup file more. The same cgroup that limits the stack counts its CPU, dead processes included, which `/proc` would not.

Records hold totals, not increments. An older replica drops the field, and with increments would stay wrong for ever; and a repeated record cannot count twice.

A stack that never sleeps records once a minute. A new kind of record would stop older replicas, so it is a resume of no part. It first confirms its quorum: an idle stack can sit out a partition, but not with a record pending.

The first listing was wrong after all nodes were killed just after a sleep: 3 requests for 9. It read each replica's checkpoint, as `ls` does, and the seal was only in the log. A replica now says
whether its log is all in its checkpoint, and the listing has the others catch up.
