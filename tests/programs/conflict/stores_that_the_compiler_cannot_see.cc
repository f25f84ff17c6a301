// Inline assembly, MMX and the C library's reading and formatting functions store what they fill. Each child here changes
// other bytes of one place than its sibling, so only marks can tell.
//
// each: assembly updated long maskmovq movntq count count_late printf wide_count fgets mbsrtowcs wcsrtombs inet_ntop
// conflict: task=0.1 other=0.0

#include <arpa/inet.h>
#include <immintrin.h>
#include <tine/tine.h>

#include <cstdio>
#include <cwchar>
#include <string>

int number, many[100];
long long wide_number;
char text[32] = "aa", address[32] = "1.1.1.1";
wchar_t wide[8] = L"aa";

void Store(const std::string& how, bool first) {
  const int value = first ? 1 : 256;
  const char* letters = first ? "ba" : "ab";
  const wchar_t* wide_letters = first ? L"ba" : L"ab";
  const unsigned char bytes[4] = {1, static_cast<unsigned char>(1 + first), static_cast<unsigned char>(2 - first), 1};
  std::mbstate_t state{};
  wchar_t scratch[300];
  char line[] = {0, 0, first, !first};

  if (how == "assembly") asm("movl %1, %0" : "=m"(number) : "r"(value));
  if (how == "updated") asm("orl %1, %0" : "+m"(number) : "r"(value));
  if (how == "long") asm("movl %1, %0" : "=m"(many) : "r"(value));
  if (how == "maskmovq")
    _mm_maskmove_si64(_mm_cvtsi32_si64(value), _mm_cvtsi32_si64(-1), reinterpret_cast<char*>(&number));
  if (how == "movntq") _mm_stream_pi(reinterpret_cast<__m64*>(&wide_number), _mm_cvtsi32_si64(value));
  _mm_empty();
  if (how == "count") std::snprintf(nullptr, 0, "%*s%n", value, "", &number);
  if (how == "count_late")
    std::snprintf(nullptr, 0, "%2$.0Lf%3$.0f%%%4$*5$s%1$lln", &wide_number, 1.L, 2., "", first ? 1 : 253);
  if (how == "printf") std::fprintf(std::fopen("/dev/null", "w"), "%*s%n", value, "", &number);
  if (how == "wide_count") std::swprintf(scratch, 300, L"%*s%n", value, "", &number);
  if (how == "fgets")
    std::fgets(reinterpret_cast<char*>(many) + first, 5 - first, fmemopen(line + first, 4 - first, "r"));
  if (how == "mbsrtowcs") std::mbsrtowcs(wide, &letters, 8, &state);
  if (how == "wcsrtombs") std::wcsrtombs(text, &wide_letters, 8, &state);
  if (how == "inet_ntop") inet_ntop(AF_INET, bytes, address, sizeof address);
}

int main(int, char** argv) {
  tine::parallel_for(2, [&](size_t i) { Store(argv[1], i == 0); });
}
