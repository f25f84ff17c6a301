#include "toolchain/kernel/files/holes.h"

#include <algorithm>

namespace tine::kernel {
namespace {

auto FirstEndingAfter(auto& ends, std::uint64_t offset) {
  const auto next = ends.upper_bound(offset);
  return next != ends.begin() && std::prev(next)->second > offset ? std::prev(next) : next;
}

}  // namespace

void Holes::Add(std::uint64_t begin, std::uint64_t end) {
  if (begin >= end) return;
  if (const auto before = FirstEndingAfter(ends_, begin - 1); before != ends_.end()) {
    begin = std::min(begin, before->first);
  }
  end = NextData(end);
  Fill(begin, end);
  ends_[begin] = end;
  bytes_ += end - begin;
}

void Holes::Fill(std::uint64_t begin, std::uint64_t end) {
  if (begin >= end) return;
  for (auto hole = FirstEndingAfter(ends_, begin); hole != ends_.end() && hole->first < end;) {
    const auto [from, to] = *hole;
    hole = ends_.erase(hole);
    bytes_ -= std::min(to, end) - std::max(from, begin);
    if (from < begin) ends_[from] = begin;
    if (to > end) ends_[end] = to;
  }
}

std::uint64_t Holes::NextHole(std::uint64_t offset) const {
  const auto hole = FirstEndingAfter(ends_, offset);
  return hole == ends_.end() ? UINT64_MAX : std::max(offset, hole->first);
}

std::uint64_t Holes::NextData(std::uint64_t offset) const {
  const auto hole = FirstEndingAfter(ends_, offset);
  return hole != ends_.end() && hole->first <= offset ? hole->second : offset;
}

}  // namespace tine::kernel
