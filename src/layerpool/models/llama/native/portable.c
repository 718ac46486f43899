/* The vector operations of primitives.h in standard C. */
#include <float.h>
#include <math.h>
#include <string.h>

#include "jobs.h"

#if FLT_EVAL_METHOD == 1 || FLT_EVAL_METHOD == 2 || defined(__FAST_MATH__) || \
    __BYTE_ORDER__ != __ORDER_LITTLE_ENDIAN__
#error "The kernels require little-endian IEEE 754 arithmetic without excess precision or -ffast-math"
#endif

#define INSTRUCTION_SET portable_instruction_set
#define LANE_COUNT 4
#define TILE_ROW_COUNT 4
#define QUANTIZED_TILE_ROW_COUNT 2
#define GROUPED_TILE_ROW_COUNT 2
typedef float Vector __attribute__((vector_size(4 * LANE_COUNT)));
typedef int32_t IntegerVector __attribute__((vector_size(4 * LANE_COUNT)));

/* For long operations, whose copies in every tile would take a minute to compile. */
#define OUT_OF_LINE static __attribute__((noinline))

INLINE float decode_float16(uint32_t bits) {
    uint32_t sign = (bits & 0x8000) << 16, magnitude = bits & 0x7FFF;
    if (magnitude < 0x400) return decode_float32(sign | encode_float32(magnitude * 0x1p-24f));
    uint32_t exponent_offset = magnitude < 0x7C00 ? 127 - 15 : 255 - 31;
    return decode_float32(sign | ((magnitude << 13) + (exponent_offset << 23)));
}

/* Rounds to nearest, ties to even. value is NaN or within the finite range of float16. */
INLINE uint16_t encode_float16(float value) {
    uint32_t sign = encode_float32(value) >> 16 & 0x8000, magnitude = encode_float32(fabsf(value));
    if (isnan(value)) return sign | 0x7E00 | (magnitude >> 13 & 0x3FF);
    /* Near 0.5, float32 has the spacing of subnormal float16 values. */
    if (fabsf(value) < 0x1p-14f) return sign | (encode_float32(fabsf(value) + 0.5f) & 0x7FF);
    return sign | (magnitude - ((127 - 15) << 23) + 0xFFF + (magnitude >> 13 & 1)) >> 13;
}

#define RETURN_LANES(expression)                                             \
    Vector result = {0};                                                     \
    for (int lane = 0; lane < LANE_COUNT; lane++) result[lane] = expression; \
    return result

INLINE Vector load_vector(const void *address) { RETURN_LANES(((const float *)address)[lane]); }

INLINE void store_vector(float *address, Vector vector) {
    for (int lane = 0; lane < LANE_COUNT; lane++) address[lane] = vector[lane];
}

INLINE Vector broadcast_value(float value) { RETURN_LANES(value); }

#define add_vectors(left, right) ((left) + (right))
#define subtract_vectors(left, right) ((left) - (right))
#define multiply_vectors(left, right) ((left) * (right))
#define divide_vectors(left, right) ((left) / (right))

#ifdef __x86_64__
/* MinGW's fmaf rounds twice. Here the product is exact in float64 and the sum is rounded to odd,
 * so that its conversion to float32 is the only rounding that matters. */
INLINE float fuse_multiply_add(float left, float right, float addend) {
    double product = (double)left * right, sum = product + addend;
    double rounded_addend = sum - product;
    double error = (product - (sum - rounded_addend)) + (addend - rounded_addend);
    uint64_t bits;
    memcpy(&bits, &sum, sizeof(bits));
    uint64_t is_inexact = fabs(error) > 0; /* false for NaN */
    bits = (bits - (is_inexact & ((error < 0) != (sum < 0)))) | is_inexact;
    memcpy(&sum, &bits, sizeof(sum));
    return (float)sum;
}
#define MULTIPLY_ADD_LINKAGE OUT_OF_LINE
#else
#define fuse_multiply_add fmaf
#define MULTIPLY_ADD_LINKAGE INLINE
#endif

MULTIPLY_ADD_LINKAGE Vector multiply_add(Vector left, Vector right, Vector addend) {
    RETURN_LANES(fuse_multiply_add(left[lane], right[lane], addend[lane]));
}

/* As on x86-64, both selections return right when the operands are equal or unordered. */
INLINE Vector select_minimum(Vector left, Vector right) {
    RETURN_LANES(left[lane] < right[lane] ? left[lane] : right[lane]);
}

INLINE Vector select_maximum(Vector left, Vector right) {
    RETURN_LANES(left[lane] > right[lane] ? left[lane] : right[lane]);
}

INLINE Vector shift_into_exponent(Vector vector) {
    RETURN_LANES(decode_float32(encode_float32(vector[lane]) << 23));
}

INLINE Vector load_even_bfloat16(const uint16_t *address) {
    RETURN_LANES(decode_float32((uint32_t)address[2 * lane] << 16));
}

INLINE Vector load_odd_bfloat16(const uint16_t *address) { return load_even_bfloat16(address + 1); }

OUT_OF_LINE Vector load_float16(const uint16_t *address) {
    RETURN_LANES(decode_float16(address[lane]));
}

INLINE void store_float16(uint16_t *address, Vector vector) {
    for (int lane = 0; lane < LANE_COUNT; lane++) address[lane] = encode_float16(vector[lane]);
}

INLINE float sum_lanes(Vector vector);

INLINE Vector sum_each_vector(Vector vectors[LANE_COUNT]) { RETURN_LANES(sum_lanes(vectors[lane])); }

#define BYTE_WEIGHT_BIAS 0
#define add_biased_products add_byte_products
#define add_nibble_products add_byte_products
#define finish_nibble_products(sums) (sums)

#define add_integers(left, right) ((left) + (right))
#define get_low_nibbles(weights) ((weights) & 0x0F0F0F0F)
#define get_high_nibbles(weights) get_low_nibbles((weights) >> 4)

INLINE IntegerVector broadcast_integer(int32_t value) { return (IntegerVector){0} + value; }

INLINE IntegerVector load_integers(const uint8_t *address) {
    IntegerVector result;
    memcpy(&result, address, sizeof(result));
    return result;
}

/* An index with its high bit set selects zero. */
OUT_OF_LINE IntegerVector shuffle_bytes(IntegerVector words, IntegerVector indexes) {
    const uint8_t *source = (const uint8_t *)&words;
    uint8_t *bytes = (uint8_t *)&indexes;
    for (int index = 0; index < 4 * LANE_COUNT; index++)
        bytes[index] = bytes[index] & 0x80 ? 0 : source[bytes[index] & 15];
    return indexes;
}

/* Adds the products of each lane's four signed bytes. */
OUT_OF_LINE IntegerVector add_byte_products(IntegerVector sums, IntegerVector weights,
                                            IntegerVector inputs) {
    const signed char *left = (const signed char *)&weights, *right = (const signed char *)&inputs;
    for (int index = 0; index < 4 * LANE_COUNT; index++)
        sums[index / 4] += left[index] * right[index];
    return sums;
}

/* Adds the products of each lane's two signed 16-bit integers. The sums wrap around. */
INLINE IntegerVector add_pair_products(IntegerVector sums, IntegerVector left, IntegerVector right) {
    typedef uint32_t Lanes __attribute__((vector_size(sizeof(IntegerVector))));
    IntegerVector low_left = (IntegerVector)((Lanes)left << 16) >> 16;
    IntegerVector low_right = (IntegerVector)((Lanes)right << 16) >> 16;
    return (IntegerVector)((Lanes)sums + (Lanes)(low_left * low_right) +
                           (Lanes)((left >> 16) * (right >> 16)));
}

INLINE IntegerVector sum_each_integer_vector(const IntegerVector vectors[LANE_COUNT]) {
    IntegerVector sums = {0};
    for (int index = 0; index < LANE_COUNT; index++)
        for (int lane = 0; lane < LANE_COUNT; lane++)
            sums[index] = (int32_t)((uint32_t)sums[index] + (uint32_t)vectors[index][lane]);
    return sums;
}

INLINE Vector convert_integers(IntegerVector vector) { RETURN_LANES((float)vector[lane]); }

INLINE Vector load_unsigned_bytes(const uint8_t *address) { RETURN_LANES(address[lane]); }

#include "primitives.h"
