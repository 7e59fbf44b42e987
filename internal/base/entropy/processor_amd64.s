#include "textflag.h"

// func generate() (n uint64, ok bool)
TEXT ·generate(SB), NOSPLIT, $0-9
	RDRANDQ AX
	SETCS   ok+8(FP)
	MOVQ    AX, n+0(FP)
	RET
