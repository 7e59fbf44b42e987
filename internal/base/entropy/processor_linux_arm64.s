#include "textflag.h"

// func generate() (n uint64, ok bool)
TEXT ·generate(SB), NOSPLIT, $0-9
	MRS  RNDR, R0 // Sets Z if it fails.
	CSET NE, R1
	MOVD R0, n+0(FP)
	MOVB R1, ok+8(FP)
	RET
