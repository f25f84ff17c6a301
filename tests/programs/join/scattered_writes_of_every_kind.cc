// Children that write a little in many places lose no write and see none of a sibling's, whether the writes are marked,
// unmarked or made by a system call, over zeros or data, and also if the child forks or fails.
//
// stdout_like: [0-9a-f]+\n

#include <tine/tine.h>
#include <unistd.h>

#include <atomic>
#include <cassert>
#include <cstdint>
#include <cstdio>
#include <cstring>
#include <map>
#include <random>
#include <vector>

constexpr std::size_t kChildren = 12, kLaneBytes = 80, kRowBytes = kChildren * kLaneBytes, kRows = 25'000;

std::vector<std::uint8_t> table;
using Model = std::map<std::size_t, std::uint8_t>;

// Calls `write(kind, offset, size, value)` for some places in the child's own lanes.
void ForEachWrite(std::size_t round, std::size_t child, auto write) {
  std::mt19937 random(round * kChildren + child);
  for (int i = 0; i < 150; ++i) {
    const std::size_t row = i % 2 == 0 ? i * (kRows / 150) : random() % kRows;  // Half are next to the siblings'.
    const std::size_t begin = random() % kLaneBytes;
    const std::size_t size = 1 + random() % (kLaneBytes - begin);
    const unsigned kind = random() % 16;
    write(kind, row * kRowBytes + child * kLaneBytes + begin, size, static_cast<std::uint8_t>(random() % 3));
  }
}

void Child(std::size_t round, std::size_t child, const Model& before) {
  FILE* file = fopen(("/out/scratch" + tine::task_id()).c_str(), "w+");
  setvbuf(file, nullptr, _IONBF, 0);
  int count = 0;
  ForEachWrite(round, child, [&](unsigned kind, std::size_t offset, std::size_t size, std::uint8_t value) {
    if (kind == 0) {
      const std::vector<std::uint8_t> values(size, value);
      assert(pwrite(fileno(file), values.data(), size, 0) > 0 && pread(fileno(file), &table[offset], size, 0) > 0);
    } else if (kind < 6) {
      for (std::size_t i = 0; i < size; ++i) std::atomic_ref(table[offset + i]) += value - table[offset + i];
    } else {
      memset(&table[offset], value, size);
    }
    if (++count == 100 && child == 3) tine::fork([&] { assert(table[offset] == value); }).join();
  });
  ForEachWrite(round, (child + kChildren - 1) % kChildren, [&](unsigned, std::size_t offset, auto...) {
    assert(table[offset] == (before.contains(offset) ? before.at(offset) : offset < table.size() / 2 ? 7 : 0));
  });
  remove(("/out/scratch" + tine::task_id()).c_str());
  if (child == 5) abort();
}

int main() {
  table.resize(kRows * kRowBytes);
  memset(table.data(), 7, table.size() / 2);
  Model model;
  const auto note = [&](unsigned, std::size_t offset, std::size_t size, std::uint8_t value) {
    for (std::size_t i = 0; i < size; ++i) model[offset + i] = value;
  };
  for (std::size_t round = 0; round < 2; ++round) {
    const auto failed = tine::fork_each(kChildren, [&](std::size_t child) { Child(round, child, model); }).join_all();
    assert(failed.size() == 1 && failed[0].index == 5);
    for (std::size_t child = 0; child < kChildren; ++child) {
      if (child != 5) ForEachWrite(round, child, note);
    }
    ForEachWrite(round + 2, 0, [&](unsigned kind, std::size_t offset, std::size_t size, std::uint8_t value) {
      memset(&table[offset], value, size);
      note(kind, offset, size, value);
    });
  }
  std::uint64_t sum = 0;
  auto written = model.begin();
  for (std::size_t offset = 0; offset < table.size(); ++offset) {
    const bool is_written = written != model.end() && written->first == offset;
    assert(table[offset] == (is_written ? written++->second : offset < table.size() / 2 ? 7 : 0));
    sum = sum * 3 + table[offset];
  }
  printf("%lx\n", sum);
}
