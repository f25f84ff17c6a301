// A class that derives from a file stream is merged, with its own members and its other bases, wherever they lie.
//
// input: word=abc

#include <tine/tine.h>

#include <cassert>
#include <fstream>
#include <iomanip>

struct Scoreboard {
  virtual ~Scoreboard() = default;
  int before[4] = {};
};
template <class Stream>
struct BaseFirst : Scoreboard, Stream {
  using Stream::Stream;
};
template <class Stream>
struct MembersAfter : Scoreboard, Stream {
  using Stream::Stream;
  int after[4] = {};
};
// Laid out like an ifstream, with a member of its own where that has its count.
struct LikeAnIfstream : std::ostream {
  LikeAnIfstream() : std::ostream(&buffer) {}
  long own = 0;
  std::filebuf buffer;
};

int main() {
  BaseFirst<std::ofstream> first("/dev/null");
  MembersAfter<std::ofstream> output("/dev/null");
  MembersAfter<std::ifstream> input("/in/word");
  MembersAfter<std::fstream> both("/dev/null");
  LikeAnIfstream like;
  tine::parallel_for(4, [&](size_t i) {
    first.before[i] = output.before[i] = input.before[i] = both.before[i] = 100 + i;
    if (i == 0) like.own = 5;
  });
  for (int i = 0; i < 4; ++i) {
    assert(first.before[i] == 100 + i && output.before[i] == 100 + i);
    assert(input.before[i] == 100 + i && both.before[i] == 100 + i);
  }
  assert(like.own == 5);

  tine::parallel_for(4, [&](size_t i) {
    if (i == 0) output << std::hex << std::setw(5);
    if (i == 1) assert(input.get() == 'a');
    output.after[i] = input.after[i] = both.after[i] = 200 + i;
  });
  for (int i = 0; i < 4; ++i)
    assert(output.after[i] == 200 + i && input.after[i] == 200 + i && both.after[i] == 200 + i);
  assert(output.width() == 5 && (output.flags() & std::ios::hex) && input.gcount() == 1);
}
