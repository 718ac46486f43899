/* The tiles of a multiplication by FORMAT_Q4_8. Included by multiply.h.
 *
 * A weight is unit * (step * level + base), and the second factor is a signed byte. A group of 128
 * weights has one unit, and inputs are rounded to 8 bits in the same groups. A group's dot product
 * is an exact integer, so its order of additions does not matter. Each output is one chain of
 * float32 FMAs over those products, in ascending group index.
 *
 * A tile either expands the levels to bytes before it multiplies them, or sums a block's levels and
 * then multiplies by its step (SUMS_LEVELS). The second is faster for few rows, and on processors
 * whose sums of bytes have only 16 bits (HAS_HALF_SUMS).
 */

#define GROUP_BLOCK_COUNT (GROUP_SIZE / QUANTIZATION_BLOCK_SIZE)
#define UNIT_BYTES (2 * PANEL_COLUMN_COUNT)
#define LEVEL_BLOCK_BYTES (BLOCK_WORD_COUNT / 2 * WORD_ROW_BYTES)
#define MAX_PACKED_TILE_COUNT 2 /* unpacking pays for more tiles than these */
#define PASS_COUNT (HALF_PANEL / LANE_COUNT) /* of a tile, each over two vectors of columns */

#ifndef SUMS_LEVELS
#define SUMS_LEVELS(row_count, is_unpacked) false
#define multiply_nibbles(weights, inputs) add_nibble_products(broadcast_integer(0), weights, inputs)
#endif

typedef uint8_t ByteVector __attribute__((vector_size(4 * LANE_COUNT)));
typedef uint16_t HalfVector __attribute__((vector_size(4 * LANE_COUNT)));
typedef int16_t SignedHalfVector __attribute__((vector_size(4 * LANE_COUNT)));

typedef struct {
    int32_t words[GROUP_SIZE / 4]; /* four values in -127..127 each */
    float scale;
    int32_t correction;    /* cancels the bias that makes the weights unsigned */
    int32_t block_sums[2]; /* in 16 bits each: those of blocks 0 and 2, then those of 1 and 3 */
} InputGroup;

_Static_assert(sizeof(InputGroup) == INPUT_GROUP_BYTES, "get_packed_size depends on it");

/* One group of two vectors of columns. Several tiles read it from the first-level cache. */
typedef struct {
    Vector units[2];
#ifdef HAS_HALF_SUMS
    IntegerVector bases[2][2], steps[GROUP_BLOCK_COUNT][2];
#endif
    IntegerVector words[GROUP_BLOCK_COUNT][BLOCK_WORD_COUNT][2];
} UnpackedGroup;

_Static_assert(DEPTH_BLOCK_SIZE / GROUP_SIZE * PASS_COUNT * sizeof(UnpackedGroup) <= UNPACKED_BYTES,
               "the scratch memory holds one depth block");

/* size is a multiple of QUANTIZATION_BLOCK_SIZE. */
INLINE void quantize_input_group(const float *input, const int64_t size, InputGroup *group) {
    int32_t max_bits = 0; /* integer comparisons also order infinity and NaN */
    for (int64_t index = 0; index < size; index++) {
        int32_t bits = encode_float32(input[index]) & 0x7FFFFFFF;
        max_bits = bits > max_bits ? bits : max_bits;
    }
    float maximum = decode_float32(max_bits);
    int32_t values[GROUP_SIZE], sums[GROUP_BLOCK_COUNT];
    int64_t count = maximum >= 0x1p-100f && maximum < INFINITY ? size : 0;
    if (count) {
        float factor = 127 / maximum;
        for (int64_t index = 0; index < size; index++)
            values[index] = encode_float32(input[index] * factor + ROUNDING_OFFSET) -
                            encode_float32(ROUNDING_OFFSET);
    }
    for (int64_t index = count; index < GROUP_SIZE; index++) values[index] = 0;
    int8_t *bytes = (int8_t *)group->words;
    for (int index = 0; index < GROUP_SIZE; index++) bytes[index] = (int8_t)values[index];
    group->scale = maximum / 127;
    for (int block = 0; block < GROUP_BLOCK_COUNT; block++) {
        sums[block] = 0;
        PRAGMA(GCC unroll 1) for (int index = 0; index < QUANTIZATION_BLOCK_SIZE; index++)
            sums[block] += values[block * QUANTIZATION_BLOCK_SIZE + index];
    }
    for (int parity = 0; parity < 2; parity++)
        group->block_sums[parity] = (uint16_t)sums[parity] | (uint32_t)sums[parity + 2] << 16;
    group->correction = -(sums[0] + sums[1] + sums[2] + sums[3]) * BYTE_WEIGHT_BIAS;
}

/* The functions below take the address of a group, and the first column of a vector. */

INLINE Vector load_units(const uint8_t *group, int column) {
    return load_float16((const uint16_t *)group + column);
}

/* Fills each lane with that block's byte of words. zero_mask has 0x80 in the bytes that stay 0. */
INLINE IntegerVector spread_byte(IntegerVector words, int block, uint32_t zero_mask) {
    static const uint8_t lane_starts[64] = {
#define LANE_STARTS 0, 0, 0, 0, 4, 4, 4, 4, 8, 8, 8, 8, 12, 12, 12, 12
        LANE_STARTS, LANE_STARTS, LANE_STARTS, LANE_STARTS};
    IntegerVector offsets = broadcast_integer(block * 0x01010101u | zero_mask);
    return shuffle_bytes(words, add_integers(load_integers(lane_starts), offsets));
}

INLINE IntegerVector load_steps(const uint8_t *group, int column, int block, uint32_t zero_mask) {
    return spread_byte(load_integers(group + UNIT_BYTES + 4 * column), block, zero_mask);
}

INLINE IntegerVector load_bases(const uint8_t *group, int column) {
    return load_integers(group + UNIT_BYTES + WORD_ROW_BYTES + 4 * column);
}

/* Returns the bases of the even or the odd blocks, in 16 bits each. */
INLINE IntegerVector load_base_pairs(const uint8_t *group, int column, int parity) {
    HalfVector halves = (HalfVector)load_bases(group, column);
    return (IntegerVector)((SignedHalfVector)(parity ? halves : halves << 8) >> 8);
}

/* Returns the operand for one word of a block's inputs: four levels or four bytes in each lane. */
INLINE IntegerVector load_word(const uint8_t *group, int column, int block, int word,
                               const bool sums_levels) {
    IntegerVector packed = load_integers(group + Q4_8_HEADER_BYTES + block * LEVEL_BLOCK_BYTES +
                                         word / 2 * WORD_ROW_BYTES + 4 * column);
    IntegerVector levels = word % 2 ? get_high_nibbles(packed) : get_low_nibbles(packed);
    if (sums_levels) return levels;
    ByteVector bases = (ByteVector)spread_byte(load_bases(group, column), block, 0);
    HalfVector multiples =
        (HalfVector)levels * (HalfVector)load_steps(group, column, block, 0x80008000);
    return (IntegerVector)((ByteVector)multiples + (bases ^ BYTE_WEIGHT_BIAS));
}

/* A byte of levels holds the weights i and i + 16, so consecutive operands alternate between them. */
INLINE int get_input_word(int block, int word) {
    return block * BLOCK_WORD_COUNT + word / 2 + word % 2 * (BLOCK_WORD_COUNT / 2);
}

INLINE int count_group_blocks(int64_t depth, int64_t start) {
    return (int)get_minimum(GROUP_BLOCK_COUNT, (depth - start) / QUANTIZATION_BLOCK_SIZE);
}

/* Returns the checksum of weights. */
static uint32_t unpack_groups(const uint8_t *panel, const uint8_t *restrict group, int64_t depth,
                              UnpackedGroup *restrict output) {
    SumLanes word_sums = {0};
    for (int64_t start = 0; start < depth; start += GROUP_SIZE) {
        uintptr_t multiplier_distance = locate_multipliers(group, panel);
        for (int first_column = 0; first_column < HALF_PANEL; first_column += LANE_COUNT, output++) {
            word_sums += sum_lines(group + 4 * first_column, multiplier_distance, Q4_8_HEADER_BYTES);
            UNROLL for (int half = 0; half < 2; half++) {
                int column = first_column + half * HALF_PANEL;
                output->units[half] = load_units(group, column);
#ifdef HAS_HALF_SUMS
                UNROLL for (int parity = 0; parity < 2; parity++)
                    output->bases[parity][half] = load_base_pairs(group, column, parity);
                UNROLL for (int block = 0; block < GROUP_BLOCK_COUNT; block++)
                    output->steps[block][half] = load_steps(group, column, block, STEP_ZERO_MASK);
#endif
            }
            for (int block = 0; block < count_group_blocks(depth, start); block++) {
                word_sums +=
                    sum_lines(group + Q4_8_HEADER_BYTES + block * LEVEL_BLOCK_BYTES + 4 * first_column,
                              multiplier_distance, LEVEL_BLOCK_BYTES);
                UNROLL for (int word = 0; word < BLOCK_WORD_COUNT; word++)
                    UNROLL for (int half = 0; half < 2; half++)
                        output->words[block][word][half] =
                            load_word(group, first_column + half * HALF_PANEL, block, word,
                                      SUMS_LEVELS(GROUPED_TILE_ROW_COUNT, true));
            }
        }
        group += get_panel_bytes(FORMAT_Q4_8, GROUP_SIZE);
    }
    return fold_sums(word_sums);
}

/* The source of one pass over a group: unpacked, or else the panel's own bytes. */
typedef struct {
    const uint8_t *group;
    const UnpackedGroup *unpacked;
    int first_column;
} GroupPass;

#define READ_PASS(member, function, ...)          \
    (is_unpacked ? pass.unpacked->member[half]    \
                 : function(pass.group, pass.first_column + half * HALF_PANEL, ##__VA_ARGS__))
#define FOR_EACH_SUM                                 \
    UNROLL for (int row = 0; row < row_count; row++) \
        UNROLL for (int half = 0; half < 2; half++)

#ifdef HAS_HALF_SUMS
#define READ_PARAMETERS READ_PASS
#else /* only a packed tile sums levels */
#define READ_PARAMETERS(member, function, ...) \
    function(pass.group, pass.first_column + half * HALF_PANEL, __VA_ARGS__)
#endif

/* row_count and is_unpacked are compile-time constants, so that the products stay in registers. */
INLINE void start_totals(const InputGroup *inputs, GroupPass pass, const int row_count,
                         const bool is_unpacked, IntegerVector totals[][2]) {
    FOR_EACH_SUM totals[row][half] = broadcast_integer(inputs[row].correction);
#ifdef multiply_halves
    if (SUMS_LEVELS(row_count, is_unpacked))
        FOR_EACH_SUM totals[row][half] =
            add_integers(multiply_halves(READ_PARAMETERS(bases[0], load_base_pairs, 0),
                                         broadcast_integer(inputs[row].block_sums[0])),
                         multiply_halves(READ_PARAMETERS(bases[1], load_base_pairs, 1),
                                         broadcast_integer(inputs[row].block_sums[1])));
#endif
}

INLINE void add_block_products(const InputGroup *inputs, GroupPass pass, int block,
                               const int row_count, const bool is_unpacked,
                               IntegerVector totals[][2]) {
    const bool sums_levels = SUMS_LEVELS(row_count, is_unpacked);
    IntegerVector products[GROUPED_TILE_ROW_COUNT][2];
    UNROLL for (int word = 0; word < BLOCK_WORD_COUNT; word++) {
        IntegerVector weights[2];
        UNROLL for (int half = 0; half < 2; half++)
            weights[half] = READ_PASS(words[block][word], load_word, block, word, sums_levels);
        FOR_EACH_SUM {
            IntegerVector values = broadcast_integer(inputs[row].words[get_input_word(block, word)]);
            if (!sums_levels)
                totals[row][half] = add_biased_products(totals[row][half], weights[half], values);
            else if (word)
                products[row][half] = add_nibble_products(products[row][half], weights[half], values);
            else products[row][half] = multiply_nibbles(weights[half], values);
        }
    }
#ifdef multiply_by_steps
    if (sums_levels)
        FOR_EACH_SUM totals[row][half] = add_integers(
            totals[row][half], multiply_by_steps(products[row][half],
                                                 READ_PARAMETERS(steps[block], load_steps, block,
                                                                 STEP_ZERO_MASK)));
#endif
}

/* Prefetches one block's share of a group of inputs from the second-level cache. */
INLINE void prefetch_inputs(const InputGroup *inputs, int block, const int row_count) {
    const int line_count =
        divide_rounding_up(row_count * sizeof(InputGroup), GROUP_BLOCK_COUNT * CACHE_LINE_BYTES);
    UNROLL for (int line = 0; line < line_count; line++)
        __builtin_prefetch((const char *)inputs + (block * line_count + line) * CACHE_LINE_BYTES, 0, 3);
}

INLINE void accumulate_grouped_tile(const Tile *tile, const int row_count, const bool is_unpacked) {
    const InputGroup *inputs = (const InputGroup *)tile->input;
    GroupPass pass = {tile->weights, (const UnpackedGroup *)tile->weights};
    uintptr_t prefetch_address = tile->prefetch_address, prefetch_step = tile->prefetch_step;
    const int64_t prefetch_count =
        is_unpacked ? tile->prefetch_count
                    : count_prefetches(FORMAT_Q4_8, QUANTIZATION_BLOCK_SIZE) / PASS_COUNT;
    SumLanes word_sums = {0};
    for (int64_t start = 0; start < tile->depth; start += GROUP_SIZE, inputs += row_count) {
        int block_count = count_group_blocks(tile->depth, start);
        uintptr_t multiplier_distance = locate_multipliers(pass.group, tile->panel);
        for (pass.first_column = 0; pass.first_column < HALF_PANEL; pass.first_column += LANE_COUNT) {
            IntegerVector totals[GROUPED_TILE_ROW_COUNT][2];
            start_totals(inputs, pass, row_count, is_unpacked, totals);
            const uint8_t *lines = pass.group + 4 * pass.first_column;
            if (block_count < 1) __builtin_unreachable(); /* or GCC keeps totals in memory */
            PRAGMA(GCC unroll 1) for (int block = 0; block < block_count; block++) {
                for (int64_t line = 0; line < prefetch_count; line++, prefetch_address += prefetch_step)
                    if (is_unpacked) __builtin_prefetch((const void *)prefetch_address, 0, 2);
                    else __builtin_prefetch((const void *)prefetch_address, 0, 3);
                if (is_unpacked && !pass.first_column)
                    prefetch_inputs(inputs + row_count, block, row_count);
                add_block_products(inputs, pass, block, row_count, is_unpacked, totals);
                if (!is_unpacked)
                    word_sums += sum_lines(lines + Q4_8_HEADER_BYTES + block * LEVEL_BLOCK_BYTES,
                                           multiplier_distance, LEVEL_BLOCK_BYTES);
            }
            float *pass_sums = hide_address(tile->sums + pass.first_column);
            UNROLL for (int half = 0; half < 2; half++) {
                Vector units = READ_PASS(units, load_units);
                float *sums = pass_sums + half * HALF_PANEL;
                UNROLL for (int row = 0; row < row_count; row++, sums += PANEL_COLUMN_COUNT) {
                    Vector scaled = multiply_vectors(convert_integers(totals[row][half]),
                                                     broadcast_value(inputs[row].scale));
                    store_vector(sums, multiply_add(scaled, units, load_vector(sums)));
                }
            }
            if (is_unpacked) pass.unpacked++;
            else word_sums += sum_lines(lines, multiplier_distance, Q4_8_HEADER_BYTES);
        }
        if (!is_unpacked) pass.group += get_panel_bytes(FORMAT_Q4_8, GROUP_SIZE);
    }
    if (!is_unpacked) *tile->checksum = fold_sums(word_sums);
}

static __attribute__((noinline)) void dispatch_packed_tile(Tile tile, int64_t row_count) {
#define PACKED_TILE_CASE(count)                                                          \
    case count:                                                                          \
        if (count <= GROUPED_TILE_ROW_COUNT) accumulate_grouped_tile(&tile, count, false); \
        break;
    SWITCH_ROW_COUNT(PACKED_TILE_CASE)
}

/* Tiles divide the rows evenly, so each is at least half full. */
static __attribute__((noinline)) void dispatch_unpacked_tile(Tile tile, int64_t row_count) {
#define UNPACKED_TILE_CASE(count)                                                    \
    case count:                                                                      \
        if (count >= GROUPED_TILE_ROW_COUNT / 2 && count <= GROUPED_TILE_ROW_COUNT)  \
            accumulate_grouped_tile(&tile, count, true);                             \
        break;
    SWITCH_ROW_COUNT(UNPACKED_TILE_CASE)
}
