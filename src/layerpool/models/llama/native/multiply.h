/* Matrix multiplication. Included by primitives.h.
 *
 * Each output is one chain of float32 fused multiply-adds, in ascending depth index from zero.
 * quantized.h has the order for quantized weights.
 *
 * FORMAT_BFLOAT16_PAIRS rounds the inputs to bfloat16, and takes the depth indexes in the order of
 * VDPBF16PS: 1, 0, 3, 2 and so on. That instruction equals two FMAs except that it flushes
 * subnormal values. None occur, because inputs and weights below 2^-40 are replaced by zero.
 */

#define HALF_PANEL (PANEL_COLUMN_COUNT / 2)

typedef struct {
    const float *input;
    const uint8_t *weights;
    float *sums; /* [row, PANEL_COLUMN_COUNT] */
    int64_t depth;
    uintptr_t prefetch_address, prefetch_step;
    uint64_t *checksum; /* receives the checksum of weights, unless it is NULL */
} Tile;

INLINE int64_t get_block_bytes(MatrixFormat format) {
    int64_t weight_count = QUANTIZATION_BLOCK_SIZE * PANEL_COLUMN_COUNT;
    return BLOCK_HEADER_BYTES + (format == FORMAT_Q8_0 ? weight_count : weight_count / 2);
}

/* Returns the size of the first depth inputs of a panel. */
INLINE int64_t get_panel_bytes(MatrixFormat format, int64_t depth) {
    if (!is_quantized(format)) return depth * PANEL_COLUMN_COUNT * (format == FORMAT_FLOAT32 ? 4 : 2);
    int64_t group_count = format == FORMAT_Q4_K ? divide_rounding_up(depth, SCALE_GROUP_SIZE) : 0;
    return depth / QUANTIZATION_BLOCK_SIZE * get_block_bytes(format) + group_count * GROUP_HEADER_BYTES;
}

/* Returns the number of prefetches in one pass over depth inputs: at least one per cache line. */
INLINE int64_t count_prefetches(MatrixFormat format, int64_t depth) {
    if (format == FORMAT_Q4_K) return depth / QUANTIZATION_BLOCK_SIZE * 10;
    return get_panel_bytes(format, depth) / CACHE_LINE_BYTES;
}

#include "checksum.h"
#include "quantized.h"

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
        int64_t input_row = job->input_rows ? job->input_rows[first_row + row] : first_row + row;
        const float *input = job->input + input_row * job->depth + start;
        if (is_quantized(job->format))
            for (int64_t block = 0; block < depth / QUANTIZATION_BLOCK_SIZE; block++)
                quantize_input_block(input + block * QUANTIZATION_BLOCK_SIZE, job->format,
                                     (InputBlock *)packed + block * row_count + row);
        else if (job->format == FORMAT_BFLOAT16_PAIRS)
            pack_row_as_pairs(input, depth, row_count, packed + row);
        else
            for (int64_t index = 0; index < depth; index++)
                packed[index * row_count + row] = input[index];
    }
}

/* row_count and format are compile-time constants, so that the sums stay in registers. */
INLINE void accumulate_tile(const Tile *tile, const int row_count, const MatrixFormat format) {
    uintptr_t prefetch_address = tile->prefetch_address;
    const bool is_summing = can_sum_in_tile(row_count, format) && tile->checksum;
    WordVector word_sums = {0};
    for (int column = 0; column < HALF_PANEL; column += LANE_COUNT) {
        Vector low_sums[TILE_ROW_COUNT], high_sums[TILE_ROW_COUNT];
        float *sums = tile->sums + column;
        UNROLL for (int row = 0; row < row_count; row++) {
            low_sums[row] = load_vector(sums + row * PANEL_COLUMN_COUNT);
            high_sums[row] = load_vector(sums + row * PANEL_COLUMN_COUNT + HALF_PANEL);
        }
        const float *input = tile->input;
        const uint16_t *weights =
            (const uint16_t *)tile->weights + (format == FORMAT_FLOAT16 ? column : 2 * column);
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
            const uint16_t *second = weights + get_panel_bytes(format, 1) / 2;
            UNROLL for (int line = 0; line < count_prefetches(format, 2); line++) {
                __builtin_prefetch((const void *)prefetch_address, 0, 2);
                prefetch_address += tile->prefetch_step;
            }
            if (is_summing)
                word_sums += sum_lines((const uint8_t *)(weights + (format == FORMAT_FLOAT16) * column),
                                       get_panel_bytes(format, 2));
            if (format == FORMAT_FLOAT32) {
                ACCUMULATE(multiply_add, load_vector(weights), load_vector(weights + 2 * HALF_PANEL));
                ACCUMULATE(multiply_add, load_vector(second), load_vector(second + 2 * HALF_PANEL));
            } else if (format == FORMAT_FLOAT16) {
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
            weights += get_panel_bytes(format, 2) / 2;
        }
        UNROLL for (int row = 0; row < row_count; row++) {
            store_vector(sums + row * PANEL_COLUMN_COUNT, low_sums[row]);
            store_vector(sums + row * PANEL_COLUMN_COUNT + HALF_PANEL, high_sums[row]);
        }
    }
    if (is_summing) *tile->checksum = fold_words(word_sums);
}

#define SWITCH_ROW_COUNT(CASE)                          \
    switch (row_count) {                                \
        CASE(1) CASE(2) CASE(3) CASE(4) CASE(5) CASE(6) \
        CASE(7) CASE(8) CASE(9) CASE(10) CASE(11) CASE(12) \
    }

static __attribute__((noinline)) void dispatch_tile(Tile tile, int64_t row_count,
                                                    MatrixFormat format) {
#define TILE_CASE(count)                                                                    \
    case count:                                                                             \
        if (count > TILE_ROW_COUNT) break;                                                  \
        if (format == FORMAT_FLOAT16) accumulate_tile(&tile, count, FORMAT_FLOAT16);        \
        else if (format == FORMAT_FLOAT32) accumulate_tile(&tile, count, FORMAT_FLOAT32);   \
        else if (format == FORMAT_BFLOAT16) accumulate_tile(&tile, count, FORMAT_BFLOAT16); \
        else accumulate_tile(&tile, count, FORMAT_BFLOAT16_PAIRS);                          \
        break;
    SWITCH_ROW_COUNT(TILE_CASE)
}

INLINE void select_quantized_tile(const Tile *tile, const int row_count, const MatrixFormat format) {
    if (can_sum_in_tile(row_count, format) && tile->checksum)
        accumulate_quantized_tile(tile, row_count, format, true);
    else
        accumulate_quantized_tile(tile, row_count, format, false);
}

static __attribute__((noinline)) void dispatch_quantized_tile(Tile tile, int64_t row_count,
                                                              MatrixFormat format) {
#define QUANTIZED_TILE_CASE(count)                                                            \
    case count:                                                                               \
        if (count > QUANTIZED_TILE_ROW_COUNT) break;                                          \
        if (format == FORMAT_Q8_0) select_quantized_tile(&tile, count, FORMAT_Q8_0);          \
        else if (format == FORMAT_Q4_0) select_quantized_tile(&tile, count, FORMAT_Q4_0);     \
        else select_quantized_tile(&tile, count, FORMAT_Q4_K);                                \
        break;
    SWITCH_ROW_COUNT(QUANTIZED_TILE_CASE)
}

/* Only a probe layer stores fewer panels than it multiplies. */
INLINE int64_t get_stored_panel(const MultiplyJob *job, int64_t panel) {
    return (job->first_panel + panel) % job->stored_panel_count;
}

INLINE const uint8_t *get_weights(const MultiplyJob *job, int64_t panel, int64_t start) {
    return job->panels + get_stored_panel(job, panel) * get_panel_bytes(job->format, job->depth) +
           get_panel_bytes(job->format, start);
}

/* Adds one depth block of one panel to the sums of the tiles from first_tile to end_tile. Each pass
 * over the block prefetches a share of next_weights. Returns the block's checksum. */
INLINE uint64_t multiply_depth_block(const MultiplyJob *job, int64_t first_tile, int64_t end_tile,
                                     int64_t panel, int64_t start, const uint8_t *next_weights,
                                     float *sums) {
    int64_t depth = get_minimum(DEPTH_BLOCK_SIZE, job->depth - start);
    int64_t tile_pass_count = HALF_PANEL / LANE_COUNT;
    int64_t pass_count = (end_tile - first_tile) * tile_pass_count;
    int64_t prefetch_step =
        divide_rounding_up(get_panel_bytes(job->format, DEPTH_BLOCK_SIZE),
                           count_prefetches(job->format, DEPTH_BLOCK_SIZE) * pass_count);
    const uint8_t *weights = get_weights(job, panel, start);
    /* A single pass in address order needs no whole block ahead, which crowds the first-level cache. */
    if (job->tile_count == 1 && (tile_pass_count == 1 || is_quantized(job->format)))
        next_weights = weights + (job->format == FORMAT_Q4_K || job->format == FORMAT_Q4_0
                                      ? NIBBLE_PREFETCH_DISTANCE_BYTES
                                      : PREFETCH_DISTANCE_BYTES);
    uint64_t checksum = 0;
    Tile tile = {NULL, weights, sums, depth, (uintptr_t)next_weights, prefetch_step, NULL};
    for (int64_t index = first_tile; index < end_tile; index++) {
        int64_t row = get_tile_start(job, index), row_count = get_tile_start(job, index + 1) - row;
        tile.input = job->packed_input + start * job->row_count + row * depth;
        /* The last tile reads the block after all others, so its checksum covers them. */
        if (index + 1 == end_tile && can_sum_in_tile(row_count, job->format)) tile.checksum = &checksum;
        if (is_quantized(job->format)) dispatch_quantized_tile(tile, row_count, job->format);
        else dispatch_tile(tile, row_count, job->format);
        tile.sums += row_count * PANEL_COLUMN_COUNT;
        tile.prefetch_address +=
            prefetch_step * tile_pass_count * count_prefetches(job->format, depth);
    }
    return tile.checksum ? checksum : compute_checksum(weights, get_panel_bytes(job->format, depth));
}

/* Computes panel_count panels for one block of rows. */
static void multiply_row_block(const MultiplyJob *job, int64_t row_block, int64_t first_panel,
                               int64_t panel_count, float *sums) {
    int64_t first_tile = row_block * job->tile_count / job->row_block_count;
    int64_t end_tile = (row_block + 1) * job->tile_count / job->row_block_count;
    int64_t first_row = get_tile_start(job, first_tile);
    int64_t row_count = get_tile_start(job, end_tile) - first_row;
    memset(sums, 0, panel_count * row_count * PANEL_COLUMN_COUNT * sizeof(float));

    int64_t end_panel = first_panel + panel_count;
    uint64_t checksums[MAX_TASK_PANEL_COUNT] = {0};
    for (int64_t start = 0; start < job->depth; start += DEPTH_BLOCK_SIZE)
        for (int64_t panel = first_panel; panel < end_panel; panel++) {
            int64_t next_start = start + DEPTH_BLOCK_SIZE;
            const uint8_t *next_weights =
                panel + 1 < end_panel     ? get_weights(job, panel + 1, start)
                : next_start < job->depth ? get_weights(job, first_panel, next_start)
                                          : get_weights(job, end_panel, 0);
            checksums[panel - first_panel] +=
                multiply_depth_block(job, first_tile, end_tile, panel, start, next_weights,
                                     sums + (panel - first_panel) * row_count * PANEL_COLUMN_COUNT);
        }
    for (int64_t panel = first_panel; panel < end_panel; panel++)
        if (checksums[panel - first_panel] != job->checksums[get_stored_panel(job, panel)])
            *job->is_corrupt = true;

    for (int64_t row = 0; row < row_count; row++)
        for (int64_t panel = 0; panel < panel_count; panel++) {
            int64_t column = (first_panel + panel) * PANEL_COLUMN_COUNT;
            int64_t width = get_minimum(PANEL_COLUMN_COUNT, job->column_count - column);
            int64_t offset = (first_row + row) * job->row_stride + column;
            const float *source = sums + (panel * row_count + row) * PANEL_COLUMN_COUNT;
            for (int64_t index = 0; index < width; index++)
                job->output[offset + index] =
                    job->addend ? job->addend[offset + index] + source[index] : source[index];
        }
}

/* One task computes task_panel_count panels for one block of rows. Several tiles reuse their inputs
 * across those panels. One tile is limited by memory, and reads them in address order.
 *
 * With ranges, each thread reads its own range of panels, so that its prefetches are never wasted,
 * and afterwards takes panels from the other ranges. */
static void multiply_panels(const void *argument, int64_t task_index, int thread_index) {
    const MultiplyJob *job = argument;
    float *sums = job->scratch + thread_index * MULTIPLY_SCRATCH_SIZE;
    if (!job->range_count) {
        int64_t first_panel = task_index / job->row_block_count * job->task_panel_count;
        int64_t end_panel = get_minimum(first_panel + job->task_panel_count, job->panel_count);
        int64_t step = job->tile_count == 1 ? 1 : end_panel - first_panel;
        for (int64_t panel = first_panel; panel < end_panel; panel += step)
            multiply_row_block(job, task_index % job->row_block_count, panel, step, sums);
        return;
    }
    for (int64_t offset = 0; offset < job->range_count; offset++) {
        PanelRange *range = &job->ranges[(thread_index + offset) % job->range_count];
        for (int64_t panel; range->next < range->end && (panel = range->next++) < range->end;)
            multiply_row_block(job, 0, panel, 1, sums);
    }
}
