#include "toolchain/kernel/files/descriptors.h"

#include "toolchain/kernel/files/file.h"
#include "toolchain/kernel/files/locks.h"

namespace tine::kernel {

Result<Descriptors::Slot*> Descriptors::Find(int number) {
  if (number < 0 || number >= end() || !slots_[number].file) return Error(EBADF);
  return &slots_[number];
}

int Descriptors::FirstFree(int least) const {
  while (least < end() && slots_[least].file) ++least;
  return least;
}

void Descriptors::Put(int number, Slot slot) {
  if (number >= end()) slots_.resize(number + 1);
  slots_[number] = std::move(slot);
}

void Descriptors::Close(int number, int process) {
  if (!Find(number)) return;
  const FilePointer file = std::exchange(slots_[number], {}).file;
  if (!file->is_only_path()) ReleaseLocksOfProcess(*file->inode(), process);
}

void Descriptors::CloseOnExec(int process) {
  for (int number = 0; number < end(); ++number) {
    if (slots_[number].closes_on_exec) Close(number, process);
  }
}

void Descriptors::CloseAll(int process) {
  for (int number = 0; number < end(); ++number) Close(number, process);
}

}  // namespace tine::kernel
