#pragma once

#include <cstddef>
#include <cstring>
#include <initializer_list>
#include "toolchain/kernel/cpu/switch.h"

namespace tine::kernel {

// Writes machine code at a pointer, and moves the pointer on. Nothing that it writes changes a flag.
class Assembler {
 public:
  enum Slot : std::uint32_t {
    kSavedRax = offsetof(Cpu, saved_rax),
    kSavedRcx = offsetof(Cpu, saved_rcx),
    kTicksLeft = offsetof(Cpu, ticks_left),
    kExit = offsetof(Cpu, exit),
    kTarget = offsetof(Cpu, target),
  };

  explicit Assembler(Address& at) : at_(at) {}
  Address at() const { return at_; }

  template <class T>
  void Value(const T& value) {
    std::memcpy(reinterpret_cast<void*>(at_), &value, sizeof value);
    at_ += sizeof value;
  }
  void Bytes(auto... bytes) { (Value(static_cast<std::uint8_t>(bytes)), ...); }
  // It reads, and may spoil, up to 16 bytes.
  void Copy(const std::uint8_t* bytes, std::size_t count) {
    std::memcpy(reinterpret_cast<void*>(at_), bytes, 16);
    at_ += count;
  }

  // The 32 bits that end a branch.
  void DistanceTo(Address target) { Value(static_cast<std::int32_t>(target - at_ - 4)); }
  void Jump(Address target) {
    Bytes(0xe9);
    DistanceTo(target);
  }
  // A branch of two bytes, to where Land is called.
  [[nodiscard]] Address ShortBranch(int opcode) {
    Bytes(opcode, 0);
    return at_;
  }
  [[nodiscard]] Address BranchIfRcxIsZero() { return ShortBranch(0xe3); }
  void Land(Address branch) const { *reinterpret_cast<std::uint8_t*>(branch - 1) = at_ - branch; }

  // These are for the first eight registers.
  void Store(Register from, Slot slot) { WithSlot(0x89, from, slot); }
  void Load(Register to, Slot slot) { WithSlot(0x8b, to, slot); }
  void Store(std::uint32_t value, Slot slot) {
    WithSlot(0xc7, kRax, slot);
    Value(value);
  }
  void Set(Register to, std::uint64_t value) {
    Bytes(0x48, 0xb8 | to);
    Value(value);
  }

  void SaveRaxAndRcx() {
    Store(kRax, kSavedRax);
    Store(kRcx, kSavedRcx);
  }
  void RestoreRaxAndRcx() {
    Load(kRax, kSavedRax);
    Load(kRcx, kSavedRcx);
  }
  // These three spoil %rcx.
  void JumpUnlessRaxIs(std::uint64_t value, Address target) {
    Set(kRcx, -value);
    Bytes(0x48, 0x8d, 0x0c, 0x01);  // lea (%rcx,%rax), %rcx
    const Address is_equal = BranchIfRcxIsZero();
    Jump(target);
    Land(is_equal);
  }
  // Leaves in it how many are left.
  void Tick() {
    Load(kRcx, kTicksLeft);
    Bytes(0x48, 0x8d, 0x49, 0xff);  // lea -1(%rcx), %rcx
    Store(kRcx, kTicksLeft);
  }
  void JumpToLandingPadForRax() {
    Bytes(0xc4, 0xe3, 0x7b, 0xf0, 0xc8, 12);  // rorx $12, %eax, %ecx
    Bytes(0x8d, 0x0c, 0x01);                  // lea (%rcx,%rax), %ecx
    Bytes(0x0f, 0xb7, 0xc9);                  // movzwl %cx, %ecx
    Bytes(0x65, 0xff, 0x24, 0xcd);            // jmp *%gs:landing_pads(,%rcx,8)
    Value(static_cast<std::uint32_t>(offsetof(Cpu, landing_pads)));
  }
  static Address& LandingPadFor(Address target) { return cpu.landing_pads[(target + (target >> 12)) & 0xffff]; }

 private:
  void WithSlot(int opcode, Register name, Slot slot) {
    Bytes(0x65, 0x48, opcode, name << 3 | 4, 0x25);
    Value(slot);
  }

  Address& at_;
};

}  // namespace tine::kernel
