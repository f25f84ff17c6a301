// A child may be told where it appends, if that is true at its join. Opening to append, reading and seeking tell nothing.
//
// file: records=header 6 8 0 1 0 1

#include <tine/tine.h>

#include <cassert>
#include <cstdio>
#include <filesystem>
#include <fstream>

int main() {
  FILE* records = fopen("records", "w");
  fputs("header", records);
  for (int i = 0; i < 2; ++i) tine::fork([=] { fprintf(records, " %ld", ftell(records)); }).join();
  tine::parallel_for(2, [](size_t i) {
    std::ifstream reader("records");
    assert(std::filesystem::exists("records") && reader.get() == 'h' && reader.tellg() == 1);
    std::ofstream("records", std::ios::app | std::ios::ate) << ' ' << i;
  });
  tine::parallel_for(2, [](size_t i) { fprintf(fopen("records", "a"), " %zu", i); });
}
