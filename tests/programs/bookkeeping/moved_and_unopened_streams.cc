// Under only(...) each child has its own file streams, which are flushed wherever they live and however they got there.
//
// file: 0.txt=0
// file: 1.txt=1
// file: 2.txt=2
// file: numbers.txt=10 20 30

#include <tine/tine.h>

#include <cassert>
#include <fstream>
#include <string>
#include <vector>

std::ofstream unopened;

int main() {
  std::ofstream("/out/numbers.txt") << "10 20 30";
  std::vector<std::ifstream> readers;
  for (int i = 0; i < 5; ++i) readers.push_back(std::ifstream("/out/numbers.txt"));
  int number = 0;
  readers[0] >> number;

  tine::parallel_for(3,
                     [&](size_t i) {
                       int first = 0, second = 0;
                       readers[4] >> first;
                       readers[0] >> second;
                       assert(first == 10 && second == 20);
                       readers[0].close();
                       unopened.open("/out/" + std::to_string(i) + ".txt");
                       unopened << i;
                     },
                     {.keep = tine::only()});
  assert(readers[0] >> number && number == 20 && !unopened.is_open());
}
