/* The tiles of a matrix multiplication, and their inputs. Included by primitives.h.
 *
 * Each output is one chain of float32 fused multiply-adds, in ascending depth index from zero.
 * quantized.h and grouped.h have the order for quantized weights.
 *
 * FORMAT_BFLOAT16_PAIRS rounds the inputs to bfloat16, and takes the depth indexes in the order of
 * VDPBF16PS: 1, 0, 3, 2 and so on. That instruction equals two FMAs except that it flushes
 * subnormal values. None occur, because inputs and weights below 2^-40 are replaced by zero.
 */

#define HALF_PANEL (PANEL_COLUMN_COUNT / 2)
#define INPUT_RUN_SIZE 16 /* unquantized inputs are packed as [run][row of the tile][depth index] */

typedef struct {
    const float *input;
    const uint8_t *weights;
    float *sums; /* [row, PANEL_COLUMN_COUNT] */
    int64_t depth;
    uintptr_t prefetch_address, prefetch_step;
    uint32_t *checksum; /* receives the checksum of weights, unless it is NULL */
    const uint8_t *panel; /* the start of the panel that has those weights */
    int64_t prefetch_count; /* in each pass over a block of unpacked weights */
} Tile;

INLINE int64_t get_block_bytes(MatrixFormat format) {
    int64_t weight_count = QUANTIZATION_BLOCK_SIZE * PANEL_COLUMN_COUNT;
    return BLOCK_HEADER_BYTES + (format == FORMAT_Q8_0 ? weight_count : weight_count / 2);
}

/* Returns the size of the first depth inputs of a panel. */
INLINE int64_t get_panel_bytes(MatrixFormat format, int64_t depth) {
    if (!is_quantized(format)) return depth * PANEL_COLUMN_COUNT * (format == FORMAT_FLOAT32 ? 4 : 2);
    if (format == FORMAT_Q4_8)
        return depth * PANEL_COLUMN_COUNT / 2 +
               divide_rounding_up(depth, GROUP_SIZE) * Q4_8_HEADER_BYTES;
    int64_t group_count = format == FORMAT_Q4_K ? divide_rounding_up(depth, SCALE_GROUP_SIZE) : 0;
    return depth / QUANTIZATION_BLOCK_SIZE * get_block_bytes(format) + group_count * GROUP_HEADER_BYTES;
}

/* Returns the number of prefetches in one pass over depth inputs: at least one per cache line. */
INLINE int64_t count_prefetches(MatrixFormat format, int64_t depth) {
    if (format == FORMAT_Q4_K) return depth / QUANTIZATION_BLOCK_SIZE * 10;
    if (format == FORMAT_Q4_8) return depth / QUANTIZATION_BLOCK_SIZE * (LANE_COUNT == 4 ? 12 : 10);
    return get_panel_bytes(format, depth) / CACHE_LINE_BYTES;
}

/* Without this, GCC keeps a second copy of a quantized tile's sums on the stack. */
INLINE float *hide_address(float *address) {
    __asm__ volatile("" : "+r"(address));
    return address;
}

#define SWITCH_ROW_COUNT(CASE)                          \
    switch (row_count) {                                \
        CASE(1) CASE(2) CASE(3) CASE(4) CASE(5) CASE(6) \
        CASE(7) CASE(8) CASE(9) CASE(10) CASE(11) CASE(12) \
    }

#include "checksum.h"
#include "quantized.h"

#include "grouped.h"

/* Tiles divide the rows evenly: 16 rows are 8 + 8, because 12 + 4 would stall on FMA latency. */
INLINE int64_t get_tile_start(const MultiplyJob *job, int64_t tile) {
    return tile * job->tile_row_count + get_minimum(tile, job->larger_tile_count);
}

/* Returns the packed inputs of the tile with that first row, in the depth block at start. */
INLINE float *get_packed_input(const MultiplyJob *job, int64_t start, int64_t depth, int64_t row) {
    return job->packed_input + get_packed_size(job->format, start) * job->row_count +
           get_packed_size(job->format, depth) * row;
}

/* Returns float32 bits whose low half is zero. Rounds to nearest, ties to even. */
INLINE uint32_t round_to_bfloat16(float value) {
    uint32_t bits = encode_float32(value);
    uint32_t rounded = isnan(value) ? 0x7FC00000 : (bits + 0x7FFF + (bits >> 16 & 1)) & 0xFFFF0000;
    return fabsf(value) < 0x1p-40f ? 0 : rounded;
}

/* Returns the number of float32 values that hold one run. */
INLINE int get_run_size(MatrixFormat format) {
#ifdef HAS_PAIR_INSTRUCTION
    if (format == FORMAT_BFLOAT16_PAIRS) return INPUT_RUN_SIZE / 2;
#endif
    return INPUT_RUN_SIZE;
}

INLINE void pack_row_as_pairs(const float *input, int64_t depth, int64_t row_count, float *packed) {
#ifdef HAS_PAIR_INSTRUCTION
    uint16_t rounded[DEPTH_BLOCK_SIZE];
    for (int64_t index = 0; index < depth; index++)
        rounded[index] = round_to_bfloat16(input[index]) >> 16;
#else
    uint32_t rounded[DEPTH_BLOCK_SIZE];
    for (int64_t index = 0; index < depth; index++) rounded[index] = round_to_bfloat16(input[index]);
#endif
    for (int64_t run = 0; run < depth / INPUT_RUN_SIZE; run++)
        memcpy(packed + run * row_count * get_run_size(FORMAT_BFLOAT16_PAIRS),
               rounded + run * INPUT_RUN_SIZE, INPUT_RUN_SIZE * sizeof(*rounded));
}

/* One task packs one tile of one depth block. */
static void pack_input(const void *argument, int64_t task_index, int thread_index) {
    const MultiplyJob *job = argument;
    int64_t tile = task_index % job->tile_count;
    int64_t start = task_index / job->tile_count * DEPTH_BLOCK_SIZE;
    int64_t depth = get_minimum(DEPTH_BLOCK_SIZE, job->depth - start);
    int64_t first_row = get_tile_start(job, tile);
    int64_t row_count = get_tile_start(job, tile + 1) - first_row;
    float *packed = get_packed_input(job, start, depth, first_row);
    for (int64_t row = 0; row < row_count; row++) {
        int64_t input_row = job->input_rows ? job->input_rows[first_row + row] : first_row + row;
        const float *input = job->input + input_row * job->depth + start;
        if (job->format == FORMAT_Q4_8)
            for (int64_t index = 0; index < depth; index += GROUP_SIZE) {
                InputGroup *group = (InputGroup *)packed + index / GROUP_SIZE * row_count + row;
                /* A constant size lets the compiler unroll the loops. */
                if (depth - index >= GROUP_SIZE) quantize_input_group(input + index, GROUP_SIZE, group);
                else quantize_input_group(input + index, depth - index, group);
            }
        else if (is_quantized(job->format))
            for (int64_t block = 0; block < depth / QUANTIZATION_BLOCK_SIZE; block++)
                quantize_input_block(input + block * QUANTIZATION_BLOCK_SIZE, job->format,
                                     (InputBlock *)packed + block * row_count + row);
        else if (job->format == FORMAT_BFLOAT16_PAIRS)
            pack_row_as_pairs(input, depth, row_count, packed + row * get_run_size(job->format));
        else
            for (int64_t index = 0; index < depth; index += INPUT_RUN_SIZE)
                memcpy(packed + index * row_count + row * INPUT_RUN_SIZE, input + index,
                       INPUT_RUN_SIZE * sizeof(float));
    }
}

/* row_count and format are compile-time constants, so that the sums stay in registers. */
INLINE void accumulate_tile(const Tile *tile, const int row_count, const MatrixFormat format) {
    uintptr_t prefetch_address = tile->prefetch_address;
    const bool is_summing = can_sum_in_tile(row_count, format) && tile->checksum;
    const int run_size = get_run_size(format);
    SumLanes word_sums = {0};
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
#define ACCUMULATE(operation, offset, low_weights, high_weights)            \
    do {                                                                    \
        Vector low = low_weights, high = high_weights;                      \
        UNROLL for (int row = 0; row < row_count; row++) {                  \
            Vector value = broadcast_value(input[row * run_size + offset]); \
            low_sums[row] = operation(value, low, low_sums[row]);           \
            high_sums[row] = operation(value, high, high_sums[row]);        \
        }                                                                   \
    } while (0)
        for (int64_t start = 0; start < tile->depth; start += INPUT_RUN_SIZE) {
            uintptr_t multiplier_distance = locate_multipliers(weights, tile->panel);
            PRAGMA(GCC unroll 1) for (int index = 0; index < INPUT_RUN_SIZE; index += 2) {
                const uint16_t *second = weights + get_panel_bytes(format, 1) / 2;
                UNROLL for (int line = 0; line < count_prefetches(format, 2); line++) {
                    __builtin_prefetch((const void *)prefetch_address, 0, 2);
                    prefetch_address += tile->prefetch_step;
                }
                if (is_summing)
                    word_sums +=
                        sum_lines((const uint8_t *)(weights + (format == FORMAT_FLOAT16) * column),
                                  multiplier_distance, get_panel_bytes(format, 2));
                if (format == FORMAT_FLOAT32) {
                    ACCUMULATE(multiply_add, 0, load_vector(weights),
                               load_vector(weights + 2 * HALF_PANEL));
                    ACCUMULATE(multiply_add, 1, load_vector(second),
                               load_vector(second + 2 * HALF_PANEL));
                } else if (format == FORMAT_FLOAT16) {
                    ACCUMULATE(multiply_add, 0, load_float16(weights),
                               load_float16(weights + HALF_PANEL));
                    ACCUMULATE(multiply_add, 1, load_float16(second),
                               load_float16(second + HALF_PANEL));
                } else if (format == FORMAT_BFLOAT16) {
                    ACCUMULATE(multiply_add, 0, load_even_bfloat16(weights),
                               load_odd_bfloat16(weights));
                    ACCUMULATE(multiply_add, 1, load_even_bfloat16(second), load_odd_bfloat16(second));
                } else {
#ifdef HAS_PAIR_INSTRUCTION
                    ACCUMULATE(multiply_add_pairs, 0, load_vector(weights), load_vector(second));
#else
                    ACCUMULATE(multiply_add, 1, load_odd_bfloat16(weights), load_odd_bfloat16(second));
                    ACCUMULATE(multiply_add, 0, load_even_bfloat16(weights),
                               load_even_bfloat16(second));
#endif
                }
                weights += get_panel_bytes(format, 2) / 2;
                input += 2 * run_size / INPUT_RUN_SIZE;
            }
            input += (row_count - 1) * run_size;
        }
        UNROLL for (int row = 0; row < row_count; row++) {
            store_vector(sums + row * PANEL_COLUMN_COUNT, low_sums[row]);
            store_vector(sums + row * PANEL_COLUMN_COUNT + HALF_PANEL, high_sums[row]);
        }
    }
    if (is_summing) *tile->checksum = fold_sums(word_sums);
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
