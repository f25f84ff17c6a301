// The second to be joined conflicts, even with equal bytes, only(), or a failure. The first maker's file is kept.
//
// each: different equal only failed output
// conflict: task=0.0 other=0.1 file=report
// file: report=first

#include <tine/tine.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <string_view>

void Make(const char* text) { fputs(text, fopen("/out/report", "w")); }

int main(int, char** argv) {
  const std::string_view how = argv[1];
  auto second = tine::fork(
      [=] {
        if (how == "output")
          tine::output("report", {});
        else
          Make(how == "equal" ? "first" : "second");
        if (how == "failed") abort();
      },
      {.keep = how == "only" ? tine::only() : tine::everything()});
  tine::fork([] { Make("first"); }).join();
  second.join();
}
