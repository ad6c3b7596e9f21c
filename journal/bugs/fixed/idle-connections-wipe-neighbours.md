# A node that was short of descriptors threw sleeping apps' images away.

Status: fixed. Rank A.

Found at `193cba1` by a tester, a model.

**How it showed.** Of six apps that were asked while another's visitors held their connections, three lost their memory, and two or three their cache.

**Cause.** Every failure of a restore counted as an unusable image.

**Fix.** Such a node refuses wakes, and a start that meets a shortage waits it out. See [giving-up](../../design/giving-up.md).

**Tests.** `TestAShortageOfDescriptorsCostsNoImage`, `TestAShortageOfDescriptorsCostsNoSavedCache`, `TestAWakeIsRefusedWhileDescriptorsAreShort`.
