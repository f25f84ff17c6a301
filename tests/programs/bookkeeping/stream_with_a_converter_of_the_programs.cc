// The program's own codecvt stores inside a file stream, which is merged like any other memory.
//
// input: word=abc

#include <tine/tine.h>

#include <cassert>
#include <fstream>
#include <locale>

struct Capitals : std::codecvt<char, char, std::mbstate_t> {
  bool do_always_noconv() const noexcept override { return false; }
  result do_in(state_type&, const char* from, const char* from_end, const char*& from_next, char* to, char* to_end,
               char*& to_next) const override {
    for (from_next = from, to_next = to; from_next != from_end && to_next != to_end;) *to_next++ = *from_next++ - 32;
    return ok;
  }
};

int main() {
  std::ifstream in;
  in.imbue(std::locale(in.getloc(), new Capitals));
  in.open("/in/word");
  tine::parallel_for(2, [&](size_t) { assert(in.get() == 'A'); }, {.keep = tine::only()});
  assert(in.get() == 'A');
  tine::fork([&] { assert(in.get() == 'B'); }).join();
  assert(in.get() == 'C');
}
