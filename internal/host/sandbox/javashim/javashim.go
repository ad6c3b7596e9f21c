// Package javashim makes a JVM agent with which scheduleAtFixedRate skips the runs that it missed in a sleep.
// It is native, since a trimmed runtime would not start with an agent in Java. See journal/bugs/fixed/jvm-counts-an-hour.md.
package javashim

import "tidewell/internal/host/sharedlib"

// The JVM's instructions. Those that take an index are followed by two bytes for it.
const (
	iconst1, lconst0, bipush, lload1, aload0 = 0x04, 0x09, 0x10, 0x1f, 0x2a
	lstore1, pop2, dup, dup2, dup2X2         = 0x40, 0x58, 0x59, 0x5c, 0x5e
	iadd, ladd, lsub, lmul, lneg             = 0x60, 0x61, 0x65, 0x69, 0x75
	ishr, lshr, i2l, lcmp                    = 0x7a, 0x7b, 0x85, 0x94
	lconst1, ldiv                            = 0x0a, 0x6d
	ifle, jump, leave                        = 0x9e, 0xa7, 0xb1
	getfield, putfield, invokevirtual        = 0xb4, 0xb5, 0xb6
)

// Each index in original matches any. In addition, it stands for what was found there.
const (
	index                                          = 0xd0 // and above: plus a place in original
	time0, time1, pool0, pool1, trigger0, trigger1 = index + 14, index + 15, index + 27, index + 28, index + 32, index + 33
)

// lateBits makes a task that is 2^42 ns behind, or 73 minutes, skip. A shorter delay may be a slow run's, and is made up for, as Java promises.
const lateBits = 42

// original is the code of setNextRunTime: time = period > 0 ? time + period : triggerTime(-period).
var original = [...]byte{
	aload0, getfield, index, index, lstore1, lload1, lconst0, lcmp, ifle, 0, 16,
	aload0, dup, getfield, time0, time1, lload1, ladd, putfield, index, index, jump, 0, 16,
	aload0, aload0, getfield, pool0, pool1, lload1, lneg, invokevirtual, trigger0, trigger1, putfield, index, index,
	leave,
}

// addition goes before its last instruction. It has no branch, so the method's tables stay true.
var addition = [...]byte{
	aload0, dup, getfield, time0, time1,
	aload0, getfield, pool0, pool1, lconst0, invokevirtual, trigger0, trigger1, aload0, getfield, time0, time1, lsub, // late = now - time
	dup2, bipush, lateBits, lshr, lconst0, lcmp, iconst1, iadd, iconst1, ishr, i2l, // skips = late>>lateBits > 0 ? 1 : 0
	dup2X2, pop2, lload1, ldiv, lconst1, ladd, lload1, lmul, lmul, ladd, putfield, time0, time1, // time += skips * (late/period + 1) * period
}

// These are for the assembly.
const (
	onLoadAt, onClassAt          = sharedlib.FirstAt, sharedlib.SecondAt
	originalBytes, additionBytes = len(original), len(addition)
	stackWords                   = 9 // that addition needs
)

// library is the agent's first page. The assembly uses its offsets, so it must have no padding.
type library struct {
	Linkage    sharedlib.Linkage
	Strcasecmp uint64    // filled in by the dynamic linker
	Tools      uint64    // the jvmtiEnv
	Callbacks  [4]uint64 // the first of jvmtiEventCallbacks, which stay empty
	OnClass    uint64    // the next
	Class      [80]byte
	Original   [originalBytes]byte
	Addition   [additionBytes]byte
}

// Agent returns the library's file.
func Agent() []byte {
	lib := library{Linkage: sharedlib.NewLinkage("Agent_OnLoad"), Original: original, Addition: addition}
	copy(lib.Class[:], "java/util/concurrent/ScheduledThreadPoolExecutor$ScheduledFutureTask")
	return sharedlib.File(lib, onLoadAddress(), onClassAddress())
}

// The JVM calls these two. Go only copies them.
func onLoad()  //nolint:unused // see onLoadAddress
func onClass() //nolint:unused // see onClassAddress

func onLoadAddress() *byte
func onClassAddress() *byte
