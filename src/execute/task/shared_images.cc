#include "execute/task/shared_images.h"

#include "base/memory/stake.h"
#include "execute/task/runner.h"

namespace tine {

std::shared_ptr<SharedImages> MakeSharedImages() { return std::make_shared<SharedImages>(); }

Result<std::shared_ptr<const Bytes>> SharedImages::ReadKernel(const FileRef& kernel, BlobSource& source) {
  return kernel_.Read(kernel, TaskId(), source, [](ByteView bytes) -> Result<Bytes> { return ToBytes(bytes); });
}

Result<std::shared_ptr<ImageMemory>> SharedImages::MemoryOf(const FileRef& image) {
  const MutexLock lock(mutex_);
  if (!images_.contains(image)) images_.emplace(image, TRY(ImageMemory::Make(image.size)));
  return images_.at(image);
}

void SharedImages::Recount() {
  const MutexLock lock(mutex_);
  std::uint64_t bytes = 0;
  for (const auto& [image, memory] : images_) bytes += memory->loaded_bytes();
  if (!charge_) charge_.emplace(ledger::CurrentTag());
  charge_->Resize(bytes);
  commands_bytes_ += static_cast<std::int64_t>(bytes - std::exchange(loaded_bytes_, bytes));
}

void SharedImages::RunningCharge::Resize(std::uint64_t size_bytes) {
  const auto growth = static_cast<std::int64_t>(size_bytes - std::exchange(size_bytes_, size_bytes));
  if (growth == 0) return;
  Stake::AddToCurrent(growth);
  images_.commands_bytes_ += growth;
  charge_.Resize(size_bytes);
}

}  // namespace tine
