/* Measures the rates of float32 FMA, of 8-bit dot products and of memory reads on its cores.
 *
 * gcc -O2 -march=native -fopenmp benchmarks/roofline.c -o roofline && taskset -c 0-7 ./roofline
 */
#include <omp.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#ifdef __AVX512F__
#define VECTOR_BYTES 64
#else
#define VECTOR_BYTES 32
#endif
#define CHAIN_COUNT 12
#define ITERATION_COUNT 100000000
#define BUFFER_BYTES (3ul << 30)
#define PREFETCH_DISTANCE_BYTES 8192

typedef float Vector __attribute__((vector_size(VECTOR_BYTES)));

static volatile float sink;

static double measure_fma_rate(void) {
    double start_s = omp_get_wtime();
#pragma omp parallel
    {
        Vector sums[CHAIN_COUNT], factor = (Vector){0} + sink;
        for (int chain = 0; chain < CHAIN_COUNT; chain++) sums[chain] = factor + (float)chain;
        for (long iteration = 0; iteration < ITERATION_COUNT; iteration++)
#pragma GCC unroll 12
            for (int chain = 0; chain < CHAIN_COUNT; chain++)
                sums[chain] = sums[chain] * factor + factor;
        for (int chain = 0; chain < CHAIN_COUNT; chain++) sink = sums[chain][0] * 0;
    }
    double operation_count = 2.0 * VECTOR_BYTES / 4 * CHAIN_COUNT * ITERATION_COUNT;
    return operation_count * omp_get_max_threads() / (omp_get_wtime() - start_s);
}

/* Returns 0 without AVX-512 VNNI. */
static double measure_dot_product_rate(void) {
#ifdef __AVX512VNNI__
    double start_s = omp_get_wtime();
#pragma omp parallel
    {
        Vector sums[CHAIN_COUNT] = {0}, factor = (Vector){0} + sink;
        for (long iteration = 0; iteration < ITERATION_COUNT; iteration++)
#pragma GCC unroll 12
            for (int chain = 0; chain < CHAIN_COUNT; chain++)
                __asm__ volatile("vpdpbusd %1, %1, %0" : "+v"(sums[chain]) : "v"(factor));
    }
    double operation_count = 2.0 * VECTOR_BYTES * CHAIN_COUNT * ITERATION_COUNT;
    return operation_count * omp_get_max_threads() / (omp_get_wtime() - start_s);
#else
    return 0;
#endif
}

static double measure_read_rate(const Vector *buffer) {
    double start_s = omp_get_wtime();
#pragma omp parallel
    {
        Vector sum = {0};
#pragma omp for schedule(dynamic, 16384)
        for (size_t index = 0; index < BUFFER_BYTES / VECTOR_BYTES; index++) {
            __builtin_prefetch((const char *)&buffer[index] + PREFETCH_DISTANCE_BYTES, 0, 2);
            sum += buffer[index];
        }
        sink = sum[0] * 0;
    }
    return BUFFER_BYTES / (omp_get_wtime() - start_s);
}

int main(void) {
    Vector *buffer = aligned_alloc(4096, BUFFER_BYTES);
    if (!buffer) return 1;
    memset(buffer, 1, BUFFER_BYTES);
    for (int run = 0; run < 3; run++)
        printf("%d threads: %.0f GFLOP/s, %.0f GOP/s in 8 bits, %.1f GB/s\n", omp_get_max_threads(),
               measure_fma_rate() / 1e9, measure_dot_product_rate() / 1e9,
               measure_read_rate(buffer) / 1e9);
}
