// Code that is hard on a translator. It prints only what is the same on every processor, with Tine or without.

#include <immintrin.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <ucontext.h>
#include <unistd.h>

#include <atomic>
#include <cfenv>
#include <cmath>
#include <csetjmp>
#include <csignal>
#include <cstdio>
#include <cstring>
#include <random>
#include <tuple>

namespace {

constexpr int kAll = PROT_READ | PROT_WRITE | PROT_EXEC;

unsigned char* Map(int protection, int flags = MAP_PRIVATE | MAP_ANONYMOUS, int file = -1, void* at = nullptr) {
  return static_cast<unsigned char*>(mmap(at, 8192, protection, flags, file, 0));
}
long Call(void* code) { return reinterpret_cast<long (*)()>(code)(); }
void Put(unsigned char* to, std::initializer_list<unsigned char> bytes) {
  std::memcpy(to, bytes.begin(), bytes.size());
}

void Handle(int signal, void (*handler)(int, siginfo_t*, void*)) {
  struct sigaction action{};
  action.sa_sigaction = handler;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK | SA_NODEFER;
  sigaction(signal, &action, nullptr);
}

void RewriteCode() {
  const int file = memfd_create("code", 0);
  std::ignore = ftruncate(file, 8192);
  unsigned char* const both = Map(kAll);
  unsigned char* const toggled = Map(PROT_NONE);
  unsigned char* const written = Map(PROT_READ | PROT_WRITE, MAP_SHARED, file);
  unsigned char* const run = Map(PROT_READ | PROT_EXEC, MAP_SHARED, file);
  for (unsigned char value = 1; value < 4; ++value) {
    mprotect(toggled, 8192, PROT_READ | PROT_WRITE);
    for (unsigned char* code : {both, toggled, written})
      Put(code + 4094, {0xb8, value, 0, 0, 0, 0xc3});  // Across two pages.
    mprotect(toggled, 8192, PROT_READ | PROT_EXEC);
    std::printf("rewritten %ld %ld %ld\n", Call(both + 4094), Call(toggled + 4094), Call(run + 4094));
  }
  // It adds 1 to the operand of its own next instruction.
  Put(both, {0xfe, 0x05, 1, 0, 0, 0, 0xb8, 0, 0, 0, 0, 0xc3});
  for (int i = 0; i < 3; ++i) std::printf("rewrites itself %ld\n", Call(both));
}

sigjmp_buf recovery;
unsigned char* faulting_code;

void ReportFault(int signal, siginfo_t* info, void* context) {
  const greg_t* const registers = static_cast<ucontext_t*>(context)->uc_mcontext.gregs;
  const auto start = reinterpret_cast<greg_t>(faulting_code);
  const auto address = reinterpret_cast<greg_t>(info->si_addr);
  std::printf("signal %d code %d at %lld for %lld: rax %llx rcx %llx rdi %llx\n", signal, info->si_code,
              registers[REG_RIP] - start, address < 4096 ? address : address - start, registers[REG_RAX],
              registers[REG_RCX], registers[REG_RDI]);
  siglongjmp(recovery, 1);
}

// Far from anything that a kernel would map by itself, so that no operand is near the translated code.
void Fault() {
  for (const int signal : {SIGSEGV, SIGILL, SIGFPE, SIGTRAP}) Handle(signal, ReportFault);
  faulting_code =
      Map(kAll, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, reinterpret_cast<void*>(0x2000'0000'0000));
  mprotect(faulting_code + 4096, 4096, PROT_NONE);
  const std::initializer_list<unsigned char> cases[] = {{0x48, 0x8b, 0x08},           // mov (%rax), %rcx
                                                        {0x8b, 0x05, 0, 0x10, 0, 0},  // mov far(%rip), %eax
                                                        {0xff, 0x15, 0, 0x10, 0, 0},  // call *far(%rip)
                                                        {0x75, 0, 0xff, 0x20},        // jmp *(%rax)
                                                        {0xe9, 0, 0x10, 0, 0},        // jmp to what cannot be run
                                                        {0x0f, 0x53, 0x05, 0xea, 0x0f, 0, 0},  // rcpps far(%rip), %xmm0
                                                        {0x31, 0xd2, 0xf7, 0xf2},              // div by zero
                                                        {0x0f, 0x0b},                          // ud2
                                                        {0xcc},
                                                        {0xf4}};
  for (const int protection : {kAll, PROT_READ | PROT_EXEC}) {
    for (const auto& bytes : cases) {
      mprotect(faulting_code, 4096, kAll);
      Put(faulting_code, {0xb8, 16, 0, 0, 0, 0xb9, 2, 0, 0, 0, 0xbf, 3, 0, 0, 0});
      Put(faulting_code + 15, bytes);
      mprotect(faulting_code, 4096, protection);
      if (sigsetjmp(recovery, 1) == 0) Call(faulting_code);
    }
  }
}

void GoOnAfterFault() {
  static unsigned char* const page = Map(PROT_READ);
  Handle(SIGSEGV, [](int, siginfo_t*, void*) { mprotect(page, 4096, PROT_READ | PROT_WRITE); });
  bool carry = false;
  double kept = 1.5;
  asm volatile("stc; movb $7, (%2); setc %0" : "=r"(carry), "+x"(kept) : "r"(page) : "memory");
  std::printf("went on with %d %d %g\n", page[0], carry, kept);
}

[[gnu::noinline]] int Recurse(int depth) {
  volatile char frame[1000] = {1};
  return depth < 0 ? 0 : Recurse(depth + 1) + frame[0];
}

void OverflowStack() {
  static char other_stack[1 << 16];
  const stack_t stack = {other_stack, 0, sizeof other_stack};
  sigaltstack(&stack, nullptr);
  Handle(SIGSEGV, [](int, siginfo_t*, void*) { siglongjmp(recovery, 1); });
  std::printf("overflowed %d\n", sigsetjmp(recovery, 1) != 0 ? 1 : Recurse(0));
}

// Signals interrupt a loop that keeps a carry, and data below its stack pointer, across its jumps.
void KeepFlagsAcrossSignals() {
  static std::atomic<int> alarms;
  Handle(SIGALRM, [](int, siginfo_t*, void*) { ++alarms; });
  itimerval often = {{0, 500}, {0, 500}};
  setitimer(ITIMER_REAL, &often, nullptr);
  bool is_right = true;
  while (alarms < 20) {
    unsigned long count = 10'000, sum = 0, below = 0;
    asm volatile("movq $77, -100(%%rsp); stc; 1: adc $0, %1; stc; loop 1b; mov -100(%%rsp), %2"
                 : "+c"(count), "+r"(sum), "=r"(below));
    is_right &= sum == 10'000 && below == 77;
  }
  often = {};
  setitimer(ITIMER_REAL, &often, nullptr);
  std::printf("kept flags %d\n", is_right);
}

// Processors agree on fewer digits than these instructions give.
void Compute() {
  std::mt19937 generator(1);
  for (int i = 0; i < 50; ++i) {
    const long double x = std::uniform_real_distribution<double>(0.01, 0.25)(generator);
    long double sine, cosine, tangent, one;
    asm("fsincos" : "=t"(cosine), "=u"(sine) : "0"(x * 9));
    asm("fptan" : "=t"(one), "=u"(tangent) : "0"(x));
    std::printf("%.12Lg %.12Lg %.12Lg %.12Lg %.12Lg %.12Lg %.12Lg %.12Lg %Lg\n", expl(x * 40), logl(x), log1pl(x),
                atan2l(x, -1), powl(x, x), sine, cosine, tangent, one);
    const auto value = static_cast<float>(x);
    const float inverse = _mm256_rcp_ps(_mm256_set1_ps(value))[7], root = _mm_rsqrt_ss(_mm_set1_ps(value))[0];
    std::printf("%d %d\n", std::fabs(inverse * value - 1) < 1e-3, std::fabs(root * root * value - 1) < 1e-3);
  }
  std::fenv_t environment;
  std::fesetround(FE_UPWARD);
  std::feholdexcept(&environment);
  std::fesetround(FE_DOWNWARD);
  std::fesetenv(&environment);
  std::printf("rounding %d\n", std::fegetround());
}

}  // namespace

int main() {
  RewriteCode();
  Fault();
  GoOnAfterFault();
  OverflowStack();
  KeepFlagsAcrossSignals();
  Compute();
}
