// A value that owns dropped memory must never reach the parent.
//
// failure: trivially copyable

#include <tine/tine.h>
#include <unistd.h>

#include <string>

int main() {
  tine::fork([] { return std::string(100, 'x'); }, {.keep = tine::only()}).join();
}
