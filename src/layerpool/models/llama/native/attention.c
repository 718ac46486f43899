/* Divides attention into tasks. */
#include <stdlib.h>
#include <string.h>

#include "library.h"

#define TASK_QUERY_COUNT 16 /* unless one key-value head has more */
#define MAX_INTEGER_TILE_COUNT 4 /* of a task on CACHE_INT16; they share each read of the cache */

/* A head's keys are an entry apart, often a page or more, so that each read of one misses the TLB.
 * A prompt chunk whose tiles would read them repeatedly first copies them into one array. */
#define MIN_GATHERED_QUERY_COUNT (TILED_QUERY_COUNT + 1)
#define MIN_GATHERED_KEY_COUNT 256
#define GATHERED_BYTES (4 << 20) /* of the heads that are copied together, unless threads need more */

/* Returns the number of tokens from first on that belong to one sequence. */
static int64_t count_sequence_tokens(const AttentionJob *job, int64_t first, int64_t end) {
    int64_t count = 1;
    while (first + count < end && job->token_rows[first + count] == job->token_rows[first]) count++;
    return count;
}

static bool has_valid_blocks(const AttentionJob *job, int64_t first, int64_t count,
                             int64_t block_count) {
    int64_t position = job->token_positions[first + count - 1];
    if (job->token_positions[first] < 0 || position / BLOCK_TOKEN_COUNT >= job->table_width)
        return false;
    const int32_t *table = job->block_tables + job->token_rows[first] * job->table_width;
    for (int64_t index = 0; index <= position / BLOCK_TOKEN_COUNT; index++)
        if (table[index] < 0 || table[index] >= block_count) return false;
    return true;
}

static int64_t get_task_token_count(const AttentionJob *job) {
    return get_maximum(1, job->task_query_count * job->key_head_count / job->query_head_count);
}

static int64_t get_head_bytes(const AttentionJob *job, int64_t key_count) {
    return 2 * key_count * job->head_size * sizeof(uint16_t);
}

static bool is_gathered(const AttentionJob *job, int64_t first, int64_t count) {
    int64_t key_count = job->token_positions[first] + count;
    return job->cache_type == CACHE_FLOAT16 &&
           count * job->query_head_count >= MIN_GATHERED_QUERY_COUNT * job->key_head_count &&
           key_count >= MIN_GATHERED_KEY_COUNT && get_head_bytes(job, key_count) <= job->max_gathered_bytes;
}

/* A decode step is bound by memory, so it checks the entries while it reads them. The tasks of a
 * longer chunk read each entry several times, and one pass after the last of them costs less. */
static bool is_checked_by_tasks(const AttentionJob *job, int64_t first, int64_t count) {
    return count <= get_task_token_count(job) && !is_gathered(job, first, count);
}

/* Returns the scratch size of a task with query_count queries for each of head_count heads. */
static int64_t get_scratch_size(const AttentionJob *job, int64_t head_count, int64_t query_count,
                                int64_t key_count) {
    if (job->cache_type == CACHE_INT16)
        return head_count * count_state_rows(job) *
               round_up(query_count, query_count < MIN_NARROW_TILE_QUERY_COUNT ? 1 : TILED_QUERY_COUNT);
    /* A tile pads its queries to whole vectors, and reads a few scores beyond the last key's. */
    return round_up(head_count * query_count, REDUCTION_LANE_COUNT) *
           (round_up(key_count, KEY_GROUP_SIZE) + 1);
}

/* Appends the tasks of range, each with up to max_head_count heads, and sizes their scratch memory. */
static void append_tasks(AttentionJob *job, AttentionTask range, int64_t max_head_count) {
    int64_t group_size = job->query_head_count / job->key_head_count;
    int64_t token_count = get_minimum(range.token_count, get_task_token_count(job));
    /* A decode task takes adjacent heads, so that it reads long runs of each cache entry. */
    int64_t head_count =
        get_minimum(max_head_count, divide_rounding_up(TASK_QUERY_COUNT, token_count * group_size));
    for (int64_t head = 0; head < range.head_count; head += head_count)
        for (int64_t token = 0, count; token < range.token_count; token += count) {
            count = range.token_count - token;
            /* 32 + 32 queries are faster than 48 + 16. */
            if (count > token_count) count = 3 * count <= 4 * token_count ? count / 2 : token_count;
            job->tasks[job->task_count++] = (AttentionTask){
                range.first_token + token, count, range.first_head + head,
                get_minimum(head_count, range.head_count - head),
                .sums_entries = is_checked_by_tasks(job, range.first_token, range.token_count)};
        }
    int64_t key_count = job->token_positions[range.first_token] + range.token_count;
    job->scratch_size = get_maximum(
        job->scratch_size, get_scratch_size(job, head_count, token_count * group_size, key_count));
}

/* One task copies one block. */
static void gather_block(const void *argument, int64_t block, int thread_index) {
    const AttentionJob *job = argument;
    const GatheredHeads *heads = &job->gathered;
    int64_t start = block * BLOCK_TOKEN_COUNT, head_size = job->head_size;
    int64_t count = get_minimum(BLOCK_TOKEN_COUNT, heads->key_count - start);
    int64_t half_size = get_entry_size(job) / 2; /* the keys or the values of an entry */
    const uint16_t *source = get_cache_entry(job, job->token_rows[job->tasks->first_token], start) +
                             heads->first_head * head_size;
    for (int64_t half = 0; half < 2 * count; half++)
        for (int64_t index = 0; index < heads->head_count * head_size; index += CACHE_LINE_BYTES / 2)
            __builtin_prefetch(source + half * half_size + index, 0, 2);
    for (int64_t head = 0; head < heads->head_count; head++)
        for (int is_value = 0; is_value < 2; is_value++) {
            uint16_t *target = get_gathered_entry(job, heads->first_head + head, start, is_value);
            for (int64_t half = is_value; half < 2 * count; half += 2, target += head_size)
                memcpy(target, source + half * half_size + head * head_size, head_size * sizeof(uint16_t));
        }
}

static Status run_attention_tasks(Context *context, AttentionJob *job) {
    if (!job->task_count) return STATUS_OK;
    GatheredHeads *heads = &job->gathered;
    int64_t gathered_bytes = heads->head_count * get_head_bytes(job, heads->key_count);
    int64_t max_count = (context->max_workspace_bytes - gathered_bytes) / sizeof(float) / job->scratch_size;
    int64_t scratch_count = get_maximum(1, get_minimum(max_count, context->thread_count));
    int64_t scratch_size = scratch_count * job->scratch_size;
    job->scratch = reserve_workspace(context, scratch_size * sizeof(float) + gathered_bytes);
    if (!job->scratch) return STATUS_OUT_OF_MEMORY;
    heads->entries = (uint16_t *)(job->scratch + scratch_size);
    if (heads->head_count)
        run_preemptible_tasks(context, gather_block, job,
                              divide_rounding_up(heads->key_count, BLOCK_TOKEN_COUNT));
    AttentionJob round = *job;
    round.has_task_scratch = scratch_count < context->thread_count;
    int64_t round_size = round.has_task_scratch ? scratch_count : job->task_count;
    for (int64_t first = 0; first < job->task_count; first += round_size) {
        round.tasks = job->tasks + first;
        run_preemptible_tasks(context, context->instruction_set->attend_tokens, &round,
                              get_minimum(round_size, job->task_count - first));
    }
    return STATUS_OK;
}

/* Uses the free part of the tasks of job, which is a copy. */
static Status attend_gathered_heads(Context *context, AttentionJob job, int64_t first, int64_t count) {
    int64_t key_count = job.token_positions[first] + count;
    int64_t head_task_count = divide_rounding_up(count, get_task_token_count(&job));
    int64_t head_bytes = get_head_bytes(&job, key_count);
    int64_t max_head_count = get_minimum(
        job.max_gathered_bytes / head_bytes,
        get_maximum(GATHERED_BYTES / head_bytes,
                    divide_rounding_up(4 * context->thread_count, head_task_count)));
    job.tasks += job.task_count;
    for (int64_t head = 0; head < job.key_head_count; head += max_head_count) {
        int64_t head_count = get_minimum(max_head_count, job.key_head_count - head);
        job.gathered = (GatheredHeads){NULL, head, head_count, key_count};
        job.task_count = job.scratch_size = 0;
        append_tasks(&job, (AttentionTask){first, count, head, head_count}, 1);
        RETURN_IF_FAILED(run_attention_tasks(context, &job));
    }
    return STATUS_OK;
}

static Status attend_sequences(Context *context, AttentionJob *job, int64_t token_count) {
    int64_t max_head_count = get_maximum(1, token_count * job->key_head_count / context->thread_count);
    for (int64_t first = 0, count; first < token_count; first += count) {
        count = count_sequence_tokens(job, first, token_count);
        if (is_gathered(job, first, count))
            RETURN_IF_FAILED(attend_gathered_heads(context, *job, first, count));
        else
            append_tasks(job, (AttentionTask){first, count, 0, job->key_head_count}, max_head_count);
    }
    return run_attention_tasks(context, job);
}

/* job is a copy whose tasks have run. Those of one sequence are adjacent. */
static Status check_entries(Context *context, AttentionJob job, int64_t token_count) {
    for (const AttentionTask *task = job.tasks, *end = task + job.task_count; task < end;) {
        uint32_t plain_sum = 0, weighted_sum = 0;
        for (int64_t first = task->first_token; task < end && task->first_token == first; task++)
            plain_sum += task->plain_sum, weighted_sum += task->weighted_sum;
        if (plain_sum || weighted_sum) return STATUS_CORRUPT_CACHE;
    }
    _Atomic bool is_corrupt = false;
    job.is_corrupt = &is_corrupt;
    for (int64_t first = 0, count; first < token_count; first += count) {
        count = count_sequence_tokens(&job, first, token_count);
        if (is_checked_by_tasks(&job, first, count)) continue;
        job.tasks = &(AttentionTask){first, count};
        run_preemptible_tasks(context, context->instruction_set->check_block, &job,
                              divide_rounding_up(job.token_positions[first] + count, BLOCK_TOKEN_COUNT));
    }
    return is_corrupt ? STATUS_CORRUPT_CACHE : STATUS_OK;
}

EXPORT Status attend_tokens(Context *context, float *projections, uint16_t *cache,
                            const float *frequencies, const int64_t *token_rows,
                            const int64_t *token_positions, const int32_t *block_tables,
                            float *output, int64_t token_count, int64_t block_count,
                            int64_t table_width, int64_t query_head_count, int64_t key_head_count,
                            int64_t head_size, int64_t cache_type, uint32_t *checksums) {
    if (!token_count) return STATUS_OK;
    AttentionJob job = {
        .projections = projections, .cache = cache, .frequencies = frequencies, .output = output,
        .token_rows = token_rows, .token_positions = token_positions, .block_tables = block_tables,
        .table_width = table_width, .query_head_count = query_head_count,
        .key_head_count = key_head_count, .head_size = head_size, .cache_type = cache_type,
        .checksums = checksums, .max_gathered_bytes = context->max_workspace_bytes / 2,
    };
    int64_t tile_count = /* at least four tasks a thread where possible, to balance the load */
        token_count * query_head_count / (4 * context->thread_count * TILED_QUERY_COUNT);
    int64_t max_tile_count = cache_type == CACHE_INT16 ? MAX_INTEGER_TILE_COUNT : 1;
    job.task_query_count = TILED_QUERY_COUNT * get_maximum(1, get_minimum(tile_count, max_tile_count));
    for (int64_t first = 0, count; first < token_count; first += count) {
        count = count_sequence_tokens(&job, first, token_count);
        if (!has_valid_blocks(&job, first, count, block_count)) return STATUS_INVALID_BLOCK;
        int64_t tile_size = get_scratch_size(&job, 1, TILED_QUERY_COUNT, token_positions[first] + count);
        /* A narrow tile is slower than a whole one, but faster than idle threads. */
        if (context->thread_count * tile_size * (int64_t)sizeof(float) > context->max_workspace_bytes / 2)
            job.task_query_count = TASK_QUERY_COUNT;
    }
    job.tasks = malloc(token_count * key_head_count * sizeof(AttentionTask));
    if (!job.tasks) return STATUS_OUT_OF_MEMORY;
    run_preemptible_tasks(context, context->instruction_set->store_token, &job, token_count);
    Status status = attend_sequences(context, &job, token_count);
    if (status == STATUS_OK && checksums) status = check_entries(context, job, token_count);
    free(job.tasks);
    return status;
}
