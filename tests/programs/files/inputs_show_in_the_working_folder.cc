// A name that no task has made is looked up in /in. Opening it for writing makes a copy, which is an output; an input
// that is only read is none.
//
// input: read=abc
// input: appended=abc
// input: patched=abc
// input: replaced=abc
// input: copied=abc
// file: appended=abcd
// file: patched=Abc
// file: replaced=new
// file: copied=abc

#include <tine/tine.h>

#include <cassert>
#include <filesystem>
#include <fstream>
#include <string>

std::string Text(const char* path) {
  std::string text;
  std::ifstream(path) >> text;
  return text;
}

int main() {
  tine::parallel_for(2, [](size_t i) {
    assert(Text("read") == "abc" && Text("/out/read") == "abc" && Text("patched") == "abc");
    if (i == 0) std::fstream("patched") << 'A';
    if (i == 1) std::ofstream("appended", std::ios::app) << 'd';
  });
  std::ofstream("replaced") << "new";
  std::filesystem::copy_file("/in/copied", "/out/copied");
  assert(Text("patched") == "Abc" && Text("/in/patched") == "abc" && Text("/tmp/read").empty());
}
