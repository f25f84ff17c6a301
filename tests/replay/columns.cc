// Each of 20 children writes a column, twice. In the second round it adds to what its neighbour wrote in the first.
#include <tine/tine.h>

#include <cstdint>

constexpr size_t kRows = 600, kColumns = 512;
std::uint64_t matrix[kRows][kColumns];

int main() {
  tine::parallel_for(20, [](size_t column) {
    for (size_t row = 0; row < kRows; ++row) matrix[row][column] = 1000 * row + column;
  });
  tine::parallel_for(20, [](size_t column) {
    for (size_t row = 0; row < kRows; ++row) matrix[row][(column + 1) % 20] += 500;
  });
}
