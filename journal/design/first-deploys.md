# A first deploy works, or says what to add

Topic: The cluster and its front. An app is shown the processors that its limits can use, and errors that the platform's rules cause are explained from the app's own output.

**Problem.** Testers, who are models, found [seven common apps](../bugs/fixed/common-apps-fail-at-first.md) that failed as first deployed. One of twelve public apps ran as cloned. Most failures were the platform's rules at work, in words that named no cure.

## Processors

gunicorn's own advice is two workers a processor, and one more. With `--cpus 1` on 32 cores, 59 had begun when the app was killed for memory. Now 3 begin.

| Option | Verdict |
|---|---|
| A narrower affinity, or a cpuset | Not built. Some runtimes count it, but not `os.cpu_count()` or `os.cpus()`. It ties a wake to cores that may be busy, and an image to another node's numbers |
| `WEB_CONCURRENCY` | Not built. The advice above ignores it, and apps that start one worker today would start several |
| Answering `sched_getaffinity` from the node | Not built: a trap in each start of a thread pool, and a filter that old images lack |
| **A shorter `/sys/devices/system/cpu/online`** | Chosen. glibc counts by it. The shims read it for Node and Ruby, and two variables tell `nproc`, OpenMP and later Pythons |

The list is a file of the cell, mounted when the cell is made and shortened when it is claimed. Nothing of it is in an image. It names processors of the node's own affinity, for libraries that intersect the two.
Apps that `53947997` had put to sleep woke from their images on the new build, and those of the new build on `53947997`: Node, Python, Ruby, and one with that file open.

It costs a claim about 20 µs: medians of 300 were 106, 103 and 106 µs before and 121, 125 and 128 after, alternately on a busy machine. Making a box varied too much there, from 26 to 80 ms, to show its one more mount. No whole wake was timed.

The first version lowered the count only for `--cpus`. But few newcomers give that, so the same app still died with the default settings. Without a quota the count now follows the memory: one for each 256 MB, which leaves each of gunicorn's workers 120 MB.
The price is that an app which sizes a pool by the count gets 8 where it had 32, until it gives `--cpus`. Go and the JVM go by the affinity and the quota, as before. So does musl, which is the gap: an Alpine image's Python before 3.13 still counts all.

Ruby's shim loads `etc.so` by its path, and only if the count is lower. A plain `require` would choose that gem's version before Bundler does.

## Advice from the output

The kernel tells the node nothing of a write that a read-only mount refuses. Trapping each `open` would slow every app, and guessing from source is what detection is meant to stop doing.
But runtimes print the error in a few fixed forms, with the path. So `host/advice` searches the output for a dozen texts, and adds one line of the platform's to the log and to a deploy. A wrong guess costs only that line.
The search took 1.7 µs for one line and 69 µs for 16 KB, on a busy machine. It stops after 256 matching lines or 8 notes.

Node's recursive `mkdir` reports `ENOENT` there, which is why nobody thought of `persist`. A file at the top of the folder has no flag that cures it, so its note says to move it. SQLite names no path, so `deploy` also looks for its files.

An empty `.env` in the release would have let `node --env-file` start. It was not chosen, since an app whose tracked `.env` is not read would then start without its variables.

Advice to mend a lock file had been wrong in seven of seven failed installs. It now needs the tool's own complaint. The node decides that by the advice's words, since earlier nodes refuse a plan with a new field.

## A first page that fails

A first release goes live whatever its front page gives, since `env set` and `run` need an app. `deploy` now says so, after the app's output.
Asking costs the app a visit, and may make its database. So a folder that is deployed as it is gets asked only if its probe was answered with 500. That leaves out a plain Node folder, whose server refuses the probe's method before any handler.

## Public apps

Six were first tried after the work, with Node 22 from an operator's source. The five that ran also woke from images.

| App | What it took |
|---|---|
| Heroku's Node sample | Nothing |
| Miniflux, at its last commit for Go 1.26 | `RUN_MIGRATIONS=1`. Only its login page was tried |
| JSONPlaceholder | `--runtime node@22`, as the cluster lacked its Node 14 and said so |
| Passport's todo list | `--persist var`, which `deploy` named. Only its front page was tried |
| haste-server | `--scratch static`, which `deploy` named, and `--persist data`, which **nothing named**: the app swallows that error |
| linx-server | **Did not run.** A library of its own panics at the start |
