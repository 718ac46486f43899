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
#define QUANTIZATION_BLOCK_SIZE 32 /* as in quantization.py */
#define SCALE_GROUP_SIZE 256       /* as in quantization.py */
#define GROUP_SIZE 128             /* of FORMAT_Q4_8, as in weights.py */
#define Q4_8_HEADER_BYTES (10 * PANEL_COLUMN_COUNT)
#define INPUT_BLOCK_BYTES 44       /* of InputBlock in quantized.h */
#define INPUT_GROUP_BYTES 144      /* of InputGroup in grouped.h */
#define BLOCK_HEADER_BYTES (2 * PANEL_COLUMN_COUNT)
#define GROUP_HEADER_BYTES (4 * PANEL_COLUMN_COUNT)
#define ROUNDING_OFFSET 0x1.8p23f /* adding it rounds to an integer, ties to even */
#define FIRST_MULTIPLIER 40503u   /* of checksums: word i has this times 2 * i + 1, modulo 2^16 */
#define MULTIPLIER_PERIOD_BYTES 3904 /* of weights, as in models/checksums.py */
#define MAX_SUMMED_BYTES 2368        /* of weights, for one look-up of multipliers: a group of FORMAT_Q4_8 */

#if defined(__x86_64__) && __has_include(<avxvnniintrin.h>)
#define CAN_COMPILE_AVX_VNNI
#endif

/* These affect speed only. */
#define DEPTH_BLOCK_SIZE 512
#define MAX_TASK_ROW_COUNT 192
#define MAX_TASK_PANEL_COUNT 4
#define CACHE_LINE_BYTES 64
#define PREFETCH_DISTANCE_BYTES 4096
#define NIBBLE_PREFETCH_DISTANCE_BYTES 8192
#define TILED_QUERY_COUNT 48
#define MIN_NARROW_TILE_QUERY_COUNT 6 /* no instruction set uses a tile for fewer queries */
#define UNPACKED_BYTES 20480 /* one depth block of one panel; see grouped.h */
#define TASK_SUM_COUNT (MAX_TASK_PANEL_COUNT * MAX_TASK_ROW_COUNT * PANEL_COLUMN_COUNT)
#define MULTIPLY_SCRATCH_SIZE (TASK_SUM_COUNT + UNPACKED_BYTES / 4)

/* As MatrixFormat in matrices.py. */
typedef enum {
    FORMAT_BFLOAT16, FORMAT_FLOAT16, FORMAT_BFLOAT16_PAIRS, FORMAT_FLOAT32,
    FORMAT_Q8_0, FORMAT_Q4_0, FORMAT_Q4_K, FORMAT_Q4_8,
} MatrixFormat;

/* As CacheType in config.py. */
typedef enum { CACHE_FLOAT16, CACHE_INT16 } CacheType;

/* Panels that no thread has claimed yet. */
typedef struct {
    _Alignas(CACHE_LINE_BYTES) _Atomic int64_t next;
    int64_t end;
} PanelRange;

typedef struct {
    const float *input;      /* [row, depth]; NULL if another job packs it */
    const int32_t *input_rows; /* [row]: indexes into input, or NULL */
    const uint8_t *panels;   /* [stored panel, bytes of a panel] */
    const uint32_t *checksums; /* [stored panel] */
    _Atomic bool *is_corrupt;  /* set if a panel fails its checksum */
    const float *addend;     /* [row, row_stride], or NULL; may equal output */
    float *output;           /* [row, row_stride] */
    float *packed_input;     /* [depth block][tile][inputs of the tile] */
    float *scratch;          /* [thread, MULTIPLY_SCRATCH_SIZE] */
    PanelRange *ranges;      /* [range_count]; only with one tile */
    int64_t row_count, column_count, row_stride, depth, first_panel, panel_count, stored_panel_count;
    int64_t tile_row_count, larger_tile_count; /* the first tiles have one more row */
    int64_t tile_count, row_block_count, task_panel_count, range_count;
    MatrixFormat format;
} MultiplyJob;

typedef struct {
    const float *input;
    const float *scale; /* normalization and fit_steps only */
    float *output;      /* [row, column] */
    int64_t row_count, column_count, task_row_count;
    float epsilon;      /* normalization only */
} RowJob;

/* Consecutive tokens of one sequence, and a range of key-value heads. */
typedef struct {
    int64_t first_token, token_count, first_head, head_count;
    bool sums_entries; /* no other task reads these heads of the sequence, so this one checks them */
    uint32_t plain_sum, weighted_sum; /* its result; see entry_checksum.h */
} AttentionTask;

/* A copy of some key-value heads of one sequence's cache. */
typedef struct {
    uint16_t *entries; /* float16 [head - first_head, keys or values, key_count, head_size] */
    int64_t first_head, head_count, key_count;
} GatheredHeads;

typedef struct {
    float *projections;       /* [token, query heads + key heads + value heads, head_size] */
    uint16_t *cache;          /* [slot, get_entry_size]: key heads, value heads, any scales */
    uint32_t *checksums;      /* [slot], or NULL */
    _Atomic bool *is_corrupt; /* set if an entry fails its checksum */
    const float *frequencies; /* [head_size / 2] */
    const int64_t *token_rows, *token_positions;
    const int32_t *block_tables; /* [row, table_width] */
    float *output;               /* [token, query head, head_size] */
    AttentionTask *tasks;
    GatheredHeads gathered; /* if it has heads, all tasks read these */
    float *scratch; /* [thread or task, scratch_size] */
    bool has_task_scratch; /* the memory suffices for fewer tasks than there are threads */
    int64_t max_gathered_bytes;
    int64_t table_width, query_head_count, key_head_count, head_size, scratch_size, task_count;
    int64_t task_query_count; /* of one key-value head */
    CacheType cache_type;
} AttentionJob;

typedef struct {
    int64_t tile_row_count, quantized_tile_row_count, grouped_tile_row_count;
    TaskFunction pack_input, multiply_panels, normalize_rows, gate_rows, store_token, attend_tokens,
        check_block, fit_steps;
    uint32_t (*compute_checksum)(const void *panel, const void *address, int64_t size_bytes);
    uint32_t (*compute_row_checksum)(const uint16_t *words, int64_t count);
    void (*apply_softmax)(float *scores, int64_t count, float scale);
} InstructionSet;

extern const InstructionSet portable_instruction_set, neon_instruction_set, avx2_instruction_set,
    avx2_vnni_instruction_set, avx512_instruction_set, avx512_bf16_instruction_set;

/* One period and the start of the next. A table beyond the first-level cache cost up to 34%. */
extern uint16_t weight_multipliers[(MULTIPLIER_PERIOD_BYTES + MAX_SUMMED_BYTES) / 2];

/* Returns NULL if this machine does not support it. */
const InstructionSet *find_instruction_set(const char *name);

static inline bool is_quantized(MatrixFormat format) { return format >= FORMAT_Q8_0; }

static inline int64_t get_minimum(int64_t left, int64_t right) {
    return left < right ? left : right;
}

static inline int64_t get_maximum(int64_t left, int64_t right) {
    return left > right ? left : right;
}

static inline int64_t divide_rounding_up(int64_t dividend, int64_t divisor) {
    return (dividend + divisor - 1) / divisor;
}

static inline int64_t round_up(int64_t value, int64_t multiple) {
    return divide_rounding_up(value, multiple) * multiple;
}

/* In 16-bit values, as cache_bytes_per_token in config.py. */
static inline int64_t get_entry_size(const AttentionJob *job) {
    int64_t scale_size = job->cache_type == CACHE_INT16 ? round_up(4 * job->key_head_count, 32) : 0;
    return 2 * job->key_head_count * job->head_size + scale_size;
}

/* Of a query's state in integer_attention.h: three scalars, its outputs and its integers. */
static inline int64_t count_state_rows(const AttentionJob *job) {
    return 16 + round_up(job->head_size, 64) * 3 / 2;
}

static inline int64_t get_cache_slot(const AttentionJob *job, int64_t row, int64_t position) {
    int64_t block = job->block_tables[row * job->table_width + position / BLOCK_TOKEN_COUNT];
    return block * BLOCK_TOKEN_COUNT + position % BLOCK_TOKEN_COUNT;
}

static inline uint16_t *get_cache_entry(const AttentionJob *job, int64_t row, int64_t position) {
    return job->cache + get_cache_slot(job, row, position) * get_entry_size(job);
}

static inline uint16_t *get_gathered_entry(const AttentionJob *job, int64_t head, int64_t position,
                                           bool is_value) {
    const GatheredHeads *heads = &job->gathered;
    return heads->entries +
           ((2 * (head - heads->first_head) + is_value) * heads->key_count + position) * job->head_size;
}

/* Returns the size, in float32 values, of the first depth inputs of one row of packed_input. */
static inline int64_t get_packed_size(MatrixFormat format, int64_t depth) {
    if (format == FORMAT_Q4_8) return divide_rounding_up(depth, GROUP_SIZE) * INPUT_GROUP_BYTES / 4;
    return is_quantized(format) ? depth / QUANTIZATION_BLOCK_SIZE * INPUT_BLOCK_BYTES / 4 : depth;
}

typedef union {
    float value;
    uint32_t bits;
} FloatBits;

static inline float decode_float32(uint32_t bits) { return (FloatBits){.bits = bits}.value; }

static inline uint32_t encode_float32(float value) { return (FloatBits){.value = value}.bits; }

#define INLINE static inline __attribute__((always_inline))
#define UNROLL _Pragma("GCC unroll 17")

/* The functions between these two may use the instructions that features names. */
#define PRAGMA(...) _Pragma(#__VA_ARGS__)
#ifdef __clang__
#define BEGIN_TARGET(features) \
    PRAGMA(clang attribute push(__attribute__((target(features))), apply_to = function))
#define END_TARGET PRAGMA(clang attribute pop)
#else
#define BEGIN_TARGET(features) PRAGMA(GCC target(features))
#define END_TARGET
#endif

/* One step of fold_each_vector on x86-64: folds 2 * count vectors into count vectors. */
#define FOLD_PAIRS(count, shuffle, low_mask, high_mask)                                         \
    UNROLL for (int index = 0; index < count; index++) {                                        \
        Vector left = vectors[2 * index], right = vectors[2 * index + 1];                       \
        Vector low = shuffle(left, right, low_mask), high = shuffle(left, right, high_mask);    \
        vectors[index] = has_integers ? (Vector)((LaneIntegers)low + (LaneIntegers)high)        \
                                      : add_vectors(low, high);                                 \
    }

#endif
