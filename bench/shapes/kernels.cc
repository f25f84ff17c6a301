// The kernels of "Efficient System-Enforced Deterministic Parallelism" (Aviram and others, 2010), written from its
// descriptions as one would for threads. Each prints one checksum.   kernels NAME
#include <tine/tine.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <complex>
#include <cstdint>
#include <cstdio>
#include <map>
#include <numbers>
#include <span>
#include <string>
#include <vector>

namespace {

using std::size_t;
using std::uint32_t;
using std::uint64_t;

uint64_t Mix(uint64_t x) {
  x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
  x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
  return x ^ (x >> 31);
}

double Uniform(uint64_t seed) { return static_cast<double>(Mix(seed + 1) >> 11) * 0x1p-53; }

// Calls `each(i)` for every i below n, in 256 children.
void ForAll(size_t n, auto each) {
  constexpr size_t kParts = 256;
  tine::parallel_for(kParts, [&](size_t part) {
    for (size_t i = part * n / kParts; i < (part + 1) * n / kParts; ++i) each(i);
  });
}

// Of every `bits(i)` below n.
uint64_t Checksum(size_t n, auto bits) {
  std::vector<uint64_t> sums(256);
  tine::parallel_for(sums.size(), [&](size_t part) {
    uint64_t sum = 0;
    for (size_t i = part * n / sums.size(); i < (part + 1) * n / sums.size(); ++i) sum += Mix(bits(i) + i);
    sums[part] = sum;
  });
  uint64_t total = 0;
  for (const uint64_t sum : sums) total = Mix(total + sum);
  return total;
}

uint64_t Checksum(const std::vector<double>& values) {
  return Checksum(values.size(), [&](size_t i) { return std::bit_cast<uint64_t>(values[i]); });
}

using Digest = std::array<uint32_t, 4>;

// Of an eight-byte message.
Digest Md5(uint64_t message, const std::array<uint32_t, 64>& sines) {
  constexpr int kShifts[4][4] = {{7, 12, 17, 22}, {5, 9, 14, 20}, {4, 11, 16, 23}, {6, 10, 15, 21}};
  constexpr Digest kStart = {0x67452301, 0xefcdab89, 0x98badcfe, 0x10325476};
  std::array<uint32_t, 16> words = {static_cast<uint32_t>(message), static_cast<uint32_t>(message >> 32), 0x80};
  words[14] = 64;
  auto [a, b, c, d] = kStart;
  for (int i = 0; i < 64; ++i) {
    const uint32_t mixed = i < 16   ? ((b & c) | (~b & d)) + words[i]
                           : i < 32 ? ((d & b) | (~d & c)) + words[(5 * i + 1) % 16]
                           : i < 48 ? (b ^ c ^ d) + words[(3 * i + 5) % 16]
                                    : (c ^ (b | ~d)) + words[7 * i % 16];
    const uint32_t next = b + std::rotl(a + mixed + sines[i], kShifts[i / 16][i % 4]);
    a = d, d = c, c = b, b = next;
  }
  return {kStart[0] + a, kStart[1] + b, kStart[2] + c, kStart[3] + d};
}

// Finds the message that has a given digest, by trying them all.
uint64_t Md5Search() {
  constexpr size_t kMessages = 300'000'000;
  std::array<uint32_t, 64> sines;
  for (size_t i = 0; i < sines.size(); ++i) sines[i] = static_cast<uint32_t>(0x1p32 * std::fabs(std::sin(i + 1.0)));
  const Digest wanted = Md5(kMessages / 7 * 6, sines);
  uint64_t found = 0;
  ForAll(kMessages, [&](size_t message) {
    if (Md5(message, sines) == wanted) found = message;
  });
  return found;
}

// Each child makes sixteen rows of the product.
uint64_t MatrixProduct() {
  constexpr size_t kN = 5120, kRows = 16;
  std::vector<double> a(kN * kN), b(kN * kN), product(kN * kN);
  ForAll(kN * kN, [&](size_t i) { a[i] = Uniform(i), b[i] = Uniform(~i); });
  tine::parallel_for(kN / kRows, [&](size_t band) {
    for (size_t k = 0; k < kN; ++k)
      for (size_t i = band * kRows; i < (band + 1) * kRows; ++i) {
        const double factor = a[i * kN + k];
        for (size_t j = 0; j < kN; ++j) product[i * kN + j] += factor * b[k * kN + j];
      }
  });
  return Checksum(product);
}

// Partitions in place, and forks for each side.
int Sort(std::span<uint32_t> keys) {
  if (keys.size() < 500'000) return std::ranges::sort(keys), 0;
  std::array<uint32_t, 9> sample;
  for (size_t k = 0; k < sample.size(); ++k) sample[k] = keys[k * (keys.size() / sample.size())];
  std::ranges::sort(sample);
  const size_t high = std::ranges::partition(keys, [&](uint32_t key) { return key < sample[4]; }).size();
  auto left = tine::fork([=] { return Sort(keys.first(keys.size() - high)); });
  auto right = tine::fork([=] { return Sort(keys.last(high)); });
  return left.join() + right.join();
}

uint64_t Quicksort() {
  std::vector<uint32_t> keys(200'000'000);
  ForAll(keys.size(), [&](size_t i) { keys[i] = static_cast<uint32_t>(Mix(i)); });
  Sort(keys);
  return Checksum(keys.size(), [&](size_t i) { return keys[i]; });
}

struct Option {
  double spot, strike, rate, volatility, years;
};

double NormalBelow(double x) { return 0.5 * std::erfc(-x / std::numbers::sqrt2); }

double CallPrice(const Option& option) {
  const double spread = option.volatility * std::sqrt(option.years);
  const double d = (std::log(option.spot / option.strike) + option.rate * option.years) / spread + spread / 2;
  return option.spot * NormalBelow(d) - option.strike * std::exp(-option.rate * option.years) * NormalBelow(d - spread);
}

// Prices a portfolio a hundred times, as the rate moves. Libraries may round differently, so prices are to the cent.
uint64_t BlackScholes() {
  std::vector<Option> options(5'000'000);
  std::vector<double> prices(options.size());
  ForAll(options.size(), [&](size_t i) {
    options[i] = {50 + 50 * Uniform(4 * i), 50 + 50 * Uniform(4 * i + 1), 0.02, 0.1 + 0.5 * Uniform(4 * i + 2),
                  0.1 + Uniform(4 * i + 3)};
  });
  ForAll(options.size(), [&](size_t i) {
    Option option = options[i];
    for (int round = 0; round < 100; ++round, option.rate += 0.0002) prices[i] += CallPrice(option);
  });
  return Checksum(prices.size(), [&](size_t i) { return static_cast<uint64_t>(prices[i]); });
}

using Complex = std::complex<double>;

Complex Times(Complex a, Complex b) {
  return {a.real() * b.real() - a.imag() * b.imag(), a.real() * b.imag() + a.imag() * b.real()};
}

void TransformRow(std::span<Complex> row, const std::vector<Complex>& roots) {
  for (size_t i = 1, j = 0; i < row.size(); ++i) {
    size_t bit = row.size() / 2;
    for (; j & bit; bit /= 2) j ^= bit;
    if (j ^= bit; i < j) std::swap(row[i], row[j]);
  }
  for (size_t half = 1; half < row.size(); half *= 2)
    for (size_t first = 0; first < row.size(); first += 2 * half)
      for (size_t k = 0; k < half; ++k) {
        const Complex odd = Times(row[first + half + k], roots[k * (row.size() / 2 / half)]);
        row[first + half + k] = row[first + k] - odd;
        row[first + k] += odd;
      }
}

// The six-step transform of 2^26 points, as a square matrix: transposes between transforms of rows.
uint64_t Fft() {
  constexpr size_t kSide = 8192, kTile = 32;
  std::vector<Complex> points(kSide * kSide), other(kSide * kSide), roots(kSide), fine(kSide);
  for (size_t k = 0; k < kSide; ++k) {
    roots[k] = std::polar(1.0, -2 * std::numbers::pi * k / kSide);
    fine[k] = std::polar(1.0, -2 * std::numbers::pi * k / kSide / kSide);
  }
  const auto transpose = [&] {
    ForAll(kSide / kTile, [&](size_t band) {
      for (size_t column = 0; column < kSide; ++column)
        for (size_t row = band * kTile; row < (band + 1) * kTile; ++row)
          other[row * kSide + column] = points[column * kSide + row];
    });
    points.swap(other);
  };
  const auto row_of = [&](size_t row) { return std::span(points).subspan(row * kSide, kSide); };
  ForAll(points.size(), [&](size_t i) { points[i] = {Uniform(i), Uniform(~i)}; });
  transpose();
  ForAll(kSide, [&](size_t row) {
    TransformRow(row_of(row), roots);
    for (size_t k = 0; k < kSide; ++k)
      row_of(row)[k] = Times(row_of(row)[k], Times(roots[row * k / kSide], fine[row * k % kSide]));
  });
  transpose();
  ForAll(kSide, [&](size_t row) { TransformRow(row_of(row), roots); });
  transpose();
  return Checksum(points.size(), [&](size_t i) { return std::bit_cast<uint64_t>(points[i].real()); });
}

constexpr size_t kLuSide = 6144, kBlock = 128, kBlocks = kLuSide / kBlock;

// A square of the matrix, whose rows are `stride` apart.
struct Block {
  double* first;
  size_t stride;

  // Takes `factor` times row k of `source` from row i, from column `from` on.
  void Subtract(size_t i, double factor, Block source, size_t k, size_t from = 0) const {
    for (size_t j = from; j < kBlock; ++j) at(i, j) -= factor * source.at(k, j);
  }
  double& at(size_t i, size_t j) const { return first[i * stride + j]; }
};

// Blocked factorisation without pivots. Each block is either contiguous, or a part of the matrix's rows.
uint64_t Lu(bool contiguous) {
  std::vector<double> matrix(kLuSide * kLuSide);
  const auto block = [&](size_t row, size_t column) {
    return contiguous ? Block{&matrix[(row * kBlocks + column) * kBlock * kBlock], kBlock}
                      : Block{&matrix[row * kBlock * kLuSide + column * kBlock], kLuSide};
  };
  ForAll(kLuSide, [&](size_t i) {
    for (size_t j = 0; j < kLuSide; ++j)
      block(i / kBlock, j / kBlock).at(i % kBlock, j % kBlock) = Uniform(i * kLuSide + j) + (i == j ? kLuSide : 0);
  });
  for (size_t step = 0; step < kBlocks; ++step) {
    const Block pivot = block(step, step);
    for (size_t k = 0; k < kBlock; ++k)
      for (size_t i = k + 1; i < kBlock; ++i) pivot.Subtract(i, pivot.at(i, k) /= pivot.at(k, k), pivot, k, k + 1);
    const size_t rest = kBlocks - step - 1;
    tine::parallel_for(rest, [&](size_t n) {
      const Block right = block(step, step + 1 + n), below = block(step + 1 + n, step);
      for (size_t k = 0; k < kBlock; ++k)
        for (size_t i = 0; i < kBlock; ++i) {
          if (i > k) right.Subtract(i, pivot.at(i, k), right, k);
          below.Subtract(i, below.at(i, k) /= pivot.at(k, k), pivot, k, k + 1);
        }
    });
    tine::parallel_for(rest * rest, [&](size_t n) {
      const size_t row = step + 1 + n / rest, column = step + 1 + n % rest;
      const Block target = block(row, column), left = block(row, step), above = block(step, column);
      for (size_t i = 0; i < kBlock; ++i)
        for (size_t k = 0; k < kBlock; ++k) target.Subtract(i, left.at(i, k), above, k);
    });
  }
  return Checksum(matrix);
}

}  // namespace

int main(int argc, char** argv) {
  const std::map<std::string, uint64_t (*)()> kernels = {{"md5", Md5Search},
                                                         {"matrices", MatrixProduct},
                                                         {"quicksort", Quicksort},
                                                         {"black-scholes", BlackScholes},
                                                         {"fft", Fft},
                                                         {"lu-blocks", [] { return Lu(true); }},
                                                         {"lu-rows", [] { return Lu(false); }}};
  if (argc != 2 || !kernels.contains(argv[1])) return std::fputs("usage: kernels NAME\n", stderr), 2;
  std::printf("%016lx\n", kernels.at(argv[1])());
}
