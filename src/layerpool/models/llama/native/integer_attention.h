/* Causal attention over CACHE_INT16. Included by attention.h; see journal/integer-attention.md.
 *
 * A query visits the keys in spans of 64, which start at multiples of 64 whatever the chunks are.
 * Its scores are exact integer dot products. Its weights are rounded to integers relative to the
 * span's largest, so the span's sum of values is exact too. Only the spans are added in float32.
 * A weight includes the scale of its value, and all logarithms have base 2.
 *
 * attend_tile has a query in each lane, and attend_query a key or a dimension. Both give equal
 * bits: a key after a query's position has the weight 0, which changes no sum.
 */

#define SPAN_KEY_COUNT 64
#define TILE_VECTOR_COUNT 3 /* of queries */
#define TILE_WIDTH (TILE_VECTOR_COUNT * LANE_COUNT)
#define PAIR_ROW_COUNT (LANE_COUNT == 16 ? 8 : 4) /* keys or dimensions that meet a tile at once */
#define QUERY_VECTOR_COUNT 4                      /* of dimensions that meet one query at once */
#define STEP_DIMENSION_COUNT 128                  /* of the heads that are prefetched together */
#define MIN_LOGARITHM (-1e30f)                    /* below every score, and finite */

typedef uint32_t Pair __attribute__((may_alias)); /* two 16-bit integers */
typedef uint32_t PairVector __attribute__((vector_size(4 * LANE_COUNT), aligned(2), may_alias));
typedef IntegerVector PairSums[PAIR_ROW_COUNT][QUERY_VECTOR_COUNT];

/* The rows of a state, which has one column for each query. The query's pairs follow its outputs. */
enum { STATE_SCALE, STATE_MAXIMUM, STATE_SUM, STATE_OUTPUTS };

/* One key-value head in one span. */
typedef struct {
    const uint16_t *keys[SPAN_KEY_COUNT / KEY_GROUP_SIZE]; /* the first of each group */
    int64_t start, padded_count;                           /* whole groups */
    int64_t head_size, entry_size, output_size;            /* the last includes padding */
    _Alignas(64) float key_scales[SPAN_KEY_COUNT], value_exponents[SPAN_KEY_COUNT],
        value_inverses[SPAN_KEY_COUNT];
    /* Of two consecutive keys: [key / 2, output_size], in the order of get_output_index. */
    _Alignas(64) Pair values[SPAN_KEY_COUNT / 2 * MAX_HEAD_SIZE];
} Span;

/* Adjacent heads in one span. Their keys or their values in an entry are one run of memory. */
typedef struct {
    int64_t start, end, first_head, head_count;
} Step;

/* Prefetches a step in address order, spread over call_count calls, because a burst stalls. */
typedef struct {
    const AttentionJob *job;
    int64_t row;
    Step step;
    int64_t call_count, credit;
} Prefetcher;

INLINE void prefetch_range(const void *address, int64_t size_bytes) {
    for (int64_t offset = 0; offset < size_bytes; offset += CACHE_LINE_BYTES)
        __builtin_prefetch((const char *)address + offset, 0, 3);
}

static void advance_prefetcher(Prefetcher *prefetcher) {
    const AttentionJob *job = prefetcher->job;
    Step *step = &prefetcher->step;
    int64_t run_bytes = step->head_count * job->head_size * sizeof(uint16_t);
    for (prefetcher->credit += SPAN_KEY_COUNT; prefetcher->credit > 0 && step->start < step->end;
         prefetcher->credit -= prefetcher->call_count) {
        const uint16_t *entry = get_cache_entry(job, prefetcher->row, step->start++);
        prefetch_range(entry + step->first_head * job->head_size, run_bytes);
        prefetch_range(entry + (job->key_head_count + step->first_head) * job->head_size, run_bytes);
        prefetch_range(get_head_scales(job, entry, step->first_head), 1);
    }
}

INLINE PairVector get_bits(Vector vector) {
    PairVector bits;
    memcpy(&bits, &vector, sizeof(bits));
    return bits;
}

INLINE PairVector join_low_halves(PairVector low, PairVector high) {
    return (low & 0xFFFF) | high << 16;
}

/* A vector of even dimensions precedes the vector of the odd ones between them. */
INLINE uint64_t get_output_index(uint64_t dimension) {
    return dimension / (2 * LANE_COUNT) * (2 * LANE_COUNT) + dimension % 2 * LANE_COUNT +
           dimension / 2 % LANE_COUNT;
}

INLINE void sum_head_entries(const AttentionJob *job, const uint16_t *keys, int64_t head,
                             int64_t start, int64_t end, EntrySums *sums, const int64_t head_size) {
    const uint16_t scale_word_count = sizeof(HeadScales) / sizeof(uint16_t);
    int64_t key_word = head * head_size, value_offset = job->key_head_count * head_size;
    int64_t scale_word = 2 * value_offset + head * scale_word_count;
    int64_t vector_word = scale_word / VECTOR_WORD_COUNT * VECTOR_WORD_COUNT; /* has those scales */
    WordLanes is_scale = (WordLanes)(get_word_indexes(vector_word - scale_word) < scale_word_count);
    WordLanes scale_multipliers = get_multipliers(vector_word) & is_scale;
    WordLanes key_multipliers = get_multipliers(key_word);
    WordLanes value_multipliers = get_multipliers(key_word + value_offset);
    EntrySums run = {0};
    for (int64_t entry_size = get_entry_size(job); start < end; start++, keys += entry_size) {
        WordLanes scales = *(const WordLanes *)(keys + vector_word - key_word);
        SumLanes entry_sums = add_word_products((SumLanes){0}, scales, scale_multipliers);
        entry_sums = add_words(entry_sums, keys, key_multipliers, head_size);
        append_entry_sums(&run, add_words(entry_sums, keys + value_offset, value_multipliers, head_size));
    }
    merge_entry_sums(sums, run, end);
}

/* Adds one head's keys, values and scales at the positions [start, end) of one key group. */
static void sum_key_group(const AttentionJob *job, const uint16_t *keys, int64_t head, int64_t start,
                          int64_t end, EntrySums *sums) {
    if (job->head_size == 64) sum_head_entries(job, keys, head, start, end, sums, 64);
    else if (job->head_size == 128) sum_head_entries(job, keys, head, start, end, sums, 128);
    else sum_head_entries(job, keys, head, start, end, sums, job->head_size);
}

/* Keys from end_position on get zero scales. Their integers are arbitrary, as are the padding's.
 * Unless sums is NULL, it receives the entries, whose keys then stay in the processor's cache. */
static void load_span(const AttentionJob *job, int64_t row, int64_t head, int64_t end_position,
                      Span *restrict span, Prefetcher *prefetcher, EntrySums *sums) {
    int64_t count = get_minimum(SPAN_KEY_COUNT, end_position - span->start);
    int64_t head_size = span->head_size, entry_size = span->entry_size;
    span->padded_count = round_up(count, KEY_GROUP_SIZE);
    for (int64_t first = 0; first < count; first += KEY_GROUP_SIZE) {
        const uint16_t *entry = get_cache_entry(job, row, span->start + first);
        const uint16_t *values = entry + (job->key_head_count + head) * head_size;
        span->keys[first / KEY_GROUP_SIZE] = entry + head * head_size;
        advance_prefetcher(prefetcher);
        for (int64_t key = first; key < first + KEY_GROUP_SIZE; key++, entry += entry_size) {
            HeadScales scales = key < count ? *get_head_scales(job, entry, head) : (HeadScales){0};
            span->key_scales[key] = scales.key_scale;
            span->value_exponents[key] = scales.value_exponent;
        }
        for (int64_t key = first; key < get_minimum(first + KEY_GROUP_SIZE, count); key += 2) {
            PairVector *output = (PairVector *)(span->values + key / 2 * span->output_size);
            for (int64_t index = 0; index < head_size; index += 2 * LANE_COUNT) {
                PairVector even = *(const PairVector *)(values + index);
                PairVector odd = *(const PairVector *)(values + entry_size + index);
                *output++ = join_low_halves(even, odd);
                *output++ = even >> 16 | (odd & 0xFFFF0000);
            }
            values += 2 * entry_size;
        }
        if (sums)
            sum_key_group(job, span->keys[first / KEY_GROUP_SIZE], head, span->start + first,
                          span->start + get_minimum(first + KEY_GROUP_SIZE, count), sums);
    }
    for (int64_t key = 0; key < span->padded_count; key += LANE_COUNT)
        store_vector(span->value_inverses + key,
                     compute_exp2(subtract_vectors(broadcast_value(0),
                                                   load_vector(span->value_exponents + key))));
}

#define FOR_EACH_PAIR_SUM(row_count, vector_count)   \
    UNROLL for (int row = 0; row < row_count; row++) \
        UNROLL for (int vector = 0; vector < vector_count; vector++)

/* sums[row][vector] is the sum over step_count steps, a multiple of 8, of the products of
 * vectors[step * vector_step + vector * LANE_COUNT] and pairs[step * pair_step + row * row_stride]. */
INLINE void multiply_pairs(const Pair *vectors, int64_t vector_step, const Pair *pairs,
                           int64_t pair_step, int64_t row_stride, int64_t step_count,
                           const int row_count, const int vector_count, PairSums sums) {
    FOR_EACH_PAIR_SUM(row_count, vector_count) sums[row][vector] = broadcast_integer(0);
    if (step_count < 8) __builtin_unreachable();
    PRAGMA(GCC unroll 1) for (int64_t first = 0; first < step_count; first += 2)
        UNROLL for (int step = 0; step < 2; step++, vectors += vector_step, pairs += pair_step)
            FOR_EACH_PAIR_SUM(row_count, vector_count) sums[row][vector] = add_pair_products(
                sums[row][vector], broadcast_integer(pairs[row * row_stride]),
                (IntegerVector)((const PairVector *)vectors)[vector]);
}

INLINE Vector compute_logarithms(IntegerVector products, Vector key_scales, Vector query_scales,
                                 Vector value_exponents) {
    return multiply_add(multiply_vectors(convert_integers(products), key_scales), query_scales,
                        value_exponents);
}

/* Returns float32 values whose low 16 bits are the integer weights. */
INLINE Vector compute_weights(Vector logarithms, Vector span_maxima, Vector value_inverses,
                              Vector *sums) {
    Vector powers = compute_exp2(subtract_vectors(logarithms, span_maxima));
    *sums = multiply_add(powers, value_inverses, *sums);
    return multiply_add(powers, broadcast_value(MAX_WEIGHT_LEVEL), broadcast_value(ROUNDING_OFFSET));
}

/* The factors that bring the earlier spans' sums and this span's to their common maximum. */
typedef struct {
    Vector earlier, span, maxima;
} Rescaling;

INLINE Rescaling create_rescaling(Vector earlier_maxima, Vector span_maxima) {
    Vector maxima = select_maximum(span_maxima, earlier_maxima);
    return (Rescaling){compute_exp2(subtract_vectors(earlier_maxima, maxima)),
                       compute_exp2(subtract_vectors(span_maxima, maxima)), maxima};
}

INLINE Vector merge_sums(Vector earlier_sums, Vector span_sums, const Rescaling *rescaling) {
    return multiply_add(span_sums, rescaling->span, multiply_vectors(earlier_sums, rescaling->earlier));
}

INLINE void merge_outputs(float *outputs, IntegerVector span_sums, const Rescaling *rescaling) {
    store_vector(outputs, merge_sums(load_vector(outputs), convert_integers(span_sums), rescaling));
}

/* state has one column. */
static void attend_query(const Span *span, float *state, int64_t position, Prefetcher *prefetcher) {
    const PairVector *query = (const PairVector *)(state + STATE_OUTPUTS + span->output_size);
    _Alignas(64) float logarithms[SPAN_KEY_COUNT], lanes[LANE_COUNT];
    _Alignas(64) uint16_t weights[SPAN_KEY_COUNT];
    int64_t count = span->padded_count;
    for (int64_t first = 0; first < count; first += LANE_COUNT) {
        if (first % KEY_GROUP_SIZE == 0) advance_prefetcher(prefetcher);
        const uint16_t *keys =
            span->keys[first / KEY_GROUP_SIZE] + first % KEY_GROUP_SIZE * span->entry_size;
        IntegerVector products[LANE_COUNT];
        UNROLL for (int key = 0; key < LANE_COUNT; key++) products[key] = broadcast_integer(0);
        int64_t index = 0; /* beyond head_size, the query has zeros */
        PRAGMA(GCC unroll 1) do {
            const uint16_t *address = keys + index;
            UNROLL for (int key = 0; key < LANE_COUNT; key++, address += span->entry_size)
                products[key] =
                    add_pair_products(products[key], (IntegerVector)query[index / (2 * LANE_COUNT)],
                                      (IntegerVector)(*(const PairVector *)address));
        } while ((index += 2 * LANE_COUNT) < span->head_size);
        store_vector(logarithms + first,
                     compute_logarithms(sum_each_integer_vector(products),
                                        load_vector(span->key_scales + first),
                                        broadcast_value(state[STATE_SCALE]),
                                        load_vector(span->value_exponents + first)));
    }
    for (int64_t key = get_maximum(0, position + 1 - span->start); key < count; key++)
        logarithms[key] = -INFINITY;
    Vector maxima = broadcast_value(MIN_LOGARITHM), partials[PARTIAL_COUNT];
    for (int64_t key = 0; key < count; key += LANE_COUNT)
        maxima = select_maximum(load_vector(logarithms + key), maxima);
    store_vector(lanes, maxima);
    UNROLL for (int width = LANE_COUNT / 2; width > 0; width /= 2)
        UNROLL for (int lane = 0; lane < width; lane++)
            lanes[lane] = lanes[lane] > lanes[lane + width] ? lanes[lane] : lanes[lane + width];
    maxima = broadcast_value(lanes[0]);
    UNROLL for (int part = 0; part < PARTIAL_COUNT; part++) partials[part] = broadcast_value(0);
    for (int64_t key = 0; key < count;)
        UNROLL for (int part = 0; part < PARTIAL_COUNT; part++, key += LANE_COUNT) {
            PairVector bits = get_bits(compute_weights(load_vector(logarithms + key), maxima,
                                                       load_vector(span->value_inverses + key),
                                                       &partials[part]));
            typedef uint16_t Weights __attribute__((vector_size(2 * LANE_COUNT), may_alias));
            *(Weights *)(weights + key) = __builtin_convertvector(bits, Weights);
        }
    Rescaling rescaling = create_rescaling(broadcast_value(state[STATE_MAXIMUM]), maxima);
    state[STATE_MAXIMUM] = get_first_lane(rescaling.maxima);
    state[STATE_SUM] = get_first_lane(merge_sums(broadcast_value(state[STATE_SUM]),
                                                 broadcast_value(sum_lanes(fold_partials(partials))),
                                                 &rescaling));
    for (int64_t index = 0; index < span->output_size; index += QUERY_VECTOR_COUNT * LANE_COUNT) {
        PairSums sums;
        multiply_pairs(span->values + index, span->output_size, (const Pair *)weights, 1, 0, count / 2,
                       1, QUERY_VECTOR_COUNT, sums);
        FOR_EACH_PAIR_SUM(1, QUERY_VECTOR_COUNT)
            merge_outputs(state + STATE_OUTPUTS + index + vector * LANE_COUNT, sums[row][vector],
                          &rescaling);
    }
}

/* Writes the weights of one vector of queries, as [key / 2, TILE_WIDTH]. */
static Rescaling weigh_keys(const Span *span, float *state, const float *logarithms, int64_t count,
                            Pair *weights) {
    Vector maxima[4], partials[REDUCTION_LANE_COUNT];
    UNROLL for (int part = 0; part < 4; part++) maxima[part] = broadcast_value(MIN_LOGARITHM);
    for (int64_t key = 0; key < count;)
        UNROLL for (int part = 0; part < 4; part++, key++)
            maxima[part] = select_maximum(load_vector(logarithms + key * TILE_WIDTH), maxima[part]);
    Vector span_maxima =
        select_maximum(select_maximum(maxima[0], maxima[1]), select_maximum(maxima[2], maxima[3]));
    PRAGMA(GCC unroll 1) for (int part = 0; part < REDUCTION_LANE_COUNT; part += 2) {
        Vector sums[2] = {broadcast_value(0), broadcast_value(0)};
        for (int64_t key = part; key < count; key += REDUCTION_LANE_COUNT) {
            PairVector bits[2];
            UNROLL for (int index = 0; index < 2; index++)
                bits[index] = get_bits(compute_weights(
                    load_vector(logarithms + (key + index) * TILE_WIDTH), span_maxima,
                    broadcast_value(span->value_inverses[key + index]), &sums[index]));
            *(PairVector *)(weights + (uint64_t)key / 2 * TILE_WIDTH) = join_low_halves(bits[0], bits[1]);
        }
        partials[part] = sums[0], partials[part + 1] = sums[1];
    }
    UNROLL for (int width = REDUCTION_LANE_COUNT / 2; width > 0; width /= 2)
        UNROLL for (int part = 0; part < width; part++)
            partials[part] = add_vectors(partials[part], partials[part + width]);
    float *state_maxima = state + STATE_MAXIMUM * TILE_WIDTH, *sums = state + STATE_SUM * TILE_WIDTH;
    Rescaling rescaling = create_rescaling(load_vector(state_maxima), span_maxima);
    store_vector(state_maxima, rescaling.maxima);
    store_vector(sums, merge_sums(load_vector(sums), partials[0], &rescaling));
    return rescaling;
}

/* state has TILE_WIDTH columns. positions ascend. */
INLINE void attend_tile(const Span *span, float *state, const int32_t *positions,
                        Prefetcher *prefetcher, const int vector_count) {
    const Pair *queries = (const Pair *)state + (STATE_OUTPUTS + span->output_size) * TILE_WIDTH;
    _Alignas(64) float logarithms[SPAN_KEY_COUNT * TILE_WIDTH];
    _Alignas(64) Pair weights[SPAN_KEY_COUNT / 2 * TILE_WIDTH];
    const int query_count = vector_count * LANE_COUNT;
    int64_t count = get_minimum(span->padded_count,
                                round_up(positions[query_count - 1] + 1 - span->start, KEY_GROUP_SIZE));
    if (count <= 0) return;
    PairSums sums;
    for (uint64_t key = 0; key < (uint64_t)count; key += PAIR_ROW_COUNT) {
        advance_prefetcher(prefetcher);
        const uint16_t *keys = span->keys[key / KEY_GROUP_SIZE] + key % KEY_GROUP_SIZE * span->entry_size;
        multiply_pairs(queries, TILE_WIDTH, (const Pair *)keys, 1, span->entry_size / 2,
                       span->head_size / 2, PAIR_ROW_COUNT, vector_count, sums);
        FOR_EACH_PAIR_SUM(PAIR_ROW_COUNT, vector_count) store_vector(
            logarithms + (key + row) * TILE_WIDTH + vector * LANE_COUNT,
            compute_logarithms(sums[row][vector], broadcast_value(span->key_scales[key + row]),
                               load_vector(state + STATE_SCALE * TILE_WIDTH + vector * LANE_COUNT),
                               broadcast_value(span->value_exponents[key + row])));
    }
    for (int query = 0; query < query_count && positions[query] + 1 < span->start + count; query++)
        for (int64_t key = get_maximum(0, positions[query] + 1 - span->start); key < count; key++)
            logarithms[key * TILE_WIDTH + query] = -INFINITY;
    Rescaling rescalings[TILE_VECTOR_COUNT];
    for (int query = 0; query < query_count; query += LANE_COUNT)
        rescalings[query / LANE_COUNT] =
            weigh_keys(span, state + query, logarithms + query, count, weights + query);
    for (int64_t index = 0; index < round_up(span->head_size, 2 * LANE_COUNT); index += PAIR_ROW_COUNT) {
        advance_prefetcher(prefetcher);
        multiply_pairs(weights, TILE_WIDTH, span->values + index, span->output_size, 1, count / 2,
                       PAIR_ROW_COUNT, vector_count, sums);
        FOR_EACH_PAIR_SUM(PAIR_ROW_COUNT, vector_count)
            merge_outputs(state + (STATE_OUTPUTS + index + row) * TILE_WIDTH + vector * LANE_COUNT,
                          sums[row][vector], &rescalings[vector]);
    }
}

static __attribute__((noinline)) void dispatch_query_tile(const Span *span, float *state,
                                                          const int32_t *positions,
                                                          int64_t query_count, Prefetcher *prefetcher) {
    if (query_count <= LANE_COUNT) attend_tile(span, state, positions, prefetcher, 1);
    else if (query_count <= 2 * LANE_COUNT) attend_tile(span, state, positions, prefetcher, 2);
    else attend_tile(span, state, positions, prefetcher, TILE_VECTOR_COUNT);
}

/* The states of a task: for each key-value head, state_count states of width queries. The queries
 * are numbered by token and then by head. */
typedef struct {
    float *values;
    int64_t width, row_count, state_count, query_count, output_size;
} States;

INLINE float *get_state(const States *states, int64_t head_index, int64_t index) {
    return states->values + (head_index * states->state_count + index) * states->row_count * states->width;
}

/* Copies each query into its column before the spans, or its result out of it afterwards. */
static void transfer_queries(const AttentionJob *job, const AttentionTask *task, const States *states,
                             bool is_result) {
    uint32_t group_size = job->query_head_count / job->key_head_count, width = states->width;
    int64_t size = job->head_size;
    for (int64_t head_index = 0; head_index < task->head_count; head_index++)
        for (uint32_t query = 0; query < states->query_count; query++) {
            int64_t token = task->first_token + query / group_size;
            int64_t offset = ((task->first_head + head_index) * group_size + query % group_size) * size;
            float *column = get_state(states, head_index, query / width) + query % width;
            float *output = job->output + token * job->query_head_count * size + offset;
            if (is_result) {
                float factor = 1 / (column[STATE_SUM * width] * (MAX_WEIGHT_LEVEL * MAX_VALUE_LEVEL));
                for (int64_t index = 0; index < size; index += 16)
                    UNROLL for (int step = 0; step < 16; step++)
                        output[index + step] =
                            factor * column[(STATE_OUTPUTS + get_output_index(index) +
                                             get_output_index(step)) * width];
                continue;
            }
            const float *source = get_projections(job, token) + offset;
            prefetch_range(output, size * sizeof(float));
            prefetch_range(source + 2 * get_projection_size(job), size * sizeof(uint16_t) + 1);
            column[STATE_SCALE * width] = source[size / 2];
            column[STATE_MAXIMUM * width] = MIN_LOGARITHM;
            Pair *pairs = (Pair *)column + (STATE_OUTPUTS + states->output_size) * width;
            for (int64_t index = 0; index < size / 2; index++)
                pairs[index * width] = ((const Pair *)source)[index];
        }
}

/* Steps are ordered by span, and then by head. After the last, start is at least end. */
static Step get_step(const AttentionJob *job, const AttentionTask *task, int64_t index) {
    int64_t head_count = divide_rounding_up(STEP_DIMENSION_COUNT, job->head_size);
    int64_t span_step_count = divide_rounding_up(task->head_count, head_count);
    int64_t start = index / span_step_count * SPAN_KEY_COUNT, offset = index % span_step_count * head_count;
    int64_t end_position = job->token_positions[task->first_token] + task->token_count;
    return (Step){start, get_minimum(start + SPAN_KEY_COUNT, end_position), task->first_head + offset,
                  get_minimum(head_count, task->head_count - offset)};
}

static void run_integer_task(const AttentionJob *job, const AttentionTask *task, float *scratch,
                             EntrySums *sums) {
    int64_t group_size = job->query_head_count / job->key_head_count;
    int64_t query_count = task->token_count * group_size, row = job->token_rows[task->first_token];
    int64_t first_position = job->token_positions[task->first_token];
    int64_t end_position = first_position + task->token_count;
    int64_t step_index = 0;
    Prefetcher prefetcher = {job, row, get_step(job, task, step_index), 1};
    advance_prefetcher(&prefetcher);
    Span span;
    span.head_size = job->head_size, span.entry_size = get_entry_size(job);
    span.output_size = round_up(job->head_size, QUERY_VECTOR_COUNT * LANE_COUNT);
    memset(span.values, 0, SPAN_KEY_COUNT / 2 * span.output_size * sizeof(Pair));
    bool is_tiled = query_count >= MIN_TILED_QUERY_COUNT;
    int64_t width = is_tiled ? TILE_WIDTH : 1;
    States states = {scratch, width, count_state_rows(job), divide_rounding_up(query_count, width),
                     query_count, span.output_size};
    memset(scratch, 0, (get_state(&states, task->head_count, 0) - scratch) * sizeof(float));
    transfer_queries(job, task, &states, false);
    int32_t positions[states.state_count * width]; /* the padding repeats the last */
    for (uint32_t query = 0; query < states.state_count * width; query++)
        positions[query] = get_minimum(first_position + query / (uint32_t)group_size, end_position - 1);
    const int64_t group_count = SPAN_KEY_COUNT / KEY_GROUP_SIZE;
    int64_t state_call_count = is_tiled ? (SPAN_KEY_COUNT + job->head_size) / PAIR_ROW_COUNT : group_count;
    for (Step step; (step = get_step(job, task, step_index++)).start < end_position;) {
        prefetcher = (Prefetcher){job, row, get_step(job, task, step_index),
                                  step.head_count * (group_count + states.state_count * state_call_count)};
        span.start = step.start;
        for (int64_t head = step.first_head; head < step.first_head + step.head_count; head++) {
            load_span(job, row, head, end_position, &span, &prefetcher, task->sums_entries ? sums : NULL);
            for (int64_t index = 0; index < states.state_count; index++) {
                float *state = get_state(&states, head - task->first_head, index);
                if (is_tiled)
                    dispatch_query_tile(&span, state, positions + index * width,
                                        query_count - index * width, &prefetcher);
                else attend_query(&span, state, positions[index], &prefetcher);
            }
        }
    }
    transfer_queries(job, task, &states, true);
}
