# Reading the code against what it relies on

Topic: Tests and measurements. The code is read against what it relies on.

**Problem.** Tests show what their authors thought of. A second kind of fault lies where the code believes something about a library, a
program or the kernel that is not so. So a model that had written none of the code read it with that one question, worst harm first.

**Method.** The reading went by what is known of each dependency, with its source opened only to settle a doubt, and a suspicion became a
test. "Seen" below means that the fault was reproduced before its fix; "read" means that it was fixed from the reading alone.
A second model then read the riskiest uses again with the sources open; that is [further down](#second-reading-with-the-sources-open).

## Mismatches

| The code assumed | In fact | Harm | Fix | |
|---|---|---|---|---|
| A command or a new version can share `/data` with a sleeping app | An image holds no file locks | `flock` gave a guest the lock that the app held, so two writers could each believe themselves alone | A guest wakes the app first. Dropping the image instead would make each `run` cost a cold start | Seen |
| A dump piped into `psql` stays in our transaction | `pg_dump` wraps large objects in `BEGIN` and `COMMIT` | A restore that failed late had already replaced the database | Those two lines are filtered out | Seen |
| A deploy can raise the limit of a full database | PostgreSQL's recovery needs a new WAL file, and the limit rose only after the release was tried | `deploy --disk 1G` failed for good. All 13,000 acknowledged rows were there once it started | The larger limit holds while the release is tried | Seen |
| What CBOR encodes, it decodes | The decoder refuses text that is not UTF-8, and more than 131,072 elements; the encoder does not | A seal whose note quoted a Latin-1 file name would commit, and then fail to apply on every replica | Notes are made valid, and decoders of stored data take what was written | Read |
| Aborting a handler shows the client a cut response | HTTP/1.0, which nginx speaks upstream by default, ends a body by closing | Half a response looked whole | The connection is reset | Seen |
| Output to a client can be written inline | A write blocks while the client does not read | `Kill` waited, and with it the stack's next epoch on that node | A pipe that the kill closes stands in between | Seen |
| A read shows that the caller of `run` has left | Not behind input that the command leaves unread | The command lived on and kept the stack awake | An empty event each second | Seen |
| Removing `Tidewell-*` keeps clients from forging those | CGI, WSGI and Rack read `_` as `-` | A client could pass for a scheduled call | Names are judged as apps read them | Read |
| `net/http` has validated the request line | Its HTTP/2 server lets spaces through | They reached the app's HTTP/1.1 parser | `400` | Read |
| A write deadline matters only during a write | HTTP/2 resets the stream when it passes | `logs -f` over HTTP/2 would end after 30 quiet seconds | Cleared after each write | Read |
| Arguments arrive as typed | `kong` and `encoding/json` replace bytes that are not UTF-8 | A variable changed silently | Refused | Seen |
| The newest PostgreSQL runs every database | Only the cluster's own major version does | Installing a second version would stop every stack at its next boot | A boot picks by `PG_VERSION`, or names the package. Tested only for the missing case | Read |
| Any PostgreSQL will do | `pg_checkpoint` came with 15 | An obscure first deploy | Checked at start | Read |
| A tar name is a path | It may be a megabyte long | Time and folders without bound | 3,072 bytes, 128 levels | Read |

Three more were no mismatch but a missing limit or a double. A node that could not make cgroups only warned, and now refuses to start. A build
could fill the node's disk, and is now killed at the app's limit. Images were compacted from two places at once, each holding the lock that the other needed.

## Suspicions that were wrong

- A request for `/%ff` was expected to break the CBOR call that wakes an app. The peer protocol already took such text, as did state files and images.
- Raft's asynchronous storage, confirmation rounds and membership changes, the FUSE write-back and `fsync` paths, and the pager's handling of
  fork, remap and remove events gave no finding.

## Left as it is

- Locks on shared read-only files contend between tenants, and a build's limit is measured, not enforced. [Security](../../docs/security.md) says both.
- A full volume stops PostgreSQL with a panic, not with a failed statement: with a write-back cache the kernel learns of the limit only at `fsync`.
- Logs do not pass the gate, so a fenced copy's last lines can be read.

## Second reading, with the sources open

It covered `group/core`, the request handlers of `volume`, `capture`, the fault and save paths of `pager`, and what the first had
skipped: `fdstate`, `stub`, `repair`, `gossip`, `placement` and `pace`. The kernel's files were stored copies of mixed age, not
those of the running kernel.

| The code assumed | In fact | Harm | State | |
|---|---|---|---|---|
| An error from `listxattr` means no attributes | It gives `ERANGE` when the names pass the buffer, here 256 bytes | A file in `/tmp` lost them silently | Refused like any others | Seen |
| A file under `/proc` can be opened once the processes exist | Threads are made after the descriptors, so `/proc/2/task/3/stat` is not there yet | The save succeeded and the image could never be restored | The save waits for it to close, or the part stops cleanly | Seen |
| An epoll watch comes back with the mask it had | `EPOLL_CTL_ADD` always adds `EPOLLERR` and `EPOLLHUP` | A one-shot watch that had fired fires again on a hang-up | Documented: only delivering an event disarms a watch | Seen |
| A system call's argument registers are free to change | The ABI preserves them, and an interrupted `nanosleep` gets its remainder's address in one | Only code that makes the call inline could tell | Documented: the other ways wake early or sleep the whole time again | Read |
| A renamed file is durable | Only after a sync of its folder, which `renameio` leaves out | A power cut soon after founding could lose the cluster key | One durable replace for all | Read |

| Source opened | Doubt | Why the code holds |
|---|---|---|
| Raft 3.7.0, `Config.AsyncStorageWrites` and `rawnode.go` | Acknowledgements could leave before their write, or out of order | Those of an append with nothing to write queue behind the write in progress. Only the commit index is written lazily, which `MustSync` allows |
| Raft, `read_only.go` and `stepLeader` | `Confirm` does not wait for the commit index, as `ReadIndex` does | It waits for the term's first entry, and this leader acknowledges a record only after applying it |
| Raft, the check on proposed changes of members | Raft turns a second pending change into an empty entry, with no error | The next step is worked out again from the members in force |
| | A snapshot message could be judged against a log that Raft has since cut | Raft's output is drained after every message |
| go-fuse 2.12.1, `server.go`, `opcode.go`, `request.go`, `direntry.go` | Names or written bytes could alias a pooled buffer; blocked handlers could use up a request limit | Names are copied by the library and bytes by the overlay, and there is no limit by default |
| Linux, `fuse_sync_fs` | `syncfs` may not reach the server | It does not, and the volume's page says so |
| Linux, `kernel/ptrace.c` | A thread detached at a system call's exit could see a restart code as its result | Detaching wakes it as a signal would, so the kernel restarts the call |
| Linux, the userfaultfd guide | A copy could race an unmap or a fork | Reading an event lets its sender go on, so the pager holds its lock from the read until the event is applied |
| | Landlock rules cannot be saved, and nothing shows that a process has any | The sandbox answers `ENOSYS`, which a test now holds |

## Third reading: what was added for speed

It covered the changes since release 0.1 to `pager`, `image`, `pace`, `capture`, `stub`, `sandbox`, `host`, `service` and `volume`. It went by
what is known of the kernel and PostgreSQL; a fourth then [opened their sources](#fourth-reading-the-same-changes-with-the-sources-open). Both faults came with an earlier fix or speed-up, and both come from `MADV_FREE`.

| The code assumed | In fact | Harm | Fix | |
|---|---|---|---|---|
| After a remove event, a page of that range is in a child only if the fork came first | `MADV_FREE` sends the same event and leaves its pages in memory | A part of the range that was then emptied for good came back from the image in every later child, where the kernel promises zeros | What an event took is forgotten once no event is under way, and before any trapped call | Seen, for `MADV_DONTNEED`, `MADV_WIPEONFORK` and `mremap` |
| A frozen process reads the same twice | The kernel may drop a lazily freed page at any time | The hot file is a second read. Had the block also stood for a fork's equal page, that one would have woken as zeros, under a valid checksum | Such a block is compared with its digest, and the save fails | Read |

The twin test missed the first because it writes to a range straight after `MADV_FREE`: until then either content is right, so it has nothing to compare.

| Doubt | Why the code holds |
|---|---|
| The slab is outside Go's heap, so a buffer that is not released is lost for good | Every path releases once, a failed save's unwritten buffer too |
| Pages installed behind a wake could race a save or a fork | A scan reads states and page tables under the space's lock, and the kernel refuses a copy while an event is under way |
| PostgreSQL could skip its sync over writes that are not durable | A mount has one instance, which sets the flag only for the first run. That server cannot recover twice, since it ends when it loses a process |
| What 0.1 stored might not open | A three-node cluster of 0.1 put the example to sleep four times and was stopped. The new build woke it from its images, with its three counters intact |

## Fourth reading: the same changes, with the sources open

Another model looked up what those changes assume, and also those to `group`, `ledger`, `proxy`, `peer` and `node`. It found nothing new that
loses a write or gives a wrong answer, and it ran no test. Linux's `userfaultfd.c` was a stored copy, read in long stretches. The rest of the kernel
was excerpts of stored copies and of mailed patches, of mixed age. None was the running kernel's. PostgreSQL was 15.14 and 17.6, Go 1.26.8, Raft 3.7.0.

| The code assumes | Source opened | Verdict |
|---|---|---|
| `EXACT_ADDRESS` changes only a fault's address | `linux/userfaultfd.h`, `userfault_msg` | Holds. The pager rounds it down for every call |
| A page copied in unprotected is saved as changed | `mfill_atomic_install_pte`, `pagemap_page_category` | Holds: "written" means only that the protection bit is clear. A later patch calls empty entries written too; the scan asks first whether a page is in memory |
| `EAGAIN` from a probe covers a whole fork, unmap or remap | `dup_userfaultfd`, `userfaultfd_event_wait_completion`, `userfaultfd_continue` | Holds. A counter rises before the copy or change, and falls once the event has been read |
| It covers a discard too | `userfaultfd_remove`, `madvise_dontneed_free` | Only until the event is read: the pages go after that. A fork in between is the [known limit](../../docs/images.md#limits) |
| `EEXIST` from a zero fill shows that a child kept a page | `mfill_atomic_pte_zeropage`, `zap_install_uffd_wp_if_needed` | Holds. A marker would give it too, but a discard leaves none in anonymous memory |
| `process_vm_readv` unshares a fork's pages, and `/proc/PID/mem` does not | `process_vm_rw_single_vec`, `gup_must_unshare`, `__access_remote_vm` | Holds: only the first pins |
| The two read alike otherwise | `faultin_page`, `handle_userfault` | Not quite: the file cannot wait for the pager. If the kernel drops a woken fork's lazily freed page after the scan, that save fails |
| `TCP_INFO` tells when a request arrived | `tcp_get_info`, `tcp_event_data_recv` | It tells the connection's last data, in ticks. So it is a lower bound: later HTTP/2 frames hide the wait, as does a connection that the kernel has not yet taken |
| `ConnContext` reaches every handler | `net/http`, `server.go` and `h2_bundle.go` | Holds, for HTTP/2 with and without TLS too |
| A refused hello shows as a "remote error" | `crypto/tls`, `conn.go` and `handshake_server.go` | Holds, for any alert |
| `syncfs` replaces PostgreSQL's walk, and costs nothing on FUSE | `SyncDataDirectory`, `StartupXLOG`; Linux, `fuse_sync_fs` | Holds. Its one caller runs only after an unclean stop |
| With `restart_after_crash=off` there is no second recovery | `postmaster.c`, `guc.h` | Holds: the server exits before it would reinitialise, and the command line outranks the settings files |
| `wal_compression=lz4` is safe to switch on | `wal_compression_options`, `xlogreader.c` | Holds, since each page image names its method. A build without LZ4 refuses the setting |
| One refused `getxattr` ends them, and a close makes attributes stale | go-fuse, `opcode.go`; Linux, `fuse_getxattr`, `fuse_flush` | Both hold, and only speed rests on them |
| Raft takes a jump of 2³² in term and index | `newLogWithSize`, `loadState`, `findConflictByTerm`, `maybeSendAppend` | Holds. It looks like a compacted log: the search for a match stops at its base, and a snapshot follows |
| The leader's own `Match` is what its disk has; an empty proposal is allowed | `appendEntry`, `send`, `stepLeader` | Both hold. Its answer to itself waits for the write |
| A round may end before the read that it covers | Raft's handling of `MsgReadIndex` | Raft has the same order, for one read. That later input voids the round is [the gate's own rule](../design/gate.md) |
| One `fdatasync` covers a frame, its echo and a longer file | `fsync(2)` | Holds |
| Timer slack passes to new threads, and not to tenants | `prctl(2)`, `copy_process`; Go, `AllThreadsSyscall` and `newm` | Holds. A child's default is its parent's current value, which the stub resets, and Go clones no thread from a locked one |
| `MADV_DONTFORK` on the slab harms no child | `madvise(2)`; Go, `exec_linux.go` | Holds. Go's children share the address space until `exec`, so today the advice changes nothing |

No source can show that a disk leaves a page's other sectors intact when it tears a write, which the log's header and narrow echoes need.

## Fifth reading: surveys, the door and moves

Another model read the changes after `4b00ab4`, and tried each suspicion on real processes. It went by what is known of Linux, with excerpts of
`signal(7)` and of older copies of `clear_refs_write`, and opened Go 1.26.8's fuzzing coordinator. Most faults are of one kind: a mechanism made for an
idle stack or a real wake met something else.

| The code assumed | In fact | Harm | Fix | |
|---|---|---|---|---|
| A freeze that is given up has touched only the threads that stopped | `PTRACE_INTERRUPT` has already broken the others' calls | A request that ended a survey gave the app `EINTR` from `recv` with a timeout, `sigwaitinfo` and an endless `epoll_wait` | The tracer lets the stopped threads go, and waits up to 150 ms to mend the rest | Seen |
| The list of calls that a stop fails is whole | `epoll_pwait2` is one, and so are `sendmmsg`, `sendfile` and `splice` on a socket with a timeout | `EINTR` at every survey | They are repeated too | Seen for the first |
| A tree's mappings show what it takes of its limit | Files in `/tmp` and `/dev/shm` count as well | A survey killed an app that had 2 MB left | They are counted | Seen |
| Whoever waits for a surveyed app ends the survey | Health checks went round that, so as not to count as use | A check took 230 to 520 ms, and could take 3 s | It ends the survey, and still does not count | Seen |
| Whoever asks for a stack with no session wakes it | A health check leaves it asleep | Each booked 8 MB of reads. Of 1,000 such bookings at once, an idle disk's door refused 760 | The door comes after that test | Seen |
| Every user of a session waits for an answer | Sockets and tunnels stay open | 16 idle streams and one writer on a slowish disk made the home give the stack up | Only requests under 8 s old count | Seen in the simulation |
| A stack with no session is sealed | A crash leaves its epoch open | `move` failed until the next request, and blamed a request | It takes the stack and seals it first | Seen |

| Doubt | Run | Result |
|---|---|---|
| Two versions might not mix | Three nodes went from `4b00ab4` to the new build and back, one at a time, under load. Three more apps slept and woke through every node at each step, and one only at the ends | 11,225 requests counted in step in memory, cache and database, and no part booted. `move` fails while the home or the target is old, with a misleading 404 if it is the home |
| A survey might harm a tree at work | 2,304 surveys, half with a deadline under 20 ms, of a Python program whose threads fork, kill, stop, pipe and `mremap` | No kill and no wrong result |
| A request that is handed back might be lost, cut or repeated | 1,837 bodies of 100 bytes and 200 KB through all nodes, against 1,179 orders to sleep or move | Each arrived whole and once, with no 503. The slowest took 119 ms |
| A thaw and a freeze in quick turn might save a thread that is about to call `restart_syscall` | 2,000 turns and then a sleep, 12 times | No wait ended early. The window is there by reading, and would cost one `EINTR` |

The first three were run again on `936cfb2`, with the same outcome. Left as it is:

- The door expects 128 faults of each request after a wake. With the scheduler alone, a burst of 100 to a stack that read nothing was held for 105 ms.
- A survey paused a Node app of 1.5 million objects for 410 to 640 ms on a busy machine. A request that met one took up to 134 ms, where others took 24 to 65.
- A blocking write or `MSG_WAITALL` read that a survey meets half done returns its short count, as after any stop.
- A thread that gets no processor within those 150 ms can still see `EINTR`. Page tables and socket buffers are not counted towards the limit, and must fit the 32 MB of room.

## Fuzzing

Each of 25 fuzz tests ran 20,000 inputs with no failure. Go spends up to a minute shrinking each new input, so slow targets
barely run by default: `FuzzUnpack` made 13 runs in 15 s, and 17,378 in 10 s with `-fuzzminimizetime 1x`.

With a time limit, one target once failed just as its time ended. It left no failing input, and passed six more runs. Its message was not kept, but that fits a
race in Go's coordinator (golang/go#75804), which 1.26.8 still has. `make fuzz` therefore counts runs.
