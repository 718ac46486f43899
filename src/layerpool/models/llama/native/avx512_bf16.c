/* AVX-512 with VDPBF16PS, which only FORMAT_BFLOAT16_PAIRS uses. */
#define HAS_PAIR_INSTRUCTION
#include "avx512.c"
