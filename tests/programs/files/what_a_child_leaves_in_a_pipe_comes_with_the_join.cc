// A join adds what the child left in an inherited pipe. After one that took the parent's bytes, the parent cannot read.
//
// stdout: p01g
// failure: a child read from a pipe

#include <tine/tine.h>
#include <unistd.h>

#include <array>
#include <cstdio>

int main() {
  std::array<int, 2> ends{};
  std::array<char, 16> text{};
  pipe(ends.data());
  const auto put = [=](char letter) { write(ends[1], &letter, 1); };
  const auto take = [=] {
    char letter = 0;
    read(ends[0], &letter, 1);
  };

  tine::parallel_for(2, [=](size_t) { put('x'), take(); });
  put('p');
  tine::parallel_for(2, [=](size_t i) { put("01"[i]); });
  tine::fork([=] { put('d'), take(); }, {.keep = tine::only()}).join();
  tine::fork([=] { tine::fork([=] { put('g'); }).join(); }).join();
  read(ends[0], text.data(), text.size() - 1);
  std::puts(text.data());

  put('a'), put('b');
  tine::fork(take).join();
  take();
}
