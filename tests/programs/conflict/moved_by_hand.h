// One task moves a block by code of its own, and another stores to the old one.
#pragma once

#include <tine/tine.h>

#include <algorithm>
#include <cstdlib>
#include <cstring>
#include <string>
#include <utility>
#include <vector>

struct Pair {
  int key, value;
};

struct Table {
  void Rehash() {
    Pair* larger = new Pair[2 * size]();
    for (size_t i = 0; i < size; ++i) larger[(pairs[i].key + 3 * i) % (2 * size)] = pairs[i];
    delete[] pairs;
    pairs = larger, size *= 2;
  }
  size_t size = 4;
  Pair* pairs = new Pair[4]();
};

inline size_t count = 4;
inline int* results;
inline long* widened;
inline char* text = strdup("a text that is on the heap");
inline std::vector<int> numbers(100);
inline Table table;

inline void Move(const std::string& how) {
  if (how == "fixed") {
    int* larger = new int[8];
    std::copy_n(results, 4, larger);
    delete[] std::exchange(results, larger);
  } else if (how == "loop") {
    int* larger = new int[2 * count];
    for (size_t i = 0; i < count; ++i) larger[i + 1] = results[i];
    delete[] results;
    results = larger;
  } else if (how == "widened") {
    widened = new long[count];
    for (size_t i = 0; i < count; ++i) widened[i] = results[i];
    delete[] results;
  } else if (how == "tail" || how == "huge" || how == "parent") {
    int* half = new int[count];
    std::memcpy(half, results + count / 2, count / 2 * sizeof(int));
    delete[] std::exchange(results, half);
  } else if (how == "text") {
    std::free(std::exchange(text, std::strcpy(static_cast<char*>(std::malloc(100)), text)));
  } else if (how == "bounded") {
    std::free(std::exchange(text, std::strncpy(static_cast<char*>(std::malloc(100)), text, count)));
  } else if (how == "to_its_end") {
    std::free(std::exchange(text, stpcpy(static_cast<char*>(std::malloc(100)), text)));
  } else if (how == "swapped") {
    std::vector<int> copy = numbers;
    copy.push_back(1);
    numbers.swap(copy);
  } else if (how == "rehashed") {
    table.Rehash();
  }
}

int main(int, char** argv) {
  const std::string how = argv[1];
  count = how == "huge" ? 1 << 20 : how == "fixed" ? 4 : 64;
  results = new int[count]();
  tine::Group group = tine::fork_each(2, [&](size_t i) {
    if (i == 1) results[count - 1] = text[20] = numbers[50] = table.pairs[3].value = 7;
    if (i == 0 && how != "parent") Move(how);
  });
  if (how == "parent") Move(how);
  group.join_all();
}
