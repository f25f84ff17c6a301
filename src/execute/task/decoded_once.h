#pragma once

#include <algorithm>
#include <memory>

#include "base/memory/account.h"
#include "base/mutex.h"
#include "data/store/file.h"

namespace tine {

// One file that many tasks want at once. However many ask, there is one copy of its bytes and one decoding.
// Thread-safe.
//
// No caller waits for another's read, which may itself wait for a node, or for a task that needs the caller's slot.
// Each asks its own source for the next chunk, and the first to get it adds it.
template <typename Value>
class DecodedOnce {
 public:
  // Every call must name the same file. `decode` takes its bytes, and gives a Result<Value>.
  Result<std::shared_ptr<const Value>> Read(const FileRef& file, const TaskId& origin, BlobSource& source,
                                            const auto& decode) {
    TRY(CheckFitsInMemory(file));
    const FileReader reader(source, file, origin);
    std::uint64_t offset = 0;
    Bytes chunk;
    while (true) {
      {
        const MutexLock lock(mutex_);
        if (value_) return value_;
        if (!chunk.empty() && bytes_.size() == offset) {
          bytes_.reserve(file.size);  // Not sooner: only now has the file's index borne its size out.
          Append(bytes_, chunk);
        }
        offset = bytes_.size();
        if (offset == file.size) {
          value_ = std::make_shared<const Value>(TRY(decode(ByteView(bytes_))));
          bytes_ = Bytes();
          return value_;
        }
      }
      chunk = TRY(reader.ReadRange(offset, std::min(kChunkBytes, file.size - offset), file.chunk_count()));
      if (offset == 0) TRY(MakeRoom(file.size));
    }
  }

 private:
  Mutex mutex_;
  Bytes bytes_ GUARDED_BY(mutex_);  // The chunks so far.
  std::shared_ptr<const Value> value_ GUARDED_BY(mutex_);
};

}  // namespace tine
