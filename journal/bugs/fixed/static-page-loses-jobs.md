# Under a static maintenance page, a durable Redis became volatile and could lose its jobs.

Status: fixed. Rank A.

**Found by** a developer, a model, looking for more of [this kind](static-page-drops-folders.md).

**How it showed.** A job was queued, a page deployed, and Redis exited twice. The job was gone.

**Cause.** A site has no workers, so it counted as an app that has given them up. In the same way, the next deploy forgot that the folder had run without a build, and built it.

**Fix.** A site leaves a durable Redis durable, unless `--redis volatile` is given. Whether a folder ran as it is goes by the latest kept release that is no site.

**Test.** `jobsOutlastAMaintenancePage`, a case of `TestBuilds`.
