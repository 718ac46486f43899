/* The context, and the division of the primitives on rows into tasks. */
#include "library.h"

#include <stdlib.h>

#define WORKSPACE_ALIGNMENT_BYTES 4096
#define TASK_ELEMENT_COUNT 16384 /* of normalization and SiLU */

_Alignas(CACHE_LINE_BYTES) uint16_t weight_multipliers[(MULTIPLIER_PERIOD_BYTES + MAX_SUMMED_BYTES) / 2];

__attribute__((constructor)) static void fill_weight_multipliers(void) {
    for (uint32_t index = 0; index < sizeof(weight_multipliers) / 2; index++)
        weight_multipliers[index] = (index % (MULTIPLIER_PERIOD_BYTES / 2) * 2 + 1) * FIRST_MULTIPLIER;
}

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

EXPORT const InstructionSet *get_instruction_set(const Context *context) {
    return context->instruction_set;
}

EXPORT Context *create_context(const char *instruction_set, int64_t thread_count) {
    Context *context = calloc(1, sizeof(Context));
    if (!context) return NULL;
    context->instruction_set = find_instruction_set(instruction_set);
    context->thread_count = thread_count;
    context->max_workspace_bytes = INT64_MAX;
    if (context->instruction_set) context->pool = create_thread_pool((int)thread_count);
    if (context->pool) return context;
    free(context);
    return NULL;
}

/* Also frees each workspace above size_bytes, so no other call may be running. */
EXPORT void limit_workspace(Context *context, int64_t size_bytes) {
    context->max_workspace_bytes = size_bytes;
    Workspace *workspaces[] = {&context->workspace, &context->nested_workspace};
    for (int index = 0; index < 2; index++)
        if (workspaces[index]->size_bytes > (size_t)size_bytes) {
            free(workspaces[index]->memory);
            *workspaces[index] = (Workspace){0};
        }
}

EXPORT void destroy_context(Context *context) {
    destroy_thread_pool(context->pool);
    free(context->workspace.memory);
    free(context->nested_workspace.memory);
    free(context);
}

/* Needs no context, so any thread may call it. word_count is a multiple of 16. */
EXPORT void compute_row_checksums(const InstructionSet *instruction_set, const uint16_t *rows,
                                  uint32_t *checksums, int64_t row_count, int64_t word_count) {
    for (int64_t row = 0; row < row_count; row++)
        checksums[row] = instruction_set->compute_row_checksum(rows + row * word_count, word_count);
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

EXPORT Status fit_steps(Context *context, const float *input, const float *importances, float *output,
                        int64_t row_count, int64_t column_count) {
    return run_row_job(context, context->instruction_set->fit_steps,
                       (RowJob){input, importances, output, row_count, column_count, 0, 0});
}
