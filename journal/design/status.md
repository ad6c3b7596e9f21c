# Status that tells the truth

Topic: The cluster and its front. A failure is kept in the seal; a wake ends at its first answer. Stands: yes.

Using real apps showed four untruths. An app that could not start was `awake`, because its database was. A wake by `run` or by an event stream
took "30 s". A page whose node hung stayed green. And 79% of one slow wake's waterfall was blank.

## Where a failure is kept

| Option | Outcome |
|---|---|
| In the running instance only | Not built. After its idle time the stack is `asleep`, and most broken apps are idle. |
| Read it from a sealed part's note | Not built. A note is prose, and clean stops and deploys leave one too. |
| Reuse the seal's `Unwell` | Not built. Only a health check clears it, and most apps have none. |
| A sentence in the seal | Chosen. It costs no extra commit, every replica can list it, and a release clears it. |

Older replicas skip the field. A node that dies before the seal loses it, and the stack is `stopped` until its next start fails. A database or cache
that crashes is no failure, since the next connection starts it; one that cannot start is.

## Where a wake ends

It ended with the first request. For a stream that is when the client leaves, and a command is no request, so some later visitor ended its wake.
Now it ends at the first header, or as the tunnel opens or the command starts.

The first attempt ended a command's wake before the host was called, and expected the next visitor to wake the app. The test on a cluster showed that
a command brings all three parts up first, so the host now says when it starts. If the stack was claimed for something else, or an earlier start failed,
the wake counts from when its part was asked for.

## The page

The blank was the handler: only the parts' phases were drawn. Faults are drawn as one sum, because a wake's record has no time for each. They overlap, so the sum
can exceed the handler's time: 781 ms of faults in 378 ms was seen on a crowded machine.

A request to a hung node never failed, and the refresh loop waited for it. Each section now refreshes by itself with a time limit, and the age ticks
apart from them. Refreshes patch the page by key instead of replacing it, which keeps selection, focus and scrolling. That is 30 lines; a library would have
needed vendoring, as the page has no build step.

## Reading the dashboard

Open any node's API address in a browser and enter the cluster's token. The page lists nodes, and apps by name or state. An app's panel
has why it is awake or failing, its workers, its last wake and its last log lines. Looking wakes nothing. The header gives the age of the oldest data on
the page, and a section that could not be refreshed turns grey.

Recent wakes are sampled from up to 16 nodes, each of which remembers its last 256. A wake ends at the first response's header, or when
its tunnel opens or its command starts. One that gets no such answer is red, says why, and is left out of the median.

| Row of a waterfall | Time |
|---|---|
| `claim` | For a quorum to give this node the stack |
| `app`, `db`, `cache` | Until the part ran. Solid while it was rebuilt or booted, pale while it waited, mostly to be needed. |
| `handler` | From then until the app answered, with its waits for pages, the database and the cache |
| `… faults` | The number of page faults, and the node's time on them. This is a sum, drawn from when the part ran. |
