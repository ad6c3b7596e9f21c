// Package policy decides which pages a wake reads, installs and keeps ready. It does no I/O and has no
// clock, so that the pager and the replayer of recorded wakes run the same rules.
package policy
