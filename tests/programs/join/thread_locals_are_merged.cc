// The program's own thread_local variables are merged like its globals. The libraries', such as errno, are not.

#include <tine/tine.h>

#include <cassert>
#include <cerrno>
#include <string>

thread_local int initialised = 5;
thread_local int zeroed;
thread_local std::string text(50, 'a');

int main() {
  text += 'b';
  errno = 0;
  tine::fork([] {
    initialised = 6;
    zeroed = 7;
    text.append(1000, 'c');
    errno = EDOM;
  }).join();
  assert(initialised == 6 && zeroed == 7 && text.size() == 1051 && text.back() == 'c' && errno == 0);
}
