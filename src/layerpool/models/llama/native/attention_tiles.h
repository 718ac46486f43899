/* Attention for many queries of one key-value head at once. Included by attention.h.
 *
 * The operations on each value and their order are those of scan_cache, so the bits are equal. Here
 * a lane holds a query instead of a part of a dot product, which needs no sum across lanes, and
 * each loaded key or value serves several queries.
 */

#define SCORE_VECTOR_COUNT 3                       /* of queries, in one tile of scores */
#define SCORE_KEY_COUNT (LANE_COUNT == 8 ? 4 : 8)  /* AVX2 has 16 registers */
#define VALUE_QUERY_COUNT 6                        /* in one tile of outputs */
#define VALUE_VECTOR_COUNT (LANE_COUNT == 8 ? 2 : 4)
#define MIN_TILED_QUERY_COUNT (LANE_COUNT == 16 ? 12 : MIN_NARROW_TILE_QUERY_COUNT)

/* Up to TILED_QUERY_COUNT queries in ascending position, padded to whole vectors. */
typedef struct {
    int64_t row, head, count, padded_count, end_position, entry_size;
    const uint16_t *next_entries; /* the head's keys or values in the next key group */
    int64_t positions[TILED_QUERY_COUNT];
    float *scores; /* [key, padded_count] */
    EntrySums *sums; /* NULL unless this tile checks the entries */
    _Alignas(64) float maxima[TILED_QUERY_COUNT], factors[TILED_QUERY_COUNT];
    /* The queries as [dimension, padded_count], and later the outputs as [query, dimension]. */
    _Alignas(64) float vectors[TILED_QUERY_COUNT * MAX_HEAD_SIZE];
    _Alignas(64) float entries[KEY_GROUP_SIZE * MAX_HEAD_SIZE];
} QueryTile;

INLINE const uint16_t *get_head_entry(const AttentionJob *job, const QueryTile *tile,
                                      int64_t position, bool is_value) {
    if (job->gathered.head_count) return get_gathered_entry(job, tile->head, position, is_value);
    return get_cache_entry(job, tile->row, position) +
           (is_value * job->key_head_count + tile->head) * job->head_size;
}

/* Converts the keys or values from position start on. */
INLINE void load_entries(const AttentionJob *job, QueryTile *tile, int64_t start,
                         const int64_t head_size, const bool is_value_pass) {
    int64_t next_start = start + KEY_GROUP_SIZE < tile->end_position ? start + KEY_GROUP_SIZE : 0;
    tile->next_entries = get_head_entry(job, tile, next_start, is_value_pass || !next_start);
    const uint16_t *entries = get_head_entry(job, tile, start, is_value_pass);
    int64_t count = get_minimum(KEY_GROUP_SIZE, tile->end_position - start);
    int64_t first_word = (is_value_pass * job->key_head_count + tile->head) * head_size;
    EntrySums run = convert_entries(entries, NULL, tile->entry_size, count, head_size, first_word,
                                    tile->sums, tile->entries);
    if (tile->sums) merge_entry_sums(tile->sums, run, start + count);
}

/* Callers spread the entries over their computation, because a burst of prefetches stalls. */
INLINE void prefetch_entry(const QueryTile *tile, int64_t entry, const int64_t head_size) {
    for (int64_t index = 0; index < head_size; index += CACHE_LINE_BYTES / 2)
        __builtin_prefetch(tile->next_entries + entry * tile->entry_size + index, 0, 2);
}

/* Computes the 16 partial sums of each score one after another, in the order in which a
 * depth-first traversal of the folds needs them. */
INLINE void score_tile(const QueryTile *tile, int64_t first_query, int first_key, float *scores,
                       const int64_t head_size, const int vector_count) {
    const float *queries = tile->vectors + first_query, *keys = tile->entries + first_key * head_size;
    const int leaves_per_key = REDUCTION_LANE_COUNT / SCORE_KEY_COUNT;
    int64_t stride = tile->padded_count;
    static const uint8_t reversed_bits[] = {0, 8, 4, 12, 2, 10, 6, 14, 1, 9, 5, 13, 3, 11, 7, 15};
    Vector pending[5][SCORE_KEY_COUNT][SCORE_VECTOR_COUNT]; /* by the number of folds */
#define FOR_EACH_SCORE                                     \
    UNROLL for (int key = 0; key < SCORE_KEY_COUNT; key++) \
        UNROLL for (int vector = 0; vector < vector_count; vector++)
    PRAGMA(GCC unroll 1) for (int leaf = 0; leaf < REDUCTION_LANE_COUNT; leaf++) {
        Vector sums[SCORE_KEY_COUNT][SCORE_VECTOR_COUNT];
        FOR_EACH_SCORE sums[key][vector] = broadcast_value(0);
        if (!first_query && leaf % leaves_per_key == 0)
            prefetch_entry(tile, first_key + leaf / leaves_per_key, head_size);
        const float *query_row = queries + reversed_bits[leaf] * stride;
        const float *key_column = keys + reversed_bits[leaf];
        PRAGMA(GCC unroll 4) for (int64_t index = 0; index < head_size; index += REDUCTION_LANE_COUNT)
            FOR_EACH_SCORE sums[key][vector] =
                multiply_add(load_vector(query_row + index * stride + vector * LANE_COUNT),
                             broadcast_value(key_column[key * head_size + index]), sums[key][vector]);
        int level = 0;
        for (; leaf >> level & 1; level++)
            FOR_EACH_SCORE sums[key][vector] =
                add_vectors(pending[level][key][vector], sums[key][vector]);
        if (leaf == REDUCTION_LANE_COUNT - 1) {
            FOR_EACH_SCORE store_vector(scores + key * stride + vector * LANE_COUNT, sums[key][vector]);
            return;
        }
        FOR_EACH_SCORE pending[level][key][vector] = sums[key][vector];
    }
}

/* Writes the scores of one key group, with -infinity for the keys after a query's position. */
INLINE void score_key_group(QueryTile *tile, int64_t start, const int64_t head_size) {
    int64_t stride = tile->padded_count;
    float *scores = tile->scores + start * stride;
    for (int64_t query = 0; query < stride; query += SCORE_VECTOR_COUNT * LANE_COUNT)
        for (int key = 0; key < KEY_GROUP_SIZE; key += SCORE_KEY_COUNT) {
            float *output = scores + key * stride + query;
            if (stride - query == LANE_COUNT) score_tile(tile, query, key, output, head_size, 1);
            else if (stride - query == 2 * LANE_COUNT)
                score_tile(tile, query, key, output, head_size, 2);
            else score_tile(tile, query, key, output, head_size, SCORE_VECTOR_COUNT);
        }
    for (int64_t query = 0; query < stride && tile->positions[query] < start + KEY_GROUP_SIZE - 1;
         query++)
        for (int64_t key = get_maximum(0, tile->positions[query] + 1 - start); key < KEY_GROUP_SIZE;
             key++)
            scores[key * stride + query] = -INFINITY;
    for (int64_t query = 0; query < stride; query += LANE_COUNT) {
        Vector maxima = load_vector(tile->maxima + query);
        UNROLL for (int key = 0; key < KEY_GROUP_SIZE; key++)
            maxima = select_maximum(load_vector(scores + key * stride + query), maxima);
        store_vector(tile->maxima + query, maxima);
    }
}

/* As apply_softmax, but leaves the multiplication by factors to the value pass. */
static void exponentiate_scores(QueryTile *tile, float scale) {
    int64_t stride = tile->padded_count;
    _Alignas(64) float partials[REDUCTION_LANE_COUNT][TILED_QUERY_COUNT] = {0};
    _Alignas(64) float masks[TILED_QUERY_COUNT]; /* 0 after the key group of a query's position */
    for (int64_t query = 0; query < stride; query++) masks[query] = 1;
    for (int64_t start = 0; start < tile->end_position; start += REDUCTION_LANE_COUNT) {
        for (int64_t query = 0; query < stride && tile->positions[query] < start; query++)
            masks[query] = 0;
        for (int64_t query = 0; query < stride; query += LANE_COUNT) {
            Vector offsets = multiply_vectors(load_vector(tile->maxima + query), broadcast_value(-1));
            Vector mask = load_vector(masks + query);
            for (int key = 0; key < REDUCTION_LANE_COUNT; key++) {
                float *address = tile->scores + (start + key) * stride + query;
                Vector difference = add_vectors(load_vector(address), offsets);
                Vector power = compute_exp(multiply_vectors(difference, broadcast_value(scale)));
                store_vector(address, power);
                store_vector(partials[key] + query,
                             multiply_add(power, mask, load_vector(partials[key] + query)));
            }
        }
    }
    for (int64_t query = 0; query < stride; query += LANE_COUNT) {
        Vector sums[REDUCTION_LANE_COUNT];
        for (int key = 0; key < REDUCTION_LANE_COUNT; key++)
            sums[key] = load_vector(partials[key] + query);
        for (int width = REDUCTION_LANE_COUNT / 2; width > 0; width /= 2)
            for (int key = 0; key < width; key++) sums[key] = add_vectors(sums[key], sums[key + width]);
        store_vector(tile->factors + query, divide_vectors(broadcast_value(1), sums[0]));
    }
}

/* Continues the chains of query_count queries over key_count values. */
INLINE void accumulate_value_tile(const float *probabilities, const float *values, float *outputs,
                                  int64_t key_count, int64_t stride, const int64_t head_size,
                                  const int query_count) {
    const int vector_count = head_size == 64 || head_size == 128 ? VALUE_VECTOR_COUNT : 1;
#define FOR_EACH_OUTPUT                                      \
    UNROLL for (int query = 0; query < query_count; query++) \
        UNROLL for (int vector = 0; vector < vector_count; vector++)
    PRAGMA(GCC unroll 1)
    for (int64_t index = 0; index < head_size; index += vector_count * LANE_COUNT) {
        Vector sums[VALUE_QUERY_COUNT][VALUE_VECTOR_COUNT];
        FOR_EACH_OUTPUT sums[query][vector] =
            load_vector(outputs + query * head_size + index + vector * LANE_COUNT);
        for (int64_t key = 0; key < key_count; key++)
            FOR_EACH_OUTPUT sums[query][vector] = multiply_add(
                broadcast_value(probabilities[key * stride + query]),
                load_vector(values + key * head_size + index + vector * LANE_COUNT),
                sums[query][vector]);
        FOR_EACH_OUTPUT store_vector(outputs + query * head_size + index + vector * LANE_COUNT,
                                     sums[query][vector]);
    }
}

INLINE void accumulate_value_group(QueryTile *tile, int64_t start, const int64_t head_size) {
    int64_t stride = tile->padded_count;
    float *probabilities = tile->scores + start * stride;
    for (int64_t query = 0; query < stride; query += LANE_COUNT) {
        Vector factors = load_vector(tile->factors + query);
        UNROLL for (int key = 0; key < KEY_GROUP_SIZE; key++) {
            float *address = probabilities + key * stride + query;
            store_vector(address, multiply_vectors(load_vector(address), factors));
        }
    }
    for (int64_t first = 0, entry = 0; first < tile->count; first += VALUE_QUERY_COUNT) {
        while (entry < KEY_GROUP_SIZE &&
               entry * tile->count < (first + VALUE_QUERY_COUNT) * KEY_GROUP_SIZE)
            prefetch_entry(tile, entry++, head_size);
        int64_t end = get_minimum(first + VALUE_QUERY_COUNT, tile->count), shared_count = 0;
        float *outputs = tile->vectors + first * head_size;
        if (end - first >= VALUE_QUERY_COUNT / 2 && tile->positions[first] >= start) {
            /* The outputs after the last query's are never used. */
            shared_count = get_minimum(KEY_GROUP_SIZE, tile->positions[first] + 1 - start);
            accumulate_value_tile(probabilities + first, tile->entries, outputs, shared_count, stride,
                                  head_size, VALUE_QUERY_COUNT);
        }
        for (int64_t query = first; query < end && shared_count < KEY_GROUP_SIZE; query++) {
            int64_t count =
                get_minimum(KEY_GROUP_SIZE, tile->positions[query] + 1 - start) - shared_count;
            if (count > 0)
                accumulate_value_tile(probabilities + shared_count * stride + query,
                                      tile->entries + shared_count * head_size,
                                      tile->vectors + query * head_size, count, stride, head_size, 1);
        }
    }
}

/* Computes the task's queries from first_query on, which are numbered by token and then by head. */
INLINE void attend_query_tile(const AttentionJob *job, const AttentionTask *task, QueryTile *tile,
                              int64_t first_query, const int64_t head_size) {
    uint32_t group_size = (uint32_t)(job->query_head_count / job->key_head_count);
    tile->count = get_minimum(TILED_QUERY_COUNT, task->token_count * group_size - first_query);
    int64_t stride = tile->padded_count = round_up(tile->count, LANE_COUNT);
    const float *sources[TILED_QUERY_COUNT];
    float *outputs[TILED_QUERY_COUNT];
    for (int64_t query = 0; query < stride; query++) { /* the padding repeats the last query */
        uint32_t index = (uint32_t)(first_query + get_minimum(query, tile->count - 1));
        int64_t token = task->first_token + index / group_size;
        int64_t offset = (tile->head * group_size + index % group_size) * head_size;
        sources[query] = get_projections(job, token) + offset;
        outputs[query] = job->output + token * job->query_head_count * head_size + offset;
        for (int64_t dimension = 0; dimension < head_size; dimension += CACHE_LINE_BYTES / 4) {
            __builtin_prefetch(sources[query] + dimension, 0, 2);
            __builtin_prefetch(outputs[query] + dimension, 0, 2);
        }
        tile->positions[query] = job->token_positions[token];
        tile->maxima[query] = -INFINITY;
    }
    for (int64_t query = 0; query < stride; query++)
        PRAGMA(GCC unroll 4) for (int64_t dimension = 0; dimension < head_size; dimension++)
            tile->vectors[dimension * stride + query] = sources[query][dimension];
    tile->end_position = tile->positions[stride - 1] + 1;
    memset(tile->entries, 0, KEY_GROUP_SIZE * head_size * sizeof(float));
    for (int64_t start = 0; start < tile->end_position; start += KEY_GROUP_SIZE) {
        load_entries(job, tile, start, head_size, false);
        score_key_group(tile, start, head_size);
    }
    exponentiate_scores(tile, 1.0f / sqrtf((float)head_size));
    memset(tile->vectors, 0, TILED_QUERY_COUNT * head_size * sizeof(float));
    for (int64_t start = 0; start < tile->end_position; start += KEY_GROUP_SIZE) {
        load_entries(job, tile, start, head_size, true);
        accumulate_value_group(tile, start, head_size);
    }
    for (int64_t query = 0; query < tile->count; query++)
        memcpy(outputs[query], tile->vectors + query * head_size, head_size * sizeof(float));
}

static __attribute__((noinline)) void run_tiled_task(const AttentionJob *job,
                                                     const AttentionTask *task, float *scores,
                                                     EntrySums *sums) {
    QueryTile tile;
    tile.row = job->token_rows[task->first_token], tile.scores = scores;
    tile.entry_size = job->gathered.head_count ? job->head_size : get_entry_size(job);
    int64_t query_count = task->token_count * job->query_head_count / job->key_head_count;
    for (tile.head = task->first_head; tile.head < task->first_head + task->head_count; tile.head++)
        for (int64_t first = 0; first < query_count; first += TILED_QUERY_COUNT) {
            tile.sums = task->sums_entries && first + TILED_QUERY_COUNT >= query_count ? sums : NULL;
            if (job->head_size == 64) attend_query_tile(job, task, &tile, first, 64);
            else if (job->head_size == 128) attend_query_tile(job, task, &tile, first, 128);
            else attend_query_tile(job, task, &tile, first, job->head_size);
        }
}
