// Reading a file a little at a time, so that no more than a chunk or two of it is in memory.
#pragma once

#include <optional>
#include <string_view>

#include "base/codec.h"
#include "data/store/chunk_finder.h"

namespace tine {

// Reads a file forwards, in pieces of the caller's choice.
class FileCursor {
 public:
  FileCursor(BlobSource& source, const FileRef& file) : source_(source), file_(file), reader_(source, file) {}

  // At least one byte, valid until the next call.
  Result<ByteView> ReadUpTo(std::uint64_t offset, std::uint64_t size);

 private:
  BlobSource& source_;
  FileRef file_;
  ChunkFinder reader_;
  std::uint64_t announced_ = 0;
  std::optional<std::uint64_t> chunk_index_;
  Blob chunk_;
};

// Reads a file of encoded values, one after another.
template <class T>
class SequenceReader {
 public:
  // `what` names the file in errors.
  SequenceReader(BlobSource& source, const FileRef& file, std::string_view what,
                 std::size_t most_value_bytes = kChunkBytes)
      : cursor_(source, file), size_(file.size), what_(what), most_value_bytes_(most_value_bytes) {}

  // Nothing at the end.
  Result<std::optional<T>> Next() {
    // A few blobs that repeat can make a file of any size.
    if (size_ > kMostBytesReadAtOnce) return Fail(ErrorKind::kAbort, "the {} is too large: {} bytes", what_, size_);
    for (std::size_t window = kChunkBytes;; window *= 2) {
      TRY(Fill(window));
      if (used_ == buffer_.size()) return std::nullopt;
      Decoder decoder(ByteView(buffer_).subspan(used_));
      if (T value; decoder.Get(value)) {
        used_ = buffer_.size() - decoder.rest().size();
        return value;
      }
      if (offset_ == size_ || window >= most_value_bytes_) return Fail(ErrorKind::kBadInput, "malformed {}", what_);
    }
  }

 private:
  Result<> Fill(std::size_t window) {
    while (buffer_.size() - used_ < window && offset_ < size_) {
      const ByteView more = TRY(cursor_.ReadUpTo(offset_, kChunkBytes));
      buffer_.erase(buffer_.begin(), buffer_.begin() + static_cast<std::ptrdiff_t>(std::exchange(used_, 0)));
      Append(buffer_, more);
      offset_ += more.size();
    }
    return {};
  }

  FileCursor cursor_;
  const std::uint64_t size_;
  const std::string_view what_;
  const std::size_t most_value_bytes_;
  std::uint64_t offset_ = 0;  // Of the end of `buffer_`.
  Bytes buffer_;
  std::size_t used_ = 0;
};

}  // namespace tine
