/* The forward pass of one decoder layer. One call runs it, because the Python code between its
 * eight primitives took about a tenth of a single stream's time; see journal/quantization.md. */
#include "experts.h"

#define MAX_PART_COUNT 3

/* As _NativeDecoder in decoder.py. Tensors of different weight types are separate parts of a
 * projection; unused parts have no columns. A mixture of experts has no gate_up and no down.
 * The bias, the two head norms and query_scale can be NULL. */
typedef struct {
    Matrix query_key_value[MAX_PART_COUNT], attention_output[MAX_PART_COUNT],
        gate_up[MAX_PART_COUNT], down[MAX_PART_COUNT];
    Experts experts;
    const float *attention_norm, *mlp_norm, *projection_bias, *query_norm, *key_norm, *frequencies,
        *query_scale;
    const void *vectors; /* one array, into which the seven above point */
    uint32_t vector_checksum;
    int64_t vector_bytes, query_head_count, key_head_count, head_size;
    float epsilon;
    int32_t cache_type;
} Decoder;

static int64_t count_columns(const Matrix *parts) {
    int64_t column_count = 0;
    for (int part = 0; part < MAX_PART_COUNT; part++) column_count += parts[part].column_count;
    return column_count;
}

static Status project_rows(Context *context, const float *input, const Matrix *parts,
                           const float *addend, float *output, int64_t row_count) {
    Status status = STATUS_OK;
    for (int64_t part = 0, column = 0; part < MAX_PART_COUNT && !status; part++) {
        if (parts[part].column_count)
            status = multiply_matrix(context, input, &parts[part], addend ? addend + column : NULL,
                                     output + column, row_count, count_columns(parts));
        column += parts[part].column_count;
    }
    return status;
}

static Status check_vectors(const Context *context, const Decoder *decoder) {
    uint32_t checksum = context->instruction_set->compute_checksum(decoder->vectors, decoder->vectors,
                                                                   decoder->vector_bytes);
    return checksum == decoder->vector_checksum ? STATUS_OK : STATUS_CORRUPT_WEIGHTS;
}

typedef struct {
    const Decoder *decoder;
    TaskFunction normalize_rows;
    float *projections;
} HeadJob;

static void normalize_heads(const HeadJob *job, float *heads, const float *scale, int64_t count) {
    RowJob rows = {heads, scale, heads, count, job->decoder->head_size, count, job->decoder->epsilon};
    job->normalize_rows(&rows, 0, 0);
}

/* Adds the bias to one token's projections, normalizes its query heads and key heads, and scales
 * its queries. */
static void adjust_heads(const void *argument, int64_t token, int thread_index) {
    const HeadJob *job = argument;
    const Decoder *decoder = job->decoder;
    int64_t size = count_columns(decoder->query_key_value);
    float *queries = job->projections + token * size;
    float *keys = queries + decoder->query_head_count * decoder->head_size;
    if (decoder->projection_bias)
        for (int64_t index = 0; index < size; index++)
            queries[index] += decoder->projection_bias[index];
    if (decoder->query_norm) {
        normalize_heads(job, queries, decoder->query_norm, decoder->query_head_count);
        normalize_heads(job, keys, decoder->key_norm, decoder->key_head_count);
    }
    if (decoder->query_scale)
        for (float *value = queries; value < keys; value++) *value *= *decoder->query_scale;
}

/* As _NativeBatch in decoder.py. */
typedef struct {
    const int64_t *token_rows, *token_positions;
    const int32_t *block_tables;
    int64_t token_count, table_width;
} Batch;

/* As BufferLayout in buffers.py: offsets into the buffer of run_layer. The first four receive the
 * inputs of the projections for chunk_size tokens. With experts, mlp_input has all tokens. */
typedef struct {
    int64_t attention_input, attention, mlp_input, gated, projections;
    int64_t size, chunk_size, expert_row_count;
} BufferLayout;

typedef struct {
    float *attention_input, *attention, *mlp_input, *gated;
    float *projections; /* the outputs of query_key_value or gate_up, or the buffer of run_experts */
} Buffers;

/* Weights are checked during or after their use, and before their results enter the cache. */
static Status run_attention(Context *context, const Decoder *decoder, const Batch *chunk,
                            const Buffers *buffers, const float *input, float *output,
                            uint16_t *cache, uint32_t *checksums, int64_t block_count) {
    int64_t token_count = chunk->token_count;
    RETURN_IF_FAILED(normalize_rows(context, input, decoder->attention_norm, buffers->attention_input,
                                    token_count, decoder->query_key_value->depth, decoder->epsilon));
    RETURN_IF_FAILED(project_rows(context, buffers->attention_input, decoder->query_key_value, NULL,
                                  buffers->projections, token_count));
    if (decoder->projection_bias || decoder->query_norm || decoder->query_scale) {
        HeadJob job = {decoder, context->instruction_set->normalize_rows, buffers->projections};
        run_preemptible_tasks(context, adjust_heads, &job, token_count);
    }
    RETURN_IF_FAILED(check_vectors(context, decoder));
    RETURN_IF_FAILED(attend_tokens(context, buffers->projections, cache, decoder->frequencies,
                                   chunk->token_rows, chunk->token_positions, chunk->block_tables,
                                   buffers->attention, token_count, block_count, chunk->table_width,
                                   decoder->query_head_count, decoder->key_head_count,
                                   decoder->head_size, decoder->cache_type, checksums));
    return project_rows(context, buffers->attention, decoder->attention_output, input, output,
                        token_count);
}

static Status run_dense_mlp(Context *context, const Decoder *decoder, const Buffers *buffers,
                            float *output, int64_t token_count) {
    RETURN_IF_FAILED(normalize_rows(context, output, decoder->mlp_norm, buffers->mlp_input,
                                    token_count, decoder->gate_up->depth, decoder->epsilon));
    RETURN_IF_FAILED(project_rows(context, buffers->mlp_input, decoder->gate_up, NULL,
                                  buffers->projections, token_count));
    RETURN_IF_FAILED(
        gate_rows(context, buffers->projections, buffers->gated, token_count, decoder->down->depth));
    return project_rows(context, buffers->gated, decoder->down, output, output, token_count);
}

/* Experts run after the last chunk, because each chunk would read them again. */
EXPORT Status run_layer(Context *context, const Decoder *decoder, const Batch *batch,
                        const BufferLayout *layout, float *buffer, const float *input,
                        float *output, uint16_t *cache, uint32_t *checksums, int64_t block_count) {
    const Buffers *buffers =
        &(Buffers){buffer + layout->attention_input, buffer + layout->attention,
                   buffer + layout->mlp_input, buffer + layout->gated, buffer + layout->projections};
    int64_t hidden_size = decoder->query_key_value->depth, token_count = batch->token_count;
    bool has_experts = decoder->experts.router.column_count;
    for (int64_t start = 0; start < token_count; start += layout->chunk_size) {
        Batch chunk = {batch->token_rows + start, batch->token_positions + start, batch->block_tables,
                       get_minimum(layout->chunk_size, token_count - start), batch->table_width};
        float *chunk_output = output + start * hidden_size;
        RETURN_IF_FAILED(run_attention(context, decoder, &chunk, buffers, input + start * hidden_size,
                                       chunk_output, cache, checksums, block_count));
        if (!has_experts)
            RETURN_IF_FAILED(run_dense_mlp(context, decoder, buffers, chunk_output, chunk.token_count));
    }
    if (has_experts && token_count) {
        RETURN_IF_FAILED(normalize_rows(context, output, decoder->mlp_norm, buffers->mlp_input,
                                        token_count, hidden_size, decoder->epsilon));
        RETURN_IF_FAILED(run_experts(context, &decoder->experts, buffers->mlp_input, output,
                                     token_count, buffers->projections, layout->expert_row_count));
    }
    return check_vectors(context, decoder);
}

/* As run_layer, and calls yield_thread after each interval_ns of computation. */
EXPORT Status run_preemptible_layer(Context *context, const Decoder *decoder, const Batch *batch,
                                    const BufferLayout *layout, float *buffer, const float *input,
                                    float *output, uint16_t *cache, uint32_t *checksums,
                                    int64_t block_count, YieldCallback yield_thread,
                                    int64_t interval_ns) {
    context->preemption = (Preemption){yield_thread, interval_ns, interval_ns};
    Status status =
        run_layer(context, decoder, batch, layout, buffer, input, output, cache, checksums, block_count);
    context->preemption = (Preemption){0};
    return status;
}
