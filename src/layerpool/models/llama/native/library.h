/* The functions that Python calls. It validates shapes, and serializes the calls on a context. */
#ifndef LAYERPOOL_LIBRARY_H
#define LAYERPOOL_LIBRARY_H

#include <stddef.h>

#include "jobs.h"

#ifdef _WIN32
#define EXPORT __declspec(dllexport)
#else
#define EXPORT __attribute__((visibility("default")))
#endif

typedef enum {
    STATUS_OK, STATUS_OUT_OF_MEMORY, STATUS_INVALID_BLOCK, STATUS_CORRUPT_WEIGHTS, STATUS_CORRUPT_CACHE,
} Status;

#define RETURN_IF_FAILED(call)                             \
    do {                                                   \
        Status call_status = (call);                       \
        if (call_status != STATUS_OK) return call_status;  \
    } while (0)

typedef struct {
    void *memory;
    size_t size_bytes;
} Workspace;

/* It runs while no task does, and may call any function of the library on the same context. */
typedef void (*YieldCallback)(void);

typedef struct {
    YieldCallback yield_thread; /* NULL if the running call is not preemptible */
    int64_t interval_ns, budget_ns;
} Preemption;

typedef struct {
    const InstructionSet *instruction_set;
    ThreadPool *pool;
    int64_t thread_count;
    int64_t max_workspace_bytes; /* attention exceeds it only for one task */
    Workspace workspace, nested_workspace; /* the second is for the calls from yield_thread */
    Preemption preemption;
} Context;

/* As NativeMatrix in matrices.py. */
typedef struct {
    const uint8_t *panels;
    const uint32_t *checksums; /* [stored panel] */
    int64_t column_count, depth, stored_panel_count, format;
} Matrix;

/* addend + input * matrix, for column_count columns from first_column on, which starts a panel. */
typedef struct {
    const float *input;
    const int32_t *input_rows; /* [row_count]: indexes into input; NULL selects the first rows */
    const Matrix *matrix;
    const float *addend;
    float *output;
    int64_t first_column, column_count, row_count, row_stride;
} Multiplication;

/* Returns NULL on failure. The next call invalidates the result. */
void *reserve_workspace(Context *context, size_t size_bytes);

/* As run_tasks, but calls the context's yield_thread between tasks, once in each interval. */
void run_preemptible_tasks(Context *context, TaskFunction function, const void *job,
                           int64_t task_count);

/* Writes addend + input * matrix. Rows of addend and output are row_stride values apart.
 * After STATUS_CORRUPT_WEIGHTS, output is undefined. */
EXPORT Status multiply_matrix(Context *context, const float *input, const Matrix *matrix,
                              const float *addend, float *output, int64_t row_count,
                              int64_t row_stride);

/* Runs all items as one parallel loop. Each has at least one row. */
Status multiply_matrices(Context *context, const Multiplication *items, int64_t item_count);

EXPORT Status normalize_rows(Context *context, const float *input, const float *scale,
                             float *output, int64_t row_count, int64_t column_count, float epsilon);

EXPORT Status gate_rows(Context *context, const float *input, float *output, int64_t row_count,
                        int64_t column_count);

/* Applies RoPE to projections in place, writes cache, and computes causal attention. Unless
 * checksums is NULL, it writes those of the new entries, and checks every entry that it reads. */
EXPORT Status attend_tokens(Context *context, float *projections, uint16_t *cache,
                            const float *frequencies, const int64_t *token_rows,
                            const int64_t *token_positions, const int32_t *block_tables,
                            float *output, int64_t token_count, int64_t block_count,
                            int64_t table_width, int64_t query_head_count, int64_t key_head_count,
                            int64_t head_size, int64_t cache_type, uint32_t *checksums);

#endif
