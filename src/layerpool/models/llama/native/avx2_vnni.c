/* AVX2 with VPDPBUSD, which only the quantized formats use. */
#include "jobs.h"

#ifdef CAN_COMPILE_AVX_VNNI
#define HAS_VNNI
#include "avx2.c"
#endif
