/* The entries of CACHE_INT16, and the queries that meet them. Included by attention.h.
 *
 * An entry has 16-bit integers for its key heads and its value heads, and then a HeadScales for
 * each head. A key or a query is scaled to a Euclidean norm of 32,767, so that no dot product
 * exceeds 31 bits.
 */

#define MAX_KEY_NORM 32767.0f
#define MAX_VALUE_LEVEL 4095.0f
#define MAX_WEIGHT_LEVEL 8191.0f /* 64 keys * 4,095 * 8,191 < 2^31 */

typedef struct __attribute__((may_alias)) {
    float key_scale;      /* NaN if the key or the value has a NaN */
    float value_exponent; /* a value is its integer * 2^value_exponent / MAX_VALUE_LEVEL */
} HeadScales;

INLINE HeadScales *get_head_scales(const AttentionJob *job, const uint16_t *entry, int64_t head) {
    return (HeadScales *)(entry + 2 * job->key_head_count * job->head_size) + head;
}

/* 2^argument for argument < 127, within 4e-6. It is exactly 1 at 0, and 0 below -126.5. */
INLINE Vector compute_exp2(Vector argument) {
    const float rounding_offset = ROUNDING_OFFSET + 127; /* as in compute_exp */
    static const float coefficients[] = {0.0559064f, 0.2402410f, 0.6931242f, 1.0f};
    argument = select_maximum(broadcast_value(-127), argument);
    Vector biased = add_vectors(argument, broadcast_value(rounding_offset));
    Vector remainder =
        subtract_vectors(argument, subtract_vectors(biased, broadcast_value(rounding_offset)));
    Vector sum = broadcast_value(0.0095828f);
    UNROLL for (int index = 0; index < 4; index++)
        sum = multiply_add(sum, remainder, broadcast_value(coefficients[index]));
    return multiply_vectors(sum, shift_into_exponent(biased));
}

INLINE float get_first_lane(Vector vector) {
    float lanes[LANE_COUNT];
    store_vector(lanes, vector);
    return lanes[0];
}

/* size is a multiple of 16. */
INLINE void round_to_int16(const float *restrict input, int64_t size, float factor,
                           uint16_t *restrict output) {
    for (int64_t start = 0; start < size; start += 16)
        PRAGMA(GCC unroll 1) for (int index = 0; index < 16; index++)
            output[start + index] =
                (uint16_t)encode_float32(input[start + index] * factor + ROUNDING_OFFSET);
}

/* Returns the scale of the integers. */
INLINE float quantize_key(const float *key, int64_t size, uint16_t *output) {
    float norm = sqrtf(sum_lanes(multiply_and_fold(key, key, size)));
    norm = norm < 0x1p-40f ? 0x1p-40f : norm;
    round_to_int16(key, size, MAX_KEY_NORM / norm, output);
    return norm * (1 / MAX_KEY_NORM);
}

INLINE void quantize_value(const float *value, int64_t size, uint16_t *output, HeadScales *scales) {
    int32_t max_bits = encode_float32(0x1p-24f); /* integer comparisons also order NaN */
    for (int64_t index = 0; index < size; index++) {
        int32_t bits = encode_float32(value[index]) & 0x7FFFFFFF;
        max_bits = bits > max_bits ? bits : max_bits;
    }
    if (isnan(decode_float32(max_bits))) scales->key_scale = NAN, max_bits = encode_float32(1);
    /* The bits of a float32, as a fixed-point number, are at most 0.087 below its logarithm. */
    scales->value_exponent = (float)max_bits * 0x1p-23f - (127 - 0.09f);
    float inverse = get_first_lane(compute_exp2(broadcast_value(-scales->value_exponent)));
    round_to_int16(value, size, MAX_VALUE_LEVEL * inverse, output);
}

/* Writes one token's entry. Each query head becomes its integers, followed by their scale. */
static void store_integer_entry(const AttentionJob *job, float *projections, uint16_t *entry) {
    int64_t size = job->head_size, head_count = job->key_head_count;
    float *keys = projections + job->query_head_count * size;
    for (float *address = projections; address < keys + 2 * head_count * size; address += LANE_COUNT)
        store_vector(address, clamp_vector(load_vector(address), MAX_FLOAT16));
    for (int64_t head = 0; head < head_count; head++) {
        HeadScales *scales = get_head_scales(job, entry, head);
        scales->key_scale = quantize_key(keys + head * size, size, entry + head * size);
        quantize_value(keys + (head_count + head) * size, size, entry + (head_count + head) * size,
                       scales);
    }
    char *padding = (char *)get_head_scales(job, entry, head_count);
    memset(padding, 0, (char *)(entry + get_entry_size(job)) - padding);
    float softmax_scale = 0x1.715476p0f / sqrtf((float)size); /* with log2(e) */
    for (float *query = projections; query < keys; query += size) {
        uint16_t integers[MAX_HEAD_SIZE];
        query[size / 2] = quantize_key(query, size, integers) * softmax_scale;
        memcpy(query, integers, size * sizeof(uint16_t));
    }
}
