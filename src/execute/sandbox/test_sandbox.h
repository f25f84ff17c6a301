#pragma once

#include <gmock/gmock.h>

#include <cstring>

#include "execute/program/testing/specimen.h"
#include "execute/sandbox/sandbox.h"

namespace tine {

// A sandbox that runs the specimen. The scratch file's first block is mapped at the start of the heap, and its second
// as the stack.
class SandboxTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kBlock = abi::kBlockBytes;
  static constexpr std::uint64_t kPrivateBytes = 16 * kBlock;
  static constexpr abi::Address kHeap = abi::kHeap.begin;
  static constexpr abi::Address kStackTop = abi::StackAt(0).end;
  static constexpr abi::Range kStack = {kStackTop - kBlock, kStackTop};

  static constexpr abi::Range HeapBlock(std::uint64_t index) {
    return {kHeap + index * kBlock, kHeap + (index + 1) * kBlock};
  }

  SandboxTest() { Restart(); }

  void Restart() {
    sandbox_ = Sandbox::Start(Specimen(), arena_.ReopenReadOnly().value(), 4 * kBlock, kPrivateBytes).value();
    sandbox_->MapScratch(HeapBlock(0), 0, /*populate=*/true);
    sandbox_->MapScratch(kStack, kBlock, /*populate=*/false);
  }

  Result<Stop> Run(std::string_view function, std::uint64_t first = 0, std::uint64_t second = 0) {
    return sandbox_->Enter(SpecimenAddress(function), kStackTop, first, second);
  }

  template <class T>
  static T Expect(const Result<Stop>& stop) {
    if (stop && std::holds_alternative<T>(*stop)) return std::get<T>(*stop);
    const Crash* crash = stop ? std::get_if<Crash>(&*stop) : nullptr;
    ADD_FAILURE() << (!stop ? stop.error().message : crash ? crash->reason : "another kind of stop");
    return {};
  }

  template <class T>
  T ReadScratch(std::uint64_t offset) {
    T value;
    std::memcpy(&value, &sandbox_->scratch()[offset], sizeof value);
    return value;
  }

  Fd arena_ = Fd::InMemory("arena", 4 * kBlock).value();
  std::unique_ptr<Sandbox> sandbox_;
};

}  // namespace tine
