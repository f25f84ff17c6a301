#include "toolchain/kernel/cpu/code_cache.h"

#include <sys/mman.h>
#include <algorithm>
#include <span>
#include <utility>
#include "toolchain/kernel/core/node.h"

namespace tine::kernel {

PER_PROCESS CodeCache code_cache;

namespace {

constexpr Address kHot = kCodeCache;
constexpr Address kCold = kHot + 128 * kMiB;
constexpr Address kOrigins = kCold + 128 * kMiB;
constexpr Address kSlots = kOrigins + 256 * kMiB;
constexpr Address kEnd = kSlots + 512 * kMiB;
constexpr std::size_t kFirstSlotCount = 1 << 12;
constexpr std::size_t kMostBlocks = 4 << 20;
// A block ends with its page, and no instruction takes 128 times its own size.
constexpr std::uint64_t kRoomForBlock = kMiB;

CodeCache::Origin* origins() { return reinterpret_cast<CodeCache::Origin*>(kOrigins); }

}  // namespace

void CodeCache::Empty() { is_mapped_ = false; }

bool CodeCache::MakeRoom() {
  if (is_mapped_ && hot_end_ + kRoomForBlock < kCold && cold_end_ + kRoomForBlock < kOrigins &&
      origin_count_ * sizeof(Origin) + kRoomForBlock < kSlots - kOrigins && block_count_ < kMostBlocks) {
    return false;
  }
  MapOnHost(kHot, kOrigins - kHot, PROT_READ | PROT_WRITE | PROT_EXEC, false);
  MapOnHost(kOrigins, kEnd - kOrigins, PROT_READ | PROT_WRITE, false);
  *this = {};
  is_mapped_ = true;
  hot_end_ = kHot;
  cold_end_ = kCold;
  slots_ = reinterpret_cast<Slot*>(kSlots);
  slot_count_ = kFirstSlotCount;
  std::fill_n(slots_, slot_count_, Slot());

  leave_ = cold_end_;
  cold().Bytes(0xff, 0x25, 0, 0, 0, 0);  // jmp *(%rip)
  cold().Value(reinterpret_cast<Address>(&LeaveCommand));
  out_of_ticks_ = WriteIndirectExit(Exit::Kind::kOutOfTicks);
  cpu.landing_pads.fill(WriteIndirectExit(Exit::Kind::kNoLandingPad));
  return true;
}

Address CodeCache::WriteIndirectExit(Exit::Kind kind) {
  const Address start = cold_end_;
  cold().Store(kRax, Assembler::kTarget);
  cold().RestoreRaxAndRcx();
  WriteExit(cold(), {.kind = kind, .is_indirect = 1});
  return start;
}

CodeCache::Slot& CodeCache::SlotFor(Address pc) const {
  for (std::size_t i = pc * 0x9e37'79b9'7f4a'7c15 >> 32;; ++i) {
    Slot& slot = slots_[i & (slot_count_ - 1)];
    if (slot.pc == pc || slot.code == 0) return slot;
  }
}

void CodeCache::StartBlock(Address pc) {
  if (2 * ++block_count_ > slot_count_) {
    const std::span old(slots_, slot_count_);
    slots_ += slot_count_;
    slot_count_ *= 4;
    std::fill_n(slots_, slot_count_, Slot());  // Otherwise each page faults twice: when it is read, and then written.
    for (const Slot& slot : old) {
      if (slot.code != 0) SlotFor(slot.pc) = slot;
    }
    HostCall(SYS_madvise, old.data(), old.size_bytes(), MADV_DONTNEED);
  }
  SlotFor(pc) = {pc, hot_end_};
}

void CodeCache::NoteOrigin(Origin origin) {
  origin.offset = hot_end_ - kHot;
  if (origin_count_ > 0 && origins()[origin_count_ - 1].offset == origin.offset) --origin_count_;
  origins()[origin_count_++] = origin;
}

void CodeCache::WriteExit(Assembler code, const Exit& exit) {
  constexpr std::size_t kCodeBytes = 13 + 5;
  code.Store(static_cast<std::uint32_t>(code.at() + kCodeBytes - kCodeCache), Assembler::kExit);
  code.Jump(leave_);
  code.Value(exit);
}

void CodeCache::StartLandingPad(Address pc) {
  // Those with one hash form a chain.
  const Address next = std::exchange(Assembler::LandingPadFor(pc), hot_end_);
  hot().JumpUnlessRaxIs(pc, next);
  hot().RestoreRaxAndRcx();
}

CodeCache::Exit CodeCache::LastExit() {
  Exit exit;
  std::memcpy(&exit, reinterpret_cast<const void*>(kCodeCache + cpu.exit), sizeof exit);
  if (exit.is_indirect != 0) exit.pc = cpu.target;
  return exit;
}

bool CodeCache::Contains(Address code) { return code >= kHot && code < kOrigins; }

void CodeCache::Unwind(Registers& registers) const {
  const std::uint64_t offset = registers.rip - kHot;
  const Origin& origin =
      *(std::ranges::upper_bound(origins(), origins() + origin_count_, offset, {}, &Origin::offset) - 1);
  registers.rip = origin.pc + (origin.is_copy ? offset - origin.offset : 0);
  if (origin.borrowed != Origin::kNothing) {
    registers[origin.borrowed] = origin.borrowed == kRax ? cpu.saved_rax : cpu.saved_rcx;
  }
}

}  // namespace tine::kernel
