// A descriptor that can write follows its file's end at a join. A read must not then find a false end of the file.
//
// failure: a child moved on in /out/log, so since its join there is no position there: seek
// stdout: one
// file: log=one\n

#include <tine/tine.h>

#include <cstdio>
#include <fstream>

int main() {
  FILE *rewound = fopen("log", "a+"), *untouched = fopen("log", "a+");
  tine::fork([] { std::ofstream("log", std::ios::app) << "one\n"; }).join();
  fseek(rewound, 0, SEEK_SET);
  for (FILE* log : {rewound, untouched}) {
    for (char line[16]; fgets(line, sizeof line, log) != nullptr;) fputs(line, stdout);
  }
}
