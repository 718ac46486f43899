/* Chooses the step and the base of each block of FORMAT_Q4_8. Included by primitives.h.
 *
 * Weights are in units of their group, and become step * level + base within -128..127. Each trial
 * assigns levels with an integer step and base, and then moves the base to the integer with the
 * least squared error, weighted by the importance of each input. A lane holds one block, so the
 * result does not depend on LANE_COUNT.
 */

#define MAX_LEVEL 15
#define STEP_TRIAL_COUNT 4
#define BASE_TRIAL_COUNT 5

typedef struct {
    float step[LANE_COUNT], base[LANE_COUNT], error[LANE_COUNT];
} Fit;

INLINE Vector round_vector(Vector vector) {
    return add_vectors(add_vectors(vector, broadcast_value(ROUNDING_OFFSET)),
                       broadcast_value(-ROUNDING_OFFSET));
}

INLINE Vector clamp_bases(Vector bases, Vector steps) {
    Vector limits = multiply_add(steps, broadcast_value(-MAX_LEVEL), broadcast_value(127));
    return select_minimum(select_maximum(round_vector(bases), broadcast_value(-128)), limits);
}

/* Replaces the lanes of best that the trial improves. */
INLINE void improve_steps(const float *weights, const float *importances, Vector importance_sums,
                          Vector steps, Vector bases, Fit *best) {
    Vector zero = broadcast_value(0), minus_one = broadcast_value(-1);
    Vector factors = divide_vectors(broadcast_value(1), steps);
    Vector negated_bases = multiply_vectors(bases, minus_one);
    Vector negated_steps = multiply_vectors(steps, minus_one), error_sums = zero, square_sums = zero;
    for (int index = 0; index < QUANTIZATION_BLOCK_SIZE * LANE_COUNT; index += LANE_COUNT) {
        Vector distance = add_vectors(load_vector(weights + index), negated_bases);
        Vector level = select_maximum(multiply_vectors(distance, factors), zero);
        level = round_vector(select_minimum(level, broadcast_value(MAX_LEVEL)));
        Vector error = multiply_add(level, negated_steps, distance);
        Vector weighted = multiply_vectors(error, load_vector(importances + index));
        error_sums = add_vectors(error_sums, weighted);
        square_sums = multiply_add(weighted, error, square_sums);
    }
    bases = clamp_bases(add_vectors(bases, divide_vectors(error_sums, importance_sums)), steps);
    Vector shifts = add_vectors(bases, negated_bases);
    Vector slopes =
        multiply_add(shifts, importance_sums, multiply_vectors(error_sums, broadcast_value(-2)));
    Fit trial;
    store_vector(trial.step, steps);
    store_vector(trial.base, bases);
    store_vector(trial.error, multiply_add(shifts, slopes, square_sums));
    for (int lane = 0; lane < LANE_COUNT; lane++) {
        bool is_better = trial.error[lane] < best->error[lane];
        best->step[lane] = is_better ? trial.step[lane] : best->step[lane];
        best->base[lane] = is_better ? trial.base[lane] : best->base[lane];
        best->error[lane] = is_better ? trial.error[lane] : best->error[lane];
    }
}

/* An input row is the blocks of one output, and scale has the positive importance of each column.
 * An output row is the step and the base of each block. */
static void fit_steps(const void *argument, int64_t task_index, int thread_index) {
    const RowJob *job = argument;
    int64_t row_block_count = job->column_count / QUANTIZATION_BLOCK_SIZE;
    int64_t first_row = task_index * job->task_row_count;
    int64_t end_block = get_minimum(first_row + job->task_row_count, job->row_count) * row_block_count;
    for (int64_t first = first_row * row_block_count; first < end_block; first += LANE_COUNT) {
        float weights[QUANTIZATION_BLOCK_SIZE * LANE_COUNT];
        float importances[QUANTIZATION_BLOCK_SIZE * LANE_COUNT];
        Fit best;
        for (int lane = 0; lane < LANE_COUNT; lane++) {
            int64_t block = get_minimum(first + lane, end_block - 1);
            const float *block_importances =
                job->scale + block % row_block_count * QUANTIZATION_BLOCK_SIZE;
            for (int index = 0; index < QUANTIZATION_BLOCK_SIZE; index++) {
                weights[index * LANE_COUNT + lane] =
                    job->input[block * QUANTIZATION_BLOCK_SIZE + index];
                importances[index * LANE_COUNT + lane] = block_importances[index];
            }
            best.step[lane] = 1, best.base[lane] = 0, best.error[lane] = INFINITY;
        }
        Vector minima = load_vector(weights), maxima = minima, importance_sums = broadcast_value(0);
        for (int index = 0; index < QUANTIZATION_BLOCK_SIZE * LANE_COUNT; index += LANE_COUNT) {
            minima = select_minimum(minima, load_vector(weights + index));
            maxima = select_maximum(maxima, load_vector(weights + index));
            importance_sums = add_vectors(importance_sums, load_vector(importances + index));
        }
        Vector centers = multiply_vectors(add_vectors(minima, maxima), broadcast_value(0.5f));
        Vector full_steps = round_vector(multiply_vectors(
            multiply_add(minima, broadcast_value(-1), maxima), broadcast_value(1.0f / MAX_LEVEL)));
        for (int step_trial = 0; step_trial < STEP_TRIAL_COUNT; step_trial++) {
            Vector steps = add_vectors(full_steps, broadcast_value(1 - step_trial));
            steps = select_minimum(select_maximum(steps, broadcast_value(1)),
                                   broadcast_value(255 / MAX_LEVEL));
            for (int base_trial = 0; base_trial < BASE_TRIAL_COUNT; base_trial++) {
                float center_level = 0.5f * MAX_LEVEL + 0.2f * (base_trial - BASE_TRIAL_COUNT / 2);
                Vector bases =
                    clamp_bases(multiply_add(steps, broadcast_value(-center_level), centers), steps);
                improve_steps(weights, importances, importance_sums, steps, bases, &best);
            }
        }
        improve_steps(weights, importances, importance_sums, load_vector(best.step),
                      load_vector(best.base), &best);
        for (int lane = 0; lane < get_minimum(LANE_COUNT, end_block - first); lane++) {
            job->output[2 * (first + lane)] = best.step[lane];
            job->output[2 * (first + lane) + 1] = best.base[lane];
        }
    }
}
