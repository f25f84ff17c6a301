#include "tools/debug/command/thread_locals.h"

#include "tools/debug/gdb_link.h"

namespace tine {
namespace {

enum Symbol : std::uint8_t { kModuleField, kSlotsField, kLinker };
constexpr std::array<std::string_view, 3> kNames = {"_thread_db_link_map_l_tls_modid",
                                                    "_thread_db_rtld_global__dl_tls_dtv_slotinfo_list", "_rtld_global"};
// A thread's table of modules, and the linker's of slots, each have rows of two words.
constexpr std::uint64_t kWordBytes = 8, kRowBytes = 16;
constexpr std::uint64_t kNotAllocated = -1;
constexpr int kMostPartsOfSlots = 1024;

Result<std::uint64_t> WordAt(const AttachedProcess& process, std::uint64_t address) {
  return TRY(process.Read<std::uint64_t>(address)).value_or(0);
}

// A field's symbol has its size, a count, and its offset.
Result<std::uint64_t> ReadField(const AttachedProcess& process, std::uint64_t structure, std::uint64_t symbol) {
  const auto field = TRY(process.Read<std::array<std::uint32_t, 3>>(symbol));
  return field ? WordAt(process, structure + field->back()) : 0;
}

}  // namespace

std::string ThreadLocals::AskForSymbols(std::string_view packet) {
  if (packet == ":") {
    asked_ = 0;
  } else if (asked_ < kNames.size()) {
    symbols_[asked_++] = TakeHexField(packet);
  }
  return asked_ < kNames.size() ? "qSymbol:" + ToHex(AsBytes(kNames[asked_])) : "OK";
}

// When it was loaded. Each part of the slots starts with its length and the next part.
Result<std::uint64_t> ThreadLocals::FindGeneration(const AttachedProcess& process, std::uint64_t module) const {
  std::uint64_t part = TRY(ReadField(process, symbols_[kLinker], symbols_[kSlotsField]));
  for (int i = 0; part != 0 && i < kMostPartsOfSlots; ++i, part = TRY(WordAt(process, part + kWordBytes))) {
    const std::uint64_t length = TRY(WordAt(process, part));
    if (module < length) return WordAt(process, part + (module + 1) * kRowBytes);
    module -= length;
  }
  return UINT64_MAX;
}

// The thread's table has its length in row -1, and its generation in row 0. Older rows may be of unloaded libraries.
Result<std::optional<std::uint64_t>> ThreadLocals::Find(const AttachedProcess& process, std::uint32_t thread,
                                                        std::optional<std::uint64_t> entry) const {
  const std::optional<AttachedProcess::Registers> registers = TRY(process.ReadRegisters(thread));
  const std::uint64_t module = entry ? TRY(ReadField(process, *entry, symbols_[kModuleField])) : 1;
  if (!registers || module == 0) return std::nullopt;
  const std::uint64_t table = TRY(WordAt(process, registers->thread_pointer + kWordBytes));
  if (module > TRY(WordAt(process, table - kRowBytes))) return std::nullopt;
  if (entry && TRY(WordAt(process, table)) < TRY(FindGeneration(process, module))) return std::nullopt;
  const std::uint64_t start = TRY(WordAt(process, table + module * kRowBytes));
  return start == 0 || start == kNotAllocated ? std::nullopt : std::optional(start);
}

}  // namespace tine
