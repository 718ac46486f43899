/* Divides matrix multiplications into tasks. */
#include "library.h"

/* Depths, summed over the panels of one task. */
#define MAX_PREEMPTIBLE_TASK_DEPTH 8192
#define MAX_SINGLE_TILE_TASK_DEPTH 65536

/* The tasks of several jobs as one parallel loop. */
typedef struct {
    const MultiplyJob *jobs;
    int64_t *end_tasks; /* [job]: the index after the job's last task */
    int64_t job_count;
    TaskFunction function;
} JobGroup;

static void run_group_task(const void *argument, int64_t task_index, int thread_index) {
    const JobGroup *group = argument;
    int64_t low = 0, high = group->job_count - 1;
    while (low < high) {
        int64_t middle = (low + high) / 2;
        if (task_index < group->end_tasks[middle]) high = middle;
        else low = middle + 1;
    }
    group->function(&group->jobs[low], task_index - (low ? group->end_tasks[low - 1] : 0),
                    thread_index);
}

static void run_group(Context *context, JobGroup *group, TaskFunction function,
                      int64_t (*count_tasks)(const MultiplyJob *)) {
    int64_t task_count = 0;
    for (int64_t index = 0; index < group->job_count; index++)
        group->end_tasks[index] = task_count += count_tasks(&group->jobs[index]);
    group->function = function;
    run_preemptible_tasks(context, run_group_task, group, task_count);
}

static int64_t count_pack_tasks(const MultiplyJob *job) {
    if (!job->input) return 0;
    return job->tile_count * divide_rounding_up(job->depth, DEPTH_BLOCK_SIZE);
}

static int64_t count_panel_tasks(const MultiplyJob *job) {
    if (job->range_count) return job->range_count;
    return job->row_block_count * divide_rounding_up(job->panel_count, job->task_panel_count);
}

static MultiplyJob create_job(const InstructionSet *instruction_set, const Multiplication *item) {
    const Matrix *matrix = item->matrix;
    int64_t tile_row_count = matrix->format == FORMAT_Q4_8 ? instruction_set->grouped_tile_row_count
                             : is_quantized(matrix->format) ? instruction_set->quantized_tile_row_count
                                                            : instruction_set->tile_row_count;
    int64_t tile_count = divide_rounding_up(item->row_count, tile_row_count);
    return (MultiplyJob){
        .input = item->input, .input_rows = item->input_rows, .addend = item->addend,
        .output = item->output, .row_count = item->row_count, .row_stride = item->row_stride,
        .panels = matrix->panels, .checksums = matrix->checksums, .format = matrix->format,
        .depth = matrix->depth, .stored_panel_count = matrix->stored_panel_count,
        .column_count = item->column_count, .first_panel = item->first_column / PANEL_COLUMN_COUNT,
        .panel_count = divide_rounding_up(item->column_count, PANEL_COLUMN_COUNT),
        .tile_count = tile_count, .tile_row_count = item->row_count / tile_count,
        .larger_tile_count = item->row_count % tile_count,
        .row_block_count = divide_rounding_up(tile_count, MAX_TASK_ROW_COUNT / tile_row_count),
    };
}

/* Includes the padding to a cache line. */
static int64_t count_packed_values(const Multiplication *item) {
    int64_t count = item->row_count * get_packed_size(item->matrix->format, item->matrix->depth);
    return round_up(count, CACHE_LINE_BYTES / sizeof(float));
}

/* An expert's gate and up share their packed input. */
static bool has_equal_input(const MultiplyJob *left, const MultiplyJob *right) {
    return left->input == right->input && left->input_rows == right->input_rows &&
           left->row_count == right->row_count && left->depth == right->depth &&
           left->format == right->format;
}

static int64_t get_max_task_panel_count(const MultiplyJob *job, bool is_preemptible) {
    if (job->tile_count == 1) return MAX_SINGLE_TILE_TASK_DEPTH / job->depth;
    if (!is_preemptible) return MAX_TASK_PANEL_COUNT;
    return get_minimum(MAX_TASK_PANEL_COUNT, MAX_PREEMPTIBLE_TASK_DEPTH / job->depth);
}

/* The tasks of these ranges last until the matrix's end, so they cannot be preempted. */
static void assign_ranges(MultiplyJob *job, PanelRange *ranges, int64_t thread_count) {
    job->ranges = ranges;
    job->range_count = get_minimum(thread_count, job->panel_count);
    for (int64_t index = 0; index < job->range_count; index++) {
        ranges[index].next = index * job->panel_count / job->range_count;
        ranges[index].end = (index + 1) * job->panel_count / job->range_count;
    }
}

Status multiply_matrices(Context *context, const Multiplication *items, int64_t item_count) {
    int64_t thread_count = context->thread_count;
    int64_t scratch_size = thread_count * MULTIPLY_SCRATCH_SIZE, value_count = scratch_size;
    for (int64_t index = 0; index < item_count; index++)
        value_count += count_packed_values(&items[index]);
    PanelRange *ranges =
        reserve_workspace(context, thread_count * sizeof(PanelRange) + value_count * sizeof(float) +
                                       item_count * (sizeof(MultiplyJob) + sizeof(int64_t)));
    if (!ranges) return STATUS_OUT_OF_MEMORY;
    float *scratch = (float *)(ranges + thread_count), *packed_input = scratch + scratch_size;
    MultiplyJob *jobs = (MultiplyJob *)(scratch + value_count);
    _Atomic bool is_corrupt = false;
    int64_t panel_pass_count = 0;
    for (int64_t index = 0; index < item_count; index++) {
        MultiplyJob *job = &jobs[index];
        *job = create_job(context->instruction_set, &items[index]);
        job->is_corrupt = &is_corrupt, job->scratch = scratch, job->packed_input = packed_input;
        if (index && has_equal_input(job - 1, job))
            job->input = NULL, job->packed_input = job[-1].packed_input;
        else packed_input += count_packed_values(&items[index]);
        panel_pass_count += job->panel_count * job->row_block_count;
    }
    bool is_preemptible = context->preemption.yield_thread != NULL;
    for (int64_t index = 0; index < item_count; index++)
        /* At least four tasks a thread where possible, to balance the load. */
        jobs[index].task_panel_count =
            get_maximum(1, get_minimum(panel_pass_count / (4 * thread_count),
                                       get_max_task_panel_count(&jobs[index], is_preemptible)));
    if (item_count == 1 && jobs->tile_count == 1 && !is_preemptible)
        assign_ranges(jobs, ranges, thread_count);
    JobGroup group = {jobs, (int64_t *)(jobs + item_count), item_count};
    run_group(context, &group, context->instruction_set->pack_input, count_pack_tasks);
    run_group(context, &group, context->instruction_set->multiply_panels, count_panel_tasks);
    return is_corrupt ? STATUS_CORRUPT_WEIGHTS : STATUS_OK;
}

EXPORT Status multiply_matrix(Context *context, const float *input, const Matrix *matrix,
                              const float *addend, float *output, int64_t row_count,
                              int64_t row_stride) {
    Multiplication item = {
        .input = input, .matrix = matrix, .column_count = matrix->column_count, .addend = addend,
        .output = output, .row_count = row_count, .row_stride = row_stride,
    };
    return row_count ? multiply_matrices(context, &item, 1) : STATUS_OK;
}
