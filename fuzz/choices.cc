#include "choices.h"

namespace tine::fuzz {

std::uint64_t Choices::Number() {
  const std::size_t kind = Below(256);
  if (kind < 224) return kind % 4;
  if (kind < 248) return (2ULL << Below(64)) - Below(3);
  return input_.ConsumeIntegral<std::uint64_t>();
}

Bytes Choices::Damage(Bytes bytes) {
  while (!bytes.empty() && OneIn(4)) {
    const auto at = bytes.begin() + Below(bytes.size());
    const std::size_t how = Below(4);
    if (how < 2) *at = Below(256);
    if (how == 2) bytes.erase(at);
    if (how == 3) {
      const Bytes number = Encode(Number());
      bytes.insert(bytes.erase(at), number.begin(), number.end());
    }
  }
  return bytes;
}

void Choices::Fill(FileRef& file) {
  file = OneOf(files_);
  if (OneIn(16)) file.size = Number();
}

void Choices::Fill(TaskId& task) {
  if (OneIn(16)) return;
  task = TaskId::Root();
  for (std::size_t depth = Below(3); depth > 0; --depth) task = task.Child(Number());
}

void Choices::Fill(Mask& mask) {
  Bitmap bitmap;
  const std::uint32_t end = Bitmap::kBits - Below(Bitmap::kBits);
  const std::uint32_t length = 1U << Below(17);
  for (std::uint32_t at = Below(end); at < end; at += length + (OneIn(2) ? Below(4) : end)) {
    bitmap.Set(at, std::min(end, at + length));
  }
  mask = Mask(bitmap);
}

void Choices::Fill(Range& range) {
  range.begin = Number() * kBlockBytes + Number();
  range.end = range.begin + Number() * kBlockBytes + Number();
}

}  // namespace tine::fuzz
