// Writes that are spread over many blocks conflict like any others: at the lowest byte, with whoever wrote that last.
//
// each: column row nested
// stdout_like: 0x\w+\n
// conflict: task=0.30 other=0.12 address=stdout

#include <tine/tine.h>

#include <algorithm>
#include <cstdio>
#include <string>

constexpr size_t kRows = 900, kColumns = 512;
long matrix[kRows][kColumns];

void WriteColumn(size_t column, size_t first_row) {
  for (size_t row = first_row; row < kRows; ++row) matrix[row][column] = 1;
}

int main(int /*argc*/, char** argv) {
  const std::string how = argv[1];
  std::printf("%p\n", static_cast<void*>(&matrix[400][12]));
  tine::parallel_for(40, [&](size_t i) {
    if (i != 30) return WriteColumn(i, 0);
    if (how == "column") WriteColumn(5, 401), WriteColumn(12, 400);
    if (how == "row") std::fill(&matrix[400][12], &matrix[400][20], 1);
    if (how == "nested") tine::parallel_for(2, [](size_t k) { WriteColumn(5 + 7 * k, 401 - k); });
  });
}
