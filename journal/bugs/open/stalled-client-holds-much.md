# A client that stops reading can hold a connection, and keep its stack awake, for an hour.

Status: partly fixed. Rank C.

**Found by** the developers, who are models, by reading.

**Cause.** A reader whose window is full [is given time](../fixed/last-words-lost.md) to read what it holds at 1 KB/s, since it cannot be told from one that has stopped. And [each HTTP/2 stream has its own window](../fixed/h2-upload-blocks.md), so that none blocks another.

**Fixed: the memory.** One connection's windows add up to 62 MiB, and nothing bounded their sum: each request counted as 64 KiB, so unread uploads could take twice the node's memory.
An HTTP/2 upload of over 32 KiB now counts with its window, as five requests. One app can still have 1,300 of them for each GiB. Closed connections that linger [are bounded](../fixed/h2-tail-is-cut.md) too.

**Left: the hour.** A shorter wait cuts the slow readers that it was made for, and gains nothing against a client that means harm, which need only keep a request open.

**Tests.** `TestUnreadHTTP2UploadsLeaveMemoryForTheNode`. `TestAReaderThatTakesNothingForHalfAnHourIsGivenUp` is expected to fail.
