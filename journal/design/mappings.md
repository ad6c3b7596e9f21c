# Thousands of mappings

Topic: Saving and waking processes. V8's thousands of mappings come back as one. Stands: yes.

## The problem

Node with a 1 GB heap took 21 ms to rebuild in a real wake, more than any other phase. `perf` put 14 ms in `mmap`, 3 ms
in `madvise` and 2 ms in `UFFDIO_REGISTER`, although one call of each of the last two covered the whole heap. V8 had
4,515 pieces of 256 KiB at random addresses. Each also cost time at exit, and in `smaps` at every save.

## Options

| Option | Result |
|---|---|
| Map each piece, from a compact list | 21 ms of CPU in the rebuilt tasks, exit included. The code is in `69d6230` |
| One mapping over pieces and holes | The prototype's: 0.7 ms for the mappings, but a wild pointer reads zeros and no longer faults |
| One mapping, and the pager poisons the holes | 2.6 ms of CPU in the rebuilt tasks. **Shipped**, in `40512dd` |
| Unmap the holes after the resume | Not built: it moves the cost without saving it, and is unsafe meanwhile |
| Reserve V8's address range at start, so that its hints fail | Not built: it must be injected after every `exec` |

The CPU figures are from `perf record` over 50 rebuilds, on a busy 32-vCPU guest with Linux 7.3. There, the app's rebuild
in a real wake fell from 21.6 ms (1 GB) to 6.7 ms (512 MB, and with other changes). It no longer grows with the heap.

The joined area is registered with the pager anyway, so a touch of a hole reaches it, and it answers with
`UFFDIO_POISON`. The program gets `SIGBUS` where it had `SIGSEGV`, and a system call gets `EFAULT` as before. A test
checks every hole, frees pieces and maps new ones in old holes, across sleeps.

We first recognised V8 by `MADV_DONTFORK` and `MAP_NORESERVE` together. Node 26 has only the first, and would have lost
the gain without any test failing.

## The holes again, at a save

Each piece that is touched brings two page-table pages of its own, nearly empty, and `PAGEMAP_SCAN` makes a call for every empty entry. With a 1 GB heap after one request:

| Scan | CPU, ms (`perf`, busy machine, all three parts) |
|---|---|
| The whole address space in one call | 17 |
| One call for each piece | 13: 4,500 calls cost nearly as much |
| The same, but not for pieces whose pages are all still in the image. **Shipped** | 6 |

`smaps` and the exit walk the same tables, for about 7 and 15 ms, and cannot be told to skip them.

## PostgreSQL

Its six processes have about 225 mappings each, nearly all alike. Mapping them in each process cost 7.7 ms in `mmap`.
Now a process maps what its whole subtree has in common before it forks. `mmap` fell to 1.6 ms and the forks rose from
1.3 to 2.7 ms; the tasks' CPU went from 11.9 to 7.9 ms.

We expected the shared libraries' `i_mmap` locks to be contended in a storm. With 16 PostgreSQL restores at once on 8
cores, the profile showed under 1% in lock slow paths.
