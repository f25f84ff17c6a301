// Writes long files in several awkward ways, reads them back, and ends as its argument says.
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <random>
#include <string_view>
#include <vector>

#if __has_include(<tine/tine.h>)
#include <tine/tine.h>
#endif

namespace {

constexpr long kPieceBytes = 48'000;
constexpr long kPieces = 300;
constexpr long kRewrittenPiece = 150;

void Check(bool holds) {
  if (!holds) std::abort();
}

std::vector<std::uint64_t> Piece(long seed) {
  std::vector<std::uint64_t> words(kPieceBytes / 8);
  std::generate(words.begin(), words.end(), std::mt19937_64(seed));
  return words;
}

void WritePiece(int file, long place, long seed) {
  Check(pwrite(file, Piece(seed).data(), kPieceBytes, place * kPieceBytes) == kPieceBytes);
}

int WriteFile(const char* name, long pieces, long first_seed) {
  const int file = open(name, O_CREAT | O_WRONLY, 0666);
  for (long place = 0; place < pieces; ++place) WritePiece(file, place, first_seed + place);
  return file;
}

void WriteAll() {
  const int draft = WriteFile("draft", kPieces + 50, 0);
  WritePiece(draft, kRewrittenPiece, -1);
  Check(ftruncate(draft, kPieces * kPieceBytes) == 0);
  WritePiece(draft, kPieces + 10, -2);  // After a hole, where there were other bytes.
  Check(close(draft) == 0 && rename("draft", "waves") == 0);
  Check(close(WriteFile("removed", kPieces, 1000)) == 0 && unlink("removed") == 0);
  Check(close(WriteFile("same-start", kRewrittenPiece, 0)) == 0);
}

void ReadBack() {
  const int file = open("waves", O_RDONLY);
  std::vector<std::uint64_t> words(kPieceBytes / 8);
  for (long place = 0; place < kPieces; ++place) {
    Check(read(file, words.data(), kPieceBytes) == kPieceBytes);
    Check(words == Piece(place == kRewrittenPiece ? -1 : place));
  }
}

}  // namespace

int main(int /*argc*/, char** argv) {
  const std::string_view ending = argv[1];
  if (ending != "wait") WriteAll();
#if __has_include(<tine/tine.h>)
  if (ending == "wait") {
    tine::fork([] { WriteAll(); }).join();
    std::puts("joined");
    std::fflush(stdout);
    std::getchar();
  }
#endif
  ReadBack();
  if (ending == "trap") __builtin_trap();
  for (const volatile bool hangs = ending == "hang"; hangs;) continue;
}
