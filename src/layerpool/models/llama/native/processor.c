/* Selects among the instruction sets that the processor and the operating system support. */
#include <string.h>

#include "jobs.h"

#ifdef __x86_64__
#include <cpuid.h>

static bool has_bits(unsigned value, unsigned mask) { return (value & mask) == mask; }

static const InstructionSet *find_vector_instruction_set(const char *name) {
    unsigned leaf1[4] = {0}, leaf7[4] = {0}, leaf7_1[4] = {0}, saved_state, unused;
    __get_cpuid(1, leaf1, leaf1 + 1, leaf1 + 2, leaf1 + 3);
    __get_cpuid_count(7, 0, leaf7, leaf7 + 1, leaf7 + 2, leaf7 + 3);
    if (leaf7[0] >= 1) __get_cpuid_count(7, 1, leaf7_1, leaf7_1 + 1, leaf7_1 + 2, leaf7_1 + 3);
    if (!has_bits(leaf1[2], bit_OSXSAVE | bit_FMA | bit_F16C)) return NULL;
    __asm__ volatile("xgetbv" : "=a"(saved_state), "=d"(unused) : "c"(0));
    bool has_avx2 = has_bits(saved_state, 0x06) && has_bits(leaf7[1], bit_AVX2);
    bool has_avx512 = has_bits(saved_state, 0xE6) && has_bits(leaf7[1], bit_AVX512F | bit_AVX512BW);
    if (!strcmp(name, "avx512_bf16") && has_avx512 && has_bits(leaf7[2], bit_AVX512VNNI) &&
        has_bits(leaf7_1[0], bit_AVX512BF16))
        return &avx512_bf16_instruction_set;
    if (!strcmp(name, "avx512") && has_avx512) return &avx512_instruction_set;
#ifdef CAN_COMPILE_AVX_VNNI
    if (!strcmp(name, "avx2_vnni") && has_avx2 && has_bits(leaf7_1[0], bit_AVXVNNI))
        return &avx2_vnni_instruction_set;
#endif
    return !strcmp(name, "avx2") && has_avx2 ? &avx2_instruction_set : NULL;
}
#elif defined(__aarch64__) && defined(__linux__)
#include <sys/auxv.h>

static const InstructionSet *find_vector_instruction_set(const char *name) {
    return !strcmp(name, "neon") && getauxval(AT_HWCAP) & HWCAP_ASIMDDP ? &neon_instruction_set
                                                                        : NULL;
}
#elif defined(__aarch64__) && defined(__APPLE__)
/* Every Apple silicon Mac has the dot product extension. */
static const InstructionSet *find_vector_instruction_set(const char *name) {
    return strcmp(name, "neon") ? NULL : &neon_instruction_set;
}
#else
static const InstructionSet *find_vector_instruction_set(const char *name) { return NULL; }
#endif

const InstructionSet *find_instruction_set(const char *name) {
    return strcmp(name, "portable") ? find_vector_instruction_set(name) : &portable_instruction_set;
}
