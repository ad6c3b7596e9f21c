# A replica that had missed the last seal booted the stack, and lost its cache.

Status: fixed. Rank C5.

Found by the project's own test of a change of kernel, which failed 8 runs of 32. It is known bug 23.

**How it showed.** After `prepare-reboot` and a stop of the home, the next visit found Redis empty.

**Wrong guesses.** Mixed kernels, the second copy that a slow push starts, and two dropped errors in `prepare-reboot`. A log line at each claim found it.

**Cause.** A busy leader tells its followers of its last commit at its next tick, 50 ms on. A dump of a few keys is copied in less, so the home had gone before anyone knew that the seal had committed.
The next replica took the stack for one that had crashed awake, and chose itself to boot it. Its claim was refused as outdated, and it claimed again on the new state, without the images, which the third replica had.
Any orderly restart could do the same.

| Option | Verdict |
|---|---|
| A closing home waits until its followers have heard | Mends one way of being behind. A crash or a cut link gives the same |
| Each takeover first leads the log | A second election on every takeover |
| No replica boots while another has the images | A holder that cannot claim would keep the stack down |
| **The offer is tied to the claim** | Shipped. Before a node claims a seal whose images it lacks, their holders get the offer, which names the images in case the holder has not heard either |

**Cost.** Two optional fields in the calls between replicas. A wake beside its images sends nothing more.

**Test.** `TestAReplicaThatMissedTheSealCostsNoBoot`, and `TestAChangeOfKernelKeepsTheKeys` unchanged.
