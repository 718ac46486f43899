/* The feed-forward network of a mixture of experts. */
#ifndef LAYERPOOL_EXPERTS_H
#define LAYERPOOL_EXPERTS_H

#include "library.h"

/* As _NativeExperts in decoder.py. gate, up and down hold the columns of expert 0, then those of
 * expert 1, and so on. The router has a column for each expert, and none in a dense layer. */
typedef struct {
    Matrix router, gate, up, down;
    int64_t active_count;      /* of each token */
    int64_t normalizes_shares; /* whether the shares of a token's experts are divided by their sum */
} Experts;

/* Adds the outputs of each token's experts to output. buffer has 3 * intermediate size + hidden
 * size values for each of buffer_row_count rows. An expert's weights are read once, or once for
 * each buffer_row_count tokens if more select it. */
Status run_experts(Context *context, const Experts *experts, const float *input, float *output,
                   int64_t token_count, float *buffer, int64_t buffer_row_count);

#endif
