/* The vector operations of primitives.h with AVX-512. */
#include "jobs.h"

#ifdef __x86_64__
#include <immintrin.h>
#include <math.h>
#include <string.h>

#ifdef HAS_PAIR_INSTRUCTION
#define INSTRUCTION_SET avx512_bf16_instruction_set
#ifdef __clang__
#pragma clang attribute push(__attribute__((target("avx512bf16,fma,f16c"))), apply_to = function)
#else
#pragma GCC target("avx512bf16,fma,f16c")
#endif
#define multiply_add_pairs(left, right, addend) \
    _mm512_dpbf16_ps(addend, (__m512bh)(left), (__m512bh)(right))
#else
#define INSTRUCTION_SET avx512_instruction_set
#ifdef __clang__
#pragma clang attribute push(__attribute__((target("avx512f,fma,f16c"))), apply_to = function)
#else
#pragma GCC target("avx512f,fma,f16c")
#endif
#endif

#define LANE_COUNT 16
#define TILE_ROW_COUNT 12
typedef __m512 Vector;

#define load_vector _mm512_loadu_ps
#define store_vector _mm512_storeu_ps
#define broadcast_value _mm512_set1_ps
#define add_vectors _mm512_add_ps
#define multiply_vectors _mm512_mul_ps
#define divide_vectors _mm512_div_ps
#define multiply_add _mm512_fmadd_ps
#define select_minimum _mm512_min_ps
#define select_maximum _mm512_max_ps

INLINE Vector shift_into_exponent(Vector vector) {
    return _mm512_castsi512_ps(_mm512_slli_epi32(_mm512_castps_si512(vector), 23));
}

INLINE Vector load_even_bfloat16(const uint16_t *address) {
    return _mm512_castsi512_ps(_mm512_slli_epi32(_mm512_loadu_si512((const void *)address), 16));
}

INLINE Vector load_odd_bfloat16(const uint16_t *address) {
    __m512i pairs = _mm512_loadu_si512((const void *)address);
    return _mm512_castsi512_ps(_mm512_and_si512(pairs, _mm512_set1_epi32(-65536)));
}

INLINE Vector load_float16(const uint16_t *address) {
    return _mm512_cvtph_ps(_mm256_loadu_si256((const void *)address));
}

INLINE void store_float16(uint16_t *address, Vector vector) {
    _mm256_storeu_si256((void *)address, _mm512_cvtps_ph(vector, _MM_FROUND_TO_NEAREST_INT));
}

/* Lane i of the result equals sum_lanes(vectors[i]). Each step halves the number of vectors. */
INLINE Vector sum_each_vector(Vector vectors[LANE_COUNT]) {
    FOLD_PAIRS(8, _mm512_shuffle_f32x4, 0x44, 0xEE)
    FOLD_PAIRS(4, _mm512_shuffle_f32x4, 0x88, 0xDD)
    FOLD_PAIRS(2, _mm512_shuffle_ps, 0x44, 0xEE)
    FOLD_PAIRS(1, _mm512_shuffle_ps, 0x88, 0xDD)
    __m512i order = _mm512_setr_epi32(0, 4, 8, 12, 1, 5, 9, 13, 2, 6, 10, 14, 3, 7, 11, 15);
    return _mm512_permutexvar_ps(order, vectors[0]);
}

#include "primitives.h"

#ifdef __clang__
#pragma clang attribute pop
#endif
#endif
