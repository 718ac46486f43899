/* The forward pass of one decoder layer. One call runs it, because the Python code between its
 * eight primitives took about a tenth of a single stream's time; see journal/quantization.md. */
#include "library.h"

#define MAX_PART_COUNT 3

/* As _NativeDecoder in decoder.py. Tensors of different weight types are separate parts of a
 * projection; unused parts have no columns. The bias and the two head norms can be NULL. */
typedef struct {
    Matrix query_key_value[MAX_PART_COUNT], attention_output[MAX_PART_COUNT],
        gate_up[MAX_PART_COUNT], down[MAX_PART_COUNT];
    const float *attention_norm, *mlp_norm, *projection_bias, *query_norm, *key_norm, *frequencies;
    const void *vectors; /* one array, into which the six above point */
    uint64_t vector_checksum;
    int64_t vector_bytes, query_head_count, key_head_count, head_size;
    float epsilon;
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
    uint64_t checksum =
        context->instruction_set->compute_checksum(decoder->vectors, decoder->vector_bytes);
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

/* Adds the bias to one token's projections, and normalizes its query heads and key heads. */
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
}

/* buffer receives the inputs of the four projections in their order, each as [token, depth], and
 * then holds the outputs of query_key_value or gate_up.
 *
 * Weights are checked during or after their use, and before their results enter the cache. */
EXPORT Status run_decoder(Context *context, const Decoder *decoder, const float *input,
                          float *output, float *buffer, uint16_t *cache, const int64_t *token_rows,
                          const int64_t *token_positions, const int32_t *block_tables,
                          int64_t token_count, int64_t block_count, int64_t table_width) {
    int64_t hidden_size = decoder->query_key_value->depth;
    float *attention_input = buffer, *attention = attention_input + token_count * hidden_size;
    float *mlp_input = attention + token_count * decoder->attention_output->depth;
    float *gated = mlp_input + token_count * hidden_size;
    float *projections = gated + token_count * decoder->down->depth;
    Status status;
#define CHECK(call) \
    if ((status = call) != STATUS_OK) return status

    CHECK(normalize_rows(context, input, decoder->attention_norm, attention_input, token_count,
                         hidden_size, decoder->epsilon));
    CHECK(project_rows(context, attention_input, decoder->query_key_value, NULL, projections,
                       token_count));
    if (decoder->projection_bias || decoder->query_norm) {
        HeadJob job = {decoder, context->instruction_set->normalize_rows, projections};
        run_preemptible_tasks(context, adjust_heads, &job, token_count);
    }
    CHECK(check_vectors(context, decoder));
    CHECK(attend_tokens(context, projections, cache, decoder->frequencies, token_rows,
                        token_positions, block_tables, attention, token_count, block_count,
                        table_width, decoder->query_head_count, decoder->key_head_count,
                        decoder->head_size));
    CHECK(project_rows(context, attention, decoder->attention_output, input, output, token_count));

    CHECK(normalize_rows(context, output, decoder->mlp_norm, mlp_input, token_count, hidden_size,
                         decoder->epsilon));
    CHECK(project_rows(context, mlp_input, decoder->gate_up, NULL, projections, token_count));
    CHECK(gate_rows(context, projections, gated, token_count, decoder->down->depth));
    CHECK(project_rows(context, gated, decoder->down, output, output, token_count));
    return check_vectors(context, decoder);
}

/* As run_decoder, and calls yield_thread after each interval_ns of computation. */
EXPORT Status run_preemptible_decoder(Context *context, const Decoder *decoder, const float *input,
                                      float *output, float *buffer, uint16_t *cache,
                                      const int64_t *token_rows, const int64_t *token_positions,
                                      const int32_t *block_tables, int64_t token_count,
                                      int64_t block_count, int64_t table_width,
                                      YieldCallback yield_thread, int64_t interval_ns) {
    context->preemption = (Preemption){yield_thread, interval_ns, interval_ns};
    Status status = run_decoder(context, decoder, input, output, buffer, cache, token_rows,
                                token_positions, block_tables, token_count, block_count, table_width);
    context->preemption = (Preemption){0};
    return status;
}
