// What ungetwc gave back is still there for each child, and for the parent after them.
//
// input: word=abcdefgh

#include <tine/tine.h>

#include <cassert>
#include <cstdio>
#include <cwchar>
#include <string>

int main() {
  FILE* file = fopen("/in/word", "r");
  fgetwc(file);
  ungetwc(L'#', file);
  const auto read_on = [=](size_t) {
    ungetwc(L'+', file);
    std::wstring rest;
    for (wint_t c; (c = fgetwc(file)) != WEOF;) rest += c;
    assert(rest == L"+#bcdefgh");
  };
  tine::parallel_for(2, read_on, {.keep = tine::only()});
  read_on(0);
}
