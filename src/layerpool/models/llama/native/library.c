/* The context, and the division of each primitive but multiplication into tasks. */
#include "library.h"

#include <stdlib.h>

#define WORKSPACE_ALIGNMENT_BYTES 4096
#define TASK_ELEMENT_COUNT 16384 /* of normalization and SiLU */
#define TASK_TOKEN_COUNT 16      /* of attention */
#define TASK_QUERY_COUNT 16      /* of attention, unless one key-value head has more */

void *reserve_workspace(Context *context, size_t size_bytes) {
    Workspace *workspace = &context->workspace;
    if (size_bytes > workspace->size_bytes) {
        free(workspace->memory);
        workspace->memory = malloc(size_bytes + WORKSPACE_ALIGNMENT_BYTES);
        workspace->size_bytes = workspace->memory ? size_bytes : 0;
    }
    if (!workspace->memory) return NULL;
    return (char *)workspace->memory + -(uintptr_t)workspace->memory % WORKSPACE_ALIGNMENT_BYTES;
}

/* The workspace holds the packed input of the preempted multiplication, so it is set aside. */
static void yield_context(Context *context) {
    Workspace workspace = context->workspace;
    Preemption preemption = context->preemption;
    context->workspace = context->nested_workspace;
    context->nested_workspace = (Workspace){0};
    context->preemption = (Preemption){0};
    preemption.yield_thread();
    free(context->nested_workspace.memory); /* set only if a nested call was preempted too */
    context->nested_workspace = context->workspace;
    context->workspace = workspace;
    context->preemption = preemption;
    context->preemption.budget_ns = preemption.interval_ns;
}

void run_preemptible_tasks(Context *context, TaskFunction function, const void *job,
                           int64_t task_count) {
    if (!context->preemption.yield_thread) {
        run_tasks(context->pool, function, job, task_count);
        return;
    }
    for (int64_t pending_count = task_count; pending_count;) {
        pending_count = run_tasks_with_budget(context->pool, function, job, task_count,
                                              pending_count, &context->preemption.budget_ns);
        if (context->preemption.budget_ns <= 0) yield_context(context);
    }
}

EXPORT int supports_instruction_set(const char *name) { return find_instruction_set(name) != NULL; }

EXPORT Context *create_context(const char *instruction_set, int64_t thread_count) {
    Context *context = calloc(1, sizeof(Context));
    if (!context) return NULL;
    context->instruction_set = find_instruction_set(instruction_set);
    context->thread_count = thread_count;
    if (context->instruction_set) context->pool = create_thread_pool((int)thread_count);
    if (context->pool) return context;
    free(context);
    return NULL;
}

EXPORT void destroy_context(Context *context) {
    destroy_thread_pool(context->pool);
    free(context->workspace.memory);
    free(context->nested_workspace.memory);
    free(context);
}

static Status run_row_job(Context *context, TaskFunction function, RowJob job) {
    job.task_row_count = divide_rounding_up(TASK_ELEMENT_COUNT, job.column_count);
    run_preemptible_tasks(context, function, &job,
                          divide_rounding_up(job.row_count, job.task_row_count));
    return STATUS_OK;
}

EXPORT Status normalize_rows(Context *context, const float *input, const float *scale,
                             float *output, int64_t row_count, int64_t column_count,
                             float epsilon) {
    return run_row_job(context, context->instruction_set->normalize_rows,
                       (RowJob){input, scale, output, row_count, column_count, 0, epsilon});
}

EXPORT Status gate_rows(Context *context, const float *input, float *output, int64_t row_count,
                        int64_t column_count) {
    return run_row_job(context, context->instruction_set->gate_rows,
                       (RowJob){input, NULL, output, row_count, column_count, 0, 0});
}

EXPORT Status fit_blocks(Context *context, const float *input, float *output, int64_t block_count) {
    return run_row_job(context, context->instruction_set->fit_blocks,
                       (RowJob){input, NULL, output, block_count, QUANTIZATION_BLOCK_SIZE, 0, 0});
}

static bool has_valid_blocks(const AttentionJob *job, int64_t token, int64_t block_count) {
    int64_t position = job->token_positions[token];
    if (position < 0 || position / BLOCK_TOKEN_COUNT >= job->table_width) return false;
    const int32_t *table = job->block_tables + job->token_rows[token] * job->table_width;
    for (int64_t index = 0; index <= position / BLOCK_TOKEN_COUNT; index++)
        if (table[index] < 0 || table[index] >= block_count) return false;
    return true;
}

EXPORT Status attend_tokens(Context *context, float *projections, uint16_t *cache,
                            const float *frequencies, const int64_t *token_rows,
                            const int64_t *token_positions, const int32_t *block_tables,
                            float *output, int64_t token_count, int64_t block_count,
                            int64_t table_width, int64_t query_head_count, int64_t key_head_count,
                            int64_t head_size) {
    if (!token_count) return STATUS_OK;
    AttentionTask *tasks = malloc(token_count * key_head_count * sizeof(AttentionTask));
    if (!tasks) return STATUS_OUT_OF_MEMORY;
    AttentionJob job = {
        projections, cache, frequencies, token_rows,       token_positions, block_tables, output,
        tasks,       NULL,  table_width, query_head_count, key_head_count,  head_size,    0,
    };
    Status status = STATUS_OK;
    int64_t task_count = 0, group_size = query_head_count / key_head_count;
    int64_t max_head_count = get_maximum(1, token_count * key_head_count / context->thread_count);
    for (int64_t first = 0, count; first < token_count; first += count) {
        count = 1;
        while (count < TASK_TOKEN_COUNT && first + count < token_count &&
               token_rows[first + count] == token_rows[first])
            count++;
        if (token_positions[first] < 0 || !has_valid_blocks(&job, first + count - 1, block_count))
            status = STATUS_INVALID_BLOCK;
        /* A decode task takes adjacent heads, so that it reads long runs of each cache entry. */
        int64_t head_count =
            get_minimum(max_head_count, divide_rounding_up(TASK_QUERY_COUNT, count * group_size));
        for (int64_t head = 0; head < key_head_count; head += head_count)
            tasks[task_count++] =
                (AttentionTask){first, count, head, get_minimum(head_count, key_head_count - head)};
        int64_t key_group_count = divide_rounding_up(token_positions[first] + count, KEY_GROUP_SIZE);
        job.scratch_size = get_maximum(
            job.scratch_size, head_count * count * group_size * key_group_count * KEY_GROUP_SIZE);
    }
    if (status == STATUS_OK) {
        job.scratch =
            reserve_workspace(context, context->thread_count * job.scratch_size * sizeof(float));
        if (!job.scratch) status = STATUS_OUT_OF_MEMORY;
    }
    if (status == STATUS_OK) {
        run_preemptible_tasks(context, context->instruction_set->store_token, &job, token_count);
        run_preemptible_tasks(context, context->instruction_set->attend_tokens, &job, task_count);
    }
    free(tasks);
    return status;
}
