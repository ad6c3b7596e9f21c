# An app's owner is part of its ID

Topic: Data and ownership. A stack of an account is called `NAME.RANDOM.ACCOUNT-RANDOM`, so no copy of it can be without its owner.

**Problem.** A token covered names, and could do everything with them. A teammate's token read secrets and destroyed an app, a customer could not list their apps, and any tenant could take any free domain.
Who owns a name was a counter in 64 shards, and two dozen bugs had come from losing or restoring it.

Only the choices were built, so the other ways have no measurements.

## Where the owner stands

The plan was a record in the stack's log. Following that field through each path gave this table, and the plan was dropped.

| Path | With a field in the log | With the owner in the ID |
|---|---|---|
| A call's check | The log is on other nodes, so the directory needs a copy | The entry has the ID |
| A node of `53947997` moves a replica | It rewrites the directory's entry, and drops the copy | It cannot change an ID |
| Between a name's claim and the first record | The stack has no owner, and a second deploy may adopt it | It has one from the claim on |
| `recover` gives a name back | It must open the log, whose last copy may lack the record | The group's name has it |
| The archive | One more field in each link, and none before the first point | The folder's name has it, with or without a roster |
| A domain's entry, a note of a destroy | They hold only the ID | The same, which is enough |

The price: an app cannot change owners, and an account's name has at most 32 characters, so that a group's name fits in 128. Anyone who can list the archive's objects sees accounts' names, as they did apps'.
The random part keeps a restore from giving one cluster's `acme` to another's.

## The rest

| Question | Choice | The other way |
|---|---|---|
| Counting and listing | The account's entry lists its apps, and is replaced by version | A key for each app needs a scan of 64 shards, and cannot count under a race |
| When an app takes its place | On its home, just before the first release. A refusal is then a failed first deploy, which is undone as any other | Before the name's claim, a place that a crash has left cannot be told from one that is about to be used, except by a clock. After the claim, a listed stack without its name is gone for good |
| What a ceiling bounds | The number of apps, and each app's limits | Sums would need a release and the account's entry to change together, in two logs |
| Exceptions for one app | None: ceilings bind the operator too | A fork inherits them, which gave two bugs with the older tokens |
| An earlier release and an account's token | Its name has a slash, which that release takes for no token. Its rights are in new fields, so one that rewrites it leaves it none | With the patterns in `Apps`, a token that passed through an old roster would cover the operator's app of that name |
| An earlier release and `--account` | New paths, which it refuses | It ignores unknown fields of a grant, and would have made a full token |
| An older token and an account's app | The app gets a tenure that no token has | An earlier release looks at nothing else |
| Logs for `read` | No: PostgreSQL logs rows in its errors, and apps print secrets | |
| Proof of a domain | A TXT record with the account's ID, at the name or above it up to the registered domain | A request to the domain shows only that it points at the cluster, as a customer's does who has left |

A wrong guess: that each handler's own look at the app would do. The table test found four routes that judged their input first, so it could not tell whether they would have refused. The owner is now checked before any handler, and again where the handler takes the stack.

Another: `read` first got a status with four fields blanked. The next field that was added, the path of the request that woke the app, went straight through. It now gets only the fields that are named.

## What a customer's listing costs

It reads the token, the account, and one copy of each of its apps' entries, and then calls each node that has a replica once. Three nodes shared three cores of a busy machine; each figure is of 51 listings.

| Measured | Own apps | Alone: median, longest | In the fleet |
|---|---|---|---|
| The reads of the directory, beside 40,000 names and 10,000 accounts (`TestACustomersListingDoesNotGrowWithTheFleet`) | 20 | 0.8, 2.4 ms | 0.6, 1.1 ms |
| | 1,000 | 16, 22 ms | 13, 31 ms |
| The whole call, beside 10,000 accounts without apps | 20 | 2.7, 6.4 ms | 3.2, 4.8 ms |

The fleet's names had no stacks behind them, and no shard was at rest.

`BenchmarkACustomerInAFleet -fleet-apps 40000` then registered 40,000 real stacks and 10,000 accounts, on three nodes that shared four cores of a busy machine, with disks in memory (12 GB). None was ever started. Each cell has two runs, in ms.

| Measured | 20 own apps: median | Longest | 1,000: median | Longest |
|---|---|---|---|---|
| The call, 51 times | 7, 7 | 33, 12 | 78, 71 | 167, 130 |
| The call once, after the shards have gone to rest | 38, 13 | | 96, 159 | |
| `tidewell ls`, with the program's start, 11 times | 55, 57 | 62, 69 | 141, 131 | 200, 231 |
| The account's usage, 5 times | 11, 23 | 54, 26 | 291, 252 | 978, 769 |
| Its audit, 11 times | 4, 14 | 5, 33 | 46, 45 | 90, 85 |

So the call always kept the 200 ms that were asked for. The program missed them at times for the largest account there can be, with some 50 ms for its own start and printing.

## What was to go, and stays

The plan was to delete the tenures of names and the roster, once each stack archived its own name, owner, domains and tombstone. Name and owner are now in the stack's folder. The rest was not built.

**The tenures** are what a token without an account is. It may be made before its app, covers that whoever deploys it, loses it at a destroy, and may then deploy the name again. That takes a number for each name, and such tokens were to keep exactly their rights. Accounts use none, so tenures can go in a release that drops those tokens.

**The roster** never decides whose an app is. What it still holds has no stack to write it:

| What | Why not by the stack |
|---|---|
| Accounts and tokens | They belong to none |
| A tombstone | A destroy deletes the replicas that would upload it, and `destroy --lost` has none. Either the verb [waits for the store](archive-retires-by-record.md), or some node reads the directory's notes, which is the roster's work |
| Domains | A stack's list may lack some, and `recover` clears it. Two stacks' archives could also name one domain, with only clocks to say whose it was last |

## Tokens without an account, in detail

It cannot raise `--memory`, `--disk`, `--cpus` or `--processes` above what the cluster's token last gave for that app or, where it gave nothing,
above the default. A fork that it makes begins with its parent's limits, but not with a raised ceiling. To raise a ceiling, deploy once with the cluster's token and that flag. It can deploy only files that it has uploaded, or that the app has already.

When an app is destroyed, its tokens do not cover an app of that name that the operator, or a later token, deploys. They may
deploy the name again themselves while it is free, under the old ceiling where that was below the default, so revoke the tokens of a customer who leaves.
