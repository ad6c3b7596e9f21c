# A full volume refused a write after a delete, on a starved node

Status: fixed. Rank C.

**Found by** `TestRoomComesBackAtOnce`, in 2 of 10 runs at a load of about 200 on 32 cores. Points and shared blocks were suspected, but the test has neither.

**Cause.** The kernel says in the background that nobody has a deleted file open. A write that lacked room waited for that word until 100 ms after the delete.
A node that got no processor for that long then answered ENOSPC before it had read the word.

**Fix.** The wait belongs to the deleted file, begins when its room is first needed, and lasts up to 2 s. So it also covers a file that is closed long after its delete.
It is still a limit: the mount is told of no open or close, since that would cost two calls for every file.

**Cost.** On a full volume, a deleted file that stays open delays refusals by 2 s, once. Writes to that file itself do not wait.

**Test.** With the process stopped for 130 ms of every 250, the test failed in 1 of 10 runs before and in none of 10 after.
`TestRoomOfAFileThatIsForgottenLateIsWaitedFor` checks the rule on a fake clock.
