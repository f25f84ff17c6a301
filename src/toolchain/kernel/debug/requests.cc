#include "toolchain/kernel/debug/requests.h"

#include <ucontext.h>
#include <cstring>
#include "abi/command_debugging.h"
#include "toolchain/kernel/core/node.h"
#include "toolchain/kernel/core/text.h"
#include "toolchain/kernel/cpu/code_cache.h"
#include "toolchain/kernel/debug/attachment.h"
#include "toolchain/kernel/debug/unseen_files.h"
#include "toolchain/kernel/memory/user.h"
#include "toolchain/kernel/process/turns.h"

namespace tine::kernel {
namespace {

using abi::command::Request;
using abi::command::ThreadRegisters;
using enum Request::Kind;

constexpr char kDone[] = "1";

// The attached process answers, so these are shared.
constinit Request request;
constinit std::array<char, Request::kMostBytes> following_bytes{};
constinit std::string_view following;
constinit std::vector<char> sought_text;
constinit bool registers_are_writable = false;

Thread* RequestedThread(const Process& process) {
  const auto found = std::ranges::find(process.threads, static_cast<int>(request.id), &Thread::id);
  return found == process.threads.end() ? nullptr : *found;
}

std::string ListThreads(const Process& process) {
  std::string lines;
  for (const Thread* thread : process.threads) {
    std::string name = thread->name;
    std::ranges::replace(name, '\n', ' ');
    const std::string line = Text(thread->id, " ", name, "\n");
    if (lines.size() + line.size() <= Request::kMostBytes) lines += line;
  }
  return lines;
}

std::string ReadRegisters(const Thread* thread) {
  if (thread == nullptr) return {};
  const Registers& registers = thread->registers;
  ThreadRegisters shown{.thread_pointer = registers.thread_pointer};
  for (std::size_t i = 0; i < kOrderInContext.size(); ++i) shown.general[i] = registers[kOrderInContext[i]];
  shown.general[REG_RIP] = registers.rip;
  shown.general[REG_EFL] = registers.flags;
  VectorState vectors;
  vectors.Take(registers.vectors, VectorState::kAll);
  vectors.components = VectorState::kAll;
  std::memcpy(shown.vectors.data(), &vectors, sizeof vectors);
  return std::string(BytesOf(shown));
}

// One that waits in a call has that call's arguments there.
std::string WriteRegisters(Thread* thread) {
  if (!registers_are_writable || thread == nullptr || thread->call.is_repeated) return {};
  ThreadRegisters given;
  following.copy(reinterpret_cast<char*>(&given), sizeof given);
  Registers& registers = thread->registers;
  for (std::size_t i = 0; i < kOrderInContext.size(); ++i) registers[kOrderInContext[i]] = given.general[i];
  registers.rip = given.general[REG_RIP];
  registers.flags = (given.general[REG_EFL] & Registers::kUserFlags) | Registers::kFixedFlags;
  VectorState vectors;
  std::memcpy(static_cast<void*>(&vectors), given.vectors.data(), sizeof vectors);
  registers.vectors.Take(vectors, VectorState::kAll);
  return kDone;
}

// With the command's own instructions in place of the sweep's traps.
std::string ReadMemory() {
  const std::uint64_t size = ThisSpace().Reach(request.address, std::min(request.size, Request::kMostBytes), PROT_READ);
  std::string bytes(size, '\0');
  std::memcpy(bytes.data(), reinterpret_cast<const void*>(request.address), size);
  for (std::size_t i = 0; i < size; ++i) {
    if (static_cast<std::uint8_t>(bytes[i]) != OpenedCode::kTrap) continue;
    bytes[i] = static_cast<char>(ThisSpace().opened_code().OriginalOfTrap(request.address + i));
  }
  return bytes;
}

std::string WriteMemory(Watches& watches) {
  if (!CopyToUser(request.address, following.data(), following.size())) return {};
  while (watches.TakeChange()) {
  }
  return kDone;
}

std::string NameMappedFile(const Process& process) {
  if (request.address == 0) return process.program->Path();
  const Region* const region = ThisSpace().Find(request.address);
  return region != nullptr && region->file ? region->file->Path() : "";
}

// A file that is mapped may have been replaced or removed since.
std::string ReadFile() {
  const std::uint64_t size = std::min(request.size, Request::kMostBytes);
  for (const auto& [begin, region] : ThisSpace().regions()) {
    if (region.file && following.ends_with(region.file->name) && region.file->Path() == following) {
      return region.file->contents.Read(request.address, size);
    }
  }
  return ReadUnseen(std::string(following), request.address, size);
}

std::string AnswerOfAttached(Attachment& attachment) {
  const Process& process = *attachment.process;
  switch (request.kind) {
    case kSetMotion:
      following.copy(reinterpret_cast<char*>(&attachment.motion), sizeof attachment.motion);
      attachment.has_moved = false;
      return kDone;
    case kListThreads:
      return ListThreads(process);
    case kReadRegisters:
      return ReadRegisters(RequestedThread(process));
    case kWriteRegisters:
      return WriteRegisters(RequestedThread(process));
    case kReadMemory:
      return ReadMemory();
    case kWriteMemory:
      return WriteMemory(attachment.watches);
    case kSetBreakpoint:
      attachment.breakpoints.insert(request.address);
      if (attachment.traps.insert(request.address).second) code_cache.Empty();
      return kDone;
    case kClearBreakpoint:
      attachment.breakpoints.erase(request.address);
      return kDone;
    case kSetWatch:
      return attachment.watches.Add(request.address, request.size) ? kDone : "";
    case kClearWatch:
      attachment.watches.Remove(request.address, request.size);
      return kDone;
    case kReadAuxiliaryVector:
      return process.auxiliary_vector ? *process.auxiliary_vector : "";
    case kNameMappedFile:
      return NameMappedFile(process);
    case kReadFile:
      return ReadFile();
    default:
      return {};
  }
}

std::string Attach() {
  const auto found = AllProcesses().find(static_cast<int>(request.id));
  const bool is_there = found != AllProcesses().end() && found->second->space && found->second->program;
  TheAttachment() = {.process = is_there ? found->second : nullptr};
  return is_there ? kDone : "";
}

void Answer(std::string_view answer) { SendToNode(MessageKind::kStopped, answer.substr(0, Request::kMostBytes)); }

void TakeRequest() {
  using abi::command::kExchangeOffset;
  using abi::command::kSharedFile;
  AwaitReply();
  Transfer(SYS_pread64, kSharedFile, &request, sizeof request, kExchangeOffset);
  following = {following_bytes.data(), std::min(request.following_bytes, Request::kMostBytes)};
  Transfer(SYS_pread64, kSharedFile, following_bytes.data(), following.size(), kExchangeOffset + sizeof request);
}

}  // namespace

void ServeDebugger(bool may_write_registers) {
  registers_are_writable = may_write_registers;
  for (TakeRequest(); request.kind != kGoOn; TakeRequest()) {
    const Process* const attached = TheAttachment().process.get();
    if (request.kind == kSeekText) {
      sought_text.assign(following.begin(), following.end());
      Answer(kDone);
    } else if (request.kind == kAttach) {
      Answer(Attach());
    } else if (attached == nullptr) {
      Answer({});
    } else {
      RunInProcessOf(*attached->space, [] { Answer(AnswerOfAttached(TheAttachment())); });
    }
  }
}

std::string_view SoughtText() { return {sought_text.data(), sought_text.size()}; }

}  // namespace tine::kernel
