/* Matrix multiplication. Included by primitives.h.
 *
 * Each output is one chain of float32 fused multiply-adds, in ascending depth index from zero.
 *
 * FORMAT_BFLOAT16_PAIRS rounds the inputs to bfloat16, and takes the depth indexes in the order of
 * VDPBF16PS: 1, 0, 3, 2 and so on. That instruction equals two FMAs except that it flushes
 * subnormal values. None occur, because inputs and weights below 2^-40 are replaced by zero.
 */

#define HALF_PANEL (PANEL_COLUMN_COUNT / 2)
#define CACHE_LINE_BYTES 64

/* Tiles divide the rows evenly: 16 rows are 8 + 8, because 12 + 4 would stall on FMA latency. */
INLINE int64_t get_tile_start(const MultiplyJob *job, int64_t tile) {
    return tile * job->row_count / job->tile_count;
}

/* Returns float32 bits whose low half is zero. Rounds to nearest, ties to even. */
INLINE uint32_t round_to_bfloat16(float value) {
    uint32_t bits = encode_float32(value);
    uint32_t rounded = isnan(value) ? 0x7FC00000 : (bits + 0x7FFF + (bits >> 16 & 1)) & 0xFFFF0000;
    return fabsf(value) < 0x1p-40f ? 0 : rounded;
}

INLINE void pack_row_as_pairs(const float *input, int64_t depth, int64_t stride, float *packed) {
    uint32_t rounded[DEPTH_BLOCK_SIZE];
    for (int64_t index = 0; index < depth; index++) rounded[index] = round_to_bfloat16(input[index]);
#ifdef HAS_PAIR_INSTRUCTION
    for (int64_t pair = 0; pair < depth / 2; pair++)
        packed[pair * stride] = decode_float32(rounded[2 * pair + 1] | rounded[2 * pair] >> 16);
#else
    for (int64_t index = 0; index < depth; index++)
        packed[index * stride] = decode_float32(rounded[index ^ 1]);
#endif
}

/* One task transposes one tile of one depth block. */
static void pack_input(const void *argument, int64_t task_index, int thread_index) {
    const MultiplyJob *job = argument;
    int64_t tile = task_index % job->tile_count;
    int64_t start = task_index / job->tile_count * DEPTH_BLOCK_SIZE;
    int64_t depth = get_minimum(DEPTH_BLOCK_SIZE, job->depth - start);
    int64_t first_row = get_tile_start(job, tile);
    int64_t row_count = get_tile_start(job, tile + 1) - first_row;
    float *packed = job->packed_input + start * job->row_count + first_row * depth;
    for (int64_t row = 0; row < row_count; row++) {
        const float *input = job->input + (first_row + row) * job->depth + start;
        if (job->format == FORMAT_BFLOAT16_PAIRS)
            pack_row_as_pairs(input, depth, row_count, packed + row);
        else
            for (int64_t index = 0; index < depth; index++)
                packed[index * row_count + row] = input[index];
    }
}

typedef struct {
    const float *input;
    const uint16_t *weights;
    float *sums; /* [row, PANEL_COLUMN_COUNT] */
    int64_t depth;
    uintptr_t prefetch_address, prefetch_step;
} Tile;

/* row_count and format are compile-time constants, so that the sums stay in registers. */
INLINE void accumulate_tile(const Tile *tile, const int row_count, const MatrixFormat format) {
    uintptr_t prefetch_address = tile->prefetch_address;
    for (int column = 0; column < HALF_PANEL; column += LANE_COUNT) {
        Vector low_sums[TILE_ROW_COUNT], high_sums[TILE_ROW_COUNT];
        float *sums = tile->sums + column;
        UNROLL for (int row = 0; row < row_count; row++) {
            low_sums[row] = load_vector(sums + row * PANEL_COLUMN_COUNT);
            high_sums[row] = load_vector(sums + row * PANEL_COLUMN_COUNT + HALF_PANEL);
        }
        const float *input = tile->input;
        const uint16_t *weights = tile->weights + (format == FORMAT_FLOAT16 ? column : 2 * column);
#define ACCUMULATE(operation, low_weights, high_weights)                \
    do {                                                                \
        Vector low = low_weights, high = high_weights;                  \
        UNROLL for (int row = 0; row < row_count; row++) {              \
            Vector value = broadcast_value(*input++);                   \
            low_sums[row] = operation(value, low, low_sums[row]);       \
            high_sums[row] = operation(value, high, high_sums[row]);    \
        }                                                               \
    } while (0)
        for (int64_t index = 0; index < tile->depth; index += 2) {
            const uint16_t *second = weights + PANEL_COLUMN_COUNT;
            UNROLL for (int line = 0; line < 2; line++) {
                __builtin_prefetch((const void *)prefetch_address, 0, 2);
                prefetch_address += tile->prefetch_step;
            }
            if (format == FORMAT_FLOAT16) {
                ACCUMULATE(multiply_add, load_float16(weights), load_float16(weights + HALF_PANEL));
                ACCUMULATE(multiply_add, load_float16(second), load_float16(second + HALF_PANEL));
            } else if (format == FORMAT_BFLOAT16) {
                ACCUMULATE(multiply_add, load_even_bfloat16(weights), load_odd_bfloat16(weights));
                ACCUMULATE(multiply_add, load_even_bfloat16(second), load_odd_bfloat16(second));
            } else {
#ifdef HAS_PAIR_INSTRUCTION
                ACCUMULATE(multiply_add_pairs, load_vector(weights), load_vector(second));
#else
                ACCUMULATE(multiply_add, load_odd_bfloat16(weights), load_odd_bfloat16(second));
                ACCUMULATE(multiply_add, load_even_bfloat16(weights), load_even_bfloat16(second));
#endif
            }
            weights += 2 * PANEL_COLUMN_COUNT;
        }
        UNROLL for (int row = 0; row < row_count; row++) {
            store_vector(sums + row * PANEL_COLUMN_COUNT, low_sums[row]);
            store_vector(sums + row * PANEL_COLUMN_COUNT + HALF_PANEL, high_sums[row]);
        }
    }
}

static __attribute__((noinline)) void dispatch_tile(Tile tile, int64_t row_count,
                                                    MatrixFormat format) {
#define TILE_CASE(count)                                                                    \
    case count:                                                                             \
        if (count > TILE_ROW_COUNT) break;                                                  \
        if (format == FORMAT_FLOAT16) accumulate_tile(&tile, count, FORMAT_FLOAT16);        \
        else if (format == FORMAT_BFLOAT16) accumulate_tile(&tile, count, FORMAT_BFLOAT16); \
        else accumulate_tile(&tile, count, FORMAT_BFLOAT16_PAIRS);                          \
        break;
    switch (row_count) {
        TILE_CASE(1) TILE_CASE(2) TILE_CASE(3) TILE_CASE(4) TILE_CASE(5) TILE_CASE(6)
        TILE_CASE(7) TILE_CASE(8) TILE_CASE(9) TILE_CASE(10) TILE_CASE(11) TILE_CASE(12)
    }
}

/* Only a probe layer stores fewer panels than it multiplies. */
INLINE const uint16_t *get_weights(const MultiplyJob *job, int64_t panel, int64_t start) {
    return job->panels + (panel % job->stored_panel_count * job->depth + start) * PANEL_COLUMN_COUNT;
}

/* One task computes task_panel_count panels for one block of rows. */
static void multiply_panels(const void *argument, int64_t task_index, int thread_index) {
    const MultiplyJob *job = argument;
    int64_t row_block = task_index % job->row_block_count;
    int64_t first_tile = row_block * job->tile_count / job->row_block_count;
    int64_t end_tile = (row_block + 1) * job->tile_count / job->row_block_count;
    int64_t first_row = get_tile_start(job, first_tile);
    int64_t row_count = get_tile_start(job, end_tile) - first_row;
    int64_t first_panel = task_index / job->row_block_count * job->task_panel_count;
    int64_t panel_count = get_minimum(job->task_panel_count, job->panel_count - first_panel);
    float *sums = job->scratch + thread_index * MULTIPLY_SCRATCH_SIZE;
    memset(sums, 0, panel_count * row_count * PANEL_COLUMN_COUNT * sizeof(float));

    /* The passes over one weight block each prefetch a share of the next block. */
    int64_t tile_pass_count = HALF_PANEL / LANE_COUNT;
    int64_t prefetch_step =
        divide_rounding_up(CACHE_LINE_BYTES, (end_tile - first_tile) * tile_pass_count);
    for (int64_t start = 0; start < job->depth; start += DEPTH_BLOCK_SIZE) {
        int64_t depth = get_minimum(DEPTH_BLOCK_SIZE, job->depth - start);
        for (int64_t panel = 0; panel < panel_count; panel++) {
            const uint16_t *weights = get_weights(job, first_panel + panel, start);
            const uint16_t *next_weights =
                panel + 1 < panel_count      ? get_weights(job, first_panel + panel + 1, start)
                : start + depth < job->depth ? get_weights(job, first_panel, start + depth)
                                             : get_weights(job, first_panel + panel_count, 0);
            Tile tile = {NULL, weights, NULL, depth, (uintptr_t)next_weights, prefetch_step};
            for (int64_t index = first_tile; index < end_tile; index++) {
                int64_t row = get_tile_start(job, index);
                tile.input = job->packed_input + start * job->row_count + row * depth;
                tile.sums = sums + (panel * row_count + row - first_row) * PANEL_COLUMN_COUNT;
                dispatch_tile(tile, get_tile_start(job, index + 1) - row, job->format);
                tile.prefetch_address += prefetch_step * tile_pass_count * depth;
            }
        }
    }

    for (int64_t row = 0; row < row_count; row++)
        for (int64_t panel = 0; panel < panel_count; panel++) {
            int64_t column = (first_panel + panel) * PANEL_COLUMN_COUNT;
            int64_t width = get_minimum(PANEL_COLUMN_COUNT, job->column_count - column);
            int64_t offset = (first_row + row) * job->column_count + column;
            const float *source = sums + (panel * row_count + row) * PANEL_COLUMN_COUNT;
            for (int64_t index = 0; index < width; index++)
                job->output[offset + index] =
                    job->addend ? job->addend[offset + index] + source[index] : source[index];
        }
}
