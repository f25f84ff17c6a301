// A task under only(...) gets no xalloc index that an ancestor had when it was forked, or that its own child took.

#include <tine/tine.h>

#include <cassert>
#include <ios>
#include <set>

std::set<int> taken;

void Take() { assert(taken.insert(std::ios_base::xalloc()).second); }

void Descend(int depth, unsigned which_are_only) {
  for (int i = 0; i < 3; ++i) Take();
  if (depth == 0) return;
  const tine::Keep keep = which_are_only >> (depth - 1) & 1 ? tine::only() : tine::everything();
  tine::fork([=] { Descend(depth - 1, which_are_only); }, {.keep = keep}).join();
  Take();
}

int main() {
  for (unsigned which_are_only = 0; which_are_only < 16; ++which_are_only) Descend(4, which_are_only);
}
