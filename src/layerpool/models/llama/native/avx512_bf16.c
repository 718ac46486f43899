/* AVX-512 with VDPBF16PS for FORMAT_BFLOAT16_PAIRS, and VPDPBUSD for the quantized formats. */
#define HAS_PAIR_INSTRUCTION
#include "avx512.c"
