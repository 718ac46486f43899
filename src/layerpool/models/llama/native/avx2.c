/* The vector operations of primitives.h with AVX2, FMA and F16C. */
#include "jobs.h"

#ifdef __x86_64__
#include <immintrin.h>
#include <math.h>
#include <string.h>

#ifdef HAS_VNNI
BEGIN_TARGET("avx2,fma,f16c,avxvnni")
#define INSTRUCTION_SET avx2_vnni_instruction_set
#define QUANTIZED_TILE_ROW_COUNT 6
#define VNNI_PREFIX "%{vex%} "
#define VECTOR_CONSTRAINT "x"
#else
BEGIN_TARGET("avx2,fma,f16c")
#define INSTRUCTION_SET avx2_instruction_set
#define QUANTIZED_TILE_ROW_COUNT 5
#endif

#define LANE_COUNT 8
#define TILE_ROW_COUNT 6
#define GROUPED_TILE_ROW_COUNT 6
typedef __m256 Vector;
typedef __m256i IntegerVector;

#define load_vector(address) _mm256_loadu_ps((const float *)(address))
#define store_vector _mm256_storeu_ps
#define broadcast_value _mm256_set1_ps
#define add_vectors _mm256_add_ps
#define subtract_vectors _mm256_sub_ps
#define multiply_vectors _mm256_mul_ps
#define divide_vectors _mm256_div_ps
#define multiply_add _mm256_fmadd_ps
#define select_minimum _mm256_min_ps
#define select_maximum _mm256_max_ps

INLINE Vector shift_into_exponent(Vector vector) {
    return _mm256_castsi256_ps(_mm256_slli_epi32(_mm256_castps_si256(vector), 23));
}

INLINE Vector load_even_bfloat16(const uint16_t *address) {
    return _mm256_castsi256_ps(_mm256_slli_epi32(_mm256_loadu_si256((const void *)address), 16));
}

INLINE Vector load_odd_bfloat16(const uint16_t *address) {
    __m256i pairs = _mm256_loadu_si256((const void *)address);
    return _mm256_castsi256_ps(_mm256_and_si256(pairs, _mm256_set1_epi32(-65536)));
}

INLINE Vector load_float16(const uint16_t *address) {
    return _mm256_cvtph_ps(_mm_loadu_si128((const void *)address));
}

INLINE void store_float16(uint16_t *address, Vector vector) {
    _mm_storeu_si128((void *)address, _mm256_cvtps_ph(vector, _MM_FROUND_TO_NEAREST_INT));
}

/* Lane i of the result equals sum_lanes(vectors[i]). Each step halves the number of vectors. */
INLINE Vector fold_each_vector(Vector vectors[LANE_COUNT], const bool has_integers) {
    typedef uint32_t LaneIntegers __attribute__((vector_size(sizeof(Vector))));
    FOLD_PAIRS(4, _mm256_permute2f128_ps, 0x20, 0x31)
    FOLD_PAIRS(2, _mm256_shuffle_ps, 0x44, 0xEE)
    FOLD_PAIRS(1, _mm256_shuffle_ps, 0x88, 0xDD)
    return _mm256_permutevar8x32_ps(vectors[0], _mm256_setr_epi32(0, 4, 1, 5, 2, 6, 3, 7));
}

INLINE Vector load_unsigned_bytes(const uint8_t *address) {
    return _mm256_cvtepi32_ps(_mm256_cvtepu8_epi32(_mm_loadl_epi64((const void *)address)));
}

#define INTRINSIC(name) _mm256_##name
#define BITWISE(name) _mm256_##name##_si256
#define apply_signs _mm256_sign_epi8
#include "x86_integers.h"

#include "primitives.h"

END_TARGET
#endif
