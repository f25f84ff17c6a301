// The library backtracks, or calls a function of the program's that has no loop; or the loop is in assembly.
//
// each: new_handler fopencookie getline fnmatch regexec assembly labelled outside
// failure: max_ticks

#include <fnmatch.h>
#include <regex.h>
#include <tine/tine.h>

#include <cstdio>
#include <new>
#include <string>
#include <vector>

asm(".text; .type Spin, @function; Spin: test %edi, %edi; jz Spin; ret");
extern "C" void Spin(int);

void Hang(const std::string& how) {
  const auto read = [](void*, char* to, size_t) -> ssize_t { return *to = ' ', 1; };
  FILE* const blanks = fopencookie(nullptr, "r", {.read = read});
  char* line = nullptr;
  size_t size = 0;
  if (how == "new_handler") {
    std::set_new_handler([] {});
    std::printf("%p", new char[64 << 20]);
  }
  if (how == "fopencookie") std::fscanf(blanks, "%zu", &size);
  if (how == "getline") getline(&line, &size, blanks);
  if (how == "fnmatch") fnmatch("*(*(*(a)))b", std::string(60, 'a').c_str(), FNM_EXTMATCH);
  if (how == "regexec") {
    regex_t pattern;
    regcomp(&pattern, "^(a*)(a*)(a*)(a*)(a*)\\1\\2\\3\\4\\5b$", REG_EXTENDED);
    regexec(&pattern, (std::string(201, 'a') + "b").c_str(), 0, nullptr, 0);
  }
  if (how == "assembly") asm volatile("1: pause; jmp 1b");
  if (how == "outside") Spin(0);
  if (how == "labelled") asm volatile("again%=:\n\ttest %0, %0\n\tjz again%=" : : "c"(size));
}

int main(int, char** argv) {
  tine::fork([&] { Hang(argv[1]); }, {.heap_bytes = 16 << 20, .max_ticks = 10'000}).join();
}
