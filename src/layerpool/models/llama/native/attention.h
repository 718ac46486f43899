/* Rotary position embedding and paged causal attention. Included by primitives.h.
 *
 * A token always reads keys and values from the float16 cache, its own included, and its softmax
 * spans the whole context at once. Its result is therefore independent of chunk boundaries.
 * integer_attention.h has the order for CACHE_INT16.
 */

#define MAX_FLOAT16 65504.0f

#include "entry_checksum.h"
#include "integer_cache.h"

/* Taylor series in float64, because libm's sin and cos differ between systems. angle >= 0. */
static void compute_rotations(const float *frequencies, int64_t count, float position,
                              float *cosines, float *sines) {
    for (int64_t index = 0; index < count; index++) {
        double angle = position * frequencies[index];
        double turn_count = (double)(int32_t)(angle * 0.15915494309189535 + 0.5);
        double remainder = angle - turn_count * 6.283185307179586;
        double square = remainder * remainder, cosine = 1, sine = 1;
        UNROLL for (int order = 24; order > 0; order -= 2) {
            cosine = 1 - cosine * square * (1.0 / (order * (order - 1)));
            sine = 1 - sine * square * (1.0 / (order * (order + 1)));
        }
        cosines[index] = (float)cosine;
        sines[index] = (float)(sine * remainder);
    }
}

INLINE int64_t get_projection_size(const AttentionJob *job) {
    return (job->query_head_count + 2 * job->key_head_count) * job->head_size;
}

INLINE float *get_projections(const AttentionJob *job, int64_t token) {
    return job->projections + token * get_projection_size(job);
}

/* Rotates one token's queries and keys in place, and writes its cache entry and checksum. */
static void store_token(const void *argument, int64_t token, int thread_index) {
    const AttentionJob *job = argument;
    int64_t half_size = job->head_size / 2, position = job->token_positions[token];
    float cosines[MAX_HEAD_SIZE / 2], sines[MAX_HEAD_SIZE / 2];
    compute_rotations(job->frequencies, half_size, (float)position, cosines, sines);
    float *projections = get_projections(job, token);
    for (int64_t head = 0; head < job->query_head_count + job->key_head_count; head++) {
        float *low = projections + head * job->head_size, *high = low + half_size;
        for (int64_t index = 0; index < half_size; index++) {
            float first = low[index], second = high[index];
            low[index] = first * cosines[index] - second * sines[index];
            high[index] = second * cosines[index] + first * sines[index];
        }
    }
    const float *source = projections + job->query_head_count * job->head_size;
    int64_t slot = get_cache_slot(job, job->token_rows[token], position), size = get_entry_size(job);
    uint16_t *entry = job->cache + slot * size;
    if (job->cache_type == CACHE_INT16) store_integer_entry(job, projections, entry);
    else
        for (int64_t index = 0; index < size; index += LANE_COUNT)
            store_float16(entry + index, clamp_vector(load_vector(source + index), MAX_FLOAT16));
    if (job->checksums) job->checksums[slot] = compute_row_checksum(entry, size);
}

/* Converts one head of entry_count entries, and prefetches that head of the next key group
 * unless next_entries is NULL. Returns their sums if is_summing; the head starts at first_word. */
INLINE EntrySums convert_entries(const uint16_t *entries, const uint16_t *next_entries,
                                 int64_t entry_size, int64_t entry_count, int64_t head_size,
                                 int64_t first_word, const bool is_summing, float *output) {
    EntrySums sums = {0};
    WordLanes multipliers = get_multipliers(first_word);
    for (int64_t entry = 0; entry < entry_count; entry++) {
        for (int64_t index = 0; next_entries && index < head_size; index += 32)
            __builtin_prefetch(next_entries + entry * entry_size + index, 0, 2);
        for (int64_t index = 0; index < head_size; index += LANE_COUNT)
            store_vector(output + entry * head_size + index,
                         load_float16(entries + entry * entry_size + index));
        if (is_summing)
            append_entry_sums(&sums, add_words((SumLanes){0}, entries + entry * entry_size,
                                               multipliers, head_size));
    }
    return sums;
}

INLINE void score_keys(const float *query, const float *keys, int64_t head_size, float *scores) {
    for (int start = 0; start < KEY_GROUP_SIZE; start += LANE_COUNT) {
        Vector products[LANE_COUNT];
        UNROLL for (int key = 0; key < LANE_COUNT; key++)
            products[key] = multiply_and_fold(query, keys + (start + key) * head_size, head_size);
        store_vector(scores + start, sum_each_vector(products));
    }
}

/* Replaces scores[0, count) by softmax(scale * scores). Overwrites the padding of the key group. */
static void apply_softmax(float *scores, int64_t count, float scale) {
    int64_t padded_count = divide_rounding_up(count, REDUCTION_LANE_COUNT) * REDUCTION_LANE_COUNT;
    for (int64_t index = count; index < padded_count; index++) scores[index] = -INFINITY;
    Vector maxima = broadcast_value(-INFINITY);
    for (int64_t index = 0; index < padded_count; index += LANE_COUNT)
        maxima = select_maximum(load_vector(scores + index), maxima);
    float lanes[LANE_COUNT], maximum = -INFINITY;
    store_vector(lanes, maxima);
    for (int lane = 0; lane < LANE_COUNT; lane++)
        maximum = lanes[lane] > maximum ? lanes[lane] : maximum;

    /* The padding contributes exp(-80), which vanishes in a sum that is at least 1. */
    Vector partials[PARTIAL_COUNT];
    UNROLL for (int part = 0; part < PARTIAL_COUNT; part++) partials[part] = broadcast_value(0);
    for (int64_t start = 0; start < padded_count; start += REDUCTION_LANE_COUNT)
        UNROLL for (int part = 0; part < PARTIAL_COUNT; part++) {
            float *address = scores + start + part * LANE_COUNT;
            Vector difference = add_vectors(load_vector(address), broadcast_value(-maximum));
            Vector power = compute_exp(multiply_vectors(difference, broadcast_value(scale)));
            store_vector(address, power);
            partials[part] = add_vectors(partials[part], power);
        }
    Vector factor = broadcast_value(1.0f / sum_lanes(fold_partials(partials)));
    for (int64_t index = 0; index < padded_count; index += LANE_COUNT)
        store_vector(scores + index, multiply_vectors(load_vector(scores + index), factor));
}

/* Continues one FMA chain per output element, in ascending position. */
INLINE void accumulate_values(const float *probabilities, const float *values, int64_t count,
                              int64_t head_size, float *output) {
    Vector sums[MAX_HEAD_SIZE / LANE_COUNT];
    int64_t vector_count = head_size / LANE_COUNT;
    for (int64_t index = 0; index < vector_count; index++)
        sums[index] = load_vector(output + index * LANE_COUNT);
    for (int64_t entry = 0; entry < count; entry++) {
        Vector probability = broadcast_value(probabilities[entry]);
        for (int64_t index = 0; index < vector_count; index++) {
            Vector value = load_vector(values + entry * head_size + index * LANE_COUNT);
            sums[index] = multiply_add(probability, value, sums[index]);
        }
    }
    for (int64_t index = 0; index < vector_count; index++)
        store_vector(output + index * LANE_COUNT, sums[index]);
}

/* The first pass reads keys and writes scores[head][token][query of the group][position]. The
 * second pass reads values and those scores as probabilities. */
INLINE void scan_cache(const AttentionJob *job, const AttentionTask *task, float *scores,
                       int64_t score_stride, EntrySums *sums, const int64_t head_size,
                       const bool is_value_pass) {
    _Alignas(64) float converted[KEY_GROUP_SIZE * MAX_HEAD_SIZE];
    memset(converted, 0, KEY_GROUP_SIZE * head_size * sizeof(float));
    int64_t group_size = job->query_head_count / job->key_head_count;
    int64_t row = job->token_rows[task->first_token];
    int64_t first_position = job->token_positions[task->first_token];
    int64_t end_position = first_position + task->token_count;
    for (int64_t start = 0; start < end_position; start += KEY_GROUP_SIZE) {
        int64_t entry_count = get_minimum(KEY_GROUP_SIZE, end_position - start);
        int64_t next_start = start + KEY_GROUP_SIZE < end_position ? start + KEY_GROUP_SIZE : 0;
        const uint16_t *entries = get_cache_entry(job, row, start);
        const uint16_t *next_entries = get_cache_entry(job, row, next_start);
        if (!next_start && !is_value_pass) next_entries += job->key_head_count * head_size;
        float *query_scores = scores + start;
        for (int64_t head = task->first_head; head < task->first_head + task->head_count; head++) {
            int64_t offset = (is_value_pass * job->key_head_count + head) * head_size;
            EntrySums run = convert_entries(entries + offset, next_entries + offset,
                                            get_entry_size(job), entry_count, head_size, offset, true,
                                            converted);
            merge_entry_sums(sums, run, start + entry_count);
            for (int64_t index = 0; index < task->token_count; index++) {
                int64_t token = task->first_token + index;
                int64_t count = get_minimum(KEY_GROUP_SIZE, first_position + index + 1 - start);
                for (int64_t query = head * group_size; query < (head + 1) * group_size; query++) {
                    if (is_value_pass)
                        accumulate_values(
                            query_scores, converted, count, head_size,
                            job->output + (token * job->query_head_count + query) * head_size);
                    else
                        score_keys(get_projections(job, token) + query * head_size, converted,
                                   head_size, query_scores);
                    query_scores += score_stride;
                }
            }
        }
    }
}

INLINE void run_attention_task(const AttentionJob *job, const AttentionTask *task, float *scores,
                               EntrySums *sums, const int64_t head_size) {
    int64_t group_size = job->query_head_count / job->key_head_count;
    int64_t first_position = job->token_positions[task->first_token];
    int64_t score_stride =
        divide_rounding_up(first_position + task->token_count, KEY_GROUP_SIZE) * KEY_GROUP_SIZE;
    scan_cache(job, task, scores, score_stride, sums, head_size, false);
    for (int64_t query = 0; query < task->head_count * task->token_count * group_size; query++) {
        int64_t position = first_position + query / group_size % task->token_count;
        apply_softmax(scores + query * score_stride, position + 1, 1.0f / sqrtf((float)head_size));
    }
    for (int64_t token = task->first_token; token < task->first_token + task->token_count; token++) {
        int64_t first_query = token * job->query_head_count + task->first_head * group_size;
        memset(job->output + first_query * head_size, 0,
               task->head_count * group_size * head_size * sizeof(float));
    }
    scan_cache(job, task, scores, score_stride, sums, head_size, true);
}

#include "attention_tiles.h"

#include "integer_attention.h"

static void attend_tokens(const void *argument, int64_t task_index, int thread_index) {
    const AttentionJob *job = argument;
    AttentionTask *task = &job->tasks[task_index];
    EntrySums sums = {0};
    float *scores = job->scratch + (job->has_task_scratch ? task_index : thread_index) * job->scratch_size;
    int64_t query_count = task->token_count * job->query_head_count / job->key_head_count;
    if (job->cache_type == CACHE_INT16) run_integer_task(job, task, scores, &sums);
    else if (query_count >= MIN_TILED_QUERY_COUNT || job->gathered.head_count)
        run_tiled_task(job, task, scores, &sums);
    /* A constant head size lets the compiler unroll the inner loops. */
    else if (job->head_size == 64) run_attention_task(job, task, scores, &sums, 64);
    else if (job->head_size == 128) run_attention_task(job, task, scores, &sums, 128);
    else run_attention_task(job, task, scores, &sums, job->head_size);
    if (task->sums_entries && job->checksums) record_task_sums(job, task, &sums);
}
