# Endless output cost the node a core, outside the app's `--cpus`.

Status: fixed. Rank C.

**Found by** a tester, a model: an app with `--cpus 0.1` that printed without end cost 1.01 cores, 0.9 of them in the node.

**Cause.** The node read as fast as the app wrote, and searched and split each piece before the log dropped it.

**Fix.** A process's output is read at 4 MiB a second at most, after a burst of 16 MiB. That is four times what the log keeps. The same app now costs 0.08 of a core. A command's output, which goes to its caller, is not slowed.

**Cost.** A program that prints faster waits in its writes. It then uses so little processor time that it was at first taken for idle, and a tester's job was frozen half done. A pipe that holds its writer back now counts as work.
And a writer that was held back was always inside a large write, where it cannot be saved, so the limit is lifted for a freeze.

**Later.** The limit [killed Node apps](held-back-logger-dies.md), and was replaced. That entry has the tests.
