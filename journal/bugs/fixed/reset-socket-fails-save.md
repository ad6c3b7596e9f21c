# A save that is given up takes the pending `ECONNRESET` from a `SOCK_SEQPACKET` socket that has unread packets.

Status: fixed. Rank C5.

Found at `5369cf9` by the tester of a stack's life cycle, a model.

**How it showed.** The node logged that the stack was not handed over. `tidewell sleep` failed once and then succeeded.

**Cause.** Peeking at the queue in `engine/fdstate/unixsave.go` returns and clears the socket's pending error. The save takes that as final, and a
closing node does not try again.

**Fix.** The save finds the error with `poll`, and the rebuild makes it again, for streams too. A planned stop also [tries again](../fixed/command-blocks-hand-over.md).

**What that left.** Packets can be read only after the error is taken, and nothing puts it back. If that save is given up, the app reads its packets and then the end of file, with no `ECONNRESET` first.
Refusing the state would cost such an app its memory at every sleep.

**The whole fix.** We now pay that: a clean stop is better than a lost error. A save leaves the error alone, and waits for the app to read it, as for other passing state.

**Tests.** `TestPassingStateIsBusy`, case `packets_behind_a_reset`, and `TestStateSurvivesSleeps`, case `unix_sockets_that_were_reset`.
`TestPacketsBehindAResetPutASaveOff` and the long `TestARestartLosesNeitherAResetNorThePacketBehindIt` follow the error and the packet through saves and a restart. [Since a later fix](hidden-kernel-state.md) the save waits for the packet to be read too.
