# An app with an SQLite database boots at its next wake if another program takes its loop device just after a sleep, by its name or among more than four at once.

Status: fixed. Rank C.

**Found by** the core's tester, a model. Four apps booted in a move and a drain while such mounts ran beside them. That those were the cause is likely, but was not shown.
A developer, also a model, bound a file to a sleeping app's device, and the app booted. Its data is whole.

**Cause.** `/data` is mounted on an empty loop device, so that [its number lasts](../fixed/sqlite-device-number.md). The device stays for 2 s after a sleep. To the kernel an empty device is a free one,
and it hands that out once all with lower numbers are in use. The wake then gets [the spare](../fixed/takeover-loses-device.md), whose number the image does not know. Later sleeps keep the spare, so the app boots once.

**A first fix.** Each unmount sees to four free devices with low numbers, so `mount -o loop` is offered those. They stay, as do those that the kernel adds.
Only their choice has a test, `TestOtherProgramsAreLeftFreeDevicesBelowTheVolumes`: using up a machine's devices would upset every test beside it.

**Fix.** The device now has an empty file, so the kernel neither offers it nor binds another. We had feared the work of unbinding, and of telling a node's devices from others'.
`LO_FLAGS_AUTOCLEAR` does both: the file goes when the device's last user does, even a killed one. The node keeps the device open for the 2 s, and then closes and removes it.
A device can be neither made with a file nor removed with one, so it is free between those two calls, for some 50 µs. The low devices stay for that.

**Cost.** Binding takes 0.1 to 0.2 ms, beside the claim, and an open and a refused call at the mount some tens of microseconds. `losetup` lists the devices. udev hears of more changes, which we did not measure.

**Test.** `TestNoOtherProgramCanTakeADeviceBetweenTwoMounts`. The script that showed the bug could take the device in none of its ten tries.
