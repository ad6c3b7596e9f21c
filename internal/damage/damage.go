// Package damage tells an error that proves stored things to be missing or wrong from one that says nothing about them.
// Whatever deletes, replaces or gives up something because of an error asks Proved first.
package damage

import (
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// spareDescriptors is several times what the wake of an ordinary stack takes.
const spareDescriptors = 512

var (
	shortages = []error{unix.EMFILE, unix.ENFILE, unix.ETOOMANYREFS, unix.ENOMEM, unix.ENOBUFS, unix.EAGAIN, unix.ENOLCK, unix.ENOSPC, unix.EDQUOT}
	cutShort  = []error{context.Canceled, context.DeadlineExceeded, os.ErrDeadlineExceeded, unix.EINTR, unix.ETIMEDOUT}
)

// Proved reports whether a read or a check has failed over the thing itself, and not for lack of means or time.
func Proved(err error) bool { return err != nil && !Unsure(err) }

// Unsure reports whether a read or a check has failed without an answer.
func Unsure(err error) bool { return IsShortage(err) || isAny(err, cutShort) }

// IsShortage reports whether err comes from a lack of descriptors, memory, tasks or room.
func IsShortage(err error) bool { return isAny(err, shortages) }

// LacksDescriptors picks the shortage that can be waited out, since the node's visitors cause it.
func LacksDescriptors(err error) bool {
	return errors.Is(err, unix.EMFILE) || errors.Is(err, unix.ENFILE)
}

// WaitOut repeats a step while it lacks descriptors. It is for steps whose failure would stop a running stack.
func WaitOut(step func() error) error {
	const patience, pause = 30 * time.Second, 20 * time.Millisecond
	for began := time.Now(); ; time.Sleep(pause) {
		if err := step(); !LacksDescriptors(err) || time.Since(began) > patience {
			return err
		}
	}
}

func isAny(err error, kinds []error) bool {
	return slices.ContainsFunc(kinds, func(kind error) bool { return errors.Is(err, kind) })
}

// FewDescriptors reports whether this process is near its limit. That can fail a step under any name:
// the kernel silently drops a descriptor that is passed to a full table.
func FewDescriptors() bool {
	var limit unix.Rlimit
	var open unix.Stat_t // its size is their number
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil || unix.Stat("/proc/self/fd", &open) != nil {
		return false
	}
	return uint64(open.Size)+min(spareDescriptors, limit.Cur/4) >= limit.Cur
}
