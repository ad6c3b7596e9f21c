# A new version's worker ran the job that the old one was still finishing, since both had one host name and one pid.

Status: fixed. Rank B.

**Found by** a tester, a model, with Delayed::Job: in any deploy from the second on, and with two `run`s.

**Cause.** Each program has its own pid namespace, and began at pid 2. Delayed::Job names a worker by host and pid, and takes up a job that is locked under its own name.

**Fix.** Each of the app's programs begins in one of 30 ranges of 1,000 pids, in which no other running one has begun. Two can meet only once one has made 1,000 processes, and then by chance.

A host name for each would be what containers do. But Erlang and RabbitMQ keep their files under the host's name, and Chromium refuses a profile that another host has locked, so that would have lost data at each deploy.

**Cost.** After a crash such a worker no longer takes its predecessor's job back at once, but when its lock expires, as on any machine.

**Test.** `TestProgramsThatRunSideBySideHaveDifferentPIDs`.
