/* The checksum of weights, as in models/checksums.py: the sum, modulo 2^32, of each signed 16-bit
 * word times the multiplier of its index in the panel. Included by multiply.h. */

/* Whether a tile sums the weights while it multiplies. Otherwise a separate pass reads them from
 * the processor's cache: a larger tile would spill a register, except with AVX-512. */
INLINE bool can_sum_in_tile(int64_t row_count, MatrixFormat format) {
    return LANE_COUNT == 16 || row_count < (is_quantized(format) ? 5 : TILE_ROW_COUNT);
}

/* Returns the distance from address to its multipliers. It holds for MAX_SUMMED_BYTES. */
INLINE uintptr_t locate_multipliers(const void *address, const void *panel) {
    uint32_t offset_bytes = (uintptr_t)address - (uintptr_t)panel;
    return (uintptr_t)weight_multipliers + offset_bytes % MULTIPLIER_PERIOD_BYTES - (uintptr_t)address;
}

/* Sums the vector at the same offset of each cache line, which is what one pass of a tile reads.
 * size_bytes is a compile-time constant, and a multiple of CACHE_LINE_BYTES. */
INLINE SumLanes sum_lines(const uint8_t *address, uintptr_t multiplier_distance,
                          const int64_t size_bytes) {
    const uint8_t *multipliers = (const uint8_t *)((uintptr_t)address + multiplier_distance);
    SumLanes sums = {0};
    UNROLL for (int64_t offset = 0; offset < size_bytes; offset += CACHE_LINE_BYTES)
        sums = add_word_products(sums, *(const WordLanes *)(address + offset),
                                 *(const WordLanes *)(multipliers + offset));
    return sums;
}

/* Returns the part of the panel's checksum from address on. size_bytes is a multiple of
 * CACHE_LINE_BYTES. */
static uint32_t compute_checksum(const void *panel, const void *address, int64_t size_bytes) {
    const uint8_t *line = address, *end = line + size_bytes;
    SumLanes sums = {0};
    for (; end - line >= 8 * CACHE_LINE_BYTES; line += 8 * CACHE_LINE_BYTES)
        for (int offset = 0; offset < CACHE_LINE_BYTES; offset += sizeof(SumLanes))
            sums += sum_lines(line + offset, locate_multipliers(line, panel), 8 * CACHE_LINE_BYTES);
    for (; line < end; line += sizeof(SumLanes))
        sums += sum_lines(line, locate_multipliers(line, panel), CACHE_LINE_BYTES);
    return fold_sums(sums);
}
