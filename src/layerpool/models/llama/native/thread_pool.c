#include "thread_pool.h"

#include <fenv.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdlib.h>

#include "operating_system.h"

/* Spans the Python code between two kernels. Afterwards a thread blocks and uses no CPU. */
#define SPIN_TIMEOUT_NS 200000
#define NO_DEADLINE INT64_MAX

struct ThreadPool {
    /* A thread reads these three only while it holds a claimed task, so they are stable. */
    TaskFunction function;
    const void *job;
    int64_t task_count;

    _Atomic int64_t unclaimed_count;
    _Atomic int64_t unfinished_count;
    _Atomic int next_thread_index;
    _Atomic bool is_stopping;
    Mutex mutex;
    Condition job_started;
    Condition job_finished;
    int started_thread_count;
    Thread threads[];
};

static bool has_work(ThreadPool *pool) { return pool->unclaimed_count > 0 || pool->is_stopping; }

static bool is_finished(ThreadPool *pool) { return pool->unfinished_count == 0; }

static void wait_until(ThreadPool *pool, bool (*predicate)(ThreadPool *), Condition *event) {
    int64_t deadline_ns = get_time_ns() + SPIN_TIMEOUT_NS;
    do {
        if (predicate(pool)) return;
#ifdef __x86_64__
        __builtin_ia32_pause();
#elif defined(__aarch64__)
        __asm__ volatile("yield");
#endif
    } while (get_time_ns() < deadline_ns);
    lock_mutex(&pool->mutex);
    while (!predicate(pool)) wait_for_condition(event, &pool->mutex);
    unlock_mutex(&pool->mutex);
}

static void notify_waiters(ThreadPool *pool, Condition *event) {
    lock_mutex(&pool->mutex);
    unlock_mutex(&pool->mutex);
    broadcast_condition(event);
}

static void run_unclaimed_tasks(ThreadPool *pool, int thread_index, int64_t deadline_ns) {
    int64_t count;
    while ((count = pool->unclaimed_count) > 0) {
        if (!atomic_compare_exchange_weak(&pool->unclaimed_count, &count, count - 1)) continue;
        pool->function(pool->job, pool->task_count - count, thread_index);
        if (--pool->unfinished_count == 0) notify_waiters(pool, &pool->job_finished);
        if (deadline_ns != NO_DEADLINE && get_time_ns() >= deadline_ns) return;
    }
}

static ThreadResult run_thread(void *argument) {
    ThreadPool *pool = argument;
    int thread_index = ++pool->next_thread_index;
    fesetenv(FE_DFL_ENV);
    while (!pool->is_stopping) {
        wait_until(pool, has_work, &pool->job_started);
        run_unclaimed_tasks(pool, thread_index, NO_DEADLINE);
    }
    return 0;
}

ThreadPool *create_thread_pool(int thread_count) {
    ThreadPool *pool = calloc(1, sizeof(ThreadPool) + thread_count * sizeof(Thread));
    if (!pool) return NULL;
    create_mutex(&pool->mutex);
    create_condition(&pool->job_started);
    create_condition(&pool->job_finished);
    for (; pool->started_thread_count < thread_count - 1; pool->started_thread_count++) {
        if (!start_thread(&pool->threads[pool->started_thread_count], run_thread, pool)) {
            destroy_thread_pool(pool);
            return NULL;
        }
    }
    return pool;
}

void destroy_thread_pool(ThreadPool *pool) {
    pool->is_stopping = true;
    notify_waiters(pool, &pool->job_started);
    for (int index = 0; index < pool->started_thread_count; index++)
        join_thread(pool->threads[index]);
    destroy_condition(&pool->job_started);
    destroy_condition(&pool->job_finished);
    destroy_mutex(&pool->mutex);
    free(pool);
}

static int64_t run_tasks_until(ThreadPool *pool, TaskFunction function, const void *job,
                               int64_t task_count, int64_t pending_count, int64_t deadline_ns) {
    /* Another library in the process may have changed the rounding or flush-to-zero mode. */
    fenv_t caller_environment;
    fegetenv(&caller_environment);
    fesetenv(FE_DFL_ENV);
    if (pending_count == 1) {
        function(job, task_count - 1, 0);
        pending_count = 0;
    } else {
        pool->function = function;
        pool->job = job;
        pool->task_count = task_count;
        pool->unfinished_count = pending_count;
        pool->unclaimed_count = pending_count;
        notify_waiters(pool, &pool->job_started);
        run_unclaimed_tasks(pool, 0, deadline_ns);
        pending_count = deadline_ns == NO_DEADLINE ? 0 : atomic_exchange(&pool->unclaimed_count, 0);
        if (pending_count) pool->unfinished_count -= pending_count;
        wait_until(pool, is_finished, &pool->job_finished);
    }
    fesetenv(&caller_environment);
    return pending_count;
}

void run_tasks(ThreadPool *pool, TaskFunction function, const void *job, int64_t task_count) {
    run_tasks_until(pool, function, job, task_count, task_count, NO_DEADLINE);
}

int64_t run_tasks_with_budget(ThreadPool *pool, TaskFunction function, const void *job,
                              int64_t task_count, int64_t pending_count, int64_t *budget_ns) {
    int64_t deadline_ns = get_time_ns() + *budget_ns;
    pending_count = run_tasks_until(pool, function, job, task_count, pending_count, deadline_ns);
    *budget_ns = deadline_ns - get_time_ns();
    return pending_count;
}
