/* A parallel for loop. Tasks write disjoint outputs, so their order does not affect results. */
#ifndef LAYERPOOL_THREAD_POOL_H
#define LAYERPOOL_THREAD_POOL_H

#include <stdint.h>

typedef struct ThreadPool ThreadPool;
typedef void (*TaskFunction)(const void *job, int64_t task_index, int thread_index);

/* thread_count includes the thread that calls run_tasks. Returns NULL on failure. */
ThreadPool *create_thread_pool(int thread_count);
void destroy_thread_pool(ThreadPool *pool);

/* Returns when all tasks have finished. Calls on one pool must not overlap. */
void run_tasks(ThreadPool *pool, TaskFunction function, const void *job, int64_t task_count);

/* Starts the last pending_count tasks in order until *budget_ns has passed, and waits for those
 * that have started. Subtracts the elapsed time from *budget_ns, and returns how many are pending. */
int64_t run_tasks_with_budget(ThreadPool *pool, TaskFunction function, const void *job,
                              int64_t task_count, int64_t pending_count, int64_t *budget_ns);

#endif
