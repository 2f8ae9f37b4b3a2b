#include "textflag.h"

TEXT ·runVZEROUPPER(SB), NOSPLIT, $0-0
	VZEROUPPER
	RET
