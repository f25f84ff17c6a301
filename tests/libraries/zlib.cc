// zlib's checksums, and a stream that is compressed partly by a child and partly by its parent.
#include <zlib.h>

#include <cassert>

#include "stages.h"

Bytef* BytesOf(std::string& text) { return reinterpret_cast<Bytef*>(text.data()); }

std::string Deflate(z_stream& stream, std::string text, int flush) {
  std::string packed(1 << 18, 0);
  stream.next_in = BytesOf(text);
  stream.avail_in = text.size();
  stream.next_out = BytesOf(packed);
  stream.avail_out = packed.size();
  assert(deflate(&stream, flush) >= Z_OK);
  packed.resize(packed.size() - stream.avail_out);
  return packed;
}

int main() {
  z_stream running = {};
  deflateInit(&running, 9);
  std::string packed_so_far;

  const auto use = [&](size_t n) {
    z_stream copy;
    deflateCopy(&copy, &running);
    std::string text = "123456789" + Message(n), unpacked(1 << 18, 0);
    std::string packed = packed_so_far + Deflate(copy, text, Z_FINISH);
    deflateEnd(&copy);
    uLongf size = unpacked.size();
    assert(uncompress(BytesOf(unpacked), &size, BytesOf(packed), packed.size()) == Z_OK);
    char line[100];
    std::snprintf(line, sizeof line, "%08lx %zu %08lx %lu %08lx", crc32(0, BytesOf(text), text.size()), packed.size(),
                  crc32(0, BytesOf(packed), packed.size()), size, adler32(1, BytesOf(unpacked), size));
    return std::string(line);
  };
  UseAtEachStage(use, [&] { packed_so_far += Deflate(running, Message(20), Z_NO_FLUSH); });
}
