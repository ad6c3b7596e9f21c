package app

// RebindIoctl, on a folder of a volume, lets the thread's next bind there take over the socket's file that is in its way.
// It has no argument.
const RebindIoctl = 0xD7<<8 | 1
