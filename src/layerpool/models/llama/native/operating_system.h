/* The threads, locks and clock of thread_pool.c, on Windows and on POSIX systems. */
#ifndef LAYERPOOL_OPERATING_SYSTEM_H
#define LAYERPOOL_OPERATING_SYSTEM_H

#include <stdbool.h>
#include <stdint.h>

#ifdef _WIN32
#include <windows.h>

typedef HANDLE Thread;
typedef DWORD ThreadResult;
typedef SRWLOCK Mutex;
typedef CONDITION_VARIABLE Condition;

#define create_mutex InitializeSRWLock
#define destroy_mutex(mutex) ((void)(mutex))
#define lock_mutex AcquireSRWLockExclusive
#define unlock_mutex ReleaseSRWLockExclusive
#define create_condition InitializeConditionVariable
#define destroy_condition(condition) ((void)(condition))
#define wait_for_condition(condition, mutex) SleepConditionVariableSRW(condition, mutex, INFINITE, 0)
#define broadcast_condition WakeAllConditionVariable

static inline bool start_thread(Thread *thread, ThreadResult (*function)(void *), void *argument) {
    return (*thread = CreateThread(NULL, 0, function, argument, 0, NULL)) != NULL;
}

static inline void join_thread(Thread thread) {
    WaitForSingleObject(thread, INFINITE);
    CloseHandle(thread);
}

static inline int64_t get_time_ns(void) {
    LARGE_INTEGER count, frequency;
    QueryPerformanceCounter(&count);
    QueryPerformanceFrequency(&frequency);
    return (int64_t)(1e9 * count.QuadPart / frequency.QuadPart);
}
#else
#include <pthread.h>
#include <time.h>

typedef pthread_t Thread;
typedef void *ThreadResult;
typedef pthread_mutex_t Mutex;
typedef pthread_cond_t Condition;

#define create_mutex(mutex) pthread_mutex_init(mutex, NULL)
#define destroy_mutex pthread_mutex_destroy
#define lock_mutex pthread_mutex_lock
#define unlock_mutex pthread_mutex_unlock
#define create_condition(condition) pthread_cond_init(condition, NULL)
#define destroy_condition pthread_cond_destroy
#define wait_for_condition pthread_cond_wait
#define broadcast_condition pthread_cond_broadcast
#define start_thread(thread, function, argument) (!pthread_create(thread, NULL, function, argument))
#define join_thread(thread) pthread_join(thread, NULL)

static inline int64_t get_time_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return (int64_t)now.tv_sec * 1000000000 + now.tv_nsec;
}
#endif

#endif
