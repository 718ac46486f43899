/* The checksum of weights, as in models/checksums.py: the sum of their 64-bit words, modulo 2^64.
 * Included by multiply.h. */

typedef uint64_t WordVector __attribute__((vector_size(4 * LANE_COUNT), aligned(1), may_alias));

/* Whether a tile sums the weights while it multiplies. Otherwise a separate pass reads them from
 * the processor's cache: a larger tile would spill a register, except with AVX-512. */
INLINE bool can_sum_in_tile(int64_t row_count, MatrixFormat format) {
    return LANE_COUNT == 16 || row_count < (is_quantized(format) ? 5 : TILE_ROW_COUNT);
}

/* Sums the vector at the same offset of each cache line, which is what one pass of a tile reads.
 * size_bytes is a compile-time constant, and a multiple of CACHE_LINE_BYTES. */
INLINE WordVector sum_lines(const uint8_t *address, const int64_t size_bytes) {
    WordVector sums = {0};
    UNROLL for (int64_t offset = 0; offset < size_bytes; offset += CACHE_LINE_BYTES)
        sums += *(const WordVector *)(address + offset);
    return sums;
}

INLINE uint64_t fold_words(WordVector sums) {
    uint64_t checksum = 0;
    UNROLL for (int lane = 0; lane < LANE_COUNT / 2; lane++) checksum += sums[lane];
    return checksum;
}

/* size_bytes is a multiple of CACHE_LINE_BYTES. */
static uint64_t compute_checksum(const void *address, int64_t size_bytes) {
    const uint8_t *line = address, *end = line + size_bytes;
    WordVector sums = {0};
    for (; end - line >= 8 * CACHE_LINE_BYTES; line += 8 * CACHE_LINE_BYTES)
        for (int offset = 0; offset < CACHE_LINE_BYTES; offset += sizeof(WordVector))
            sums += sum_lines(line + offset, 8 * CACHE_LINE_BYTES);
    for (; line < end; line += sizeof(WordVector)) sums += *(const WordVector *)line;
    return fold_words(sums);
}
