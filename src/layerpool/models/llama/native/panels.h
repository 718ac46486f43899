/* Runs the tiles of multiply.h over the panels of a task. Included by primitives.h. */

/* Only a probe layer stores fewer panels than it multiplies. */
INLINE int64_t get_stored_panel(const MultiplyJob *job, int64_t panel) {
    panel += job->first_panel;
    return panel < job->stored_panel_count ? panel : panel % job->stored_panel_count;
}

INLINE const uint8_t *get_weights(const MultiplyJob *job, int64_t panel, int64_t start) {
    return job->panels + get_stored_panel(job, panel) * get_panel_bytes(job->format, job->depth) +
           get_panel_bytes(job->format, start);
}

/* One depth block of one panel, for the tiles from first_tile to end_tile. */
typedef struct {
    int64_t first_tile, end_tile, panel, start;
    const uint8_t *next_weights; /* each pass over the block prefetches a share of them */
    float *sums;                 /* [row, PANEL_COLUMN_COUNT] */
    UnpackedGroup *unpacked;
} PanelBlock;

INLINE bool needs_unpacking(const MultiplyJob *job) {
    return job->format == FORMAT_Q4_8 && job->tile_count > MAX_PACKED_TILE_COUNT;
}

INLINE int64_t get_output_offset(const MultiplyJob *job, int64_t row, int64_t panel) {
    return row * job->row_stride + panel * PANEL_COLUMN_COUNT;
}

INLINE void prefetch_outputs(const MultiplyJob *job, int64_t first_row, int64_t row_count,
                             int64_t panel) {
    for (int64_t row = first_row; row < first_row + row_count; row++)
        UNROLL for (int line = 0; line < 3; line++) { /* an unaligned row has three */
            int64_t offset = get_output_offset(job, row, panel) + line * (PANEL_COLUMN_COUNT - 1) / 2;
            __builtin_prefetch(job->output + offset, 0, 2);
            if (job->addend) __builtin_prefetch(job->addend + offset, 0, 2);
        }
}

INLINE void write_outputs(const MultiplyJob *job, int64_t first_row, int64_t row_count, int64_t panel,
                          const float *sums) {
    int64_t width = job->column_count - panel * PANEL_COLUMN_COUNT;
    for (int64_t row = first_row; row < first_row + row_count; row++, sums += PANEL_COLUMN_COUNT) {
        float *output = job->output + get_output_offset(job, row, panel);
        const float *addend = job->addend ? job->addend + get_output_offset(job, row, panel) : NULL;
        if (width >= PANEL_COLUMN_COUNT) {
            UNROLL for (int index = 0; index < PANEL_COLUMN_COUNT; index += LANE_COUNT) {
                Vector sum = load_vector(sums + index);
                store_vector(output + index,
                             addend ? add_vectors(load_vector(addend + index), sum) : sum);
            }
        } else {
            for (int64_t index = 0; index < width; index++)
                output[index] = addend ? addend[index] + sums[index] : sums[index];
        }
    }
}

/* Sets the tile's prefetches, and returns the distance between those of two tiles. */
INLINE uintptr_t plan_prefetches(const MultiplyJob *job, const PanelBlock *block, Tile *tile) {
    uint32_t tile_count = (uint32_t)(block->end_tile - block->first_tile);
    uint32_t count = PASS_COUNT * count_prefetches(job->format, DEPTH_BLOCK_SIZE); /* of one tile */
    if (job->format == FORMAT_Q4_8) { /* whose passes share the lines of a block */
        uint32_t pass_count = (needs_unpacking(job) ? tile_count : 1) * PASS_COUNT;
        tile->prefetch_count =
            ((uint32_t)count_prefetches(FORMAT_Q4_8, QUANTIZATION_BLOCK_SIZE) + pass_count - 1)
                / pass_count;
        count = PASS_COUNT * DEPTH_BLOCK_SIZE / QUANTIZATION_BLOCK_SIZE * tile->prefetch_count;
    }
    tile->prefetch_step =
        ((uint32_t)get_panel_bytes(job->format, DEPTH_BLOCK_SIZE) - 1) / (count * tile_count) + 1;
    tile->prefetch_address = (uintptr_t)block->next_weights;
    /* A single pass in address order needs no whole block ahead, which crowds the first-level cache. */
    if (job->tile_count == 1 && (PASS_COUNT == 1 || is_quantized(job->format)))
        tile->prefetch_address = (uintptr_t)tile->weights + (job->format >= FORMAT_Q4_0
                                                                 ? NIBBLE_PREFETCH_DISTANCE_BYTES
                                                                 : PREFETCH_DISTANCE_BYTES);
    return tile->prefetch_step * count * tile->depth / DEPTH_BLOCK_SIZE;
}

/* Adds the block's products to its sums, and writes the outputs after the last block of a panel.
 * Returns the block's checksum. */
INLINE uint32_t multiply_panel_block(const MultiplyJob *job, const PanelBlock *block) {
    int64_t depth = get_minimum(DEPTH_BLOCK_SIZE, job->depth - block->start);
    bool is_last = block->start + depth == job->depth;
    bool is_unpacked = needs_unpacking(job);
    const uint8_t *weights = get_weights(job, block->panel, block->start);
    Tile tile = {.weights = weights, .sums = block->sums, .depth = depth};
    uintptr_t prefetch_distance = plan_prefetches(job, block, &tile);
    tile.panel = weights - get_panel_bytes(job->format, block->start);
    uint32_t checksum = 0;
    if (is_unpacked) {
        checksum = unpack_groups(tile.panel, weights, depth, block->unpacked);
        tile.weights = (const uint8_t *)block->unpacked;
    }
    for (int64_t index = block->first_tile; index < block->end_tile; index++) {
        int64_t row = get_tile_start(job, index), row_count = get_tile_start(job, index + 1) - row;
        tile.input = get_packed_input(job, block->start, depth, row);
        if (!block->start) memset(tile.sums, 0, row_count * PANEL_COLUMN_COUNT * sizeof(float));
        if (is_last) prefetch_outputs(job, row, row_count, block->panel);
        /* The last tile reads the block after all others, so its checksum covers them. */
        if (job->format == FORMAT_Q4_8 ||
            (index + 1 == block->end_tile && can_sum_in_tile(row_count, job->format)))
            tile.checksum = &checksum;
        if (is_unpacked) dispatch_unpacked_tile(tile, row_count);
        else if (job->format == FORMAT_Q4_8) dispatch_packed_tile(tile, row_count);
        else if (is_quantized(job->format)) dispatch_quantized_tile(tile, row_count, job->format);
        else dispatch_tile(tile, row_count, job->format);
        if (is_last) write_outputs(job, row, row_count, block->panel, tile.sums);
        tile.sums += row_count * PANEL_COLUMN_COUNT;
        tile.prefetch_address += prefetch_distance;
    }
    if (tile.checksum) return checksum;
    return compute_checksum(tile.panel, weights, get_panel_bytes(job->format, depth));
}

/* Computes panel_count panels for one block of rows. */
static void multiply_row_block(const MultiplyJob *job, int64_t row_block, int64_t first_panel,
                               int64_t panel_count, float *scratch) {
    PanelBlock block = {.first_tile = row_block * job->tile_count / job->row_block_count,
                        .end_tile = (row_block + 1) * job->tile_count / job->row_block_count,
                        .unpacked = (UnpackedGroup *)(scratch + TASK_SUM_COUNT)};
    int64_t row_count = get_tile_start(job, block.end_tile) - get_tile_start(job, block.first_tile);
    int64_t end_panel = first_panel + panel_count;
    uint32_t checksums[MAX_TASK_PANEL_COUNT] = {0};
    for (block.start = 0; block.start < job->depth; block.start += DEPTH_BLOCK_SIZE)
        for (block.panel = first_panel; block.panel < end_panel; block.panel++) {
            int64_t next_start = block.start + DEPTH_BLOCK_SIZE;
            block.next_weights =
                block.panel + 1 < end_panel ? get_weights(job, block.panel + 1, block.start)
                : next_start < job->depth   ? get_weights(job, first_panel, next_start)
                                            : get_weights(job, end_panel, 0);
            block.sums = scratch + (block.panel - first_panel) * row_count * PANEL_COLUMN_COUNT;
            checksums[block.panel - first_panel] += multiply_panel_block(job, &block);
        }
    for (int64_t panel = first_panel; panel < end_panel; panel++)
        if (checksums[panel - first_panel] != job->checksums[get_stored_panel(job, panel)])
            *job->is_corrupt = true;
}

/* One task computes task_panel_count panels for one block of rows. Several tiles reuse their inputs
 * across those panels. One tile is limited by memory, and reads them in address order.
 *
 * With ranges, each thread reads its own range of panels, so that its prefetches are never wasted,
 * and afterwards takes panels from the other ranges. */
static void multiply_panels(const void *argument, int64_t task_index, int thread_index) {
    const MultiplyJob *job = argument;
    float *sums = job->scratch + thread_index * MULTIPLY_SCRATCH_SIZE;
    if (!job->range_count) {
        int64_t first_panel = task_index / job->row_block_count * job->task_panel_count;
        int64_t end_panel = get_minimum(first_panel + job->task_panel_count, job->panel_count);
        int64_t step = job->tile_count == 1 ? 1 : end_panel - first_panel;
        for (int64_t panel = first_panel; panel < end_panel; panel += step)
            multiply_row_block(job, task_index % job->row_block_count, panel, step, sums);
        return;
    }
    for (int64_t offset = 0; offset < job->range_count; offset++) {
        PanelRange *range = &job->ranges[(thread_index + offset) % job->range_count];
        for (int64_t panel; range->next < range->end && (panel = range->next++) < range->end;)
            multiply_row_block(job, 0, panel, 1, sums);
    }
}
