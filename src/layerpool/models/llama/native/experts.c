/* Routes tokens to experts, and multiplies each expert's tokens together.
 *
 * A token takes the experts with the largest softmax of its router logits, and the lower index
 * among equal ones. Their outputs are added to its residual stream in ascending expert index, so
 * its result is independent of the other tokens.
 */
#include "experts.h"

#include <stdlib.h>
#include <string.h>

#define TASK_COLUMN_COUNT 512 /* of add_expert_outputs */

/* A selection is one pair of a token and an expert. Sorted by expert, each is a row. */
typedef struct {
    const Experts *experts;
    void (*apply_softmax)(float *, int64_t, float);
    int64_t token_count, logit_stride;
    float *logits;             /* [token, logit_stride] */
    float *selected_shares;    /* [token, active_count] */
    int32_t *selected_experts; /* [token, active_count] */
    float *row_shares;         /* [row] */
    int32_t *row_tokens;       /* [row] */
    int32_t *end_rows;         /* [expert]: the index after the expert's last row */
} Routing;

static void select_experts(const void *argument, int64_t token, int thread_index) {
    const Routing *routing = argument;
    int64_t expert_count = routing->experts->router.column_count;
    int64_t active_count = routing->experts->active_count;
    float *probabilities = routing->logits + token * routing->logit_stride, sum = 0;
    float *shares = routing->selected_shares + token * active_count;
    routing->apply_softmax(probabilities, expert_count, 1);
    for (int64_t rank = 0; rank < active_count; rank++) {
        int32_t best = 0;
        while (probabilities[best] < 0) best++; /* selected already; NaN selects distinct ones too */
        for (int32_t expert = best + 1; expert < expert_count; expert++)
            if (probabilities[expert] > probabilities[best]) best = expert;
        routing->selected_experts[token * active_count + rank] = best;
        sum += shares[rank] = probabilities[best];
        probabilities[best] = -1;
    }
    if (routing->experts->normalizes_shares)
        for (int64_t rank = 0; rank < active_count; rank++) shares[rank] /= sum;
}

/* A counting sort. */
static void sort_selections(const Routing *routing) {
    int64_t expert_count = routing->experts->router.column_count;
    int64_t active_count = routing->experts->active_count;
    int64_t row_count = routing->token_count * active_count;
    int32_t *next_rows = routing->end_rows;
    memset(next_rows, 0, expert_count * sizeof(int32_t));
    for (int64_t index = 0; index < row_count; index++) next_rows[routing->selected_experts[index]]++;
    for (int32_t expert = 0, row = 0; expert < expert_count; expert++) {
        int32_t count = next_rows[expert];
        next_rows[expert] = row;
        row += count;
    }
    for (int64_t index = 0; index < row_count; index++) {
        int32_t row = next_rows[routing->selected_experts[index]]++;
        routing->row_tokens[row] = (int32_t)(index / active_count);
        routing->row_shares[row] = routing->selected_shares[index];
    }
}

/* Consecutive rows of one expert. */
typedef struct {
    int64_t expert, first_row, row_count;
} ExpertRows;

/* The consecutive rows that the buffer holds at once. */
typedef struct {
    const Routing *routing;
    ExpertRows *parts;
    int64_t part_count, first_row, row_count;
    float *projections, *gated, *expert_outputs; /* [row - first_row, size] */
    float *output;
} RowGroup;

/* Takes whole experts from first_row on, or else a part of the first one. */
static void fill_group(RowGroup *group, int64_t max_row_count) {
    const Routing *routing = group->routing;
    group->part_count = group->row_count = 0;
    for (int64_t expert = 0; expert < routing->experts->router.column_count; expert++) {
        int64_t row = group->first_row + group->row_count;
        int64_t count = get_minimum(routing->end_rows[expert] - row, max_row_count);
        if (count <= 0) continue;
        if (group->row_count + count > max_row_count) break;
        group->parts[group->part_count++] = (ExpertRows){expert, row, count};
        group->row_count += count;
    }
}

static void add_expert_outputs(const void *argument, int64_t task_index, int thread_index) {
    const RowGroup *group = argument;
    const Routing *routing = group->routing;
    int64_t hidden_size = routing->experts->router.depth, start = task_index * TASK_COLUMN_COUNT;
    int64_t end = get_minimum(start + TASK_COLUMN_COUNT, hidden_size);
    for (int64_t row = 0; row < group->row_count; row++) {
        const float *source = group->expert_outputs + row * hidden_size;
        float *target = group->output + routing->row_tokens[group->first_row + row] * hidden_size;
        float share = routing->row_shares[group->first_row + row];
        for (int64_t column = start; column < end; column++) target[column] += share * source[column];
    }
}

/* items has space for two multiplications for each expert. */
static Status run_group(Context *context, const RowGroup *group, const float *input,
                        Multiplication *items) {
    const Experts *experts = group->routing->experts;
    int64_t hidden_size = experts->router.depth, size = experts->down.depth;
    for (int64_t index = 0; index < 2 * group->part_count; index++) {
        ExpertRows part = group->parts[index / 2];
        int64_t offset = (2 * (part.first_row - group->first_row) + index % 2) * size;
        items[index] = (Multiplication){
            .input = input, .input_rows = group->routing->row_tokens + part.first_row,
            .matrix = index % 2 ? &experts->up : &experts->gate, .first_column = part.expert * size,
            .column_count = size, .output = group->projections + offset,
            .row_count = part.row_count, .row_stride = 2 * size,
        };
    }
    RETURN_IF_FAILED(multiply_matrices(context, items, 2 * group->part_count));
    RETURN_IF_FAILED(gate_rows(context, group->projections, group->gated, group->row_count, size));
    for (int64_t index = 0; index < group->part_count; index++) {
        ExpertRows part = group->parts[index];
        int64_t row = part.first_row - group->first_row;
        items[index] = (Multiplication){
            .input = group->gated + row * size, .matrix = &experts->down,
            .first_column = part.expert * hidden_size, .column_count = hidden_size,
            .output = group->expert_outputs + row * hidden_size, .row_count = part.row_count,
            .row_stride = hidden_size,
        };
    }
    RETURN_IF_FAILED(multiply_matrices(context, items, group->part_count));
    run_preemptible_tasks(context, add_expert_outputs, group,
                          divide_rounding_up(hidden_size, TASK_COLUMN_COUNT));
    return STATUS_OK;
}

Status run_experts(Context *context, const Experts *experts, const float *input, float *output,
                   int64_t token_count, float *buffer, int64_t buffer_row_count) {
    int64_t expert_count = experts->router.column_count, size = experts->down.depth;
    int64_t row_count = token_count * experts->active_count;
    int64_t logit_stride = round_up(expert_count, REDUCTION_LANE_COUNT);
    Multiplication *items =
        malloc(expert_count * (2 * sizeof(Multiplication) + sizeof(ExpertRows) + sizeof(int32_t)) +
               token_count * logit_stride * sizeof(float) +
               2 * row_count * (sizeof(float) + sizeof(int32_t)));
    if (!items) return STATUS_OUT_OF_MEMORY;
    Routing routing = {experts, context->instruction_set->apply_softmax, token_count, logit_stride};
    RowGroup group = {
        .routing = &routing, .parts = (ExpertRows *)(items + 2 * expert_count),
        .projections = buffer, .gated = buffer + 2 * size * buffer_row_count,
        .expert_outputs = buffer + 3 * size * buffer_row_count, .output = output,
    };
    routing.logits = (float *)(group.parts + expert_count);
    routing.selected_shares = routing.logits + token_count * logit_stride;
    routing.row_shares = routing.selected_shares + row_count;
    routing.selected_experts = (int32_t *)(routing.row_shares + row_count);
    routing.row_tokens = routing.selected_experts + row_count;
    routing.end_rows = routing.row_tokens + row_count;

    Status status = multiply_matrix(context, input, &experts->router, NULL, routing.logits,
                                    token_count, logit_stride);
    if (status == STATUS_OK) {
        run_preemptible_tasks(context, select_experts, &routing, token_count);
        sort_selections(&routing);
    }
    for (; status == STATUS_OK && group.first_row < row_count; group.first_row += group.row_count) {
        fill_group(&group, buffer_row_count);
        status = run_group(context, &group, input, items);
    }
    free(items);
    return status;
}
