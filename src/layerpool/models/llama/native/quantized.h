/* The tiles of a multiplication by quantized weights. Included by multiply.h.
 *
 * Inputs are rounded to 8 bits in blocks of 32. The dot product of an input block and a weight
 * block is an exact integer, so its order of additions does not matter. Each output is one chain of
 * float32 FMAs over those products, in ascending block index. matrices.py describes the layouts.
 */

#define BLOCK_WORD_COUNT (QUANTIZATION_BLOCK_SIZE / 4)
#define WORD_ROW_BYTES (4 * PANEL_COLUMN_COUNT) /* one 32-bit word for each column */

typedef struct {
    int32_t words[BLOCK_WORD_COUNT]; /* four values in -127..127 each */
    float scale;
    float negated_sum;  /* of the scaled values; multiplies the offset of FORMAT_Q4_K */
    int32_t correction; /* cancels the bias that makes the weights unsigned */
} InputBlock;

_Static_assert(sizeof(InputBlock) == INPUT_BLOCK_BYTES, "get_packed_size depends on it");

INLINE void quantize_input_block(const float *input, MatrixFormat format, InputBlock *block) {
    uint32_t max_bits = 0; /* integer comparisons also order infinity and NaN */
    for (int index = 0; index < QUANTIZATION_BLOCK_SIZE; index++) {
        uint32_t bits = encode_float32(input[index]) & 0x7FFFFFFF;
        max_bits = bits > max_bits ? bits : max_bits;
    }
    float maximum = decode_float32(max_bits);
    int8_t values[QUANTIZATION_BLOCK_SIZE] = {0};
    int32_t sum = 0;
    if (maximum >= 0x1p-100f && maximum < INFINITY) {
        float factor = 127 / maximum;
        for (int index = 0; index < QUANTIZATION_BLOCK_SIZE; index++) {
            int32_t value = encode_float32(input[index] * factor + ROUNDING_OFFSET) -
                            encode_float32(ROUNDING_OFFSET);
            values[index] = (int8_t)value;
            sum += value;
        }
    }
    memcpy(block->words, values, sizeof(values));
    block->scale = maximum / 127;
    block->negated_sum = (float)-sum * block->scale;
    block->correction = -sum * (format == FORMAT_Q8_0 ? BYTE_WEIGHT_BIAS : 8);
}

/* Multiplies by one word of each column. row_count and format are compile-time constants, so that
 * the products stay in registers. */
INLINE void multiply_word(const InputBlock *inputs, const uint8_t *weights, int word,
                          const int row_count, const MatrixFormat format,
                          IntegerVector products[][2], SumLanes *word_sums,
                          uintptr_t multiplier_distance) {
#define ADD_PRODUCTS(operation, input_word, low_weights, high_weights)               \
    do {                                                                             \
        IntegerVector low = low_weights, high = high_weights;                        \
        UNROLL for (int row = 0; row < row_count; row++) {                           \
            IntegerVector values = broadcast_integer(inputs[row].words[input_word]); \
            products[row][0] = operation(products[row][0], low, values);             \
            products[row][1] = operation(products[row][1], high, values);            \
        }                                                                            \
    } while (0)
    IntegerVector first = load_integers(weights + word * WORD_ROW_BYTES);
    IntegerVector second = load_integers(weights + word * WORD_ROW_BYTES + 4 * HALF_PANEL);
    if (word_sums)
        *word_sums += sum_lines(weights + word * WORD_ROW_BYTES, multiplier_distance, WORD_ROW_BYTES);
    if (format == FORMAT_Q8_0) {
        ADD_PRODUCTS(add_byte_products, word, first, second);
    } else {
        ADD_PRODUCTS(add_nibble_products, word, get_low_nibbles(first), get_low_nibbles(second));
        ADD_PRODUCTS(add_nibble_products, word + BLOCK_WORD_COUNT / 2, get_high_nibbles(first),
                     get_high_nibbles(second));
    }
}

INLINE void multiply_block(const InputBlock *inputs, const uint8_t *weights, const int row_count,
                           const MatrixFormat format, IntegerVector products[][2],
                           SumLanes *word_sums, uintptr_t multiplier_distance) {
    UNROLL for (int row = 0; row < row_count; row++)
        products[row][0] = products[row][1] = broadcast_integer(0);
    const int word_count = format == FORMAT_Q8_0 ? BLOCK_WORD_COUNT : BLOCK_WORD_COUNT / 2;
    if (row_count <= 2 || LANE_COUNT == 8) { /* the others gain nothing, and compile slowly */
        UNROLL for (int word = 0; word < word_count; word++)
            multiply_word(inputs, weights, word, row_count, format, products, word_sums,
                          multiplier_distance);
    } else {
        PRAGMA(GCC unroll 1) for (int word = 0; word < word_count; word++)
            multiply_word(inputs, weights, word, row_count, format, products, word_sums,
                          multiplier_distance);
    }
}

/* Adds one block's products to the sums of LANE_COUNT columns in each half of the panel. */
INLINE void accumulate_block(const InputBlock *inputs, const uint8_t *block,
                             const uint16_t *group_scales, int first_column, float *sums,
                             const int row_count, const MatrixFormat format, SumLanes *word_sums,
                             uintptr_t multiplier_distance) {
    IntegerVector products[QUANTIZED_TILE_ROW_COUNT][2];
    multiply_block(inputs, block + BLOCK_HEADER_BYTES + 4 * first_column, row_count, format,
                   products, word_sums, multiplier_distance);
    if (word_sums)
        *word_sums += sum_lines(block + 4 * first_column, multiplier_distance, BLOCK_HEADER_BYTES);
    sums = hide_address(sums);
    UNROLL for (int half = 0; half < 2; half++) {
        int column = first_column + half * HALF_PANEL;
        Vector scales, offsets;
        if (format == FORMAT_Q4_K) {
            scales = multiply_vectors(load_float16(group_scales + column),
                                      load_unsigned_bytes(block + column));
            offsets = multiply_vectors(load_float16(group_scales + PANEL_COLUMN_COUNT + column),
                                       load_unsigned_bytes(block + PANEL_COLUMN_COUNT + column));
        } else {
            scales = load_float16((const uint16_t *)block + column);
        }
        UNROLL for (int row = 0; row < row_count; row++) {
            IntegerVector product = products[row][half];
            if (format != FORMAT_Q8_0) product = finish_nibble_products(product);
            if (format == FORMAT_Q4_0 || (format == FORMAT_Q8_0 && BYTE_WEIGHT_BIAS))
                product = add_integers(product, broadcast_integer(inputs[row].correction));
            float *address = sums + row * PANEL_COLUMN_COUNT + column;
            Vector scaled =
                multiply_vectors(convert_integers(product), broadcast_value(inputs[row].scale));
            Vector sum = multiply_add(scaled, scales, load_vector(address));
            if (format == FORMAT_Q4_K)
                sum = multiply_add(broadcast_value(inputs[row].negated_sum), offsets, sum);
            store_vector(address, sum);
        }
    }
}

INLINE void accumulate_quantized_tile(const Tile *tile, const int row_count,
                                      const MatrixFormat format, const bool is_summing) {
    const InputBlock *inputs = (const InputBlock *)tile->input;
    const uint8_t *block = tile->weights;
    const uint16_t *group_scales = NULL;
    uintptr_t prefetch_address = tile->prefetch_address, prefetch_step = tile->prefetch_step;
    float *sums = tile->sums;
    SumLanes word_sums = {0};
    for (int64_t start = 0; start < tile->depth; start += QUANTIZATION_BLOCK_SIZE) {
        if (format == FORMAT_Q4_K && start % SCALE_GROUP_SIZE == 0) {
            group_scales = (const uint16_t *)block;
            if (is_summing)
                for (int column = 0; column < HALF_PANEL; column += LANE_COUNT)
                    word_sums += sum_lines(block + 4 * column, locate_multipliers(block, tile->panel),
                                           GROUP_HEADER_BYTES);
            block += GROUP_HEADER_BYTES;
        }
        for (int column = 0; column < HALF_PANEL; column += LANE_COUNT) {
            UNROLL for (int line = 0; line < count_prefetches(format, QUANTIZATION_BLOCK_SIZE); line++) {
                __builtin_prefetch((const void *)prefetch_address, 0, 3);
                prefetch_address += prefetch_step;
            }
            accumulate_block(inputs, block, group_scales, column, sums, row_count, format,
                             is_summing ? &word_sums : NULL, locate_multipliers(block, tile->panel));
        }
        block += get_block_bytes(format);
        inputs += row_count;
    }
    if (is_summing) *tile->checksum = fold_sums(word_sums);
}
