/* Prints a hash of each primitive's output on fixed inputs, for the instruction set in argv[1].
 * It includes no header of the library, and so uses only what ctypes can use. */
#include <stdint.h>
#include <stdio.h>
#include <string.h>

typedef struct {
    const void *panels;
    const uint32_t *checksums;
    int64_t column_count, depth, stored_panel_count, format;
} Matrix;

void *create_context(const char *, int64_t);
void destroy_context(void *);
int multiply_matrix(void *, const float *, const Matrix *, const float *, float *, int64_t, int64_t);
int normalize_rows(void *, const float *, const float *, float *, int64_t, int64_t, float);
int gate_rows(void *, const float *, float *, int64_t, int64_t);
int fit_steps(void *, const float *, const float *, float *, int64_t, int64_t);
int attend_tokens(void *, float *, uint16_t *, const float *, const int64_t *, const int64_t *,
                  const int32_t *, float *, int64_t, int64_t, int64_t, int64_t, int64_t, int64_t,
                  int64_t, uint32_t *);

enum { ROW_COUNT = 45, COLUMN_COUNT = 70, DEPTH = 800, FORMAT_COUNT = 8, SIZE = 1 << 18 };

static const int panel_sizes[FORMAT_COUNT] = {51200, 51200, 51200, 102400, 27200, 14400, 14912, 15040};
static float inputs[SIZE], outputs[SIZE], projections[SIZE];
static uint16_t weights[SIZE], cache[SIZE];

static uint32_t generate_word(void) {
    static uint64_t state = 1;
    state = state * 6364136223846793005u + 1442695040888963407u;
    return state >> 32;
}

static void print_hash(const char *name, int variant, int status, const void *data, size_t size) {
    uint64_t hash = 0;
    for (size_t index = 0; index < size; index++)
        hash = (hash ^ ((const uint8_t *)data)[index]) * 1099511628211u;
    printf("%s %d: status %d, %08x%08x\n", name, variant, status, (unsigned)(hash >> 32),
           (unsigned)hash);
}

int main(int argument_count, char **arguments) {
    void *context = create_context(arguments[1], 3);
    if (!context) return 1;
    for (int index = 0; index < SIZE; index++) {
        /* Magnitudes from 2^-4 to 16, except in row 1, which is around the subnormal range. */
        uint32_t exponent = (index / DEPTH == 1 ? 0 : 123) + generate_word() % 8;
        uint32_t bits = (generate_word() & 0x807FFFFF) | exponent << 23;
        memcpy(&inputs[index], &bits, sizeof(bits));
        /* Finite and not tiny as a float16, as a bfloat16, and as the upper half of a float32. */
        weights[index] = (generate_word() & 0x8FFF) | 0x3000;
    }
    for (int format = 0; format < FORMAT_COUNT; format++) {
        float *output = outputs;
        /* Q4_8's steps and bases must keep each weight within a byte. They follow 64 bytes of units. */
        for (int group = 0; format == 7 && group < 3 * 7; group++) {
            uint8_t *steps = (uint8_t *)weights + group / 7 * panel_sizes[7] + group % 7 * 2368 + 64;
            for (int index = 0; index < 128; index++) steps[index] &= 7, steps[128 + index] |= 0x80;
        }
        uint32_t checksums[3] = {0};
        for (int index = 0, count = panel_sizes[format] / 2; index < 3 * count; index++) {
            int16_t multiplier = (int16_t)((index % count % 1952 * 2 + 1) * 40503);
            checksums[index / count] += (int16_t)weights[index] * multiplier;
        }
        Matrix matrix = {weights, checksums, COLUMN_COUNT, DEPTH, 3, format};
        int status = 0;
        for (int row_count = 1; row_count <= 13; output += row_count++ * COLUMN_COUNT)
            status |= multiply_matrix(context, inputs, &matrix, row_count % 2 ? inputs : NULL, output,
                                      row_count, COLUMN_COUNT);
        print_hash("multiply", format, status, outputs, (output - outputs) * sizeof(float));
        checksums[2] ^= 1;
        for (int row_count = 1; row_count <= 13; row_count++)
            if (multiply_matrix(context, inputs, &matrix, NULL, outputs, row_count, COLUMN_COUNT) != 3)
                return 2;
    }
    size_t matrix_bytes = ROW_COUNT * DEPTH * sizeof(float);
    int status = normalize_rows(context, inputs, inputs, outputs, ROW_COUNT, DEPTH, 1e-5f);
    print_hash("normalize", 0, status, outputs, matrix_bytes);
    status = gate_rows(context, inputs, outputs, ROW_COUNT, DEPTH);
    print_hash("gate", 0, status, outputs, matrix_bytes);
    for (int index = 0; index < SIZE; index++) projections[index] = inputs[index] * 8;
    for (int index = 0; index < DEPTH; index++) projections[index] = 1 + index % 7;
    status = fit_steps(context, projections + DEPTH, projections, outputs, 41, DEPTH);
    print_hash("fit", 0, status, outputs, 41 * DEPTH / 32 * 2 * sizeof(float));

    int64_t rows[ROW_COUNT] = {0}, positions[ROW_COUNT];
    int32_t block_table[] = {1, 2, 0};
    float frequencies[64];
    uint32_t checksums[96] = {0};
    for (int index = 0; index < 64; index++) frequencies[index] = 1.0f / (1 + index * index);
    for (int variant = 0; variant < 6; variant++) {
        int head_size = 32 << variant % 3, cache_type = variant / 3;
        for (int index = 0; index < SIZE; index++) projections[index] = inputs[index] / 4;
        status = 0;
        for (int start = 0; start <= 2 * ROW_COUNT; start += ROW_COUNT) { /* two chunks, one token */
            for (int index = 0; index < ROW_COUNT; index++) positions[index] = start + index;
            status |= attend_tokens(context, projections + start * 8 * head_size, cache, frequencies,
                                    rows, positions, block_table, outputs + start * 4 * head_size,
                                    start < 2 * ROW_COUNT ? ROW_COUNT : 1, 3, 3, 4, 2, head_size,
                                    cache_type, checksums);
        }
        print_hash("attend", variant, status, outputs,
                   (2 * ROW_COUNT + 1) * 4 * head_size * sizeof(float));
        print_hash("cache", variant, status, cache, sizeof(cache));
        print_hash("checksums", variant, status, checksums, sizeof(checksums));
    }
    destroy_context(context);
    return 0;
}
