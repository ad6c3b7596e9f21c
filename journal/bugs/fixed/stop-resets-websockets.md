# An orderly stop of a node reset the WebSockets that only entered through it after 1.5 s, where they are promised 10.

Status: fixed. Rank C.

**Found by** a tester who checked a record of requests, a model. Five of five were cut, and none if a slow request was open beside them.

**Cause.** Go's server does not wait for connections that a handler has taken over. The node waited only for that server.

**Fix.** The proxy counts requests that ask for another protocol, and the node waits for them too, within the same 10 s.

**Cost.** A node with such a connection takes those 10 s to stop, as one with a stream of events did already.

**Test.** `TestAnEntryThatStopsWaitsForItsWebSockets`.
