// A descriptor on an input in the working folder never gives the old bytes of a file that a child has changed.
//
// input: list=ab
// failure: /out/list was an input when it was opened, and has since been made an output
// stdout: a
// file: list=new

#include <fcntl.h>
#include <tine/tine.h>
#include <unistd.h>

#include <cstdio>
#include <fstream>

void ShowNext(int descriptor) {
  char byte = 0;
  read(descriptor, &byte, 1);
  printf("%c\n", byte);
}

int main() {
  const int shown = open("list", O_RDONLY), original = open("/in/list", O_RDONLY);
  tine::fork([] { std::ofstream("list") << "new"; }).join();
  ShowNext(original);
  ShowNext(shown);
}
