/* The arguments of each primitive, and the task functions that each instruction set provides. */
#ifndef LAYERPOOL_JOBS_H
#define LAYERPOOL_JOBS_H

#include <stdbool.h>

#include "thread_pool.h"

#define BLOCK_TOKEN_COUNT 32     /* as in models/interface.py */
#define PANEL_COLUMN_COUNT 32    /* as in matrices.py */
#define REDUCTION_LANE_COUNT 16  /* partial sums of a reduction, on every instruction set */
#define MAX_HEAD_SIZE 256        /* as in config.py */
#define KEY_GROUP_SIZE 16        /* cache entries that attention converts to float32 at once */

/* These affect speed only. */
#define DEPTH_BLOCK_SIZE 512
#define MAX_TASK_ROW_COUNT 192
#define MAX_TASK_PANEL_COUNT 4
#define MULTIPLY_SCRATCH_SIZE (MAX_TASK_PANEL_COUNT * MAX_TASK_ROW_COUNT * PANEL_COLUMN_COUNT)

/* As MatrixFormat in matrices.py. */
typedef enum { FORMAT_BFLOAT16, FORMAT_FLOAT16, FORMAT_BFLOAT16_PAIRS } MatrixFormat;

typedef struct {
    const float *input;      /* [row, depth] */
    const uint16_t *panels;  /* [stored panel, depth, PANEL_COLUMN_COUNT] */
    const float *addend;     /* [row, column], or NULL */
    float *output;           /* [row, column] */
    float *packed_input;     /* [depth block][tile][depth index][row of the tile] */
    float *scratch;          /* [thread, MULTIPLY_SCRATCH_SIZE] */
    int64_t row_count, column_count, depth, panel_count, stored_panel_count;
    int64_t tile_count, row_block_count, task_panel_count;
    MatrixFormat format;
} MultiplyJob;

typedef struct {
    const float *input;
    const float *scale; /* normalization only */
    float *output;      /* [row, column] */
    int64_t row_count, column_count, task_row_count;
    float epsilon;      /* normalization only */
} RowJob;

/* Consecutive tokens of one sequence, and a range of key-value heads. */
typedef struct {
    int64_t first_token, token_count, first_head, head_count;
} AttentionTask;

typedef struct {
    float *projections;       /* [token, query heads + key heads + value heads, head_size] */
    uint16_t *cache;          /* float16 [slot, key heads + value heads, head_size] */
    const float *frequencies; /* [head_size / 2] */
    const int64_t *token_rows, *token_positions;
    const int32_t *block_tables; /* [row, table_width] */
    float *output;               /* [token, query head, head_size] */
    const AttentionTask *tasks;
    float *scratch; /* [thread, scratch_size] */
    int64_t table_width, query_head_count, key_head_count, head_size, scratch_size;
} AttentionJob;

typedef struct {
    int64_t tile_row_count;
    TaskFunction pack_input, multiply_panels, normalize_rows, gate_rows, store_token, attend_tokens;
} InstructionSet;

extern const InstructionSet portable_instruction_set, avx2_instruction_set, avx512_instruction_set,
    avx512_bf16_instruction_set;

static inline int64_t get_minimum(int64_t left, int64_t right) {
    return left < right ? left : right;
}

static inline int64_t get_maximum(int64_t left, int64_t right) {
    return left > right ? left : right;
}

static inline int64_t divide_rounding_up(int64_t dividend, int64_t divisor) {
    return (dividend + divisor - 1) / divisor;
}

typedef union {
    float value;
    uint32_t bits;
} FloatBits;

static inline float decode_float32(uint32_t bits) { return (FloatBits){.bits = bits}.value; }

static inline uint32_t encode_float32(float value) { return (FloatBits){.value = value}.bits; }

#define INLINE static inline __attribute__((always_inline))
#define UNROLL _Pragma("GCC unroll 16")

/* One step of sum_each_vector on x86-64: folds 2 * count vectors into count vectors. */
#define FOLD_PAIRS(count, shuffle, low_mask, high_mask)                                         \
    UNROLL for (int index = 0; index < count; index++) {                                        \
        Vector left = vectors[2 * index], right = vectors[2 * index + 1];                       \
        vectors[index] =                                                                        \
            add_vectors(shuffle(left, right, low_mask), shuffle(left, right, high_mask));       \
    }

#endif
