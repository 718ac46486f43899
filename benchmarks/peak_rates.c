/* Loops at the peak rate of the multiplication that each x86-64 kernel depends on, for
 * llama_layer.py. Each returns its number of operations, with two for a multiply-add. */
#include <stdint.h>

#define CHAIN_COUNT 12

#define DEFINE_LOOP(name, vector_bytes, element_bytes, instructions)                           \
    int64_t name(int64_t iteration_count) {                                                    \
        __asm__ volatile("vzeroall"); /* no subnormal operands */                              \
        for (int64_t iteration = 0; iteration < iteration_count; iteration++)                  \
            __asm__ volatile(".irp chain,0,1,2,3,4,5,6,7,8,9,10,11\n" instructions "\n.endr" :::); \
        __asm__ volatile("vzeroall");                                                          \
        return 2 * vector_bytes / element_bytes * CHAIN_COUNT * iteration_count;               \
    }

DEFINE_LOOP(run_fma_256, 32, 4, "vfmadd231ps %%ymm14, %%ymm15, %%ymm\\chain")
DEFINE_LOOP(run_fma_512, 64, 4, "vfmadd231ps %%zmm14, %%zmm15, %%zmm\\chain")
DEFINE_LOOP(run_bfloat16_512, 64, 2, "vdpbf16ps %%zmm14, %%zmm15, %%zmm\\chain")
DEFINE_LOOP(run_vnni_256, 32, 1, "%{vex%} vpdpbusd %%ymm14, %%ymm15, %%ymm\\chain")
DEFINE_LOOP(run_vnni_512, 64, 1, "vpdpbusd %%zmm14, %%zmm15, %%zmm\\chain")
DEFINE_LOOP(run_bytes_256, 32, 1,
            "vpmaddubsw %%ymm14, %%ymm15, %%ymm13\nvpaddw %%ymm13, %%ymm\\chain, %%ymm\\chain")
DEFINE_LOOP(run_bytes_512, 64, 1,
            "vpmaddubsw %%zmm14, %%zmm15, %%zmm13\nvpaddw %%zmm13, %%zmm\\chain, %%zmm\\chain")
