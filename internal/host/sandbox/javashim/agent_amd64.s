#include "go_asm.h"
#include "textflag.h"

// Both functions follow the C convention, with the library's address in BX.
#define ENTER(self, at) PUSHQ BX; PUSHQ R12; PUSHQ R13; LEAQ self(SB), BX; SUBQ $at, BX
#define RETURN POPQ R13; POPQ R12; POPQ BX; RET; LONG $0x0b0f0b0f

// TOOL calls a function of the JVM's tool interface, by its number.
#define TOOL(number) MOVQ library_Tools(BX), DI; MOVQ (DI), R11; MOVQ (8*number-8)(R11), R11; XORL AX, AX; CALL R11
#define SET_EVENT_MODE 2
#define ALLOCATE 46
#define SET_CALLBACKS 122

// WATCH_CLASSES turns the event ClassFileLoadHook on or off.
#define WATCH_CLASSES(on) MOVL $on, SI; MOVL $54, DX; XORL CX, CX; TOOL(SET_EVENT_MODE)

// onLoad has the JVM show onClass each class that it loads. A JVM that cannot starts all the same.
TEXT ·onLoad(SB), NOSPLIT|NOFRAME, $0-0
	ENTER(·onLoad, const_onLoadAt)
	LEAQ  library_Tools(BX), SI
	MOVL  $0x30010000, DX       // JVMTI_VERSION_1_0
	MOVQ  (DI), AX
	MOVQ  48(AX), AX            // GetEnv
	CALL  AX
	TESTL AX, AX
	JNE   done

	LEAQ const_onClassAt(BX), AX
	MOVQ AX, library_OnClass(BX)
	LEAQ library_Callbacks(BX), SI
	MOVL $(library_Class-library_Callbacks), DX
	TOOL(SET_CALLBACKS)
	WATCH_CLASSES(1)

done:
	XORL AX, AX
	RETURN

// The arguments of onClass that are on the stack, at R12.
#define BYTES 8(R12)
#define DATA 16(R12)
#define NEW_BYTES 24(R12)
#define NEW_DATA 32(R12)

// GROW adds the addition's length to a big-endian one.
#define GROW(length) MOVL length, AX; BSWAPL AX; ADDL $const_additionBytes, AX; BSWAPL AX; MOVL AX, length

// onClass finds the original code in the class, at offset R13, and returns a copy that has the addition.
TEXT ·onClass(SB), NOSPLIT|NOFRAME, $0-0
	MOVQ  SP, AX
	ENTER(·onClass, const_onClassAt)
	MOVQ  AX, R12
	TESTQ R8, R8                     // its name
	JEQ   done
	MOVQ  R8, DI
	LEAQ  library_Class(BX), SI
	MOVQ  library_Strcasecmp(BX), AX
	CALL  AX
	TESTL AX, AX
	JNE   done
	WATCH_CLASSES(0)
	MOVL  BYTES, R13
	SUBQ  $const_originalBytes, R13

earlier:
	DECQ R13
	JLT  done
	MOVQ DATA, R8
	ADDQ R13, R8
	XORL CX, CX

compare:
	MOVBLZX library_Original(BX)(CX*1), AX
	CMPL    AX, $const_index
	JGE     same
	CMPB    AX, (R8)(CX*1)
	JNE     earlier

same:
	INCL CX
	CMPL CX, $const_originalBytes
	JLT  compare

	MOVL  BYTES, SI
	ADDL  $const_additionBytes, SI
	MOVQ  NEW_BYTES, AX
	MOVL  SI, (AX)
	MOVQ  NEW_DATA, DX
	TOOL(ALLOCATE)
	TESTL AX, AX
	JNE   done

	MOVQ DATA, SI
	MOVQ NEW_DATA, DI
	MOVQ (DI), DI
	LEAQ (SI)(R13*1), R8                   // the old code
	LEAQ (DI)(R13*1), R9                   // the new
	LEAQ (const_originalBytes-1)(R13), CX
	REP; MOVSB

add:
	MOVBLZX library_Addition(BX)(CX*1), AX
	CMPL    AX, $const_index
	JLT     store
	MOVB    (-const_index)(R8)(AX*1), AX

store:
	STOSB
	INCL CX
	CMPL CX, $const_additionBytes
	JLT  add

	MOVL BYTES, CX
	ADDQ DATA, CX
	SUBQ SI, CX
	REP; MOVSB

	// Before the code stand the attribute's length, the stack's size, the count of locals and the code's length.
	GROW(-12(R9))
	MOVB $const_stackWords, -7(R9)
	GROW(-4(R9))

done:
	RETURN

// func onLoadAddress() *byte
TEXT ·onLoadAddress(SB), NOSPLIT, $0-8
	LEAQ ·onLoad(SB), AX
	MOVQ AX, ret+0(FP)
	RET

// func onClassAddress() *byte
TEXT ·onClassAddress(SB), NOSPLIT, $0-8
	LEAQ ·onClass(SB), AX
	MOVQ AX, ret+0(FP)
	RET
