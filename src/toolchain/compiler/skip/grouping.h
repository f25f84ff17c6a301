// Groups statements into chunks that tend to be idle together. See journal/skipping.md.
#pragma once

#include <bitset>
#include <vector>

namespace tine::skip {

// A sample of cycles. A bit is set if something changed in that one.
using Activity = std::bitset<512>;

// The numbers are those of earlier statements.
struct Work {
  double weight = 0;
  Activity activity;
  std::vector<int> after;     // It must run after these.
  std::vector<int> partners;  // It and these would keep waking each other, were they apart.
  std::vector<int> kin;       // These read what it reads.
};

// Each group is in rising order. Running them in turn keeps every `after`.
std::vector<std::vector<int>> Group(const std::vector<Work>& statements);

}  // namespace tine::skip
