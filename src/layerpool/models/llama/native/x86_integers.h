/* The integer vector operations on x86-64. INTRINSIC adds the prefix of the vector width, and
 * BITWISE the suffix too. A lane holds four bytes or a pair of 16-bit integers. */

#define broadcast_integer INTRINSIC(set1_epi32)
#define add_integers INTRINSIC(add_epi32)
#define convert_integers INTRINSIC(cvtepi32_ps)
#define load_integers(address) BITWISE(loadu)((const void *)(address))
#define get_low_nibbles(weights) BITWISE(and)(weights, INTRINSIC(set1_epi8)(15))
#define get_high_nibbles(weights) get_low_nibbles(INTRINSIC(srli_epi32)(weights, 4))
#define multiply_halves INTRINSIC(madd_epi16)
#define shuffle_bytes INTRINSIC(shuffle_epi8)

#define sum_each_vector(vectors) fold_each_vector(vectors, false)

INLINE IntegerVector sum_each_integer_vector(const IntegerVector integers[LANE_COUNT]) {
    Vector vectors[LANE_COUNT];
    UNROLL for (int index = 0; index < LANE_COUNT; index++) vectors[index] = (Vector)integers[index];
    return (IntegerVector)fold_each_vector(vectors, true);
}

#ifdef VNNI_PREFIX
/* Assembly, because GCC copies and spills the sums around the intrinsic. */
INLINE IntegerVector add_unsigned_products(IntegerVector sums, IntegerVector weights,
                                           IntegerVector inputs) {
    __asm__(VNNI_PREFIX "vpdpbusd %2, %1, %0"
            : "+" VECTOR_CONSTRAINT(sums)
            : VECTOR_CONSTRAINT(weights), VECTOR_CONSTRAINT(inputs));
    return sums;
}

INLINE IntegerVector add_pair_products(IntegerVector sums, IntegerVector left, IntegerVector right) {
    __asm__(VNNI_PREFIX "vpdpwssd %2, %1, %0"
            : "+" VECTOR_CONSTRAINT(sums)
            : VECTOR_CONSTRAINT(left), VECTOR_CONSTRAINT(right));
    return sums;
}

#define BYTE_WEIGHT_BIAS 128
#define add_byte_products(sums, weights, inputs) \
    add_unsigned_products(sums, BITWISE(xor)(weights, INTRINSIC(set1_epi8)(-128)), inputs)
#define add_biased_products add_unsigned_products
#define multiply_nibbles(weights, inputs) add_unsigned_products(broadcast_integer(0), weights, inputs)
#define multiply_by_steps INTRINSIC(mullo_epi32)
#define STEP_ZERO_MASK 0x80808000
#define SUMS_LEVELS(row_count, is_unpacked) (!(is_unpacked) && (row_count) <= 6)
#define add_nibble_products add_unsigned_products
#define finish_nibble_products(sums) (sums)
#else
#define HAS_HALF_SUMS
#define BYTE_WEIGHT_BIAS 0
#define multiply_nibbles INTRINSIC(maddubs_epi16)
#define add_biased_products add_byte_products
#define multiply_by_steps multiply_halves
#define STEP_ZERO_MASK 0x80008000
#define SUMS_LEVELS(row_count, is_unpacked) true
#define add_adjacent_halves(vector) INTRINSIC(madd_epi16)(vector, INTRINSIC(set1_epi16)(1))

/* Keeps GCC from reordering a block's additions, for which it would spill the products. */
INLINE IntegerVector keep_in_register(IntegerVector sums) {
    __asm__("" : "+v"(sums));
    return sums;
}

#define add_pair_products(sums, left, right) \
    keep_in_register(add_integers(sums, multiply_halves(left, right)))

/* VPMADDUBSW saturates at 32,767, and 2 * 128 * 127 is less. */
INLINE IntegerVector add_byte_products(IntegerVector sums, IntegerVector weights,
                                       IntegerVector inputs) {
    IntegerVector pairs =
        INTRINSIC(maddubs_epi16)(INTRINSIC(abs_epi8)(weights), apply_signs(inputs, weights));
    return keep_in_register(add_integers(sums, add_adjacent_halves(pairs)));
}

/* A block's sums stay in 16 bits: 16 * 15 * 127 < 32,767. */
#define add_nibble_products(sums, weights, inputs) \
    keep_in_register(INTRINSIC(add_epi16)(sums, INTRINSIC(maddubs_epi16)(weights, inputs)))
#define finish_nibble_products add_adjacent_halves
#endif
