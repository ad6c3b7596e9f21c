# The first wake

Topic: Memory. Surveys learn a working set before the first sleep. Stands: yes; paging-policy weighs them.

**Problem.** Only faults taught the working set, so a stack's first wake after a deploy or boot faulted through all that its request touched:
200 to 500 ms where a later one took 50. First wakes are several percent of a real crowd's, so they were its 99th percentile.

## Where the time went

A log of every fault showed about 800 on the disk, at 130 µs each with the hand-overs, and 1,000 to 1,500 on pages that were held back, at 35 µs. It read 60 MB.
Node after a minute of idling was slowest, and we blamed V8 for moving its heap. That was wrong: 3,994 of 4,171 chunks stayed where they were, with nine
in ten of the pages that the request had used. But 1,700 faults were in malloc's arenas, about 300 in each. The idle collection leaves records for every chunk there,
and the first request after it goes through them; which V8 structure they are was not established. By then the pool has also closed its connection, and a
new PostgreSQL backend took 330 faults more. The 750 and 1,189 ms once measured for Node did not come back; the slowest here was 498.

## Seeing reads before a sleep

| Way | Verdict |
|---|---|
| Idle-page tracking, soft-dirty bits | Not in the kernels that we run on |
| userfaultfd's write protection | Shows no reads, and a route's records are only read. Linux 7.3 can show reads, 6.18 cannot |
| `kpageflags`, DAMON | The first lacks the page tables' marks of anonymous memory. The second is one machine-wide facility that a kernel may lack |
| `MADV_COLD` on a range, then `smaps_rollup` | Needs no freeze, but walks the whole process for each answer |
| Wake a throwaway copy and replay a request | Exact, but it runs the tenant's code unasked and needs copies of its volumes |
| Clear the marks; cut the frozen mappings up and read `smaps` | Chosen. It works on both kernels and for shared memory |

Only the last was built. The first version took a full-size first wake from 152–182 ms to 31–35. The rest of the work was choosing when to look and what to believe.

| Seen | Cause | Change |
|---|---|---|
| Small stacks read 26 MB a wake instead of 5, for dozens of wakes | Their import and first request fell within one second, and were surveyed together | Clear after 200 ms of unbroken work; long runs of pages go on trial within three wakes |
| Node after idling: 226 ms, 2,200 faults | The arenas and the new backend | Survey idle work at the save, for one wake's use; log in to PostgreSQL during a survey. 250 faults |
| PostgreSQL's set was twice its settled size | A fault on shared memory maps, and marks, 16 pages | A short credit for shared pages |
| gunicorn and Puma gained little | The waking request went to the other worker | Forks borrow each other's pages: 252 faults on the disk became none for gunicorn |
| Django: 81 ms, then 410, 255, 364, 271 | Its workers were guessed to be broad. The first wake showed that to be wrong, and the surveyed pages were dropped with the guess | Trust a survey that lists a request; else its pages outlast the guess |
| Express with 200,000 objects, after steady requests: 359, 299 | Seconds of requests and a swept young generation passed the limit, so nothing was listed | Clear during a stream, and leave out what was swept. 143 and 64 in two runs, then 69 and 59 |
| Redmine as one process: 1,153 | A request touches 17,000 pages, too many to list | That makes it broad at once: 781, most of it compiling templates |
| A 1 GB Node app answered a fifth fewer requests in its first 12 s, and its sleep took 2.3 to 2.8 s | Twenty clearings of 40 ms; narrowing down the header of every chunk | Clearing gets 1% of the time; headers are left to the pager |

Those are single runs on a busy machine, but for the last.

A freeze used to restart `poll` with its whole timeout, which repeated surveys could have put off for ever. A thaw now lets the kernel go on with the wait.
A review found that a freeze given up halfway could fail a call with `EINTR`, that a health check waited out a whole survey, and that files in `/tmp` were missed in
the room under the memory limit. All three are fixed. It also ran 2,300 surveys, half cut short, over a tree that forks, kills and remaps, with no wrong result.

A stop also ended a blocked `write` of 4 MB after 219,264 bytes. A partial transfer cannot be restarted from the registers, so a survey now looks at the threads first and keeps away from one.
We found no way around the stop itself. Only `UFFDIO_REGISTER` can cut another process's mappings, and a running program's `mremap` would fail across a cut. `epoll_wait` keeps its `EINTR`:
the time left cannot be read, and starting the timeout again would make the program's timers late.
A request that ended a pause waited longest during the first reading of `smaps`. That now ends with the survey: the longest of 30 waits fell from 102, 68 and 105 ms to 16, 29 and 24 (`-bench Survey`, 1 GB, alternating).

## Result

Against `4b00ab4`, three alternating runs each; milliseconds, as the range over runs and stacks.

| `tidelab bench lone --train 0`, full size | First wake, before | Now | Second, before | Now |
|---|---|---|---|---|
| `--idle 0s`, 32 cores, Linux 6.18 (`d980331`) | 208–284 | 38–60 | 46–102 | 36–56 |
| After 75 s of idling, 8 cores, Linux 7.3 (`c688e9a`): Go and Python | 195–320 | 43–73 | 40–112 | 45–78 |
| … Node | 337–498 | 80–161 | 69–102 | 79–112 |

A first wake reads 11 to 17 MB instead of 60, but Node after idling 28 to 46. With 256 MB heaps, wakes 4 to 45 took 33.2 to 37.4 ms at the median before, and 33.6 to 34.2 now.
At full size the first six wakes read about 4 MB more than settled ones did.

| First wake in `test/compat`, 32 cores (`be71537`) | Before | Now |
|---|---|---|
| gunicorn, aiohttp, SQLite | 126–216 | 23–38 |
| Puma | 96–145 | 20–35 |
| Java | 197–350 | 29–37 |
| PHP, Go | 40–67 | 19–30 |
| Node `cluster` | 186–263 | 107–195 |

`storm --train 0 --stacks 3` ran with three nodes and the client on one 8-core VM (`0343e8f`). In the first storm, where every wake is a first, p50 fell from 454–643 ms to 162–225,
and the slowest from 1,364–2,212 to 912–1,307. One of the three new runs refused 43 of the following requests, and no old one did; the pacing had changed too. One pair on the same code with
surveys off and on gave 463 and 249 at p50, and no refusal. Most of what remains is routes that the stack had never served.

**The price.** In its first 12 s a 1 GB Node app answered one client 741 to 2,037 times a second, and 809 to 1,486 without surveys: the medians of six runs are equal, and the spread hides anything small.
Its slowest answer took 37 to 46 ms instead of 10 to 36, and a sleep straight after 1.6 to 2.0 s instead of 1.2 to 1.6. Deploys did not change.

## What is left

- Workers that are started by `exec`, as Node's `cluster` does, share no addresses. One that had no request starts blind.
- A part that had no request at all [has only a guess](after-a-boot.md).
- A transparent huge page has one mark, so such memory is left out. Where they are on for all memory, large heaps learn from faults as before. That was not measured.
- A processor does not mark a page again while it has the address cached. Few pages were missed for that, so nothing flushes it.

## How a survey works

A survey finds the pages that a booted tree has touched since its marks were cleared through `/proc/PID/clear_refs`. They become its
[first working set](#the-first-working-set). Linux counts marked pages only by mapping, so the tree is frozen, and each process:

1. Cuts the mappings that were touched in part into pieces, by giving every other piece `MADV_DONTDUMP`.
2. Waits while the node reads the counts in `smaps`.
3. Takes the advice back, which joins the pieces again.

A few such rounds narrow the pieces down to single pages. A tree that could not be saved for its
threads' state, such as a seccomp filter of its own, is not surveyed, and one near its memory limit is not cut up.

## The first working set

A booted part has had no faults to learn from, so the node [surveys](../../docs/capture.md#surveys) which pages its requests touch. It clears the marks of use before a request, at
growing intervals, and reads them when the requests pause, and at the first save. PostgreSQL is surveyed with a new session. Health checks teach nothing.

What the requests of a process or of a fellow worker touched is taken as likely, and what was touched while idle, as by a collection, as doubtful. If requests touch too much
to list, as Redmine's do, all pages of a process of up to 256 MB are guessed, and trials sort them out.
