/* The vector operations of primitives.h with AVX-512. */
#include "jobs.h"

#ifdef __x86_64__
#include <immintrin.h>
#include <math.h>
#include <string.h>

#ifdef HAS_PAIR_INSTRUCTION
BEGIN_TARGET("avx512bf16,avx512vnni,avx512bw,fma,f16c")
#define INSTRUCTION_SET avx512_bf16_instruction_set
#define QUANTIZED_TILE_ROW_COUNT 12
#define VNNI_PREFIX ""
#define VECTOR_CONSTRAINT "v"
#define multiply_add_pairs(left, right, addend) \
    _mm512_dpbf16_ps(addend, (__m512bh)(left), (__m512bh)(right))
#else
BEGIN_TARGET("avx512f,avx512bw,fma,f16c")
#define INSTRUCTION_SET avx512_instruction_set
#define QUANTIZED_TILE_ROW_COUNT 8
#endif

#define LANE_COUNT 16
#define TILE_ROW_COUNT 12
#define GROUPED_TILE_ROW_COUNT 12
typedef __m512 Vector;
typedef __m512i IntegerVector;

#define load_vector _mm512_loadu_ps
#define store_vector _mm512_storeu_ps
#define broadcast_value _mm512_set1_ps
#define add_vectors _mm512_add_ps
#define subtract_vectors _mm512_sub_ps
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
INLINE Vector fold_each_vector(Vector vectors[LANE_COUNT], const bool has_integers) {
    typedef uint32_t LaneIntegers __attribute__((vector_size(sizeof(Vector))));
    FOLD_PAIRS(8, _mm512_shuffle_f32x4, 0x44, 0xEE)
    FOLD_PAIRS(4, _mm512_shuffle_f32x4, 0x88, 0xDD)
    FOLD_PAIRS(2, _mm512_shuffle_ps, 0x44, 0xEE)
    FOLD_PAIRS(1, _mm512_shuffle_ps, 0x88, 0xDD)
    __m512i order = _mm512_setr_epi32(0, 4, 8, 12, 1, 5, 9, 13, 2, 6, 10, 14, 3, 7, 11, 15);
    return _mm512_permutexvar_ps(order, vectors[0]);
}

INLINE Vector load_unsigned_bytes(const uint8_t *address) {
    return _mm512_cvtepi32_ps(_mm512_cvtepu8_epi32(_mm_loadu_si128((const void *)address)));
}

INLINE IntegerVector apply_signs(IntegerVector inputs, IntegerVector weights) {
    IntegerVector negated = _mm512_sub_epi8(_mm512_setzero_si512(), inputs);
    return _mm512_mask_mov_epi8(inputs, _mm512_movepi8_mask(weights), negated);
}

#define INTRINSIC(name) _mm512_##name
#define BITWISE(name) _mm512_##name##_si512
#include "x86_integers.h"

#include "primitives.h"

END_TARGET
#endif
