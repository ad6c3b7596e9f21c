# Refusing some of Redis's settings: a module of two pages

Topic: Data and ownership. A command filter, loaded through Redis's module API, refuses the settings that would undo or fake persistence.

**Problem.** `CONFIG SET save` answered `OK`, and its files were never loaded. With a [durable cache](durable-cache.md) it is worse: after `CONFIG SET appendonly no` the next crash would load old values.

| Option | Verdict |
|---|---|
| An ACL for one setting | Redis 7 refuses the rule: "Allowing first-arg of a subcommand is not supported" |
| Deny all of `CONFIG SET` | Breaks apps that set `notify-keyspace-events` or `maxmemory-policy` at boot |
| Make the setting fail, as `193cba1` did for `appendonly yes` with a folder name that is too long | Nothing can fail in setting `save`, `appendfsync` or `appendonly no` |
| Watch the settings, and set them back | The app has had its `OK`, and a crash may come first |
| A proxy before Redis | A hop in every command, and more state for each sleep |
| A module in C | Needs a compiler, or a binary in the repository |
| **A module that the node writes** | Chosen |

The node wraps two short functions of Go assembly in the least that `dlopen` takes, and puts the file in Redis's `/tmp`, so an image carries its own. The program is unmodified.
A filter cannot answer a command, only change it. So it replaces the setting's name with a sentence, which Redis quotes as an unknown option; the whole command then fails. The pinned value itself may be set.

It guards against accidents. An app can still grant itself `BGSAVE`, whose file no boot loads, or `REPLICAOF`.

**Cost.** The cache's rebuild, 200 times each, side by side on a machine with a load of 80 on 32 cores; tenth percentiles of two runs, as the medians were noise. It runs beside the app's rebuild.

| Without the module | With it | As an anonymous copy, with no file to restore (`1b0074b`, taken out) |
|---|---|---|
| 5.92 and 7.12 ms | 6.08 and 7.36 ms | 6.33 and 7.11 ms |

The tests pass with Redis 7.0.15 and 8.8.0, and Valkey 9.1.0.
