// Those of on_exit and at_quick_exit too. A child that calls quick_exit runs none.
//
// each: exit quick_exit
// stdout: child's
// stdout: root's

#include <tine/tine.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <string>

int main(int, char** argv) {
  const auto say = [](int status, void* whose) { dprintf(1, "%s\n", status == 0 ? static_cast<char*>(whose) : "?"); };
  on_exit(say, const_cast<char*>("root's"));
  std::at_quick_exit([] { dprintf(1, "root's\n"); });
  tine::fork([=] {
    on_exit(say, const_cast<char*>("child's"));
    std::at_quick_exit([] { dprintf(1, "child's\n"); });
    std::quick_exit(0);
  }).join();
  if (argv[1] == std::string("quick_exit")) std::quick_exit(0);
}
