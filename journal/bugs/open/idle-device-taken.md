# An app with an SQLite database boots at its next wake if another program takes its loop device just after a sleep, by its name or among more than four at once.

Status: partly fixed. Rank C.

**Found by** the core's tester, a model. Four apps booted in a move and a drain while such mounts ran beside them. That those were the cause is likely, but was not shown.
A developer, also a model, bound a file to a sleeping app's device, and the app booted. Its data is whole.

**Cause.** `/data` is mounted on an empty loop device, so that [its number lasts](../fixed/sqlite-device-number.md). The device stays for 2 s after a sleep. To the kernel an empty device is a free one,
and it hands that out once all with lower numbers are in use. The wake then gets [the spare](../fixed/takeover-loses-device.md), whose number the image does not know. Later sleeps keep the spare, so the app boots once.

**Done.** Each unmount sees to four free devices with low numbers, so `mount -o loop` is offered those. They stay, as do those that the kernel adds.
Only their choice has a test, `TestOtherProgramsAreLeftFreeDevicesBelowTheVolumes`: using up a machine's devices would upset every test beside it.

**Why it is open.** Neither way that we see is small, and neither was tried.

| Option | Drawback |
|---|---|
| Bind an empty file to the device, so that it is never free | More work in each wake. The kernel removes no bound device, so a node must unbind first, and tell its own from those that another node is about to mount or a stranger has taken. |
| Remove the device sooner | It narrows the gap and does not close it: the sandboxes must let go first. |

**Test.** `cluster/idle_device_taken.py` in `test/known` is expected to fail.
