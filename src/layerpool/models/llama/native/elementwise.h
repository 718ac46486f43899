/* Reductions, exp, RMS normalization and SiLU. Included by primitives.h. */

#define PARTIAL_COUNT (REDUCTION_LANE_COUNT / LANE_COUNT)

/* A reduction adds element i to lane i % 16, then folds the 16 lanes in half four times. This
 * function performs the folds between vectors; sum_lanes and sum_each_vector perform the rest. */
INLINE Vector fold_partials(Vector partials[PARTIAL_COUNT]) {
    for (int width = PARTIAL_COUNT / 2; width > 0; width /= 2)
        for (int index = 0; index < width; index++)
            partials[index] = add_vectors(partials[index], partials[index + width]);
    return partials[0];
}

INLINE float sum_lanes(Vector vector) {
    float lanes[LANE_COUNT];
    store_vector(lanes, vector);
    for (int width = LANE_COUNT / 2; width > 0; width /= 2)
        for (int index = 0; index < width; index++) lanes[index] += lanes[index + width];
    return lanes[0];
}

INLINE Vector multiply_and_fold(const float *left, const float *right, int64_t size) {
    Vector partials[PARTIAL_COUNT];
    UNROLL for (int part = 0; part < PARTIAL_COUNT; part++) partials[part] = broadcast_value(0);
    for (int64_t start = 0; start < size; start += REDUCTION_LANE_COUNT)
        UNROLL for (int part = 0; part < PARTIAL_COUNT; part++) {
            int64_t index = start + part * LANE_COUNT;
            partials[part] =
                multiply_add(load_vector(left + index), load_vector(right + index), partials[part]);
        }
    return fold_partials(partials);
}

INLINE Vector clamp_vector(Vector vector, float limit) {
    return select_minimum(broadcast_value(limit), select_maximum(broadcast_value(-limit), vector));
}

/* exp(x) = 2^n exp(r) with |r| <= ln(2) / 2. Clamping x to [-80, 80] avoids subnormal results. */
INLINE Vector compute_exp(Vector argument) {
    static const float taylor_coefficients[] = {1.0f / 720, 1.0f / 120, 1.0f / 24, 1.0f / 6,
                                                0.5f,       1.0f,       1.0f};
    /* Adding this rounds to an integer, and leaves n + 127 in the low bits of the mantissa. */
    const float rounding_offset = 0x1.8p23f + 127;
    argument = clamp_vector(argument, 80);
    Vector biased =
        multiply_add(argument, broadcast_value(0x1.715476p0f), broadcast_value(rounding_offset));
    Vector exponent = add_vectors(biased, broadcast_value(-rounding_offset));
    Vector remainder = multiply_add(exponent, broadcast_value(-0x1.62e43p-1f), argument);
    remainder = multiply_add(exponent, broadcast_value(0x1.05c61p-29f), remainder);
    Vector sum = broadcast_value(1.0f / 5040);
    UNROLL for (int index = 0; index < 7; index++)
        sum = multiply_add(sum, remainder, broadcast_value(taylor_coefficients[index]));
    return multiply_vectors(sum, shift_into_exponent(biased));
}

static void normalize_rows(const void *argument, int64_t task_index, int thread_index) {
    const RowJob *job = argument;
    int64_t size = job->column_count, first_row = task_index * job->task_row_count;
    int64_t end_row = get_minimum(first_row + job->task_row_count, job->row_count);
    for (int64_t row = first_row; row < end_row; row++) {
        const float *input = job->input + row * size;
        float mean_square = sum_lanes(multiply_and_fold(input, input, size)) / (float)size;
        Vector factor = broadcast_value(1.0f / sqrtf(mean_square + job->epsilon));
        for (int64_t index = 0; index < size; index += LANE_COUNT)
            store_vector(job->output + row * size + index,
                         multiply_vectors(multiply_vectors(load_vector(input + index), factor),
                                          load_vector(job->scale + index)));
    }
}

/* An input row is column_count gates followed by column_count values: SiLU(gate) * value. */
static void gate_rows(const void *argument, int64_t task_index, int thread_index) {
    const RowJob *job = argument;
    int64_t size = job->column_count, first_row = task_index * job->task_row_count;
    int64_t end_row = get_minimum(first_row + job->task_row_count, job->row_count);
    for (int64_t row = first_row; row < end_row; row++) {
        const float *input = job->input + 2 * row * size;
        for (int64_t index = 0; index < size; index += LANE_COUNT) {
            Vector gate = load_vector(input + index);
            Vector power = compute_exp(multiply_vectors(gate, broadcast_value(-1)));
            Vector activation = divide_vectors(gate, add_vectors(power, broadcast_value(1)));
            store_vector(job->output + row * size + index,
                         multiply_vectors(activation, load_vector(input + size + index)));
        }
    }
}
