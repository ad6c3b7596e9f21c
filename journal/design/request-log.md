# The request log: one line, written where the response began

Topic: The cluster and its front. The node that passes an app's response on logs it, in batches, and an entry sends its own refusals to a replica.

**Problem.** In a trial as a customer, a request of 2 s and a 500 left no line anywhere, and `status` said only "woken by request". An awake request could lose at most 3%, and a wake nothing.

Only the choices were built, so the other ways have no measurements.

| Question | Choice | The other way |
|---|---|---|
| Who writes the line | The home, or a site's replica. `logs` reads the replicas anyway | The entry knows the true time and every outcome. But it may be any of thousands of nodes, so each line would cross the network, or each read would ask all nodes |
| The entry's wait | A third value of `Tidewell-Forward`, sent only after a wake or 1 ms | A header of its own, which an earlier home would pass to the app |
| Refusals | The entry keeps them for ten minutes, pings a replica, and then calls it once | Calling until one answers would count a batch twice after a lost reply. Without the ping, the batch would be lost in just the outage that it describes |
| When to write | Every 500 ms, by one timer that exists only while lines wait | A write for each request is a system call for each, and the first would create a file inside a wake |
| The form | Fields with spaces between them, in printable ASCII | JSON needs reflection or a second escaper, and passes on the characters that reorder a terminal's text |
| Filters | On each replica, over its whole log | A filter on the last lines would miss the one 500 among 30,000 |
| A flood | The last quarter of a batch is kept for failures, wakes and slow requests | One budget would drop those as often as any |

A line costs 1.1 to 1.4 µs with its share of the write, and no allocation of its own (`BenchmarkAnswered`). A filter reads one in 0.44 µs.

**Secrets in paths.** Leaving out the query is not enough, since links for resets and invitations have their token in the path. No rule can know them. The log hides a step of 16 bytes or more that changes four times
between letters and digits, or from small letters to capitals. That catches over 99.9% of random tokens of 32 characters, and leaves slugs and numbers. It also hides UUIDs and hashed file names, of which four characters remain to tell them apart.

**The drain** is off by default, since it needs a receiver. It has one queue in memory, and drops the newest lines when that is full. An app may take only half of what the others leave, so one that floods it costs the others nothing.
A queue on disk would outlast a restart, but a receiver that is away for a day would then fill the disk that holds the data.

## What a line holds, in detail

- The time runs from the request's arrival to the response's end, or for a WebSocket or event stream to its header. The line appears at the end.
- A status that is not the app's has [its outcome](../../docs/proxy.md#outcomes) in brackets. 499 means that the client left first. The platform's answers to a monitor of a sleeping app get no line.
- A line has no query string, client address or header but `Host` and `User-Agent`. A step of the path that looks random is cut to four characters, as in `/reset/9f86***`. A short or readable secret in a path still shows.
- Bytes that are not printable ASCII are written as in a URL. Paths are cut at 256 bytes, and user agents at 200. In CSV, an apostrophe comes before whatever a spreadsheet would run.
- Each node keeps an app's last 4 to 8 MiB, or 20,000 to 40,000 lines, and takes about 3,500 a second. Beyond that it keeps failures, wakes and slow requests, and counts the others.
- The lines are not replicated: a crash loses the last second's, and a lost disk its own. A [drain](../../docs/usage.md#sending-logs-on) keeps more.
