/* The vector operations of primitives.h with NEON and its dot product extension. */
#include "jobs.h"

#ifdef __aarch64__
#include <arm_neon.h>
#include <math.h>
#include <string.h>

#ifdef __clang__
BEGIN_TARGET("dotprod")
#else
BEGIN_TARGET("arch=armv8.2-a+dotprod")
#endif

#define INSTRUCTION_SET neon_instruction_set
#define LANE_COUNT 4
#define TILE_ROW_COUNT 8
#define QUANTIZED_TILE_ROW_COUNT 8
#define GROUPED_TILE_ROW_COUNT 8
typedef float32x4_t Vector;
typedef int32x4_t IntegerVector;

#define load_vector(address) vld1q_f32((const float *)(address))
#define store_vector vst1q_f32
#define broadcast_value vdupq_n_f32
#define add_vectors vaddq_f32
#define subtract_vectors vsubq_f32
#define multiply_vectors vmulq_f32
#define divide_vectors vdivq_f32
#define multiply_add(left, right, addend) vfmaq_f32(addend, left, right)

/* FMIN and FMAX treat zeros and NaN differently from x86-64, which returns right. */
INLINE Vector select_minimum(Vector left, Vector right) {
    return vbslq_f32(vcltq_f32(left, right), left, right);
}

INLINE Vector select_maximum(Vector left, Vector right) {
    return vbslq_f32(vcgtq_f32(left, right), left, right);
}

INLINE Vector shift_into_exponent(Vector vector) {
    return vreinterpretq_f32_u32(vshlq_n_u32(vreinterpretq_u32_f32(vector), 23));
}

INLINE Vector load_even_bfloat16(const uint16_t *address) {
    return vreinterpretq_f32_u32(vshlq_n_u32(vreinterpretq_u32_u16(vld1q_u16(address)), 16));
}

INLINE Vector load_odd_bfloat16(const uint16_t *address) {
    uint32x4_t pairs = vreinterpretq_u32_u16(vld1q_u16(address));
    return vreinterpretq_f32_u32(vandq_u32(pairs, vdupq_n_u32(0xFFFF0000)));
}

INLINE Vector load_float16(const uint16_t *address) {
    return vcvt_f32_f16(vreinterpret_f16_u16(vld1_u16(address)));
}

INLINE void store_float16(uint16_t *address, Vector vector) {
    vst1_u16(address, vreinterpret_u16_f16(vcvt_f16_f32(vector)));
}

INLINE Vector fold_halves(Vector left, Vector right) {
    return vaddq_f32(vcombine_f32(vget_low_f32(left), vget_low_f32(right)),
                     vcombine_f32(vget_high_f32(left), vget_high_f32(right)));
}

/* Lane i of the result equals sum_lanes(vectors[i]). */
INLINE Vector sum_each_vector(Vector vectors[LANE_COUNT]) {
    return vpaddq_f32(fold_halves(vectors[0], vectors[1]), fold_halves(vectors[2], vectors[3]));
}

#define BYTE_WEIGHT_BIAS 0
#define broadcast_integer vdupq_n_s32
#define add_integers vaddq_s32
#define convert_integers vcvtq_f32_s32
#define load_integers(address) vreinterpretq_s32_u8(vld1q_u8(address))
#define get_low_nibbles(weights) vandq_s32(weights, vdupq_n_s32(0x0F0F0F0F))
#define get_high_nibbles(weights) vreinterpretq_s32_u8(vshrq_n_u8(vreinterpretq_u8_s32(weights), 4))
#define shuffle_bytes(words, indexes) \
    vreinterpretq_s32_u8(vqtbl1q_u8(vreinterpretq_u8_s32(words), vreinterpretq_u8_s32(indexes)))
#define add_biased_products add_byte_products
#define add_nibble_products add_byte_products
#define finish_nibble_products(sums) (sums)

/* Assembly, because Clang before version 16 has the intrinsic only if every file may use it. */
INLINE IntegerVector add_byte_products(IntegerVector sums, IntegerVector weights,
                                       IntegerVector inputs) {
    __asm__("sdot %0.4s, %1.16b, %2.16b" : "+w"(sums) : "w"(weights), "w"(inputs));
    return sums;
}

INLINE IntegerVector add_pair_products(IntegerVector sums, IntegerVector left, IntegerVector right) {
    int16x8_t first = vreinterpretq_s16_s32(left), second = vreinterpretq_s16_s32(right);
    return vaddq_s32(sums, vpaddq_s32(vmull_s16(vget_low_s16(first), vget_low_s16(second)),
                                      vmull_high_s16(first, second)));
}

INLINE IntegerVector sum_each_integer_vector(const IntegerVector vectors[LANE_COUNT]) {
    return vpaddq_s32(vpaddq_s32(vectors[0], vectors[1]), vpaddq_s32(vectors[2], vectors[3]));
}

INLINE Vector load_unsigned_bytes(const uint8_t *address) {
    uint32_t word;
    memcpy(&word, address, sizeof(word));
    return vcvtq_f32_u32(vmovl_u16(vget_low_u16(vmovl_u8(vcreate_u8(word)))));
}

#include "primitives.h"

END_TARGET
#endif
