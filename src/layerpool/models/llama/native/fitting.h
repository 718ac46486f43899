/* Chooses the 16 levels of each block of 32 weights. Included by primitives.h.
 *
 * A weight becomes scale * level - offset. Each attempt assigns levels with a clipped or widened
 * range, and fits scale and offset to them by least squares; the last attempts refine the best
 * fit. A lane holds one block, so the result does not depend on LANE_COUNT.
 */

#define MAX_LEVEL 15
#define RANGE_STEP_COUNT 4 /* for each end of the range */
#define REFINEMENT_COUNT 2

typedef struct {
    float scale[LANE_COUNT], offset[LANE_COUNT], error[LANE_COUNT];
} Fit;

/* Replaces the lanes of best that the levels of trial improve. Errors omit the sum of squares. */
INLINE void improve_fit(const float *weights, const float *weight_sums, const Fit *trial, Fit *best) {
    Vector offset = load_vector(trial->offset), zero = broadcast_value(0);
    Vector factor = divide_vectors(
        broadcast_value(1), select_maximum(load_vector(trial->scale), broadcast_value(0x1p-60f)));
    Vector level_sum = zero, square_sum = zero, product_sum = zero;
    for (int index = 0; index < QUANTIZATION_BLOCK_SIZE; index++) {
        Vector weight = load_vector(weights + index * LANE_COUNT);
        Vector level = multiply_vectors(add_vectors(weight, offset), factor);
        level = select_minimum(select_maximum(level, zero), broadcast_value(MAX_LEVEL));
        level = add_vectors(add_vectors(level, broadcast_value(ROUNDING_OFFSET)),
                            broadcast_value(-ROUNDING_OFFSET));
        level_sum = add_vectors(level_sum, level);
        square_sum = multiply_add(level, level, square_sum);
        product_sum = multiply_add(level, weight, product_sum);
    }
    float levels[LANE_COUNT], squares[LANE_COUNT], products[LANE_COUNT];
    store_vector(levels, level_sum);
    store_vector(squares, square_sum);
    store_vector(products, product_sum);
    for (int lane = 0; lane < LANE_COUNT; lane++) {
        float mean_level = levels[lane] / QUANTIZATION_BLOCK_SIZE;
        float mean_weight = weight_sums[lane] / QUANTIZATION_BLOCK_SIZE;
        float covariance = products[lane] - mean_level * weight_sums[lane];
        float variance = squares[lane] - mean_level * levels[lane]; /* zero for equal levels */
        float scale = covariance / variance;
        float offset = scale * mean_level - mean_weight;
        float error = -scale * covariance;
        if (variance > 0 && scale >= 0 && offset >= 0 && error < best->error[lane]) {
            best->scale[lane] = scale;
            best->offset[lane] = offset;
            best->error[lane] = error;
        }
    }
}

/* An input row is one block. An output row is its scale and its offset, neither negative. */
static void fit_blocks(const void *argument, int64_t task_index, int thread_index) {
    const RowJob *job = argument;
    int64_t first_row = task_index * job->task_row_count;
    int64_t end_row = get_minimum(first_row + job->task_row_count, job->row_count);
    for (; first_row < end_row; first_row += LANE_COUNT) {
        float weights[QUANTIZATION_BLOCK_SIZE * LANE_COUNT], sums[LANE_COUNT];
        Fit full_range, best, trial;
        for (int lane = 0; lane < LANE_COUNT; lane++) {
            int64_t row = get_minimum(first_row + lane, end_row - 1);
            float minimum = 0, maximum = 0, sum = 0;
            for (int index = 0; index < QUANTIZATION_BLOCK_SIZE; index++) {
                float weight = job->input[row * QUANTIZATION_BLOCK_SIZE + index];
                weights[index * LANE_COUNT + lane] = weight;
                minimum = weight < minimum ? weight : minimum;
                maximum = weight > maximum ? weight : maximum;
                sum += weight;
            }
            sums[lane] = sum;
            full_range.scale[lane] = (maximum - minimum) / MAX_LEVEL;
            full_range.offset[lane] = 0 - minimum;
            full_range.error[lane] = INFINITY;
        }
        best = full_range;
        for (int attempt = 0; attempt < RANGE_STEP_COUNT * RANGE_STEP_COUNT; attempt++) {
            float low_clip = 0.3f * (attempt / RANGE_STEP_COUNT - 1); /* in levels */
            float high_clip = 0.3f * (attempt % RANGE_STEP_COUNT - 1);
            for (int lane = 0; lane < LANE_COUNT; lane++) {
                float scale = full_range.scale[lane];
                trial.scale[lane] = scale * (1 - (low_clip + high_clip) / MAX_LEVEL);
                trial.offset[lane] = full_range.offset[lane] - low_clip * scale;
            }
            improve_fit(weights, sums, &trial, &best);
        }
        for (int attempt = 0; attempt < REFINEMENT_COUNT; attempt++) {
            trial = best;
            improve_fit(weights, sums, &trial, &best);
        }
        for (int lane = 0; lane < get_minimum(LANE_COUNT, end_row - first_row); lane++) {
            job->output[2 * (first_row + lane)] = best.scale[lane];
            job->output[2 * (first_row + lane) + 1] = best.offset[lane];
        }
    }
}
