/* The checksum of a cache entry or of a token's activations. Included by attention.h.
 *
 * It is the sum, modulo 2^32, of each signed 16-bit word times an odd multiplier of its index. The
 * first 16,384 multipliers have distinct magnitudes, so one or two flipped bits always change it.
 * The sum is linear: tasks that read different heads can add their parts. See
 * journal/cache-checksums.md.
 */

#define VECTOR_WORD_COUNT (2 * LANE_COUNT)

typedef uint16_t WordLanes __attribute__((vector_size(4 * LANE_COUNT), aligned(2), may_alias));
typedef uint32_t SumLanes __attribute__((vector_size(4 * LANE_COUNT)));

INLINE WordLanes get_word_indexes(int64_t first_word) {
    static const uint16_t offsets[32] = {0,  1,  2,  3,  4,  5,  6,  7,  8,  9,  10,
                                         11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21,
                                         22, 23, 24, 25, 26, 27, 28, 29, 30, 31};
    return *(const WordLanes *)offsets + (uint16_t)first_word;
}

INLINE WordLanes get_multipliers(int64_t first_word) {
    return get_word_indexes(first_word) * (uint16_t)(2 * FIRST_MULTIPLIER) + (uint16_t)FIRST_MULTIPLIER;
}

INLINE SumLanes add_word_products(SumLanes sums, WordLanes words, WordLanes multipliers) {
    return (SumLanes)add_pair_products((IntegerVector)sums, (IntegerVector)words,
                                       (IntegerVector)multipliers);
}

/* Adds count words, a multiple of 16. multipliers are those of the first vector. */
INLINE SumLanes add_words(SumLanes sums, const uint16_t *words, WordLanes multipliers, int64_t count) {
    int64_t index = 0;
    for (; index + VECTOR_WORD_COUNT <= count; index += VECTOR_WORD_COUNT) {
        sums = add_word_products(sums, *(const WordLanes *)(words + index), multipliers);
        multipliers += (uint16_t)(2 * FIRST_MULTIPLIER * VECTOR_WORD_COUNT);
    }
    if (VECTOR_WORD_COUNT > 16 && index < count) {
        WordLanes half = {0};
        memcpy(&half, words + index, sizeof(half) / 2);
        sums = add_word_products(sums, half, multipliers);
    }
    return sums;
}

INLINE uint32_t fold_sums(SumLanes sums) {
    uint32_t checksum = 0;
    UNROLL for (int lane = 0; lane < LANE_COUNT; lane++) checksum += sums[lane];
    return checksum;
}

/* count is a multiple of 16. */
static uint32_t compute_row_checksum(const uint16_t *words, int64_t count) {
    SumLanes sums = {0};
    int64_t index = 0;
    for (const int64_t step = 4 * VECTOR_WORD_COUNT; index + step <= count; index += step)
        sums += add_words((SumLanes){0}, words + index, get_multipliers(index), step);
    return fold_sums(add_words(sums, words + index, get_multipliers(index), count - index));
}

/* Over the entries that a task has read: the sum of its parts of their checksums, and the same with
 * each entry times its position. Equal changes of two entries cannot cancel in both. */
typedef struct {
    SumLanes plain, weighted;
} EntrySums;

/* The sums of consecutive entries start at zero, and end with merge_entry_sums. */
INLINE void append_entry_sums(EntrySums *run, SumLanes entry_sums) {
    run->plain += entry_sums;
    run->weighted += run->plain;
}

INLINE void merge_entry_sums(EntrySums *total, EntrySums run, int64_t end_position) {
    total->plain += run.plain;
    total->weighted += run.plain * (uint32_t)end_position - run.weighted;
}

/* The task of the first head subtracts the stored checksums, so a row's tasks add up to zero. */
static void record_task_sums(const AttentionJob *job, AttentionTask *task, const EntrySums *sums) {
    uint32_t plain = fold_sums(sums->plain), weighted = fold_sums(sums->weighted);
    int64_t row = job->token_rows[task->first_token];
    int64_t end = task->first_head ? 0 : job->token_positions[task->first_token] + task->token_count;
    for (int64_t start = 0; start < end; start += BLOCK_TOKEN_COUNT) {
        const uint32_t *checksums = job->checksums + get_cache_slot(job, row, start);
        for (int index = 0, count = get_minimum(BLOCK_TOKEN_COUNT, end - start); index < count; index++) {
            plain -= checksums[index];
            weighted -= checksums[index] * ((uint32_t)start + index);
        }
    }
    task->plain_sum = plain, task->weighted_sum = weighted;
}

/* One task checks one block of the row of job->tasks, which has all of that row's tokens. */
static void check_block(const void *argument, int64_t block, int thread_index) {
    const AttentionJob *job = argument;
    const AttentionTask *range = job->tasks;
    int64_t start = block * BLOCK_TOKEN_COUNT, size = get_entry_size(job);
    int64_t end = job->token_positions[range->first_token] + range->token_count;
    int64_t first_slot = get_cache_slot(job, job->token_rows[range->first_token], start);
    int64_t end_slot = first_slot + get_minimum(BLOCK_TOKEN_COUNT, end - start);
    for (int64_t slot = first_slot; slot < end_slot; slot++)
        if (compute_row_checksum(job->cache + slot * size, size) != job->checksums[slot])
            *job->is_corrupt = true;
}
