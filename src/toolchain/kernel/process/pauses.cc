#include "toolchain/kernel/process/pauses.h"

#include "toolchain/kernel/core/ending.h"
#include "toolchain/kernel/core/node.h"
#include "toolchain/kernel/core/text.h"
#include "toolchain/kernel/debug/stops.h"
#include "toolchain/kernel/process/process.h"
#include "toolchain/kernel/process/turns.h"

namespace tine::kernel {
namespace {

using namespace abi::command;

// By their ids. It takes nothing from the heap, which so is the same with and without pauses.
AddressSpace* SpaceAfter(const AddressSpace* last) {
  AddressSpace* next = nullptr;
  for (const auto& thread : AllThreads()) {
    AddressSpace* const space = thread->process->space.get();
    if (space != nullptr && (last == nullptr || space->id > last->id) && (next == nullptr || space->id < next->id))
      next = space;
  }
  return next;
}

void RunInEveryProcess(void (*errand)()) {
  for (AddressSpace* space = SpaceAfter(nullptr); space != nullptr; space = SpaceAfter(space))
    RunInProcessOf(*space, errand);
}

// `number` is that of pread or pwrite.
void ExchangePages(long number) {
  Exchange exchange;
  do {
    SendToNode(MessageKind::kExchange,
               BytesOf(Space{ThisSpace().id, static_cast<std::uint64_t>(ThisSpace().host_process)}));
    AwaitReply();
    Transfer(SYS_pread64, kSharedFile, &exchange, sizeof exchange, kExchangeOffset);
    std::uint64_t offset = kExchangeOffset + sizeof exchange;
    for (const auto& [address, size] : std::span(exchange.runs).first(exchange.run_count)) {
      Transfer(number, kSharedFile, reinterpret_cast<void*>(address), size, std::exchange(offset, offset + size));
    }
  } while (exchange.run_count != 0);
}

void HandOverPages() {
  for (const auto& [begin, region] : ThisSpace().regions()) {
    if (region.MayHaveOwnPages()) SendToNode(MessageKind::kOwnPages, BytesOf(Pages{begin, region.end - begin}));
  }
  ThisSpace().WithOwnPagesReadable([] { ExchangePages(SYS_pwrite64); });
}

void TakeBackPages() {
  ThisSpace().Restore([] { ExchangePages(SYS_pread64); });
}

}  // namespace

void Pause() {
  for (;; RunInEveryProcess(HandOverPages)) {
    SendToNode(MessageKind::kPaused, BytesOf(tally.calls));
    if (AwaitReply() == Reply::kGoOn) break;
  }
  if (IsDebugged()) StopAfterPause();
}

void Resume() {
  this_space = SpaceAfter(nullptr);
  this_space->host_process = 0;
  for (AddressSpace* space = SpaceAfter(this_space); space != nullptr; space = SpaceAfter(space))
    ForkHostProcess(*space);
  RunInEveryProcess(TakeBackPages);
  Pause();
}

}  // namespace tine::kernel
