#include "go_asm.h"
#include "textflag.h"

// Both functions follow the C convention, with the library's address in BX and Redis's context in R12.
#define ENTER(self, at) PUSHQ BX; PUSHQ R12; PUSHQ R13; PUSHQ R14; PUSHQ R15; LEAQ self(SB), BX; SUBQ $at, BX; MOVQ DI, R12
#define RETURN POPQ R15; POPQ R14; POPQ R13; POPQ R12; POPQ BX; RET; LONG $0x0b0f0b0f
#define INVOKE(function) MOVQ function(BX), AX; CALL AX

// COMPARE sets the zero flag if the command's argument at index is the text, in any case.
#define COMPARE(index, text) \
	MOVQ R12, DI; MOVL index, SI; INVOKE(library_ArgGet); \
	MOVQ AX, DI; XORL SI, SI; INVOKE(library_StringPtrLen); \
	MOVQ AX, DI; LEAQ text, SI; INVOKE(library_Strcasecmp); \
	TESTL AX, AX

// onLoad looks up each function of the API, names the module, and registers filter.
TEXT ·onLoad(SB), NOSPLIT|NOFRAME, $0-0
	ENTER(·onLoad, const_onLoadAt)
	MOVQ $library_SetModuleAttribs, R13

lookUp:
	LEAQ function_Name(BX)(R13*1), DI
	LEAQ function_Address(BX)(R13*1), SI
	MOVQ (R12), AX                       // a context begins with RedisModule_GetApi
	CALL AX
	ADDQ $function__size, R13
	CMPQ R13, $library_Name
	JNE  lookUp

	MOVQ R12, DI
	LEAQ library_Name(BX), SI
	MOVL $1, DX               // the module's version
	MOVL $1, CX               // the API's
	INVOKE(library_SetModuleAttribs)
	MOVQ R12, DI
	LEAQ const_filterAt(BX), SI
	XORL DX, DX
	INVOKE(library_RegisterFilter)
	XORL AX, AX
	RETURN

// filter sees each command before it runs. In CONFIG SET, it replaces the name of a pinned setting that has another value.
TEXT ·filter(SB), NOSPLIT|NOFRAME, $0-0
	ENTER(·filter, const_filterAt)
	INVOKE(library_ArgsCount)
	CMPL AX, $4
	JLT  done
	LEAL 1(AX), R13 // the index of a value, from the last one back
	COMPARE($0, library_Config(BX))
	JNE  done
	COMPARE($1, library_Set(BX))
	JNE  done

nextPair:
	SUBL $2, R13
	CMPL R13, $3
	JLT  done
	LEAL -1(R13), R14                      // that of its name
	LEAQ (library_Pins-pin__size)(BX), R15

nextPin:
	ADDQ $pin__size, R15
	CMPB pin_Name(R15), $0
	JEQ  nextPair
	COMPARE(R14, pin_Name(R15))
	JNE  nextPin
	COMPARE(R13, pin_Value(R15))
	JEQ  nextPair

	XORL DI, DI
	LEAQ pin_Refusal(R15), SI
	MOVQ pin_RefusalBytes(R15), DX
	INVOKE(library_CreateString)
	MOVQ R12, DI
	MOVL R14, SI
	MOVQ AX, DX
	INVOKE(library_ArgReplace)

done:
	RETURN

// func onLoadAddress() *byte
TEXT ·onLoadAddress(SB), NOSPLIT, $0-8
	LEAQ ·onLoad(SB), AX
	MOVQ AX, ret+0(FP)
	RET

// func filterAddress() *byte
TEXT ·filterAddress(SB), NOSPLIT, $0-8
	LEAQ ·filter(SB), AX
	MOVQ AX, ret+0(FP)
	RET
