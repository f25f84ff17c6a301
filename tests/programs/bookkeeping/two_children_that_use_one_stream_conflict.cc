// Every stream but the standard ones is ordinary memory. The report names its file, and the remedy.
//
// flags: -lz
// each: ifstream ofstream unopened gzfile dir
// input: word=abc
// stderr_like: both used one (C\+\+ stream on (/in/word|/dev/null)|C\+\+ file stream that was not open|gzFile on /in/word|DIR on /in)\b.*: open it in each task
// conflict: task=0.3 other=0.2

#include <dirent.h>
#include <tine/tine.h>
#include <zlib.h>

#include <cassert>
#include <fstream>
#include <string>

int main(int, char** argv) {
  const std::string kind = argv[1];
  std::ifstream in("/in/word"), unopened;
  std::ofstream out("/dev/null");
  gzFile compressed = gzopen("/in/word", "r");
  DIR* folder = opendir("/in");
  const auto use = [&](size_t) {
    if (kind == "ifstream") in.get();
    if (kind == "ofstream") out << "line";
    if (kind == "unopened") unopened.open("/in/word");
    if (kind == "gzfile") gzgetc(compressed);
    if (kind == "dir") assert(readdir(folder) != nullptr);
  };
  tine::parallel_for(2, use, {.keep = tine::only()});
  tine::parallel_for(2, use);
}
