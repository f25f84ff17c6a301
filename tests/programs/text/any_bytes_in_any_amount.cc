// Text may be large and need not be UTF-8.
//
// stdout_like: a{300000}\x00\udcffb{300000}\x00\udcff

#include <tine/tine.h>
#include <unistd.h>

#include <cstdio>
#include <string>

int main() {
  tine::parallel_for(2, [](size_t i) {
    fputs(std::string(300000, 'a' + i).c_str(), stdout);
    fflush(stdout);
    write(1, "\0\xff", 2);
  });
}
