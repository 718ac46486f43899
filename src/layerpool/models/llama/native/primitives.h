/* The primitives, compiled once for each instruction set.
 *
 * The including file defines the vector types, LANE_COUNT, the tile sizes, INSTRUCTION_SET and the
 * vector operations, each of which is exact or one correctly rounded IEEE 754 operation per lane.
 * The order of operations on a value never depends on LANE_COUNT, on a tile size or on the division
 * into tasks.
 */
#include <math.h>
#include <string.h>

#include "elementwise.h"

#include "attention.h"
#include "fitting.h"
#include "multiply.h"
#include "panels.h"

const InstructionSet INSTRUCTION_SET = {
    TILE_ROW_COUNT, QUANTIZED_TILE_ROW_COUNT, GROUPED_TILE_ROW_COUNT,
    pack_input, multiply_panels, normalize_rows, gate_rows, store_token, attend_tokens,
    check_block, fit_steps, compute_checksum, compute_row_checksum, apply_softmax,
};
