// A stream knows how much of a file is left.
//
// input: word=abcdef

#include <cassert>
#include <fstream>
#include <string>

int main() {
  assert(std::ifstream("/in/word").rdbuf()->in_avail() == 6);
  std::ofstream("/tmp/image") << std::string(20000, 'x');
  std::ifstream image("/tmp/image");
  char piece[512];
  long total = 0;
  while (const long count = image.readsome(piece, sizeof piece)) total += count;
  assert(total == 20000);
}
