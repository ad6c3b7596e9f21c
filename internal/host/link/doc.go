// Package link keeps the TCP sockets on a stack's loopback across sleeps, and
// turns traffic on them into wakes.
//
// A process image names each of its TCP sockets by a token only. The sockets
// themselves are saved once per seal, for all parts together, because the two
// ends of a connection sleep in different images and one of them may stay asleep
// through several seals.
//
// [Open] makes all of them again. The [Table] holds and watches the ends of each
// sleeping part, and reports a new connection, or that the other end of one runs. The restored part
// gets those very sockets, so nothing stays in the data path. A connection whose
// other end belonged to the node, or to a part that boots afresh, is reset.
//
// The saved form is a version byte and a CBOR list of ends. It has no checksum
// of its own, since it travels inside a log record.
package link
